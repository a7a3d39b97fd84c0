package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.convergence.ReadReadiness;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A read has the answer of a write's only holder, and the other answer arrives once that holder has lost the write. */
class LostReadSourceTest {
    private final Scenario scenario = new Scenario(1, 3, 2);
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final SimulatedNode source = scenario.getNode(0);
    private final SimulatedNode coordinator = scenario.getNode(1);
    private final SimulatedNode other = scenario.getNode(2);

    @Test
    void returnsNoWriteThatReadRepairCannotFindAnyMore() {
        PartitionKey key = IntStream.range(0, 100)
                .mapToObj(scenario::createKey)
                .filter(candidate -> !scenario.cluster
                        .getKeyspace()
                        .replicaSets()
                        .get(getRange(candidate))
                        .isMember(coordinator.getNodeId()))
                .findFirst()
                .orElseThrow();
        SimulatedDisk.Image image = source.getMachine().getDisk().createImage();
        scenario.writeOnlyTo(List.of(source), key, scenario.createValue(0, 1));
        var heldRequests = new ArrayList<Message>();
        network.setDropFilter(message -> message.getRpcMethod().startsWith("hints.")
                || (message.type() == MessageType.READ_REQUEST
                        && message.target().address().equals(other.getAddress())
                        && heldRequests.add(message)));
        CompletableFuture<List<Atom>> read =
                new Client(scenario.cluster, coordinator, 0).read(key, ConsistencyLevel.QUORUM);
        scenario.simulation.runFor(Duration.ofMillis(10));

        source.getMachine().losePower();
        source.getMachine().getDisk().restore(image);
        source.start();
        scenario.simulation.runUntil(() -> source.isServing()
                && source.getDataNode()
                                .getShard(0)
                                .eligibility()
                                .getReadReadiness(scenario.cluster.getKeyspace().id(), getRange(key))
                        != ReadReadiness.NOT_READY);
        assertThat(read).isNotDone();
        network.setDropFilter(_ -> false);
        heldRequests.forEach(network::deliver);

        assertThat(scenario.simulation.await(read)).isEmpty();
    }

    private int getRange(PartitionKey key) {
        return Tokens.getRange(key.token(), coordinator.getMetadata().getRangeCount());
    }
}
