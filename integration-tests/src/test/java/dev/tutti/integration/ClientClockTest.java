package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientClockTest {
    /** Exceeds the default of cql.max_timestamp_lag. */
    private static final Duration PAUSE = Duration.ofSeconds(18);

    private TestCluster cluster;
    private CqlSession session;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = TestCluster.start("client-clock", 3, Map.of("cql.max_timestamp_lead", "1m"), false);
        session = cluster.connect(1);
        session.execute("CREATE KEYSPACE test WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
        session.execute("CREATE TABLE test.pairs (id int PRIMARY KEY, state text)");
    }

    @AfterEach
    void stopCluster() throws Exception {
        session.close();
        cluster.close();
    }

    @Test
    void refusesTimestampsOutsideTheConfiguredLimits() {
        assertThatThrownBy(() -> insertWithClockError(1, Duration.ofMinutes(30)))
                .isInstanceOf(InvalidQueryException.class)
                .hasMessageContainingAll("s ahead of this node's clock", "cql.max_timestamp_lead is 60 s");
        assertThatThrownBy(() -> insertWithClockError(2, Duration.ofSeconds(-30)))
                .isInstanceOf(InvalidQueryException.class)
                .hasMessageContainingAll("s behind this node's clock", "cql.max_timestamp_lag is 15 s");
        insertWithClockError(3, Duration.ofSeconds(30));

        assertThat(session.execute("SELECT id FROM test.pairs").all())
                .extracting(row -> row.getInt(0))
                .containsExactly(3);
    }

    @Test
    void importOutlastsPauseOfAllNodes(@TempDir Path directory) throws Exception {
        Path pipe = directory.resolve("pipe");
        CommandResult.runProcess(new ProcessBuilder("mkfifo", pipe.toString())).assertSuccess();
        var result = CompletableFuture.supplyAsync(
                () -> cluster.runCql("COPY test.pairs FROM '" + pipe + "' WITH DIALECT = 'rfc4180'"),
                task -> Thread.ofPlatform().daemon().start(task));
        int keyCount = 20;
        try (Writer input = Files.newBufferedWriter(pipe)) {
            input.append("id,state\n-1,later\n").flush();
            TestCluster.awaitCondition("the import has prepared its statement")
                    .until(() -> session.execute("SELECT * FROM test.pairs WHERE id = -1")
                                    .one()
                            != null);
            signalAllNodes("STOP");
            for (int id = 0; id < keyCount; id++) {
                input.write(id + ",earlier\n" + id + ",later\n");
            }
        }
        Thread.sleep(PAUSE);
        signalAllNodes("CONT");

        result.get().assertSuccess("Imported 41 rows");
        cluster.waitUntilHealthy(3);
        assertThat(session.execute("SELECT state FROM test.pairs").all())
                .extracting(row -> row.getString(0))
                .hasSize(keyCount + 1)
                .containsOnly("later");
    }

    private void insertWithClockError(int id, Duration error) {
        long timestamp = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() + error.toMillis());
        session.execute(SimpleStatement.newInstance("INSERT INTO test.pairs (id, state) VALUES (?, 'new')", id)
                .setQueryTimestamp(timestamp));
    }

    private void signalAllNodes(String signal) throws Exception {
        for (int number = 1; number <= 3; number++) {
            cluster.signalNode(number, signal);
        }
    }
}
