package dev.tutti.simulator.scenario.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowSlice;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** More concurrent reads of blocks that are not in memory than a shard lets wait. */
class ColdReadBurstTest {
    private static final int READ_COUNT = 1500;

    private final List<ReadResult> results = new ArrayList<>();
    private final List<RequestFailure> failures = new ArrayList<>();

    @Test
    void refusesExcessReadsAsOverloaded() {
        var scenario = new Scenario(1, 1, 1);
        scenario.writeToAll(scenario.createKey(0), scenario.createValue(1, 7));

        checkExcessReads(scenario, ConsistencyLevel.ONE);

        assertThat(scenario.readAtAll(scenario.createKey(0))).containsExactly(7);
    }

    @Test
    void reportsOverloadBesideReplicaThatIsNotReady() {
        var scenario = new Scenario(1, 3, 3);
        SimulatedMachine restored = scenario.getNode(2).getMachine();
        var image = restored.getDisk().createImage();
        scenario.writeToAll(scenario.createKey(0), scenario.createValue(1, 7));
        scenario.converge();
        restored.losePower();
        restored.getDisk().restore(image);
        scenario.rebootWithoutPulls(List.of(scenario.getNode(2)));
        scenario.simulation.runFor(Duration.ofSeconds(3));
        // The overload has ended when the other replica's refusal arrives.
        scenario.getNode(0).getProcess().setMaxDiskLatencyNanos(100);

        checkExcessReads(scenario, ConsistencyLevel.QUORUM);
    }

    private void checkExcessReads(Scenario scenario, ConsistencyLevel consistency) {
        SimulatedNode node = scenario.getNode(0);
        scenario.flush(node);
        node.getMachine().getDisk().setCacheMissProbability(1);

        node.getProcess().getLoop(0).execute(() -> startReads(node, scenario.createKey(0), consistency));
        scenario.simulation.runUntil(() -> results.size() + failures.size() == READ_COUNT);

        assertThat(results).isNotEmpty();
        assertThat(failures)
                .isNotEmpty()
                .hasOnlyElementsOfType(RequestFailure.Overloaded.class)
                .allSatisfy(failure -> assertThat(failure.message()).contains("replica", "is overloaded"));
    }

    private void startReads(SimulatedNode node, PartitionKey key, ConsistencyLevel consistency) {
        DataService service = node.getDataNode().getDataServices().getFirst();
        var callback = new RequestCallback<ReadResult>() {
            @Override
            public void onSuccess(ReadResult result) {
                results.add(result);
            }

            @Override
            public void onFailure(RequestFailure failure) {
                failures.add(failure);
            }
        };
        // Equal commands would be coalesced.
        for (int rowLimit = 1; rowLimit <= READ_COUNT; rowLimit++) {
            service.read(new ReadCommand(key, List.of(RowSlice.ALL), false, rowLimit, 0), consistency, callback);
        }
    }
}
