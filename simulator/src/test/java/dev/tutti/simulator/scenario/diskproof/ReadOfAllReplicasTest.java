package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Two of three replicas have rebooted, and cannot confirm their disks because their pulls fail. */
class ReadOfAllReplicasTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(30);

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final PartitionKey key = scenario.createKey(0);
    private final SimulatedNode ready = scenario.getNode(0);
    private final SimulatedNode first = scenario.getNode(1);
    private final SimulatedNode second = scenario.getNode(2);
    private boolean hasRepairRequest;

    @Test
    void readsAtQuorumAfterRebootOfTwoFullReplicas() {
        scenario.writeToAll(key, scenario.createValue(0, 1));

        rebootWithoutPulls();

        for (SimulatedNode coordinator : scenario.cluster.getNodes()) {
            assertThat(read(coordinator)).extracting(Atom::value).containsExactly(1);
        }
    }

    @Test
    void readsBesideMissedWriteThatFullDisksCannotStore() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(ready), scenario.createKey(1), scenario.createValue(0, 2));
        rebootWithoutPulls();
        List.of(first, second).forEach(node -> node.getMachine().getDisk().setCapacityBytes(0));
        scenario.simulation.runFor(Duration.ofSeconds(2));

        scenario.resumePulls();
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(read(first)).extracting(Atom::value).containsExactly(1);
    }

    /** No peer has observed a log position that the old disk lacks, so only the third answer has the write. */
    @Test
    void neverMissesWriteThatUndetectedOldDiskHasLost() {
        scenario.pauseRepair();
        SimulatedDisk.Image image = first.getMachine().getDisk().createImage();
        scenario.writeOnlyTo(List.of(ready, first), key, scenario.createValue(0, 1));
        first.getMachine().losePower();
        first.getMachine().getDisk().restore(image);
        rebootWithoutPulls();
        assertThat(scenario.countRebuiltRanges(first)).isZero();

        assertThat(read(second))
                .as("the response while no second replica can store the write")
                .isNull();

        scenario.simulation.getNetwork().setDropFilter(this::isRangePull);
        assertThat(read(second)).extracting(Atom::value).containsExactly(1);
    }

    @Test
    void refusesWhileThirdReplicaIsDown() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        rebootWithoutPulls();

        ready.getMachine().losePower();

        assertThat(read(first)).isNull();
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(read(first)).isNull();
    }

    @Test
    void refusesOldDiskWithPurgedRowBeforePeersHaveCheckedIt() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        SimulatedDisk.Image image = first.getMachine().getDisk().createImage();
        scenario.writeToAll(key, scenario.createDelete(0));
        scenario.purge();
        scenario.pauseRepair();
        first.getMachine().losePower();
        first.getMachine().getDisk().restore(image);
        first.start();
        scenario.restart(second);
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(read(ready)).isNull();
    }

    /** A range pull of a rebooted node would confirm its disk. A pull that a read repair has requested follows that request. */
    private boolean isRangePull(Message message) {
        hasRepairRequest |= message.getRpcMethod().equals("pull.partition");
        return message.getRpcMethod().equals("pull.open") && !hasRepairRequest;
    }

    private void rebootWithoutPulls() {
        scenario.rebootWithoutPulls(List.of(first, second));
        scenario.simulation.runFor(SETTLE_TIME);
    }

    private @Nullable List<Atom> read(SimulatedNode coordinator) {
        return scenario.simulation.await(
                new Client(scenario.cluster, coordinator, 0).read(key, ConsistencyLevel.QUORUM));
    }
}
