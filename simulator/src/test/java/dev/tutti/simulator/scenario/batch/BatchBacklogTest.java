package dev.tutti.simulator.scenario.batch;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static dev.tutti.simulator.scenario.batch.BatchScenario.FIRST_TABLE;
import static dev.tutti.simulator.scenario.batch.BatchScenario.LONG_GRACE_SECONDS;
import static dev.tutti.simulator.scenario.batch.BatchScenario.SECOND_TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.batch.BatchWorkload;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.storage.StorageSettings;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.HashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replays of more unfinished batches than may run at once. */
class BatchBacklogTest {
    private static final int BATCH_COUNT = 100;
    private static final int PARTITIONS_PER_BATCH = 30;
    private static final int MAX_BACKLOG_BYTES = 4 << 10;

    @Test
    void finishesABacklogWhoseConcurrentReplaysOverloadTheReplicas() {
        var batches = new BatchScenario(new Scenario(1, createOverloadableLayout()), LONG_GRACE_SECONDS, false);
        // A replay begins with a read, so all entries stay in the log.
        batches.drop(batches.isWriteTo(SECOND_TABLE).or(message -> message.type() == MessageType.READ_REQUEST));
        startBatches(batches);
        assertThat(BatchWorkload.findOpenEntry(batches.cluster)).isPresent();

        batches.drop(_ -> false);
        batches.simulation.runFor(Duration.ofSeconds(20));

        assertThat(BatchWorkload.findOpenEntry(batches.cluster)).isEmpty();
        assertThat(batches.execute("SELECT k FROM " + SECOND_TABLE)).hasSize(BATCH_COUNT * PARTITIONS_PER_BATCH);
    }

    @Test
    void keepsItsConcurrencyWhileOtherReplaysTimeOut() {
        var batches = new BatchScenario();
        Predicate<Message> isLost = batches.isWriteTo(SECOND_TABLE).or(BatchScenario::isRepair);
        batches.drop(isLost);
        startBatches(batches);
        batches.simulation.runFor(Duration.ofSeconds(20));
        batches.drop(isLost.or(batches.isWriteTo(FIRST_TABLE)));
        var _ = batches.start(QUORUM, "BEGIN BATCH UPDATE " + FIRST_TABLE + " SET v = 1 WHERE k IN (1, 2) APPLY BATCH");
        batches.coordinator.getMachine().killProcess();
        batches.drop(isLost);
        assertThat(batches.readValues(FIRST_TABLE)).isEmpty();

        batches.simulation.runFor(Duration.ofSeconds(15));

        assertThat(batches.readValues(FIRST_TABLE)).containsExactly(1);
    }

    /** Every attempt loses some write, since each peer accepts fewer in a second than the batch has. */
    @Test
    void finishesALargeBatchWhoseEveryReplayFails() {
        var batches = new BatchScenario();
        int partitionCount = 600;
        var writeCountsBySecond = new HashMap<Long, Integer>();
        batches.drop(batches.isWriteTo(SECOND_TABLE)
                .and(_ -> writeCountsBySecond.merge(batches.scenario.getTimestamp() / 1_000_000, 1, Integer::sum) > 400)
                .or(BatchScenario::isRepair));
        String keys =
                IntStream.range(0, partitionCount).mapToObj(Integer::toString).collect(Collectors.joining(", "));
        var _ = batches.start(
                QUORUM, "BEGIN BATCH UPDATE " + SECOND_TABLE + " SET v = 1 WHERE k IN (" + keys + ") APPLY BATCH");

        batches.simulation.runFor(Duration.ofSeconds(30));

        assertThat(BatchWorkload.findOpenEntry(batches.cluster)).isEmpty();
        assertThat(batches.execute("SELECT k FROM " + SECOND_TABLE)).hasSize(partitionCount);
    }

    private static void startBatches(BatchScenario batches) {
        for (int index = 0; index < BATCH_COUNT; index++) {
            String keys = IntStream.range(index * PARTITIONS_PER_BATCH, (index + 1) * PARTITIONS_PER_BATCH)
                    .mapToObj(Integer::toString)
                    .collect(Collectors.joining(", "));
            var _ = batches.start(
                    QUORUM,
                    "BEGIN BATCH UPDATE " + SECOND_TABLE + " SET v = 1, padding = '" + "x".repeat(50) + "' WHERE k IN ("
                            + keys + ") APPLY BATCH");
        }
    }

    /** Returns replicas that refuse writes while MAX_BACKLOG_BYTES await a sync. */
    private static ClusterLayout createOverloadableLayout() {
        ClusterLayout base = Layouts.createFixedLayout(3, 3, (int) Scenario.GRACE.toSeconds());
        NodeSettings settings = base.settings();
        StorageSettings tiny = StorageSettings.createTiny(settings.cluster().rangeCount());
        var storage = new StorageSettings(
                tiny.rangeCount(),
                64 << 10,
                tiny.partitionCacheBytes(),
                tiny.indexCacheBytes(),
                tiny.blockBytes(),
                tiny.logSegmentBytes(),
                tiny.maxLogBytes(),
                MAX_BACKLOG_BYTES,
                tiny.minSyncIntervalNanos(),
                tiny.reservedDiskBytes(),
                tiny.maintenanceIntervalNanos());
        RequestSettings limits = settings.request();
        var request = new RequestSettings(
                Duration.ofMillis(200),
                limits.minHedgeDelay(),
                limits.maxInFlightCount(),
                limits.maxInFlightBytes(),
                limits.maxHintBytes());
        return new ClusterLayout(
                base.nodeCount(),
                base.rackCount(),
                base.maxShardCount(),
                base.replicationFactor(),
                base.graceSeconds(),
                Duration.ofMillis(20),
                new NodeSettings(settings.cluster(), _ -> storage, settings.convergence(), request));
    }
}
