package dev.tutti.simulator.scenario.batch;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static dev.tutti.simulator.scenario.batch.BatchScenario.FIRST_TABLE;
import static dev.tutti.simulator.scenario.batch.BatchScenario.SECOND_TABLE;
import static dev.tutti.simulator.scenario.batch.BatchScenario.formatBatch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.simulator.batch.BatchWorkload;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Purging waits for unfinished batches, so that a replay of any age undoes no delete. */
class BatchPurgeTest {
    private static final String BATCH = formatBatch(FIRST_TABLE, SECOND_TABLE);
    private static final int GRACE_SECONDS = 10;
    private static final Duration OUTAGE = Duration.ofSeconds(6 * GRACE_SECONDS);
    private static final String DELETE = "DELETE FROM " + FIRST_TABLE + " WHERE k = 1";

    private final BatchScenario batches = new BatchScenario(GRACE_SECONDS, false);

    @Test
    void keepsATombstoneUntilAnOlderBatchIsFinished() {
        batches.drop(BatchScenario::isLogWrite);
        var _ = batches.start(QUORUM, BATCH);
        batches.execute(DELETE);
        batches.compactFor(OUTAGE);
        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).isEmpty();

        batches.drop(_ -> false);

        requireOnlyTheDeletedRowMissing();
    }

    /** The deleted row has its only replica on another node, whose watermark does not wait for the absent one. */
    @Test
    void keepsATombstoneWhileTheOnlyNodeWithTheEntryIsAbsent() {
        batches.execute(
                "CREATE KEYSPACE other WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
        batches.createTable("other.t", GRACE_SECONDS);
        batches.scenario.converge();
        String keys = IntStream.range(0, 20).mapToObj(Integer::toString).collect(Collectors.joining(", "));
        batches.drop(message -> BatchScenario.isLogWrite(message) || BatchScenario.isRepair(message));
        var _ = batches.start(
                QUORUM,
                "BEGIN BATCH UPDATE " + SECOND_TABLE + " SET v = 1 WHERE k = 1; UPDATE other.t SET v = 1 WHERE k IN ("
                        + keys + ") APPLY BATCH");
        batches.execute("DELETE FROM other.t WHERE k IN (" + keys + ")");
        batches.coordinator.getMachine().killProcess();
        batches.drop(_ -> false);
        batches.compactFor(OUTAGE);

        batches.restartCoordinator();
        batches.waitForReplays();

        assertThat(batches.execute("SELECT k FROM other.t")).isEmpty();
        assertThat(batches.readValues(SECOND_TABLE)).containsExactly(1);
        assertThat(BatchWorkload.countAbandonedBatches(batches.cluster)).isZero();
    }

    /** The messages of a replay arrive after another replay has finished the batch, and the tombstone is purged. */
    @Test
    void undoesNoDeleteByTheDelayedWritesOfAReplay() {
        batches.drop(BatchScenario::isLogWrite);
        var _ = batches.start(QUORUM, BATCH);
        batches.execute(DELETE);
        var delayedMessages = new ArrayList<Message>();
        Predicate<Message> isMutation = batches.isWriteTo(FIRST_TABLE);
        batches.drop(message -> {
            if (isMutation.test(message) || BatchScenario.isLogWrite(message)) {
                delayedMessages.add(message);
            }
            return isMutation.test(message);
        });
        batches.compactFor(Duration.ofSeconds(2 * GRACE_SECONDS));
        batches.drop(_ -> false);
        requireOnlyTheDeletedRowMissing();

        assertThat(delayedMessages).anyMatch(isMutation);
        delayedMessages.forEach(batches.simulation.getNetwork()::deliver);
        batches.scenario.converge();

        requireOnlyTheDeletedRowMissing();
    }

    /** The replayer is paused once it has read the entry, and the other replicas finish the batch meanwhile. */
    @Test
    void undoesNoDeleteAfterAReplayerWasPaused() {
        batches.drop(BatchScenario::isLogWrite);
        var _ = batches.start(QUORUM, BATCH);
        batches.execute(DELETE);
        var isReplaying = new AtomicBoolean();
        batches.drop(message -> {
            isReplaying.compareAndSet(
                    false,
                    BatchScenario.isLogWrite(message)
                            && message.sender().address().equals(batches.coordinator.getAddress()));
            return false;
        });
        batches.simulation.runUntil(isReplaying::get);
        batches.coordinator.getProcess().pause();
        batches.simulation.runFor(OUTAGE);
        batches.scenario.compact(batches.reader);
        assertThat(batches.readValues(SECOND_TABLE)).containsExactly(1);

        batches.coordinator.getProcess().resume();
        batches.scenario.converge();

        requireOnlyTheDeletedRowMissing();
    }

    @Test
    void finishesABatchWhoseLogHasPurgedPastItsEntry() {
        batches.interruptBatch(QUORUM, BATCH, SECOND_TABLE);
        int logTableId =
                InternalTable.BATCH_LOG.getTableId(batches.cluster.getKeyspace().id());

        batches.cluster
                .listNodes(SimulatedNode::isServing)
                .forEach(node -> node.getDataNode()
                        .getShard(0)
                        .convergence()
                        .getPurgeRules()
                        .raiseReplayFloor(logTableId, batches.scenario.getTimestamp()));

        batches.requireFinishedBatch();
    }

    @Test
    void purgesBesideAnAbsentNodeForHalfAGracePeriod() {
        int graceSeconds = 120;
        batches.execute(
                "CREATE KEYSPACE other WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
        batches.createTable("other.t", graceSeconds);
        for (int key = 0; key < 20; key++) {
            batches.execute("DELETE FROM other.t WHERE k = " + key);
        }
        assertThat(batches.isStored("other.t")).isTrue();
        batches.simulation.runFor(Duration.ofSeconds(graceSeconds - 30));

        batches.coordinator.getMachine().killProcess();
        batches.simulation.runFor(Duration.ofSeconds(40));

        assertThat(batches.isStored("other.t")).isFalse();
    }

    @Test
    void purgesATableWhoseGracePeriodIsLoweredRepeatedly() {
        batches.execute(DELETE);
        for (int count = 0; count < 8; count++) {
            batches.execute("ALTER TABLE " + FIRST_TABLE + " WITH import_mode = true");
            batches.execute("ALTER TABLE " + FIRST_TABLE + " WITH import_mode = false");
            batches.simulation.runFor(Duration.ofSeconds(GRACE_SECONDS - 1));
        }

        assertThat(batches.isStored(FIRST_TABLE)).isFalse();
    }

    /** Also requires that purging resumes. */
    private void requireOnlyTheDeletedRowMissing() {
        batches.waitForReplays();
        assertThat(batches.readValues(FIRST_TABLE)).isEmpty();
        assertThat(batches.readValues(SECOND_TABLE)).containsExactly(1);
        assertThat(BatchWorkload.countAbandonedBatches(batches.cluster)).isZero();
        batches.compactFor(Duration.ofSeconds(4 * GRACE_SECONDS));
        assertThat(batches.isStored(FIRST_TABLE)).isFalse();
    }
}
