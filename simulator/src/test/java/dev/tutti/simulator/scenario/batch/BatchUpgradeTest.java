package dev.tutti.simulator.scenario.batch;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static dev.tutti.simulator.scenario.batch.BatchScenario.FIRST_TABLE;
import static dev.tutti.simulator.scenario.batch.BatchScenario.SECOND_TABLE;
import static dev.tutti.simulator.scenario.batch.BatchScenario.formatBatch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.metadata.GracePolicy;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries that were logged under protocol version 5, whose purging ignores them. */
class BatchUpgradeTest {
    private static final String BATCH = formatBatch(FIRST_TABLE, SECOND_TABLE);
    private static final int GRACE_SECONDS = 20;

    private final BatchScenario batches = new BatchScenario(
            new Scenario(1, Layouts.createFixedLayout(3, 3, 5).withMaxProtocolVersion(5)), GRACE_SECONDS, false);

    @Test
    void finishesABatchBeforeTheUpgrade() {
        batches.interruptBatch(QUORUM, BATCH, FIRST_TABLE);

        batches.requireFinishedBatch();
    }

    @Test
    void finishesABatchThatBeganJustWithinHalfTheGracePeriodBeforeTheUpgrade() {
        batches.simulation.runFor(Duration.ofSeconds(GRACE_SECONDS));
        batches.interruptBatch(QUORUM, batches.backdateBatch(BATCH, GRACE_SECONDS / 2.0 - 0.2), FIRST_TABLE);

        batches.requireFinishedBatch();
    }

    /** The coordinator's mark is in transit while the entry becomes too old for a replay to start it. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, 1_800})
    void finishesABatchWhoseMarkIsDelayedPastHalfTheGracePeriod(int markDelayMillis) {
        batches.simulation.runFor(Duration.ofSeconds(GRACE_SECONDS));
        String address = batches.coordinator.getAddress();
        var isLost = batches.isWriteTo(SECOND_TABLE).or(BatchScenario::isRepair);
        long startMicros = batches.scenario.getTimestamp();
        batches.drop(message -> {
            long elapsedMillis = (batches.scenario.getTimestamp() - startMicros) / 1_000;
            boolean isEntryResponse = message.type() == MessageType.WRITE_RESPONSE && elapsedMillis < 1_000;
            boolean isMark = BatchScenario.isLogWrite(message)
                    && message.sender().address().equals(address)
                    && elapsedMillis > 1_000
                    && elapsedMillis < 2_000;
            if (isEntryResponse || isMark) {
                batches.simulation.schedule(
                        Duration.ofMillis(isMark ? markDelayMillis : 1_800).toNanos(),
                        () -> batches.simulation.getNetwork().deliver(message));
                return true;
            }
            // The coordinator's own replica has the mark at once, so it must take no part in a replay's read.
            return isLost.test(message)
                    || (message.type() == MessageType.READ_REQUEST
                            && message.target().address().equals(address));
        });
        var _ = batches.start(QUORUM, batches.backdateBatch(BATCH, GRACE_SECONDS / 2.0 - 1.9));
        batches.simulation.runFor(Duration.ofMillis(3_700));
        batches.coordinator.getMachine().killProcess();
        batches.drop(_ -> false);

        batches.requireFinishedBatch();
    }

    @Test
    void pausesALoweredGracePeriodBeforeTheUpgrade() {
        batches.execute("ALTER TABLE " + SECOND_TABLE + " WITH gc_grace_seconds = " + GRACE_SECONDS);

        GracePolicy policy = batches.cluster.getTable("second").gracePolicy();

        assertThat(policy.pauseEndMicros() - batches.scenario.getTimestamp())
                .isGreaterThan(TimeUnit.SECONDS.toMicros(GRACE_SECONDS - 2));
    }

    @Test
    void purgesBeforeTheUpgrade() {
        batches.execute("DELETE FROM " + FIRST_TABLE + " WHERE k = 1");

        batches.compactFor(Duration.ofSeconds(70));

        assertThat(batches.isStored(FIRST_TABLE)).isFalse();
    }

    /** The entry is STARTED if the replicas have had time for a replay, and otherwise LOGGED. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void finishesABatchAfterAnUpgradeThatStopsAllNodesForTwoGracePeriods(int replaySeconds) {
        batches.simulation.runFor(Duration.ofSeconds(70));
        batches.interruptBatch(QUORUM, BATCH, FIRST_TABLE);
        batches.drop(batches.isWriteTo(FIRST_TABLE).or(BatchScenario::isRepair));
        batches.simulation.runFor(Duration.ofSeconds(replaySeconds));

        upgradeAllNodes(Duration.ofSeconds(2 * GRACE_SECONDS));

        batches.requireFinishedBatch();
    }

    @Test
    void reportsABatchWhoseDeleteWasPurgedBeforeTheUpgrade() {
        batches.simulation.runFor(Duration.ofSeconds(70));
        batches.drop(BatchScenario::isLogWrite);
        var _ = batches.start(QUORUM, BATCH);
        batches.execute("DELETE FROM " + FIRST_TABLE + " WHERE k = 1");
        batches.compactFor(Duration.ofSeconds(2 * GRACE_SECONDS));
        assertThat(batches.isStored(FIRST_TABLE)).isFalse();

        upgradeAllNodes(Duration.ZERO);

        batches.requireAbandonedBatch();
        assertThat(batches.readValues(FIRST_TABLE)).isEmpty();
    }

    private void upgradeAllNodes(Duration downtime) {
        batches.cluster
                .listNodes(SimulatedNode::isServing)
                .forEach(node -> node.getMachine().killProcess());
        batches.drop(_ -> false);
        batches.simulation.runFor(downtime);
        batches.cluster.setMaxProtocolVersion(ClusterSettings.DEFAULT.maxProtocolVersion());
        batches.cluster.getNodes().forEach(SimulatedNode::start);
        batches.scenario.converge();
    }
}
