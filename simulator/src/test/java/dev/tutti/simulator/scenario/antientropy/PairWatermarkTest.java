package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.convergence.ConvergenceStatus.Counters;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Pair watermarks, import tokens and running pulls outlast a restart and a new version of the replica set. */
class PairWatermarkTest {
    private static final int KEY_COUNT = 400;

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode first = scenario.getNode(0);
    private final SimulatedNode second = scenario.getNode(1);
    private final SimulatedNode absent = scenario.getNode(2);

    @Test
    void scansNoOutageAfterRestart() {
        absent.getMachine().losePower();
        writeDuringOutage();
        long scannedBytes = getCounters(first).scannedBytes();
        long scannedRangeCount = getCounters(first).scannedRangeCount();

        restartProcess(second);

        assertThat(getCounters(first).scannedRangeCount()).isGreaterThan(scannedRangeCount);
        assertThat(getCounters(second).scannedRangeCount()).isPositive();
        assertThat(getCounters(first).scannedBytes()).isEqualTo(scannedBytes);
        assertThat(getCounters(second).scannedBytes()).isZero();
    }

    @Test
    void scansNoOutageAfterNewVersion() {
        absent.getMachine().losePower();
        writeDuringOutage();
        Counters before = getCounters(first);

        relocateNode(absent);
        scenario.simulation.runFor(Duration.ofSeconds(5));

        assertThat(getCounters(first).scannedRangeCount()).isGreaterThan(before.scannedRangeCount());
        assertThat(getCounters(first).scannedBytes()).isEqualTo(before.scannedBytes());
    }

    @Test
    void continuesCatchUpAcrossNewVersion() {
        absent.getMachine().killProcess();
        writeDuringOutage();
        second.getMachine().losePower();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open"));
        absent.start();
        scenario.simulation.runUntil(absent::isServing);
        var heldPages = new ArrayList<Message>();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("transfer.page")
                        && message.sender().address().equals(absent.getAddress())
                        && heldPages.add(message));
        scenario.simulation.runUntil(() -> !heldPages.isEmpty());

        relocateNode(second);
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open"));
        heldPages.forEach(scenario.simulation.getNetwork()::deliver);
        scenario.simulation.runFor(Duration.ofSeconds(2));

        assertThat(getCounters(absent).receivedRowCount()).isPositive();
        assertThat(getCounters(absent).scannedRangeCount()).isPositive();
    }

    @Test
    void revokesStoredTokenBeforeImportFromThirdReplica() {
        PartitionKey key = scenario.createKey(KEY_COUNT);
        restartProcess(second);
        scenario.pauseRepair();
        scenario.writeOnlyTo(List.of(absent), key, scenario.createValue(0, 7));
        scenario.isolateNode(absent);
        scenario.resumeRepair();
        scenario.simulation.runFor(Duration.ofSeconds(6));
        scenario.pauseRepair();
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runFor(Duration.ofSeconds(3));

        assertThat(scenario.readFrom(List.of(absent, second), key)).containsExactly(7);
        absent.getMachine().losePower();
        second.getMachine().killProcess();
        scenario.resumeRepair();
        restartProcess(second);

        assertThat(scenario.getCopy(first, key)).containsExactly(7);
    }

    /** The restart makes each survivor pull the other, which gives it the other's import token. */
    private void writeDuringOutage() {
        restartProcess(second);
        for (int index = 0; index < KEY_COUNT; index++) {
            scenario.writeOnlyTo(List.of(first, second), scenario.createKey(index), scenario.createValue(0, index + 1));
        }
        scenario.simulation.runFor(Duration.ofSeconds(6));
    }

    private void restartProcess(SimulatedNode node) {
        node.getMachine().killProcess();
        node.start();
        scenario.simulation.runFor(Duration.ofSeconds(5));
    }

    /** Gives every range a new version, by recording another address for a node that is down. */
    private void relocateNode(SimulatedNode node) {
        NodeInfo member = Objects.requireNonNull(node.findMember());
        long version = getVersion();
        var _ = scenario.cluster.propose(new RingChange.Relocate(
                List.of(new RingChange.Candidate("10.0.9.9", member.rack(), member.shardCount(), member.diskId()))));
        scenario.simulation.runUntil(() -> getVersion() > version);
        scenario.simulation.runFor(Duration.ofMillis(50));
    }

    private long getVersion() {
        return scenario.cluster.getKeyspace().replicaSets().get(0).version();
    }

    private static Counters getCounters(SimulatedNode node) {
        return node.getDataNode().getShard(0).convergence().getStatus().counters();
    }
}
