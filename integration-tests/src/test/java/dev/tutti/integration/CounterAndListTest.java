package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import dev.tutti.bench.client.DriverErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Counters, lists and non-frozen user-defined types on real processes, through the Java driver and the commands. */
class CounterAndListTest {
    private static final int CLIENT_COUNT = 8;

    private static TestCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start("counters", 3);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void keepsConcurrentIncrementsAndAppendsWhileNodeIsKilledAndRestarted() throws Exception {
        createKeyspace("live");
        cluster.runCql(
                        "CREATE TABLE live.plays (k int PRIMARY KEY, n counter); CREATE TABLE live.queues (k int PRIMARY KEY, tracks list<int>)")
                .assertSuccess();
        var acknowledgedCount = new AtomicInteger();
        var unknownCount = new AtomicInteger();
        var nextTrack = new AtomicInteger();
        Set<Integer> appendedTracks = ConcurrentHashMap.newKeySet();
        var isRunning = new AtomicBoolean(true);
        try (CqlSession session = cluster.connectWithDefaults()) {
            var increment = session.prepare("UPDATE live.plays SET n = n + 1 WHERE k = 1")
                    .bind()
                    .setConsistencyLevel(ConsistencyLevel.QUORUM);
            PreparedStatement append = session.prepare("UPDATE live.queues SET tracks = tracks + ? WHERE k = 1");
            Runnable client = () -> {
                while (isRunning.get()) {
                    int track = nextTrack.getAndIncrement();
                    var counted = session.executeAsync(increment)
                            .handle((_, failure) -> failure == null
                                    ? acknowledgedCount.incrementAndGet()
                                    : unknownCount.addAndGet(DriverErrors.isRefusal(failure) ? 0 : 1));
                    session.executeAsync(append.bind(List.of(track))
                                    .setConsistencyLevel(ConsistencyLevel.QUORUM)
                                    .setQueryTimestamp(session.getContext()
                                            .getTimestampGenerator()
                                            .next())
                                    .setIdempotent(true))
                            .handle((_, failure) -> failure == null && appendedTracks.add(track))
                            .thenCompose(_ -> counted)
                            .toCompletableFuture()
                            .join();
                    LockSupport.parkNanos(1_000_000);
                }
            };
            try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
                try {
                    IntStream.range(0, CLIENT_COUNT).forEach(_ -> clients.execute(client));
                    awaitProgress(acknowledgedCount);
                    cluster.killNodes(2);
                    awaitProgress(acknowledgedCount);
                    cluster.startNodes(2);
                    cluster.waitUntilHealthy(3);
                    awaitProgress(acknowledgedCount);
                } finally {
                    isRunning.set(false);
                }
            }

            assertThat(selectRow(session, "SELECT n FROM live.plays").getLong(0))
                    .isBetween(acknowledgedCount.longValue(), acknowledgedCount.longValue() + unknownCount.get());
            List<Integer> tracks =
                    selectRow(session, "SELECT tracks FROM live.queues").getList(0, Integer.class);
            assertThat(Set.copyOf(tracks)).hasSameSizeAs(tracks).matches(stored -> stored.containsAll(appendedTracks));
        }
        cluster.assertConvergence();
    }

    @Test
    void restoresAndCopiesEachValueOnce() {
        createKeyspace("saved");
        cluster.runCql("""
                USE saved;
                CREATE TYPE device (name text, volume int);
                CREATE TABLE players (k int PRIMARY KEY, tracks list<text>, device device);
                CREATE TABLE plays (k int, c int, n counter, skips counter, total counter STATIC, PRIMARY KEY (k, c));
                UPDATE players SET tracks = tracks + ['b', 'b'], tracks = ['a'] + tracks, device.volume = 7 WHERE k = 1;
                UPDATE plays SET n += 100, skips += 1 WHERE k = 1 AND c = 1;
                DELETE n FROM plays WHERE k = 1 AND c = 1;
                UPDATE plays SET n += 5, total += 5 WHERE k = 1 AND c IN (1, 2);
                UPDATE plays SET total -= 1 WHERE k = 2""").assertSuccess();
        CommandResult expected = selectAll("saved");
        expected.assertSuccess("['a','b','b']", "volume:7", "1     2     10     5");
        String location = "--directory=" + directory.resolve("snapshot");
        cluster.runCommand(1, "snapshot", location, "--keyspace=saved").assertSuccess();

        for (String keyspace : List.of("first", "second")) {
            cluster.runCommand(1, "restore", location, "--rename=saved=" + keyspace)
                    .assertSuccess();
            assertThat(selectAll(keyspace)).isEqualTo(expected);
        }
        for (String table : List.of("players", "plays")) {
            cluster.runCql("COPY saved.%1$s TO '%2$s'; TRUNCATE second.%1$s; COPY second.%1$s FROM '%2$s'"
                            .formatted(table, directory.resolve(table)))
                    .assertSuccess();
        }
        assertThat(selectAll("second")).isEqualTo(expected);
        cluster.runCql(
                        "UPDATE first.plays SET n += 37 WHERE k = 1 AND c = 1; SELECT n FROM first.plays WHERE k = 1 AND c = 1")
                .assertSuccess("42");
        cluster.runCql("DESCRIBE KEYSPACE first")
                .assertSuccess("device device", "tracks list<text>", "total counter static");
    }

    /** A parallel export interleaves partitions, and each of its pages has the static counters of another moment. */
    @Test
    void importsEachStaticCounterOnce() throws IOException {
        createKeyspace("imported");
        Path file =
                Files.writeString(directory.resolve("plays.csv"), "1,1,,1\n2,1,20,2\n1,2,10,3\n2,2,20,4\n1,3,11,5\n");

        cluster.runCql(
                        ("CREATE TABLE imported.plays (k int, c int, total counter STATIC, n counter, PRIMARY KEY (k, c));"
                                        + " COPY imported.plays (k, c, total, n) FROM '%s' WITH HEADER = false")
                                .formatted(file))
                .assertSuccess();

        try (CqlSession session = cluster.connectWithDefaults()) {
            String text = "SELECT max(total), sum(n) FROM imported.plays WHERE k = ";
            assertThat(selectRow(session, text + 1).getFormattedContents()).contains(":10,", ":9]");
            assertThat(selectRow(session, text + 2).getFormattedContents()).contains(":20,", ":6]");
        }
    }

    private static void createKeyspace(String name) {
        cluster.runCql("CREATE KEYSPACE " + name + " WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}")
                .assertSuccess();
    }

    private static CommandResult selectAll(String keyspace) {
        return cluster.runCql("USE " + keyspace + "; SELECT * FROM players; SELECT * FROM plays");
    }

    private static Row selectRow(CqlSession session, String text) {
        return session.execute(SimpleStatement.newInstance(text)
                        .setConsistencyLevel(ConsistencyLevel.QUORUM)
                        .setTimeout(Duration.ofSeconds(20)))
                .one();
    }

    private static void awaitProgress(AtomicInteger acknowledgedCount) {
        int targetCount = acknowledgedCount.get() + 300;
        TestCluster.awaitCondition("increments are acknowledged").until(() -> acknowledgedCount.get() >= targetCount);
    }
}
