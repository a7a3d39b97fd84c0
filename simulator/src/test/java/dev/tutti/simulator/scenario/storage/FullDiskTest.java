package dev.tutti.simulator.scenario.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowSlice;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskTest {
    private final Scenario scenario = new Scenario(1, 3, 3);
    private final PartitionKey key = scenario.createKey(0);

    @Test
    void refusesWritesUnsentWhileMajorityIsKnownToBeFullAndServesReads() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        List<SimulatedDisk> disks = Stream.of(1, 2)
                .map(index -> scenario.getNode(index).getMachine().getDisk())
                .toList();
        disks.forEach(disk -> disk.setCapacityBytes(0));
        scenario.simulation.runFor(Duration.ofSeconds(2));

        assertThat(scenario.readAtAll(key)).containsExactly(1);
        assertThat(writeValue(2)).isNotIn(Outcome.ACKNOWLEDGED, Outcome.REFUSED);
        assertThat(writeValue(3)).isEqualTo(Outcome.REFUSED);
        scenario.simulation.runFor(Duration.ofSeconds(5));
        assertThat(writeValue(5)).isEqualTo(Outcome.REFUSED);

        disks.forEach(SimulatedDisk::clearFaults);
        scenario.simulation.runFor(Duration.ofSeconds(2));
        assertThat(writeValue(4)).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void movesRangesAwayFromRebootedNodeThatCannotPull(boolean isRebuilding) {
        SimulatedNode full = scenario.getNode(2);
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(scenario.getNode(0), full), key, scenario.createValue(0, 1));
        if (isRebuilding) {
            full.getMachine().losePower();
            full.getMachine().getDisk().erase();
            full.setReplacedAddress(full.getAddress());
        }
        scenario.rebootWithoutPulls(List.of(full));
        SimulatedNode joiner = scenario.cluster.addNode(full.getRack());
        joiner.start();
        scenario.simulation.runFor(Duration.ofSeconds(30));

        assertThat(joiner.findMember()).extracting(NodeInfo::state).isEqualTo(NodeState.NORMAL);
        scenario.resumePulls();
        scenario.converge();
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    @Test
    void namesFullDiskThatFailsReadRepair() {
        scenario.getNode(2).getMachine().getDisk().setCapacityBytes(0);
        scenario.simulation.runFor(Duration.ofSeconds(2));
        scenario.pauseRepair();
        assertThat(writeValue(1)).isEqualTo(Outcome.ACKNOWLEDGED);
        var command = new ReadCommand(key, List.of(RowSlice.ALL), false, 10, 0);

        Object outcome = scenario.<ReadResult>callDataService(
                scenario.getNode(0), (service, callback) -> service.read(command, ConsistencyLevel.ALL, callback));

        assertThat(outcome)
                .isInstanceOfSatisfying(
                        RequestFailure.Failed.class,
                        failure -> assertThat(failure.message())
                                .contains("could not be repaired")
                                .containsIgnoringCase("full"));
    }

    private Outcome writeValue(int value) {
        return scenario.write(scenario.getNode(0), ConsistencyLevel.QUORUM, key, scenario.createValue(0, value));
    }
}
