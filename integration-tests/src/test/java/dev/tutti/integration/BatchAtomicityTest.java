package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import dev.tutti.bench.client.DriverErrors;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Takes a snapshot and kills nodes while they coordinate logged batches of the Java driver, and checks that each batch ends whole or absent. */
class BatchAtomicityTest {
    private static final List<String> TABLES = List.of("tracks", "indexes");
    private static final int CLIENT_COUNT = 4;
    private static final int BATCHES_PER_STEP = 30;

    /** More than a coordinator sends at once, so that a kill finds batches that it has sent in part. */
    private static final int PARTITION_COUNT = 600;

    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    private final AtomicInteger batchCount = new AtomicInteger();
    private final Set<Integer> acknowledgedIds = ConcurrentHashMap.newKeySet();
    private final Set<Integer> refusedIds = ConcurrentHashMap.newKeySet();
    private volatile boolean isRunning = true;

    @Test
    void finishesTheBatchesOfKilledCoordinators() throws Exception {
        try (var cluster = TestCluster.start("batches", 3);
                var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            var _ = new KeyValueTable(cluster);
            String location = "--directory=" + cluster.getDirectory().resolve("snapshot");
            try (CqlSession session = cluster.connectWithDefaults()) {
                List<PreparedStatement> inserts = TABLES.stream()
                        .map(table -> createTable(session, "test." + table))
                        .toList();
                List<CompletableFuture<Void>> clients = IntStream.range(0, CLIENT_COUNT)
                        .mapToObj(_ -> CompletableFuture.runAsync(() -> runClient(session, inserts), executor))
                        .toList();
                try {
                    waitForBatches();
                    cluster.runCommand(1, "snapshot", location).assertSuccess("on 3 nodes");
                    cluster.killNodes(1);
                    waitForBatches();
                    cluster.killNodes(2, 3);
                } finally {
                    isRunning = false;
                }
                clients.forEach(CompletableFuture::join);
            }
            cluster.getLocal().start();
            cluster.waitUntilHealthy(3);
            try (CqlSession session = cluster.connectWithDefaults()) {
                TestCluster.awaitCondition("every batch is whole or absent")
                        .ignoreExceptionsInstanceOf(DriverException.class)
                        .untilAsserted(() -> assertThat(readWholeBatches(session, "test"))
                                .containsAll(acknowledgedIds)
                                .noneMatch(refusedIds::contains));
                cluster.runCommand(1, "restore", location, "--rename=test=restored")
                        .assertSuccess("Restored");
                assertThat(readWholeBatches(session, "restored")).hasSizeGreaterThanOrEqualTo(BATCHES_PER_STEP);
            }
            cluster.assertConvergence();
        }
    }

    private static PreparedStatement createTable(CqlSession session, String table) {
        session.execute(
                SimpleStatement.newInstance("CREATE TABLE " + table + " (key int, id int, PRIMARY KEY (key, id))")
                        .setTimeout(Duration.ofSeconds(20)));
        return session.prepare("INSERT INTO " + table + " (key, id) VALUES (?, ?)");
    }

    private void waitForBatches() {
        int requiredCount = acknowledgedIds.size() + BATCHES_PER_STEP;
        TestCluster.awaitCondition("batches are acknowledged").until(() -> acknowledgedIds.size() >= requiredCount);
    }

    private void runClient(CqlSession session, List<PreparedStatement> inserts) {
        while (isRunning) {
            int id = batchCount.incrementAndGet();
            BatchStatementBuilder batch = BatchStatement.builder(BatchType.LOGGED);
            for (int index = 0; index < PARTITION_COUNT; index++) {
                batch.addStatement(inserts.get(index % inserts.size()).bind(id + index, id));
            }
            try {
                session.execute(batch.build());
                acknowledgedIds.add(id);
            } catch (DriverException failure) {
                if (DriverErrors.isRefusal(failure)) {
                    refusedIds.add(id);
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }

    private static Set<Integer> readWholeBatches(CqlSession session, String keyspace) {
        var rowCountsById = new HashMap<Integer, Integer>();
        for (String table : TABLES) {
            session.execute(SimpleStatement.newInstance("SELECT id FROM " + keyspace + "." + table)
                            .setConsistencyLevel(ConsistencyLevel.ALL))
                    .forEach(row -> rowCountsById.merge(row.getInt(0), 1, Integer::sum));
        }
        assertThat(rowCountsById.values()).containsOnly(PARTITION_COUNT);
        return rowCountsById.keySet();
    }
}
