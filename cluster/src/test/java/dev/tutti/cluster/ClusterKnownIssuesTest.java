package dev.tutti.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.TestCluster.Node;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The open bugs of membership that README.md lists. Each test asserts the correct behavior. */
class ClusterKnownIssuesTest {
    private final TestCluster cluster = TestCluster.start(3);

    @Test
    @ExpectedFailure("termination of the removed node")
    void stopsNodeThatWasRemovedWhileCutOff() {
        Node removed = cluster.get(2);
        cluster.isolate(List.of(removed));
        cluster.runForSeconds(30);

        cluster.get(0).propose(new RingChange.RemoveNode(removed.getId()));
        cluster.runForSeconds(60);

        assertThat(removed.getService().getTermination())
                .as("termination of the removed node")
                .isDone();
    }

    @Test
    @ExpectedFailure("termination of the replaced node")
    void stopsNodeThatWasReplacedWhileCutOff() {
        Node replaced = cluster.get(2);
        Node replacement = cluster.addNode(replaced.rack);
        cluster.isolate(List.of(replaced));

        replacement.start(cluster.getSeeds(), replaced.getAddress());
        assertThat(replacement.getId()).isEqualTo(replaced.getId());
        cluster.runForSeconds(60);

        assertThat(replaced.getService().getTermination())
                .as("termination of the replaced node")
                .isDone();
    }

}
