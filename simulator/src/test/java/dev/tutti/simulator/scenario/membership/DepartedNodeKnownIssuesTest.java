package dev.tutti.simulator.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** See journal/bugs/security/departed-key-opens-connections.md. */
class DepartedNodeKnownIssuesTest {
    /** Stands for any method but those of a handover, which a removed node needs. */
    private static final RpcMethod<String, Boolean> METHOD = new RpcMethod<>("test.call", String.class, Boolean.class);

    @Test
    @ExpectedFailure("senders whose calls were served")
    void servesNoCallOfRemovedNode() {
        var scenario = new Scenario(1, 4, 3);
        SimulatedNode member = scenario.getNode(0);
        SimulatedNode removed = scenario.getNode(3);
        var senders = new ArrayList<Endpoint>();
        scenario.simulation.await(member.call(node -> {
            node.getControlRpc()
                    .register(METHOD, (sender, _) -> CompletableFuture.completedFuture(senders.add(sender)));
            return CompletableFuture.completedFuture(true);
        }));
        scenario.cluster.setFailureHandler((node, _) -> assertThat(node).isSameAs(removed));
        scenario.isolateNode(removed);
        scenario.simulation.runFor(Duration.ofSeconds(15));
        scenario.simulation.await(
                member.call(node -> node.getCluster().propose(new RingChange.RemoveNode(removed.getNodeId()))));
        scenario.simulation.runUntil(() -> member.getMetadata().getNodeByAddress(removed.getAddress()) == null);
        scenario.simulation.getNetwork().heal();

        var _ = removed.call(node -> node.getControlRpc()
                .call(
                        Endpoint.ofControl(member.getAddress()),
                        METHOD,
                        "",
                        Duration.ofSeconds(1).toNanos()));
        scenario.simulation.runFor(Duration.ofSeconds(1));

        assertThat(senders).as("senders whose calls were served").isEmpty();
    }
}
