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
import dev.tutti.simulator.statement.CqlClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A backlog of logged batches that is far larger than the coordinators' limit of requests in flight. */
class BatchDrainTest {
    private static final int MAX_IN_FLIGHT_COUNT = 4;

    private final BatchScenario batches = new BatchScenario(new Scenario(1, createLayout()), LONG_GRACE_SECONDS, false);
    private final List<CqlClient> clients =
            IntStream.range(0, 3).mapToObj(batches.scenario::connectClient).toList();
    private int nextKey;
    private int successCount;

    @Test
    void drainsInAnIdleCluster() {
        createBacklog(Duration.ofSeconds(8));

        batches.simulation.runFor(Duration.ofSeconds(6));

        requireFinishedBatches(150);
    }

    @Test
    void drainsWhileClientsExceedTheLimit() {
        createBacklog(Duration.ofSeconds(3));

        runLoad(
                Duration.ofMillis(3_500),
                Duration.ofMillis(1),
                _ -> "UPDATE " + FIRST_TABLE + " SET v = 1 WHERE k = 1");

        assertThat(successCount).as("the clients' successful writes").isGreaterThan(500);
        requireFinishedBatches(70);
    }

    /** A replay begins with a read, so all entries stay in the log. */
    private void createBacklog(Duration duration) {
        batches.drop(batches.isWriteTo(SECOND_TABLE).or(message -> message.type() == MessageType.READ_REQUEST));
        runLoad(duration, Duration.ofMillis(50), BatchDrainTest::formatBatch);
        batches.drop(_ -> false);
        successCount = 0;
    }

    private void requireFinishedBatches(int minBatchCount) {
        assertThat(BatchWorkload.findOpenEntry(batches.cluster)).isEmpty();
        batches.simulation.runFor(Duration.ofSeconds(1));
        Map<Integer, Long> rowCountsByBatch = batches.execute("SELECT k FROM " + SECOND_TABLE).stream()
                .collect(Collectors.groupingBy(key -> key / 2, Collectors.counting()));
        assertThat(rowCountsByBatch.values()).hasSizeGreaterThan(minBatchCount).containsOnly(2L);
    }

    /** Sends a statement to each node once per interval. */
    private void runLoad(Duration duration, Duration interval, IntFunction<String> formatStatement) {
        for (long step = 0; step < duration.dividedBy(interval); step++) {
            for (CqlClient client : clients) {
                var _ = client.execute(QUORUM, formatStatement.apply(nextKey++))
                        .thenAccept(
                                response -> successCount += response.message().isEmpty() ? 1 : 0);
            }
            batches.simulation.runFor(interval);
        }
    }

    private static String formatBatch(int key) {
        return "BEGIN BATCH UPDATE %s SET v = 1 WHERE k IN (%d, %d) APPLY BATCH"
                .formatted(SECOND_TABLE, 2 * key, 2 * key + 1);
    }

    private static ClusterLayout createLayout() {
        ClusterLayout base = Layouts.createFixedLayout(3, 3, (int) Scenario.GRACE.toSeconds());
        NodeSettings settings = base.settings();
        RequestSettings limits = settings.request();
        var request = new RequestSettings(
                Duration.ofMillis(200),
                limits.minHedgeDelay(),
                MAX_IN_FLIGHT_COUNT,
                limits.maxInFlightBytes(),
                limits.maxHintBytes());
        return new ClusterLayout(
                base.nodeCount(),
                base.rackCount(),
                base.maxShardCount(),
                base.replicationFactor(),
                base.graceSeconds(),
                Duration.ofMillis(20),
                new NodeSettings(settings.cluster(), settings.storageByRangeCount(), settings.convergence(), request));
    }
}
