package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.ExecutionInfo;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.QueryTrace;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.NodeState;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import dev.tutti.examples.ListenerDevices;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Stock drivers with default settings connect, read metadata, prepare, batch, page, change the schema while their
 * contact point is down, and reconnect to it. The other languages' programs are in {@code src/test/drivers}.
 */
class DriverTest {
    static final Path DRIVERS = Path.of("src", "test", "drivers").toAbsolutePath();
    static final Path PYTHON_DRIVER = Path.of("/usr/lib/python3/dist-packages/cassandra");
    static final Path NODE_DRIVER = DRIVERS.resolve("node/node_modules/cassandra-driver");
    static final Path GO_DRIVER = Path.of("/usr/share/gocode/src/github.com/gocql/gocql");
    private static final String SELECT_TRACE = "SELECT * FROM system_traces.sessions WHERE session_id = ?";
    private static final int ROW_COUNT = 25;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start("drivers", 3);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @BeforeEach
    void restartKilledNodes() throws Exception {
        cluster.getLocal().start();
        cluster.waitUntilHealthy(3);
    }

    @Test
    void javaDriverLogsNoWarningAndRoutesToReplicas() throws Exception {
        PrintStream originalError = System.err;
        var log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try (CqlSession session = cluster.connectWithDefaults()) {
            changeSchema(
                    session, "CREATE KEYSPACE other WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
            changeSchema(
                    session,
                    "CREATE KEYSPACE routing WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 1}");
            changeSchema(session, "CREATE TABLE routing.pairs (key text PRIMARY KEY, value int)");
            DriverPlacement.assertMatchesPlacement(cluster, session, "other");
            DriverPlacement.assertMatchesPlacement(cluster, session, "routing");
            PreparedStatement select = session.prepare("SELECT value FROM routing.pairs WHERE key = ?");
            for (int index = 0; index < ROW_COUNT; index++) {
                var statement = select.bind("clé" + index);
                Node coordinator = session.execute(statement).getExecutionInfo().getCoordinator();
                assertThat(session.getMetadata()
                                .getTokenMap()
                                .orElseThrow()
                                .getReplicas("routing", statement.getRoutingKey()))
                        .containsExactly(coordinator);
            }
        } finally {
            System.setErr(originalError);
        }
        assertThat(log.toString(StandardCharsets.UTF_8)).doesNotContain("WARN", "ERROR");
    }

    @Test
    void javaDriverPassesScenario() throws Exception {
        try (CqlSession session = cluster.connectWithDefaults()) {
            assertThat(session.getMetadata().getNodes().values())
                    .extracting(Node::getRack)
                    .containsExactlyInAnyOrder("rack1", "rack2", "rack3");
            session.execute("CREATE KEYSPACE java WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
            session.execute(
                    "CREATE TABLE java.likes (user_id int, track_id int, title text, PRIMARY KEY (user_id, track_id))");
            PreparedStatement insert =
                    session.prepare("INSERT INTO java.likes (user_id, track_id, title) VALUES (1, ?, ?)");
            var batch = BatchStatement.builder(BatchType.LOGGED).setConsistencyLevel(ConsistencyLevel.ALL);
            IntStream.range(0, ROW_COUNT).forEach(track -> batch.addStatement(insert.bind(track, "title" + track)));
            session.execute(batch.build());
            PreparedStatement select = session.prepare("SELECT * FROM java.likes WHERE user_id = ?");
            assertPagedTitles(session.execute(select.bind(1).setPageSize(10)));
            checkUserType(session);
            checkTrace(session, select.bind(1));

            Node contactPoint = session.getMetadata().getNodes().values().stream()
                    .filter(node -> "rack1".equals(node.getRack()))
                    .findFirst()
                    .orElseThrow();
            UUID lostTraceId = session.execute(
                            select.bind(1).setNode(contactPoint).setTracing(true))
                    .getExecutionInfo()
                    .getTracingId();
            cluster.killNodes(1);
            TestCluster.awaitCondition("the driver sees the node down")
                    .until(() -> contactPoint.getState() == NodeState.DOWN);
            assertThatThrownBy(() -> session.execute(SELECT_TRACE, lostTraceId))
                    .isInstanceOfAny(UnavailableException.class, AllNodesFailedException.class);
            // The driver reopens its control connection after 1 to 1.15 s. A schema refresh before that blocks all
            // later ones; see DriverKnownIssuesTest.
            TestCluster.awaitCondition("the control connection is open").until(session::checkSchemaAgreement);
            for (String column : List.of("artist", "album")) {
                ResultSet alteration = session.execute("ALTER TABLE java.likes ADD " + column + " text");
                assertThat(alteration.getExecutionInfo().isSchemaInAgreement()).isTrue();
            }
            session.execute("UPDATE java.likes SET album = 'album' WHERE user_id = 1 AND track_id = 0");
            assertPagedTitles(session.execute(select.bind(1).setPageSize(10)));

            cluster.startNodes(1);
            TestCluster.awaitCondition("the driver reconnects").until(() -> contactPoint.getState() == NodeState.UP);
            cluster.waitUntilHealthy(3);
            assertPagedTitles(session.execute(select.bind(1).setPageSize(10).setNode(contactPoint)));
        }
    }

    /** Extrapolates from one node's rows as Spark's connector does. */
    @Test
    void sizeEstimatesAddUpToTheTable() {
        int partitionCount = 600;
        int valueBytes = 1_000;
        try (CqlSession session = cluster.connectWithDefaults()) {
            changeSchema(
                    session, "CREATE KEYSPACE sized WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 2}");
            changeSchema(session, "CREATE TABLE sized.pairs (key int PRIMARY KEY, value text)");
            var batch = BatchStatement.builder(BatchType.UNLOGGED)
                    .setConsistencyLevel(ConsistencyLevel.ALL)
                    .setTimeout(Duration.ofSeconds(30));
            PreparedStatement insert = session.prepare("INSERT INTO sized.pairs (key, value) VALUES (?, ?)");
            IntStream.range(0, partitionCount)
                    .forEach(key -> batch.addStatement(insert.bind(key, "x".repeat(valueBytes))));
            session.execute(batch.build());
            cluster.runCommand(1, "flush", "--all").assertSuccess();

            double ringShare = 0;
            long estimatedBytes = 0;
            for (Row row : session.execute("SELECT range_start, range_end, partitions_count, mean_partition_size"
                    + " FROM system.size_estimates WHERE keyspace_name = 'sized' AND table_name = 'pairs'")) {
                ringShare += (Double.parseDouble(row.getString(1)) - Double.parseDouble(row.getString(0))) / 0x1p64;
                estimatedBytes += row.getLong(2) * row.getLong(3);
            }

            assertThat(ringShare).isBetween(0.3, 0.37);
            assertThat(estimatedBytes / ringShare / (partitionCount * valueBytes))
                    .isBetween(0.85, 1.25);
        }
    }

    @Test
    void pythonDriverPassesScenario() throws Exception {
        requireInstalled(PYTHON_DRIVER);
        runScenario("python", "/usr/bin/python3", "scenario.py");
    }

    @Test
    void nodeDriverPassesScenario() throws Exception {
        requireInstalled(NODE_DRIVER);
        runScenario("node", "node", "scenario.mjs");
    }

    @Test
    void goDriverPassesScenario() throws Exception {
        requireInstalled(GO_DRIVER);
        runScenario("go", "env", "GO111MODULE=off", "GOPATH=/usr/share/gocode", "go", "run", "scenario.go");
    }

    @Test
    void exampleLosesNoEdit() {
        try (CqlSession session = cluster.connectWithDefaults()) {
            ListenerDevices.State state = ListenerDevices.runDevices(session);

            assertThat(state.likedTracks()).containsExactly("Blue in Green", "So What");
            assertThat(state.resumeSeconds()).isEqualTo(1260);
            assertThat(state.playlist())
                    .startsWith("So What")
                    .endsWith("All Blues")
                    .contains("Naima", "Footprints")
                    .hasSize(4);
            assertThat(state.playCount()).isEqualTo(3);
        }
    }

    /** The driver itself spends half of its default timeout of 2 s waiting to refresh its schema. */
    private static void changeSchema(CqlSession session, String statement) {
        session.execute(SimpleStatement.newInstance(statement).setTimeout(Duration.ofSeconds(20)));
    }

    /** Statements that were prepared before a field was added keep working, and results have the new field. */
    private static void checkUserType(CqlSession session) {
        changeSchema(session, "CREATE TYPE java.device (name text)");
        changeSchema(session, "CREATE TABLE java.players (id int PRIMARY KEY, device frozen<device>)");
        PreparedStatement update = session.prepare("UPDATE java.players SET device = ? WHERE id = 1");
        var select = session.prepare("SELECT device FROM java.players WHERE id = 1")
                .bind()
                .setConsistencyLevel(ConsistencyLevel.ALL);
        var type = session.getMetadata()
                .getKeyspace("java")
                .flatMap(keyspace -> keyspace.getUserDefinedType("device"))
                .orElseThrow();

        changeSchema(session, "ALTER TYPE java.device ADD volume int");
        session.execute(update.bind(type.newValue("car")));

        assertThat(session.execute(select)
                        .map(row -> row.getFormattedContents())
                        .all())
                .containsExactly("[device:{name:'car',volume:NULL}]");
    }

    /** Every node returns the trace, which names every replica. */
    private static void checkTrace(CqlSession session, BoundStatement select) {
        ExecutionInfo execution = session.execute(
                        select.setConsistencyLevel(ConsistencyLevel.ALL).setTracing(true))
                .getExecutionInfo();

        QueryTrace trace = execution.getQueryTrace();

        assertThat(trace.getCoordinatorAddress())
                .isEqualTo(execution.getCoordinator().getBroadcastRpcAddress().orElseThrow());
        for (Node node : session.getMetadata().getNodes().values()) {
            String address =
                    node.getBroadcastRpcAddress().orElseThrow().getAddress().getHostAddress();
            assertThat(trace.getEvents()).anyMatch(event -> event.getActivity().startsWith("Replica " + address + " "));
            assertThat(session.execute(SimpleStatement.newInstance(SELECT_TRACE, trace.getTracingId())
                            .setNode(node)))
                    .extracting(row -> row.getInt("duration"))
                    .containsExactly(trace.getDurationMicros());
        }
    }

    private static void assertPagedTitles(ResultSet rows) {
        assertThat(rows.map(row -> row.getString("title")).all())
                .isEqualTo(IntStream.range(0, ROW_COUNT)
                        .mapToObj(track -> "title" + track)
                        .toList());
        assertThat(rows.getExecutionInfos()).hasSize(3);
    }

    /** In CI a missing driver fails the test instead of skipping it. */
    static void requireInstalled(Path driver) {
        assumeTrue(Files.exists(driver) || System.getenv("TUTTI_REQUIRE_DRIVERS") != null, driver + " is missing");
    }

    private static void runScenario(String language, String... program) throws Exception {
        var command = new ArrayList<>(List.of(program));
        command.addAll(List.of(
                cluster.getNode(1).getAddress(),
                CommandResult.LAUNCHER,
                cluster.getDirectory().toString()));
        CommandResult.runProcess(new ProcessBuilder(command)
                        .directory(DRIVERS.resolve(language).toFile()))
                .assertSuccess("scenario passed");
    }

    /** Between them, these seeds draw collections, static columns, TTLs, batches, paging and simple statements. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void variedWorkloadGetsOnlyRightAnswers(int seed) {
        String options =
                "--workload=varied --listeners=200 --sessions=1 --rate=500 --warm-up=0s --duration=1s --window=1s";
        String command =
                "bench --seed=" + seed + " --hosts=" + cluster.getNode(1).getAddress() + " " + options;

        CommandResult.runTutti(List.of(command.split(" "))).assertSuccess("wrong_answers: 0");
    }
}
