package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.DiskOverride;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.ConvergenceStatus.LaggingPeer;
import dev.tutti.replication.convergence.ReadReadiness;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** When a replica may answer and vote again, and what operators can see and do until then. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class ReadinessTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(5);
    private static final long YEAR_MICROS = Duration.ofDays(365).toNanos() / 1_000;

    @Parameter
    boolean trustsTimedProofs;

    private Scenario scenario;
    private SimulatedNode first;
    private SimulatedNode second;
    private SimulatedNode third;
    private PartitionKey key;
    private int keyspaceId;
    private int range;

    @BeforeEach
    void formCluster() {
        scenario = Scenario.createWithTimedProofs(trustsTimedProofs, 1, 3, 3);
        first = scenario.getNode(0);
        second = scenario.getNode(1);
        third = scenario.getNode(2);
        key = scenario.createKey(0);
        keyspaceId = scenario.cluster.getKeyspace().id();
        range = Tokens.getRange(key.token(), first.getMetadata().getRangeCount());
    }

    @Test
    void acknowledgesBeforeItAnswersAfterRoundsWithAllPeers() {
        scenario.restart(first);
        if (!trustsTimedProofs) {
            // The peers have yet to log the start.
            assertThat(getConvergence(first).getEligibility().canAdmit(keyspaceId, range))
                    .isFalse();
            scenario.simulation.runUntil(
                    () -> getConvergence(first).getEligibility().canAdmit(keyspaceId, range));
        }

        assertThat(getConvergence(first).getEligibility().canAcknowledge(keyspaceId, range))
                .isTrue();
        assertThat(getReadiness(first)).isEqualTo(ReadReadiness.NOT_READY);
        scenario.simulation.await(first.call(DataNode::waitUntilReadable));
        scenario.converge();
        assertThat(getReadiness(first)).isEqualTo(ReadReadiness.READY);
    }

    @Test
    void isAttestedByPeerThatOutlastedRestartOnlyWithTimedProofs() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        third.getMachine().losePower();
        scenario.restart(first);
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(getReadiness(first))
                .isEqualTo(trustsTimedProofs ? ReadReadiness.PROVISIONAL : ReadReadiness.NOT_READY);
        assertThat(getConvergence(first).getEligibility().canAcknowledge(keyspaceId, range))
                .isEqualTo(trustsTimedProofs);
        if (!trustsTimedProofs) {
            third.start();
            scenario.converge();
        }
        assertThat(scenario.readFrom(List.of(first, second), key)).containsExactly(1);
    }

    @Test
    void needsOverrideWhenNoReachablePeerObservedItsLastSeconds() {
        second.getMachine().losePower();
        scenario.simulation.runFor(SETTLE_TIME);
        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        first.start();
        second.start();
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(getReadiness(first)).isEqualTo(ReadReadiness.NOT_READY);
        assertThat(getConvergence(first).getStatus().unreadyRanges().getFirst().reason())
                .contains("waiting for " + third.getAddress());
        scenario.simulation.await(first.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.NOT_RESTORED)));
        assertThat(getReadiness(first)).isEqualTo(ReadReadiness.READY);
    }

    @Test
    void neitherVotesNorAnswersAfterObservedRollbackUntilEveryPeerIsBack() {
        SimulatedDisk.Image image = first.getMachine().getDisk().createImage();
        scenario.writeOnlyTo(List.of(first, third), key, scenario.createValue(0, 1));
        scenario.simulation.runFor(Duration.ofMillis(300));
        third.getMachine().losePower();
        first.getMachine().losePower();
        first.getMachine().getDisk().restore(image);
        first.start();
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(getConvergence(first).getEligibility().canAcknowledge(keyspaceId, range))
                .isFalse();
        assertThat(getReadiness(first)).isEqualTo(ReadReadiness.NOT_READY);
        third.start();
        scenario.converge();
        scenario.requireAllReplicas(key, 1);
    }

    @Test
    void keepsRunningWithoutFailureAfterStorageIsClosed() {
        scenario.simulation.await(first.call(DataNode::close));
        scenario.cluster.apply(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(2)));
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(first.isRunning()).isTrue();
    }

    @Test
    void namesUnreachablePeerInStatusAndInFailedRepair() {
        third.getMachine().losePower();
        CompletableFuture<?> repair = first.call(node -> node.repair(false));
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(repair.exceptionNow()).hasMessageContaining(third.getAddress());
        assertThat(getConvergence(first).getStatus().laggingPeers())
                .extracting(LaggingPeer::address)
                .containsExactly(third.getAddress());
    }

    @Test
    void keepsClosedTimestampAtTrueTimeWhenTwoOfThreeClocksJumpAhead() {
        first.getMachine().getClock().setOffsetMicros(YEAR_MICROS);
        second.getMachine().getClock().setOffsetMicros(YEAR_MICROS);
        scenario.simulation.runFor(SETTLE_TIME);
        scenario.restart(first);
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(scenario.cluster.getNodes())
                .allMatch(node -> getConvergence(node).getClosedTimestamp() < scenario.getTimestamp());
    }

    @Test
    void restoresSilentlyLostRowByFullRepairOnly() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.converge();
        var ranges = new BitSet();
        ranges.set(range);
        scenario.simulation.await(Futures.callOn(
                third.getProcess().getLoop(0),
                () -> third.getDataNode().getShard(0).storageMaintenance().discard(null, ranges, Long.MAX_VALUE)));

        scenario.simulation.await(third.call(node -> node.repair(false)));
        assertThat(scenario.getCopy(third, key)).isEmpty();
        scenario.simulation.await(third.call(node -> node.repair(true)));
        scenario.requireAllReplicas(key, 1);
        assertThat(getConvergence(third).getStatus().counters().auditRepairedRowCount())
                .isOne();
    }

    @Test
    void auditDoesNotReportConcurrentWritesAsLostRows() {
        CompletableFuture<?> repair = third.call(node -> node.repair(true));
        for (int value = 1; !repair.isDone(); value++) {
            scenario.writeOnlyTo(
                    List.of(first, second), scenario.createKey(value % 16), scenario.createValue(0, value));
        }

        assertThat(repair).isCompleted();
        assertThat(getConvergence(third).getStatus().counters().auditRepairedRowCount())
                .isZero();
    }

    private ReadReadiness getReadiness(SimulatedNode node) {
        return getConvergence(node).getEligibility().getReadReadiness(keyspaceId, range);
    }

    private static Convergence getConvergence(SimulatedNode node) {
        return node.getDataNode().getShard(0).convergence();
    }
}
