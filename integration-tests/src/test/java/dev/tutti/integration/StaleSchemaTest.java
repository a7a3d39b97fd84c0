package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Statements wait in the sockets of a stopped node while the schema changes without it. */
class StaleSchemaTest {
    private static final int KEY_COUNT = 50;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void resumedCoordinatorPlansByTheSchemaThatChangedDuringItsPause() throws Exception {
        try (TestCluster cluster = TestCluster.start(
                        "stale-schema", 3, Map.of("cql.allow_changes_with_silent_nodes", "true"), false);
                CqlSession session = cluster.connectWithDefaults()) {
            var current = new Coordinator(session, cluster, 1);
            var paused = new Coordinator(session, cluster, 3);
            current.execute(
                    "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
                    "CREATE TABLE k.replaced (key int PRIMARY KEY, value text)",
                    "CREATE TABLE k.expiring (key int PRIMARY KEY, value text) WITH default_time_to_live = 5",
                    "CREATE TABLE k.truncated (key int PRIMARY KEY, value text)",
                    "INSERT INTO k.replaced (key, value) VALUES (-1, 'dropped')");
            paused.execute("SELECT * FROM k.replaced");

            cluster.signalNode(3, "STOP");
            cluster.runCql("ALTER TABLE k.replaced DROP value; ALTER TABLE k.replaced ADD value text;"
                            + " ALTER TABLE k.expiring WITH default_time_to_live = 0; TRUNCATE k.truncated")
                    .assertSuccess();
            var responses = List.of(
                    paused.sendAll(ConsistencyLevel.QUORUM, key -> createInsert("replaced", key)),
                    paused.sendAll(ConsistencyLevel.QUORUM, key -> createInsert("expiring", key)),
                    paused.sendAll(ConsistencyLevel.ONE, key -> createInsert("truncated", key)));
            var reads = paused.sendAll(ConsistencyLevel.ONE, _ -> "SELECT value FROM k.replaced WHERE key = -1");
            cluster.signalNode(3, "CONT");

            responses.forEach(writes -> writes.forEach(CompletableFuture::join));
            assertThat(reads)
                    .allSatisfy(
                            read -> assertThat(read.join().one().getString(0)).isNull());
            for (String table : List.of("replaced", "expiring", "truncated")) {
                var rows = current.sendAll(
                        ConsistencyLevel.ALL,
                        key -> "SELECT value, ttl(value) FROM k." + table + " WHERE key = " + key);
                assertThat(rows).as(table).allSatisfy(response -> {
                    Row row = response.join().one();
                    assertThat(row).isNotNull();
                    assertThat(row.getString(0)).isEqualTo("lasting");
                    assertThat(row.isNull(1)).isTrue();
                });
            }
        }
    }

    @Test
    void truncationIsRefusedByDefaultWhileANodeIsStopped() throws Exception {
        try (TestCluster cluster = TestCluster.start("silent-member", 3);
                CqlSession session = cluster.connectWithDefaults()) {
            var current = new Coordinator(session, cluster, 1);
            current.execute(
                    "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
                    "CREATE TABLE k.truncated (key int PRIMARY KEY, value text)",
                    createInsert("truncated", 1));

            cluster.signalNode(3, "STOP");
            assertThatThrownBy(() ->
                            session.execute(current.createStatement(ConsistencyLevel.QUORUM, "TRUNCATE k.truncated")))
                    .isInstanceOfSatisfying(
                            AllNodesFailedException.class,
                            failure -> assertThat(failure.getAllErrors().values())
                                    .allSatisfy(errors ->
                                            assertThat(errors).hasOnlyElementsOfType(UnavailableException.class)));
            cluster.runCql("DROP TABLE k.truncated").assertFailure("cql.allow_changes_with_silent_nodes");
            cluster.signalNode(3, "CONT");

            var select = current.createStatement(ConsistencyLevel.QUORUM, "SELECT * FROM k.truncated WHERE key = 1");
            assertThat(session.execute(select).all()).hasSize(1);
            TestCluster.awaitCondition("the node answers again")
                    .ignoreExceptionsInstanceOf(DriverException.class)
                    .untilAsserted(() -> current.execute("TRUNCATE k.truncated"));
            assertThat(session.execute(select).all()).isEmpty();
        }
    }

    @Test
    void shellNamesTheAcceptorsWhenTheirMajorityIsDown() throws Exception {
        try (TestCluster cluster = TestCluster.start("no-acceptor-majority", 3)) {
            cluster.runCql("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}")
                    .assertSuccess();
            cluster.killNodes(2, 3);
            TestCluster.awaitCondition("node 1 has noticed both failures")
                    .untilAsserted(
                            () -> assertThat(cluster.runCommand(1, "status").output())
                                    .contains("no majority of the metadata acceptors"));

            CommandResult creation = cluster.runCql("CREATE TABLE k.t (key int PRIMARY KEY)");

            creation.assertFailure("(2 required but only 1 alive)");
            creation.assertFailure("A majority of the metadata acceptors");
            assertThat(creation.output()).doesNotContain("remove-node");
        }
    }

    @Test
    void statementsAreOrderedByTheDriversTimestamps() throws Exception {
        try (TestCluster cluster = TestCluster.start("statement-order", 3);
                CqlSession session = cluster.connectWithDefaults()) {
            var first = new Coordinator(session, cluster, 1);
            var second = new Coordinator(session, cluster, 2);
            first.execute(
                    "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
                    "CREATE TABLE k.truncated (key int PRIMARY KEY, value text)");
            long earlierTimestamp = session.getContext().getTimestampGenerator().next();
            for (int key = 0; key < KEY_COUNT; key++) {
                first.execute("TRUNCATE k.truncated");
                second.execute(createInsert("truncated", key));
            }

            for (String text : List.of("TRUNCATE k.truncated", "DROP KEYSPACE k", createInsert("truncated", -1))) {
                var delayed =
                        first.createStatement(ConsistencyLevel.QUORUM, text).setQueryTimestamp(earlierTimestamp);
                assertThatThrownBy(() -> session.execute(delayed)).as(text).isInstanceOf(InvalidQueryException.class);
            }

            assertThat(session.execute(first.createStatement(ConsistencyLevel.ALL, "SELECT key FROM k.truncated")))
                    .extracting(row -> row.getInt(0))
                    .containsExactly(KEY_COUNT - 1);
        }
    }

    @Test
    void truncateSucceedsAsSoonAsARestartedNodeAcceptsClients() throws Exception {
        try (TestCluster cluster = TestCluster.start("truncate-after-restart", 1)) {
            cluster.runCql("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1};"
                            + " CREATE TABLE k.truncated (key int PRIMARY KEY, value text);"
                            + createInsert("truncated", 1))
                    .assertSuccess();
            cluster.killNodes(1);
            cluster.startNodes(1);
            TestCluster.awaitCondition("the second start of the client port")
                    .until(() -> cluster.readLog(1).split("Serving CQL").length == 3);
            long timestampMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());

            try (CqlSession session = cluster.connect(1)) {
                session.execute(
                        SimpleStatement.newInstance("TRUNCATE k.truncated").setQueryTimestamp(timestampMicros));

                assertThat(session.execute("SELECT key FROM k.truncated")).isEmpty();
            }
        }
    }

    private static String createInsert(String table, int key) {
        return "INSERT INTO k." + table + " (key, value) VALUES (" + key + ", 'lasting')";
    }

    private record Coordinator(CqlSession session, Node node) {
        Coordinator(CqlSession session, TestCluster cluster, int number) {
            this(
                    session,
                    session.getMetadata()
                            .findNode(cluster.getNode(number).getClientAddress())
                            .orElseThrow());
        }

        void execute(String... statements) {
            for (String text : statements) {
                session.execute(createStatement(ConsistencyLevel.ALL, text));
            }
        }

        List<CompletableFuture<AsyncResultSet>> sendAll(ConsistencyLevel consistency, IntFunction<String> createText) {
            return IntStream.range(0, KEY_COUNT)
                    .mapToObj(key -> session.executeAsync(createStatement(consistency, createText.apply(key)))
                            .toCompletableFuture())
                    .toList();
        }

        private SimpleStatement createStatement(ConsistencyLevel consistency, String text) {
            return SimpleStatement.newInstance(text)
                    .setNode(node)
                    .setConsistencyLevel(consistency)
                    .setTimeout(TIMEOUT);
        }
    }
}
