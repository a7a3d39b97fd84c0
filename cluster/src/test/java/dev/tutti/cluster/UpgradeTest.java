package dev.tutti.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.TestCluster.Node;
import dev.tutti.cluster.metadata.NodeInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeTest {
    private static final int OLD_VERSION = ClusterSettings.DEFAULT.maxProtocolVersion();
    private static final int NEW_VERSION = OLD_VERSION + 1;

    private final TestCluster cluster = TestCluster.start(3);
    private final Node first = cluster.get(0);
    private final Node second = cluster.get(1);
    private final Node third = cluster.get(2);

    @Test
    void switchesOnlyOnceAllMembersOfferTheVersionAtTheSameTime() {
        restart(NEW_VERSION, first, second);
        restart(OLD_VERSION, first);
        restart(NEW_VERSION, third);
        assertThat(third.getMetadata().getNodes())
                .map(NodeInfo::protocolVersion)
                .containsExactlyInAnyOrder(OLD_VERSION, NEW_VERSION, NEW_VERSION);
        assertThat(third.getMetadata().getProtocolVersion()).isEqualTo(OLD_VERSION);

        restart(NEW_VERSION, first);

        assertThat(cluster.nodes).allMatch(node -> node.getMetadata().getProtocolVersion() == NEW_VERSION);
    }

    @Test
    void refusesTheOldReleaseAfterTheSwitchEvenOnADiskThatMissedIt() {
        restart(NEW_VERSION, first, second);
        first.machine.killProcess();
        // These nodes have no marker.
        third.trustsTimedDiskProofs = true;
        restart(NEW_VERSION, third);
        cluster.waitUntil(Duration.ofMinutes(3), () -> second.getMetadata().getProtocolVersion() == NEW_VERSION);
        first.protocolVersion = OLD_VERSION;

        for (Node node : List.of(first, cluster.addNode("rack0"))) {
            assertThat(cluster.waitForFailure(node.start().startup))
                    .hasMessageContaining("the cluster uses protocol version " + NEW_VERSION);
        }
    }

    @Test
    void startsAnUpgradedNodeWithoutTheAcceptors() {
        cluster.nodes.forEach(node -> node.machine.killProcess());
        first.protocolVersion = NEW_VERSION;

        first.start();

        cluster.waitUntil(Duration.ofSeconds(10), first::isServing);
    }

    private void restart(int protocolVersion, Node... nodes) {
        for (Node node : nodes) {
            node.machine.killProcess();
            node.protocolVersion = protocolVersion;
            node.start();
            cluster.runForSeconds(30);
            assertThat(node.isServing()).isTrue();
        }
    }
}
