package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts a partition that needs several reads, while every write adds two rows to it. */
class LargeResponseTest {
    private static final int ROW_COUNT = 300_000;
    private static final int ROWS_PER_WRITE = 5_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final List<ConsistencyLevel> LEVELS =
            List.of(ConsistencyLevel.ONE, ConsistencyLevel.QUORUM, ConsistencyLevel.ALL);

    @Test
    void countsWholeWrites() throws Exception {
        try (var cluster = TestCluster.start("large-response", 3);
                CqlSession session = cluster.connect(1)) {
            cluster.runCql("""
                    CREATE KEYSPACE test WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3};
                    CREATE TABLE test.large (k int, c int, v int, PRIMARY KEY (k, c))""").assertSuccess();
            for (int row = 0; row < ROW_COUNT; row += ROWS_PER_WRITE) {
                writeRows(
                        session,
                        IntStream.range(row, row + ROWS_PER_WRITE).boxed().toList());
            }

            runDuringWrites(session, index -> List.of(-2 * index - 2, -2 * index - 1), () -> {
                for (ConsistencyLevel level : LEVELS) {
                    assertThat(countRows(session, level)).as("at %s", level).isEven();
                }
            });
            runDuringWrites(session, index -> List.of(Integer.MIN_VALUE + index, ROW_COUNT + index), () -> {
                for (ConsistencyLevel level : LEVELS) {
                    try {
                        assertThat(countRows(session, level)).as("at %s", level).isEven();
                    } catch (InvalidQueryException refusal) {
                        assertThat(refusal).hasMessageContaining("cql.allow_partial_writes_in_large_results");
                    }
                }
            });
            long rowCount = countRows(session, ConsistencyLevel.ALL);
            cluster.killNodes(3);

            assertThat(rowCount).isEven().isGreaterThan(ROW_COUNT);
            assertThat(countRows(session, ConsistencyLevel.QUORUM)).isEqualTo(rowCount);
        }
    }

    private static void runDuringWrites(CqlSession session, IntFunction<List<Integer>> selectRows, Runnable reads) {
        var isRunning = new AtomicBoolean(true);
        var writer = CompletableFuture.runAsync(() -> {
            for (int index = 0; isRunning.get(); index++) {
                writeRows(session, selectRows.apply(index));
            }
        });
        try {
            reads.run();
        } finally {
            isRunning.set(false);
            writer.join();
        }
    }

    private static void writeRows(CqlSession session, List<Integer> rows) {
        session.execute(SimpleStatement.newInstance("UPDATE test.large SET v = 0 WHERE k = 1 AND c IN ?", rows)
                .setConsistencyLevel(ConsistencyLevel.ALL));
    }

    private static long countRows(CqlSession session, ConsistencyLevel level) {
        var count = SimpleStatement.newInstance("SELECT count(*) FROM test.large WHERE k = 1")
                .setConsistencyLevel(level)
                .setIdempotent(true)
                .setTimeout(TIMEOUT);
        return session.execute(count).all().getFirst().getLong(0);
    }
}
