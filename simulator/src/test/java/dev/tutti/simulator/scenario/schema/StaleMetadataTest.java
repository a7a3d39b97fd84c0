package dev.tutti.simulator.scenario.schema;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Statements through a node that has missed a change of the schema or of a role, as it can with {@code
 * cql.allow_changes_with_silent_nodes}. {@link UnresponsiveMemberTest} covers the default.
 */
class StaleMetadataTest {
    private static final String INSERT = "INSERT INTO music.pairs (key, value) VALUES (2, 2)";
    private static final String SELECT = "SELECT value, ttl(value) FROM music.pairs WHERE key = ";

    private static final Pattern DATA_STATEMENT = Pattern.compile("INSERT|DELETE");

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final FrontEnds frontEnds = new FrontEnds(scenario.cluster, true);
    private final SimulatedNode staleNode = scenario.getNode(2);
    private final CqlClient current = frontEnds.connect(scenario.getNode(0), 0, FrontEnds.ADMINISTRATOR);
    private final CqlClient stale = frontEnds.connect(staleNode, 0, FrontEnds.ADMINISTRATOR);
    private CqlClient staleRole;

    @BeforeEach
    void createObjects() {
        administer(
                "CREATE TABLE music.pairs (key int PRIMARY KEY, value int, unused int) WITH gc_grace_seconds = 5",
                "INSERT INTO music.pairs (key, value) VALUES (1, 1)",
                "CREATE ROLE player WITH PASSWORD = 'player' AND LOGIN = true",
                "GRANT ALL ON KEYSPACE music TO player");
        staleRole = frontEnds.connect(staleNode, 0, "player");
        assertThat(execute(staleRole, ONE, SELECT + 1).values()).containsExactly(1);
    }

    @Test
    void pausedNodeWritesAtOneToTheTableThatReplacedATruncatedOne() {
        staleNode.getProcess().pause();
        assertThat(execute(current, QUORUM, "TRUNCATE music.pairs").warnings())
                .singleElement()
                .asString()
                .contains(staleNode.getAddress());
        var write = stale.execute(ONE, INSERT);
        var read = stale.execute(ONE, SELECT + 1);
        staleNode.getProcess().resume();

        assertThat(scenario.simulation.await(write).error()).isNull();
        assertThat(scenario.simulation.await(read)).isEqualTo(new CqlResponse(null, "", List.of(), List.of()));
        assertThat(execute(current, ALL, SELECT + 2).values()).containsExactly(2);
    }

    @Test
    void lastNodeServesOneAfterAPause() {
        scenario.getNode(0).getMachine().losePower();
        scenario.getNode(1).getMachine().losePower();
        staleNode.getProcess().pause();
        scenario.simulation.runFor(Duration.ofSeconds(5));
        staleNode.getProcess().resume();

        assertThat(execute(stale, ONE, SELECT + 1).values()).containsExactly(1);
    }

    @Test
    void nodeWithFullDiskRefusesStatementsAndDroppedRoleUntilItHasSpace() {
        staleNode.getMachine().getDisk().setCapacityBytes(0);
        administer("DROP ROLE player", "TRUNCATE music.pairs");

        assertThat(execute(staleRole, ONE, INSERT).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
        assertThat(execute(stale, ONE, SELECT + 1).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
        assertThat(logInAsRole().error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);

        staleNode.getMachine().getDisk().clearFaults();
        scenario.converge();
        assertThat(execute(stale, ALL, SELECT + 1).error()).isNull();
        assertThat(logInAsRole().error()).isEqualTo(ErrorCode.BAD_CREDENTIALS);
    }

    @Test
    void isolatedNodeStopsServingRolesButNotTheAdministrator() {
        isolateStaleNode();
        dropRoleWithoutStaleNode();
        scenario.simulation.runFor(Duration.ofSeconds(10));

        assertThat(execute(staleRole, ONE, INSERT).error()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(logInAsRole().error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
        assertThat(execute(stale, ONE, SELECT + 1).values()).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE music.pairs",
                "DROP TABLE music.pairs",
                "ALTER TABLE music.pairs DROP value",
                "ALTER TABLE music.pairs WITH default_time_to_live = 0",
                "DROP ROLE player"
            })
    void changeAtAllIsRefusedWhileANodeIsCutOff(String change) {
        isolateStaleNode();
        CqlResponse refusal = execute(current, ALL, change);
        assertThat(refusal.error()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(refusal.message()).contains(staleNode.getAddress());
        assertThat(execute(stale, ONE, INSERT + " USING TIMESTAMP " + scenario.getTimestamp())
                        .error())
                .isNull();

        scenario.simulation.getNetwork().heal();
        scenario.converge();
        assertThat(execute(staleRole, ALL, SELECT + 2).values()).containsExactly(2);
        assertThat(execute(current, ALL, change)).isEqualTo(new CqlResponse(null, "", List.of(), List.of()));
    }

    @Test
    void changeAtAllFailsIfANodeIsCutOffOnceItHasAnswered() {
        scenario.simulation.getNetwork().setDropFilter(message -> {
            if (message.getRpcMethod().equals("paxos.vote")
                    && scenario.cluster.getNodes().stream()
                            .noneMatch(node -> node.getMetadata().getIntents().isEmpty())) {
                isolateStaleNode();
            }
            return false;
        });

        assertThat(execute(current, ALL, "TRUNCATE music.pairs").error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
    }

    @Test
    void quorumReadIsPlannedAgainAfterItsColumnWasReplaced() {
        changeUnnoticed("ALTER TABLE music.pairs DROP value", "ALTER TABLE music.pairs ADD value int");

        assertThat(execute(stale, QUORUM, SELECT + 1)).isEqualTo(new CqlResponse(null, "", List.of(), List.of()));
    }

    @Test
    void quorumWriteToATruncatedTableIsNotAcknowledged() {
        changeUnnoticed("TRUNCATE music.pairs");

        assertThat(execute(stale, QUORUM, INSERT).error()).isEqualTo(ErrorCode.WRITE_FAILURE);
        assertThat(execute(stale, QUORUM, INSERT).error()).isNull();
        assertThat(execute(current, QUORUM, SELECT + 2).values()).containsExactly(2);
    }

    @Test
    void quorumWriteWithAnOutdatedDefaultTtlIsNotAcknowledged() {
        administer("ALTER TABLE music.pairs WITH default_time_to_live = 5");
        changeUnnoticed("ALTER TABLE music.pairs WITH default_time_to_live = 0");

        assertThat(execute(stale, QUORUM, INSERT).error()).isEqualTo(ErrorCode.WRITE_FAILURE);
    }

    @Test
    void quorumWriteSurvivesChangesThatDoNotConcernIt() {
        changeUnnoticed("ALTER TABLE music.pairs DROP unused", "ALTER TABLE music.pairs ADD added int");

        assertThat(execute(stale, QUORUM, INSERT).error()).isNull();
    }

    @Test
    void quorumReadIsPlannedAgainAfterAFieldWasAddedToItsKey() {
        createPointTable();
        runUnnoticed(() -> {
            administer("ALTER TYPE music.point ADD z int");
            assertThat(execute(current, QUORUM, "INSERT INTO music.points (key, point) VALUES (1, {y: 2, z: 3})")
                            .error())
                    .isNull();
        });

        assertThat(execute(stale, QUORUM, "SELECT point.y FROM music.points WHERE key = 1")
                        .values())
                .containsExactly(2);
    }

    @Test
    void quorumWriteWithOutdatedFieldNamesIsNotAcknowledged() {
        createPointTable();
        changeUnnoticed("ALTER TYPE music.point RENAME x TO y AND y TO x");

        assertThat(execute(stale, QUORUM, "INSERT INTO music.points (key, point) VALUES (1, {x: 1})")
                        .error())
                .isEqualTo(ErrorCode.WRITE_FAILURE);
    }

    @Test
    void quorumWriteThatMayLackAnAddedFieldIsNotAcknowledged() {
        createTrackTable();
        changeUnnoticed("ALTER TYPE music.point ADD y int");

        assertThat(execute(stale, QUORUM, "INSERT INTO music.tracks (key, line) VALUES (1, {start: {x: 1}})")
                        .error())
                .isEqualTo(ErrorCode.WRITE_FAILURE);
    }

    @Test
    void quorumWriteSurvivesAFieldAddedToAnotherColumn() {
        createTrackTable();
        changeUnnoticed("ALTER TYPE music.point ADD y int");

        assertThat(execute(stale, QUORUM, "INSERT INTO music.tracks (key, value) VALUES (1, 1)")
                        .error())
                .isNull();
    }

    private void createTrackTable() {
        administer(
                "CREATE TYPE music.point (x int)",
                "CREATE TYPE music.line (start frozen<point>)",
                "CREATE TABLE music.tracks (key int PRIMARY KEY, line frozen<line>, value int)");
    }

    @Test
    void writeThatWasReadIsNotReportedAsRefusedWhenItsTableIsDropped() {
        staleNode.getProcess().pause();
        var write = current.execute(ALL, INSERT);
        scenario.simulation.runFor(Duration.ofMillis(50));
        assertThat(execute(current, QUORUM, SELECT + 2).values()).containsExactly(2);
        administer("DROP TABLE music.pairs");

        assertThat(scenario.simulation.await(write).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        assertThat(execute(current, QUORUM, INSERT).error()).isEqualTo(ErrorCode.INVALID);
    }

    @Test
    void doesNotRepeatWriteThatWasReadDeletedAndTruncated() {
        staleNode.getProcess().pause();
        var write = current.execute(ALL, INSERT, scenario.getTimestamp());
        scenario.simulation.runFor(Duration.ofMillis(50));
        assertThat(execute(current, QUORUM, SELECT + 2).values()).containsExactly(2);
        assertThat(execute(current, QUORUM, "DELETE FROM music.pairs WHERE key = 2")
                        .error())
                .isNull();
        administer("TRUNCATE music.pairs");
        assertThat(write).isNotDone();
        staleNode.getProcess().resume();
        scenario.simulation.await(write);

        assertThat(execute(current, QUORUM, SELECT + 2)).isEqualTo(new CqlResponse(null, "", List.of(), List.of()));
    }

    @Test
    void staleNodeCannotCreateATableWithADroppedType() {
        administer("CREATE TYPE music.point (x int)");
        changeUnnoticed("DROP TYPE music.point");

        assertThat(execute(stale, QUORUM, "CREATE TABLE music.points (key frozen<point> PRIMARY KEY)")
                        .error())
                .isEqualTo(ErrorCode.INVALID);
    }

    private void createPointTable() {
        administer(
                "CREATE TYPE music.point (x int, y int)",
                "CREATE TABLE music.points (key int, point frozen<point>, PRIMARY KEY (key, point))");
    }

    @Test
    void droppedRoleCannotReadAtQuorum() {
        runUnnoticed(this::dropRoleWithoutStaleNode);

        assertThat(execute(staleRole, QUORUM, SELECT + 1).error()).isEqualTo(ErrorCode.UNAUTHORIZED);
    }

    @Test
    void droppedRoleCannotChangeTheSchema() {
        runUnnoticed(this::dropRoleWithoutStaleNode);

        assertThat(execute(staleRole, QUORUM, "DROP TABLE music.pairs").message())
                .contains("role player was changed");
        assertThat(execute(current, QUORUM, SELECT + 1).values()).containsExactly(1);
    }

    @Test
    void changeIsNotAcknowledgedWhileAQuorumLacksIt() {
        scenario.simulation
                .getNetwork()
                .setDropFilter(
                        message -> !message.isLocal() && message.getRpcMethod().startsWith("metadata."));

        assertThat(execute(current, QUORUM, "ALTER TABLE music.pairs DROP value")
                        .error())
                .isEqualTo(ErrorCode.WRITE_TIMEOUT);
    }

    @Test
    void statementsInFlightDuringHarmlessChangesSucceed() {
        var responses = new ArrayList<CompletableFuture<CqlResponse>>();
        for (String change :
                List.of("ALTER TABLE music.pairs DROP unused", "TRUNCATE music.pairs", "CREATE ROLE other")) {
            var changed = current.execute(QUORUM, change);
            while (!changed.isDone()) {
                responses.add(stale.execute(QUORUM, INSERT));
                responses.add(current.execute(QUORUM, SELECT + 2));
                scenario.simulation.runFor(Duration.ofNanos(200_000));
            }
        }

        assertThat(responses)
                .allSatisfy(response -> assertThat(
                                scenario.simulation.await(response).message())
                        .isEmpty());
    }

    /** The tombstone was purged under the old table id, which no read consults. */
    @Test
    void truncatedTableAcceptsOldTimestampsUntilItsOwnTombstonesMayBePurged() {
        String backdatedInsert = INSERT + " USING TIMESTAMP " + scenario.getTimestamp();
        administer("DELETE FROM music.pairs WHERE key = 2");
        scenario.purge();
        assertThat(execute(current, ALL, backdatedInsert).error()).isEqualTo(ErrorCode.INVALID);

        administer("TRUNCATE music.pairs", backdatedInsert);
        assertThat(execute(current, ALL, SELECT + 2).values()).containsExactly(2);
        administer("DELETE FROM music.pairs WHERE key = 2");
        scenario.converge();
        scenario.cluster.getNodes().forEach(scenario::compact);
        administer(backdatedInsert);
        assertThat(execute(current, ALL, SELECT + 2).values()).isEmpty();

        scenario.purge();
        assertThat(execute(current, ALL, backdatedInsert).error()).isEqualTo(ErrorCode.INVALID);
        assertThat(execute(current, ALL, SELECT + 2).values()).isEmpty();
    }

    private void dropRoleWithoutStaleNode() {
        assertThat(execute(current, QUORUM, "DROP ROLE player").error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        assertThat(scenario.getNode(1).getMetadata().getRole("player")).isNull();
    }

    private void changeUnnoticed(String... statements) {
        runUnnoticed(() -> administer(statements));
    }

    /** Cuts off the stale node's control loop during the changes. The next statement precedes the next gossip. */
    private void runUnnoticed(Runnable changes) {
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.sender().equals(Endpoint.ofControl(staleNode.getAddress()))
                        || message.target().equals(Endpoint.ofControl(staleNode.getAddress())));
        changes.run();
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        assertThat(staleNode.getMetadata().getEpoch())
                .isLessThan(scenario.cluster.getLatestMetadata().getEpoch());
    }

    private void isolateStaleNode() {
        scenario.simulation
                .getNetwork()
                .partition(
                        List.of(staleNode.getAddress()),
                        List.of(
                                scenario.getNode(0).getAddress(),
                                scenario.getNode(1).getAddress()));
    }

    private CqlResponse logInAsRole() {
        return scenario.simulation.await(
                frontEnds.connect(staleNode, 0, "player").getLogin());
    }

    private void administer(String... statements) {
        for (String text : statements) {
            assertThat(execute(current, DATA_STATEMENT.matcher(text).lookingAt() ? ALL : QUORUM, text)
                            .message())
                    .as(text)
                    .isEmpty();
        }
    }

    private CqlResponse execute(CqlClient client, ConsistencyLevel consistency, String text) {
        return scenario.simulation.await(client.execute(consistency, text));
    }
}
