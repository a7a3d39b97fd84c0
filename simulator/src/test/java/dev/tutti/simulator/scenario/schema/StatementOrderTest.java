package dev.tutti.simulator.scenario.schema;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of the clients' timestamps holds across restarts and expiry, and refuses no ordinary use. */
class StatementOrderTest {
    private static final String CREATE_TABLE =
            "CREATE TABLE IF NOT EXISTS music.pairs (key int PRIMARY KEY, value int, other int)";
    private static final String DROP_TABLE = "DROP TABLE IF EXISTS music.pairs";
    private static final String TRUNCATE = "TRUNCATE music.pairs";
    private static final String INSERT = "INSERT INTO music.pairs (key, value) VALUES (1, 1)";
    private static final String SELECT = "SELECT value FROM music.pairs";
    private static final String GRANT = "GRANT SELECT ON KEYSPACE music TO reader";
    private static final String REVOKE = "REVOKE SELECT ON KEYSPACE music FROM reader";
    private static final String CREATE_KEYSPACE =
            "CREATE KEYSPACE IF NOT EXISTS shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}";

    private Scenario scenario;
    private FrontEnds frontEnds;
    private int requestCount;

    private void startCluster() {
        startCluster(new Scenario(1, 3, 3), Duration.ZERO);
    }

    private void startCluster(Scenario newScenario, Duration tolerance) {
        scenario = newScenario;
        frontEnds = new FrontEnds(scenario.cluster, false, tolerance);
        requireSuccess(CREATE_TABLE, "CREATE ROLE reader");
    }

    @ParameterizedTest
    @ValueSource(ints = {-5_000, 0, 1_500})
    void appliesAlternatingStatementsOfOneClientWithConstantClockOffset(int offsetMillis) {
        scenario = new Scenario(1, 3, 3);
        frontEnds = new FrontEnds(scenario.cluster);
        for (int round = 0; round < 3; round++) {
            for (String text : List.of(
                    CREATE_TABLE,
                    INSERT,
                    TRUNCATE,
                    INSERT,
                    "CREATE ROLE reader",
                    GRANT,
                    REVOKE,
                    "DROP ROLE reader",
                    DROP_TABLE)) {
                long timestamp = scenario.getTimestamp() + TimeUnit.MILLISECONDS.toMicros(offsetMillis);
                assertThat(execute(text, timestamp).message()).as(text).isEmpty();
            }
        }
    }

    @Test
    void appliesAlternatingStatementsWithoutTimestampsOnNodesWhoseClocksDiffer() {
        startCluster();
        scenario.getNode(0).getMachine().getClock().setOffsetMicros(TimeUnit.MILLISECONDS.toMicros(150));
        scenario.simulation.runFor(Duration.ofSeconds(5));

        for (int round = 0; round < 3; round++) {
            for (String text : List.of(INSERT, TRUNCATE, INSERT, GRANT, REVOKE, DROP_TABLE, CREATE_TABLE)) {
                scenario.executeStatement(scenario.connectClient(requestCount++ % 3), text);
            }
        }
    }

    /** Instances of one application start together, and their requests arrive in any order. */
    @Test
    void acceptsSameMigrationFromClientWithEarlierTimestamps() {
        startCluster();
        List<String> migration = List.of(
                CREATE_KEYSPACE,
                "CREATE TYPE IF NOT EXISTS shop.point (x int)",
                "CREATE TABLE IF NOT EXISTS shop.orders (key int PRIMARY KEY)",
                "ALTER TABLE shop.orders ADD IF NOT EXISTS total int",
                "ALTER TABLE shop.orders WITH comment = 'orders' AND default_time_to_live = 100",
                "DROP TABLE IF EXISTS shop.obsolete",
                "CREATE ROLE IF NOT EXISTS clerk",
                "GRANT SELECT ON KEYSPACE shop TO clerk",
                "REVOKE MODIFY ON KEYSPACE shop FROM clerk");
        long earlierTimestamp = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofSeconds(1));
        migration.forEach(this::requireSuccess);

        for (String text : migration) {
            assertThat(execute(text, earlierTimestamp++).message()).as(text).isEmpty();
        }
        assertThat(execute("CREATE TABLE shop.others (key int PRIMARY KEY)", earlierTimestamp)
                        .message())
                .isEmpty();
    }

    /** The first attempt of change timed out, and arrives only after the later statements. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '"',
            value = {
                GRANT + ";" + REVOKE,
                GRANT + "; DROP ROLE reader | CREATE ROLE reader",
                "DROP ROLE reader;" + GRANT,
                "CREATE ROLE writer; DROP ROLE IF EXISTS writer",
                "ALTER ROLE reader WITH SUPERUSER = true; ALTER ROLE reader WITH SUPERUSER = false",
                DROP_TABLE + ";" + CREATE_TABLE,
                DROP_TABLE + ";" + INSERT + "|" + TRUNCATE,
                "ALTER TABLE music.pairs DROP value;" + INSERT + "|" + TRUNCATE,
                "DROP KEYSPACE music;" + INSERT + "|" + DROP_TABLE,
                "DROP KEYSPACE music; CREATE TABLE music.others (key int PRIMARY KEY)",
                "ALTER TABLE music.pairs WITH default_time_to_live = 1;" + DROP_TABLE + "|" + CREATE_TABLE,
                "ALTER TABLE music.pairs DROP other;" + DROP_TABLE + "|" + CREATE_TABLE,
                "GRANT SELECT ON KEYSPACE shop TO reader; DROP KEYSPACE IF EXISTS shop |" + CREATE_KEYSPACE,
                "ALTER TYPE music.point ADD y int; DROP TYPE IF EXISTS music.point | CREATE TYPE music.point (x int)"
            })
    void refusesChangeThatLaterStatementsHaveOvertaken(String change, String laterChanges) {
        startCluster();
        long timestamp = scenario.getTimestamp();
        requireSuccess(laterChanges.split("\\|"));
        long expectedEpoch = scenario.cluster.getLatestMetadata().getEpoch();

        CqlResponse response = execute(change, timestamp - 1);

        assertThat(response.error()).isEqualTo(ErrorCode.INVALID);
        assertThat(response.message()).contains("could undo a later change");
        assertThat(scenario.cluster.getLatestMetadata().getEpoch()).isEqualTo(expectedEpoch);
    }

    @Test
    void ordersChangesThatShareOneEpoch() {
        startCluster();
        var client = frontEnds.connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
        scenario.simulation.await(client.getLogin());

        var revocation = client.execute(QUORUM, REVOKE, scenario.getTimestamp());
        var grant = client.execute(QUORUM, GRANT, scenario.getTimestamp() - 1);

        assertThat(scenario.simulation.await(revocation).message()).isEmpty();
        assertThat(scenario.simulation.await(grant).error()).isEqualTo(ErrorCode.INVALID);
    }

    /** The Java driver and gocql give the repeat a later timestamp. */
    @ParameterizedTest
    @CsvSource({"0, 0", "1000, 0", "0, 5", "0, -5"})
    void appliesRepeatedSwapOfFieldNamesOnce(int toleranceMillis, int repeatOffsetMillis) {
        startCluster(new Scenario(1, 3, 3), Duration.ofMillis(toleranceMillis));
        requireSuccess("CREATE TYPE music.point (x int, y text)");
        String swap = "ALTER TYPE music.point RENAME x TO y AND y TO x";
        long timestamp = scenario.getTimestamp();

        assertThat(execute(swap, timestamp).message()).isEmpty();
        assertThat(execute(swap, timestamp + TimeUnit.MILLISECONDS.toMicros(repeatOffsetMillis))
                        .error())
                .isEqualTo(ErrorCode.WRITE_TIMEOUT);
        scenario.simulation.runFor(Duration.ofSeconds(11));
        assertThat(execute(swap, timestamp).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        requireSuccess(swap);
    }

    @Test
    void dropsColumnWhileOtherColumnsAreWritten() {
        startCluster();
        long timestamp = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofMillis(1));
        requireSuccess(INSERT);

        assertThat(execute("ALTER TABLE music.pairs DROP other", timestamp).message())
                .isEmpty();
        assertThat(execute("ALTER TABLE music.pairs DROP value", timestamp).message())
                .contains("later writes");
    }

    @Test
    void refusesWriteOfFastClientThatWasDelayedPastDropOfItsColumn() {
        startCluster();
        long timestamp = scenario.getTimestamp() + TimeUnit.MILLISECONDS.toMicros(1_500);
        assertThat(execute("ALTER TABLE music.pairs DROP value", timestamp + 1).message())
                .isEmpty();
        assertThat(execute("ALTER TABLE music.pairs ADD value int", timestamp + 2)
                        .message())
                .isEmpty();

        assertThat(execute(INSERT, timestamp).message()).contains("TRUNCATE or DROP");
        assertThat(execute("INSERT INTO music.pairs (key, other) VALUES (1, 1)", timestamp)
                        .message())
                .isEmpty();
    }

    @Test
    void acceptsStatementsWithinTolerance() {
        startCluster(new Scenario(1, 3, 3), Duration.ofMillis(500));
        long withinMicros = TimeUnit.MILLISECONDS.toMicros(300);
        long beyondMicros = TimeUnit.MILLISECONDS.toMicros(700);
        scenario.simulation.runFor(Duration.ofSeconds(1));

        for (List<String> pair :
                List.of(List.of(INSERT, TRUNCATE), List.of(TRUNCATE, INSERT), List.of(REVOKE, GRANT))) {
            requireSuccess(pair.getFirst());
            assertThat(execute(pair.getLast(), scenario.getTimestamp() - beyondMicros)
                            .error())
                    .as("%s", pair)
                    .isEqualTo(ErrorCode.INVALID);
            assertThat(execute(pair.getLast(), scenario.getTimestamp() - withinMicros)
                            .message())
                    .as("%s", pair)
                    .isEmpty();
        }
    }

    /** The insert precedes the TRUNCATE's arrival, or meets one of its steps. */
    @ParameterizedTest
    @ValueSource(ints = {-50_000, 0, 1_000, 2_000, 4_000, 6_000, 8_000, 12_000, 16_000, 24_000})
    void keepsLaterWriteOfDecommissionedCoordinator(int insertDelayMicros) {
        startCluster(new Scenario(1, 4, 3), Duration.ZERO);
        SimulatedNode departing = scenario.getNode(3);
        scenario.cluster.apply(new RingChange.Decommission(departing.getNodeId()));
        scenario.simulation.runUntil(() -> departing.findMember() == null);
        requireSuccess("CREATE TABLE music.newer (key int PRIMARY KEY, value int)");
        long creationEpoch = scenario.getNode(0).getMetadata().getEpoch();
        scenario.simulation.runUntil(() -> departing.getMetadata().getEpoch() >= creationEpoch);
        long timestamp = scenario.getTimestamp();
        long baseNanos = TimeUnit.MILLISECONDS.toNanos(60);
        var insert = new CompletableFuture<CqlResponse>();
        scenario.simulation.schedule(baseNanos + TimeUnit.MICROSECONDS.toNanos(insertDelayMicros), () -> {
            var _ = submit(3, "INSERT INTO music.newer (key, value) VALUES (1, 1)", scenario.getTimestamp())
                    .thenAccept(insert::complete);
        });
        scenario.simulation.runFor(Duration.ofNanos(baseNanos));

        execute("TRUNCATE music.newer", timestamp);
        scenario.simulation.runFor(Duration.ofSeconds(1));

        boolean isAcknowledged = insert.isDone() && insert.join().message().isEmpty();
        assertThat(isAcknowledged || insertDelayMicros >= 0)
                .as("undisturbed insert: %s", insert.getNow(null))
                .isTrue();
        if (isAcknowledged) {
            assertThat(execute("SELECT value FROM music.newer", scenario.getTimestamp())
                            .values())
                    .containsExactly(1);
        }
    }

    /** The replicas forget the timestamps of a node that has left, but their restarts stand in for those. */
    @Test
    void keepsLaterWriteOfDecommissionedCoordinatorAfterRestartOfAllReplicas() {
        startCluster(new Scenario(1, 4, 3), Duration.ZERO);
        SimulatedNode departing = scenario.getNode(3);
        scenario.cluster.apply(new RingChange.Decommission(departing.getNodeId()));
        scenario.simulation.runUntil(() -> departing.findMember() == null);
        requireSuccess("CREATE TABLE music.newer (key int PRIMARY KEY, value int)");
        long creationEpoch = scenario.getNode(0).getMetadata().getEpoch();
        scenario.simulation.runUntil(() -> departing.getMetadata().getEpoch() >= creationEpoch);
        long timestamp = scenario.getTimestamp();
        var insert = submit(3, "INSERT INTO music.newer (key, value) VALUES (1, 1)", timestamp + 1);
        assertThat(scenario.simulation.await(insert).message()).isEmpty();

        scenario.cluster.getNodes().subList(0, 3).forEach(scenario::restart);
        scenario.converge();

        assertThat(execute("TRUNCATE music.newer", timestamp).message()).contains("a node has restarted or left");
        assertThat(execute("SELECT value FROM music.newer", scenario.getTimestamp())
                        .values())
                .containsExactly(1);
    }

    /** Slow reads lower the concurrency limit, and then keep the TRUNCATE at the admission gate. */
    @Test
    void ordersTruncateWithoutTimestampByItsArrivalAtTheGate() {
        startCluster();
        CqlClient client = frontEnds.connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
        List<SimulatedProcess> peers =
                List.of(scenario.getNode(1).getProcess(), scenario.getNode(2).getProcess());
        for (int period = 0; period < 20; period++) {
            peers.forEach(SimulatedProcess::pause);
            CompletableFuture<CqlResponse> read = client.execute(QUORUM, SELECT + " WHERE key = 2");
            scenario.simulation.runFor(Duration.ofMillis(250));
            peers.forEach(SimulatedProcess::resume);
            assertThat(scenario.simulation.await(read).message()).isEmpty();
        }
        scenario.simulation.getNetwork().setDropFilter(message -> message.type() == MessageType.READ_REQUEST);
        for (int index = 0; index < 900; index++) {
            var _ = client.execute(QUORUM, SELECT + " WHERE key = 2");
        }
        CompletableFuture<CqlResponse> truncate = client.execute(QUORUM, TRUNCATE);
        scenario.simulation.runFor(Duration.ofMillis(2_100));

        assertThat(scenario.simulation
                        .await(submit(1, INSERT, scenario.getTimestamp()))
                        .message())
                .isEmpty();
        assertThat(truncate).isNotDone();
        scenario.simulation.getNetwork().setDropFilter(_ -> false);

        assertThat(scenario.simulation.await(truncate).error()).isEqualTo(ErrorCode.INVALID);
        assertThat(execute(SELECT, scenario.getTimestamp()).values()).isNotEmpty();
    }

    @Test
    void keepsWriteOfFastClientWhoseCoordinatorRestarted() {
        startCluster();
        long timestamp = scenario.getTimestamp() + TimeUnit.MILLISECONDS.toMicros(1_900);
        assertThat(scenario.simulation.await(submit(1, INSERT, timestamp + 1)).message())
                .isEmpty();
        scenario.restart(scenario.getNode(1));
        scenario.simulation.runFor(Duration.ofSeconds(5));

        assertThat(execute(TRUNCATE, timestamp).message()).contains("restarted or left");
        assertThat(execute(SELECT, scenario.getTimestamp()).values()).containsExactly(1);
        requireSuccess(TRUNCATE);
    }

    @ParameterizedTest
    @CsvSource({"2000, 0, false", "0, 0, false", "0, 0, true", "0, 1000, false"})
    void keepsWriteWhoseCoordinatorIsDownIfChangesMayProceedWithoutIt(
            int delayMillis, int leadMillis, boolean isBackdated) {
        startCluster();
        frontEnds = new FrontEnds(scenario.cluster, true);
        long timestamp = scenario.getTimestamp() + TimeUnit.MILLISECONDS.toMicros(leadMillis) - 1;
        String insert = INSERT + (isBackdated ? " USING TIMESTAMP " + (timestamp - TimeUnit.SECONDS.toMicros(1)) : "");
        assertThat(scenario.simulation.await(submit(2, insert, timestamp + 1)).message())
                .isEmpty();
        scenario.getNode(2).getMachine().killProcess();
        scenario.simulation.runFor(Duration.ofMillis(delayMillis));

        assertThat(scenario.simulation.await(submit(0, TRUNCATE, timestamp)).message())
                .contains("later writes");
        assertThat(scenario.simulation
                        .await(submit(0, SELECT, scenario.getTimestamp()))
                        .values())
                .containsExactly(1);
        assertThat(scenario.simulation
                        .await(submit(
                                0, TRUNCATE, scenario.getTimestamp() + TimeUnit.MILLISECONDS.toMicros(leadMillis)))
                        .message())
                .isEmpty();
    }

    @Test
    void truncatesNewTableRightAfterRestart() {
        startCluster();
        scenario.restart(scenario.getNode(1));
        scenario.converge();

        requireSuccess(
                "CREATE TABLE music.others (key int PRIMARY KEY)",
                "INSERT INTO music.others (key) VALUES (1)",
                "TRUNCATE music.others");
    }

    @Test
    void refusesOvertakenGrantAfterItsRecordHasExpired() {
        startCluster();
        long timestamp = scenario.getTimestamp() - 1;
        requireSuccess(REVOKE);
        runWithClockOffset(TimeUnit.MINUTES.toMicros(11));
        scenario.executeStatement(scenario.connectClient(0), "CREATE ROLE writer");

        assertThat(scenario.cluster.getLatestMetadata().getStatementRecords())
                .filteredOn(record -> !record.isFloor())
                .hasSize(1);
        assertThat(execute(GRANT, timestamp).message()).contains("could undo a later change");
    }

    @Test
    void acceptsStatementsAfterCorrectionOfAllClocks() {
        startCluster();
        long offsetMicros = TimeUnit.DAYS.toMicros(1);
        runWithClockOffset(offsetMicros);
        for (String text : List.of(TRUNCATE, INSERT, GRANT)) {
            assertThat(execute(text, scenario.getTimestamp() + offsetMicros).message())
                    .as(text)
                    .isEmpty();
        }

        runWithClockOffset(0);

        requireSuccess(INSERT, TRUNCATE, INSERT, REVOKE);
    }

    @Test
    void keepsEveryWriteThatWaitedForEarlierTruncations() {
        startCluster();
        for (int round = 0; round < 20; round++) {
            List<CompletableFuture<CqlResponse>> truncations = IntStream.range(0, 3)
                    .mapToObj(index -> submit(index, TRUNCATE, scenario.getTimestamp() - index))
                    .toList();
            scenario.simulation.runFor(Duration.ofMillis(1 + round));

            requireSuccess(INSERT);

            truncations.forEach(scenario.simulation::await);
            assertThat(execute(SELECT, scenario.getTimestamp()).values())
                    .as("round=%d", round)
                    .containsExactly(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {TRUNCATE, DROP_TABLE + "|" + CREATE_TABLE})
    void ordersImportWithBackdatedDefaultTimestampsByArrival(String deletion) {
        startCluster();
        requireSuccess(deletion.split("\\|"));
        requireSuccess("ALTER TABLE music.pairs WITH import_mode = true");
        long timestamp = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofMillis(10));

        assertThat(execute(INSERT, timestamp - TimeUnit.DAYS.toMicros(365)).message())
                .isEmpty();

        assertThat(execute(TRUNCATE, timestamp).message()).contains("later writes");
        assertThat(execute(INSERT, timestamp - TimeUnit.MINUTES.toMicros(1)).message())
                .contains("TRUNCATE or DROP");
    }

    private void runWithClockOffset(long offsetMicros) {
        scenario.cluster.getNodes().forEach(node -> node.getMachine().getClock().setOffsetMicros(offsetMicros));
        scenario.simulation.runFor(Duration.ofSeconds(30));
    }

    private void requireSuccess(String... statements) {
        for (String text : statements) {
            assertThat(execute(text, scenario.getTimestamp()).message())
                    .as(text)
                    .isEmpty();
        }
    }

    /** Each statement goes to the next node. */
    private CqlResponse execute(String text, long timestamp) {
        return scenario.simulation.await(submit(requestCount++ % 3, text, timestamp));
    }

    private CompletableFuture<CqlResponse> submit(int nodeIndex, String text, long timestamp) {
        return frontEnds
                .connect(scenario.getNode(nodeIndex), 0, FrontEnds.ADMINISTRATOR)
                .execute(QUORUM, text, timestamp);
    }
}
