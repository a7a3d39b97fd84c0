package dev.tutti.simulator.scenario.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The schema and role statements of a role with rights on one keyspace refuse and delay nothing outside it. */
class RoleIsolationTest {
    private static final long LEAD_MICROS = 1_800_000;
    private static final int BURST_SIZE = 200;
    private static final int MAX_INTENT_COUNT = 40;

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final FrontEnds frontEnds = new FrontEnds(scenario.cluster);
    private CqlClient administrator;
    private CqlClient tenant;

    @BeforeEach
    void createTenant() {
        administrator = frontEnds.connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
        for (String text : List.of(
                "CREATE KEYSPACE scratch WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
                "CREATE TABLE scratch.pairs (key int PRIMARY KEY, value int)",
                "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)",
                "CREATE ROLE tenant WITH PASSWORD = 'tenant' AND LOGIN = true",
                "GRANT ALL ON KEYSPACE scratch TO tenant")) {
            assertThat(execute(administrator, text, 0)).isEmpty();
        }
        tenant = frontEnds.connect(scenario.getNode(0), 0, "tenant");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO music.pairs (key, value) VALUES (1, 1)",
                "TRUNCATE music.pairs",
                "REVOKE ALL ON KEYSPACE scratch FROM tenant",
                "DROP ROLE tenant"
            })
    void acceptsStatementAfterTenantHasExceededTheRecordLimit(String text) {
        overflowRecords();

        assertThat(execute(administrator, text, 0)).isEmpty();
    }

    @Test
    void refusesLateWriteWhoseTruncationWasReplacedByFloor() {
        assertThat(execute(tenant, "TRUNCATE scratch.pairs", 0)).isEmpty();
        long truncationMicros = scenario.getTimestamp();
        overflowRecords();

        long offsetMicros = truncationMicros - scenario.getTimestamp() - LEAD_MICROS;
        assertThat(execute(tenant, "INSERT INTO scratch.pairs (key, value) VALUES (1, 1)", offsetMicros))
                .contains("TRUNCATE or DROP");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER ROLE tenant WITH LOGIN = false",
                "ALTER ROLE tenant WITH PASSWORD = 'x'",
                "DROP ROLE tenant"
            })
    void shutsOutRoleThatChangesItsOwnPassword(String text) {
        assertThat(execute(tenant, "ALTER ROLE tenant WITH PASSWORD = 'other'", LEAD_MICROS))
                .isEmpty();

        assertThat(execute(administrator, text, 0)).isEmpty();
    }

    @Test
    void refusesLateChangeOfOwnPassword() {
        assertThat(execute(tenant, "ALTER ROLE tenant WITH PASSWORD = 'second'", 0))
                .isEmpty();

        assertThat(execute(tenant, "ALTER ROLE tenant WITH PASSWORD = 'first'", -LEAD_MICROS))
                .contains("could undo a later change");
    }

    @Test
    void runsBurstOfTruncationsInSmallGroupsAndOtherRolesFirst() {
        var intentCounts = new ArrayList<Integer>();
        scenario.cluster.addMetadataObserver(
                metadata -> intentCounts.add(metadata.getIntents().size()));
        List<CompletableFuture<CqlResponse>> burst = IntStream.range(0, BURST_SIZE)
                .mapToObj(index -> tenant.execute(
                        ConsistencyLevel.QUORUM, "TRUNCATE scratch.pairs", scenario.getTimestamp() + index))
                .toList();
        scenario.simulation.runFor(Duration.ofMillis(1));

        assertThat(execute(administrator, "TRUNCATE music.pairs", 0)).isEmpty();

        assertThat(burst.getLast()).isNotDone();
        assertThat(burst)
                .allMatch(response ->
                        scenario.simulation.await(response).message().isEmpty());
        assertThat(intentCounts).isNotEmpty().allMatch(count -> count <= MAX_INTENT_COUNT);
    }

    @Test
    void createsBurstOfTablesBesideUnresponsiveMember() {
        assertThat(execute(tenant, "SELECT value FROM scratch.pairs", 0)).isEmpty();
        scenario.isolateNode(scenario.getNode(2));
        long startNanos = scenario.simulation.getNowNanos();

        List<CompletableFuture<CqlResponse>> burst = IntStream.range(0, BURST_SIZE)
                .mapToObj(index -> tenant.execute(
                        ConsistencyLevel.QUORUM, "CREATE TABLE scratch.table" + index + " (key int PRIMARY KEY)"))
                .toList();

        assertThat(burst)
                .allMatch(response ->
                        scenario.simulation.await(response).message().isEmpty());
        assertThat(Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos))
                .isLessThan(Duration.ofSeconds(1));
    }

    private void overflowRecords() {
        for (int round = 0; round < 6; round++) {
            String prefix = "column" + round + "_";
            String names =
                    IntStream.range(0, 1_000).mapToObj(index -> prefix + index).collect(Collectors.joining(", "));
            assertThat(execute(tenant, "ALTER TABLE scratch.pairs DROP IF EXISTS (" + names + ")", LEAD_MICROS))
                    .isEmpty();
        }
    }

    /** Returns the message of the error, which is empty after a success. */
    private String execute(CqlClient client, String text, long offsetMicros) {
        return scenario.simulation
                .await(client.execute(ConsistencyLevel.QUORUM, text, scenario.getTimestamp() + offsetMicros))
                .message();
    }
}
