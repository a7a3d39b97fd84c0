package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.replication.hints.HintCause;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.replication.request.RequestStatistics;
import dev.tutti.replication.verify.VerifyReport;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.NetworkConditions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Hints, verification and repair on command, with production periods and no background repair to hide them. */
class WithoutAntiEntropyTest {
    /**
     * A hint for an unresponsive replica is stored at this timeout, which must leave it time to arrive before the
     * closed timestamp.
     */
    private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(500);

    private static final Duration LONG_OUTAGE = Duration.ofSeconds(30);

    private final Scenario scenario = new Scenario(1, createLayout());
    private final SimulatedNode first = scenario.getNode(0);
    private final SimulatedNode second = scenario.getNode(1);
    private final SimulatedNode third = scenario.getNode(2);
    private final PartitionKey key = scenario.createKey(0);

    @BeforeEach
    void writeWithoutThirdReplica() {
        scenario.writeToAll(key, scenario.createValue(0, 1), scenario.createValue(1, 2));
        scenario.writeToAll(scenario.createKey(1), scenario.createValue(0, 1));
        scenario.writeOnlyTo(List.of(first, second), key, scenario.createValue(0, 3), scenario.createDelete(1));
    }

    @Test
    void repairAtOneNodeMakesItsPeersPull() {
        scenario.simulation.await(first.call(node -> node.repair(false)));

        scenario.requireAllReplicas(key, 3);
    }

    @Test
    void deliversHintToReplicaThatMissedWrite() {
        scenario.resumeHints();
        scenario.simulation.runFor(Duration.ofSeconds(5));

        scenario.requireAllReplicas(key, 3);
        assertThat(getStatistics().missedWriteCounts()).containsEntry(HintCause.UNANSWERED, 1L);
        assertThat(getStatistics().deliveredHintCount()).isOne();
        assertThat(getStatistics().hintBytes()).isZero();
    }

    @Test
    void deliversHintsAfterBrokenConnection() {
        scenario.resumeHints();
        scenario.simulation.runFor(Duration.ofSeconds(5));
        scenario.simulation.getNetwork().partition(List.of(first.getAddress()), List.of(third.getAddress()));
        for (int value = 4; value < 20; value++) {
            scenario.write(first, ConsistencyLevel.QUORUM, key, scenario.createValue(0, value));
            scenario.simulation.runFor(Duration.ofMillis(50));
        }
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runFor(Duration.ofSeconds(5));

        scenario.requireAllReplicas(key, 19);
        assertThat(getStatistics().missedWriteCounts().get(HintCause.UNREACHABLE))
                .isPositive();
    }

    @Test
    void countsHintAsDroppedWhenReplicaHasClosedItsHlcTime() {
        scenario.simulation.runFor(ConvergenceSettings.DEFAULT.sealMargin().plusMillis(800));
        assertThat(getStatistics().droppedHintCount()).isZero();
        scenario.resumeHints();
        scenario.simulation.runFor(Duration.ofSeconds(5));

        assertThat(scenario.getCopy(third, key)).containsExactly(1, 2);
        assertThat(getStatistics().deliveredHintCount()).isZero();
        assertThat(getStatistics().droppedHintCount()).isOne();
    }

    @Test
    void dropsHintsAfterLongOutage() {
        scenario.simulation.runFor(LONG_OUTAGE);

        assertThat(getStatistics().droppedHintCount()).isOne();
        assertThat(getStatistics().storedHintCount()).isZero();
        assertThat(getStatistics().hintBytes()).isZero();
    }

    @Test
    void reportsDifferenceWithoutRepairingItUntilRepairIsRequested() {
        scenario.simulation.runFor(LONG_OUTAGE);

        assertThat(verifyReplicas().differenceCount()).isOne();
        assertThat(scenario.getCopy(third, key)).containsExactly(1, 2);

        scenario.simulation.await(Futures.collect(scenario.cluster.getNodes().stream()
                .map(node -> node.<Object>call(dataNode -> dataNode.repair(false)))
                .toList()));

        assertThat(verifyReplicas()).isEqualTo(new VerifyReport(2, 0, List.of(), List.of()));
    }

    @Test
    void reportsUnreachableReplicaAndRepairsItWhenItRestarts() {
        third.getMachine().losePower();
        assertThat(verifyReplicas().failures()).isNotEmpty();

        third.start();
        scenario.simulation.runFor(LONG_OUTAGE);

        scenario.requireAllReplicas(key, 3);
    }

    @Test
    void reportsNoDifferenceInPartitionThatAlwaysHasWritesInFlight() {
        scenario.simulation.await(first.call(node -> node.repair(false)));

        assertThat(verifyWhileRewriting().isIdentical()).isTrue();
    }

    @Test
    void reportsMissedDeleteInPartitionThatAlwaysHasWritesInFlight() {
        assertThat(verifyWhileRewriting().differenceCount()).isOne();
    }

    @Test
    void reportsLagOfNodeThatRestartsAlone() {
        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        third.start();
        scenario.simulation.runFor(LONG_OUTAGE);

        assertThat(scenario.simulation.await(third.call(DataNode::getStatus)))
                .anyMatch(shard -> shard.convergence().watermarkLagMillis() >= LONG_OUTAGE.toMillis());
    }

    /** Overwrites 20 further rows of key so often that its replicas are never equal. */
    private VerifyReport verifyWhileRewriting() {
        scenario.simulation.getNetwork().setConditions(new NetworkConditions(0, 0, 1, Duration.ofMillis(100)));
        var client = new Client(scenario.cluster, first, 0);
        CompletableFuture<VerifyReport> report = new CompletableFuture<>();
        for (int value = 4; !report.isDone(); value++) {
            Atom atom = scenario.createValue(2 + value % 20, value);
            var _ = client.write(key, ConsistencyLevel.ONE, _ -> List.of(atom));
            scenario.simulation.runFor(Duration.ofMillis(2));
            report = value == 100 ? first.call(DataNode::verify) : report;
        }
        return report.resultNow();
    }

    private VerifyReport verifyReplicas() {
        return scenario.simulation.await(first.call(DataNode::verify));
    }

    private RequestStatistics getStatistics() {
        return scenario.simulation
                .await(first.call(DataNode::getStatus))
                .getFirst()
                .requests();
    }

    private static ClusterLayout createLayout() {
        ClusterLayout base = Layouts.createFixedLayout(3, 3, (int) Scenario.GRACE.toSeconds());
        RequestSettings defaults = base.settings().request();
        var request = new RequestSettings(
                REQUEST_TIMEOUT,
                defaults.minHedgeDelay(),
                defaults.maxInFlightCount(),
                defaults.maxInFlightBytes(),
                defaults.maxHintBytes());
        var settings = new NodeSettings(
                base.settings().cluster(),
                base.settings().storageByRangeCount(),
                ConvergenceSettings.DEFAULT.withEnabled(false),
                request);
        return new ClusterLayout(
                base.nodeCount(),
                base.rackCount(),
                base.maxShardCount(),
                base.replicationFactor(),
                base.graceSeconds(),
                base.maxDiskLatency(),
                settings);
    }
}
