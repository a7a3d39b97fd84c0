package dev.tutti.simulator.scenario.schema;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.DiskOverride;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No statement succeeds while a member can acknowledge a write that it invalidates, or serve a right that it removes.
 */
class UnresponsiveMemberTest {
    private static final String CREATE_KEYSPACE =
            "CREATE KEYSPACE IF NOT EXISTS shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': %d}";
    private static final String CREATE_TABLE = "CREATE TABLE shop.pairs (key int PRIMARY KEY, value int, unused int)";
    private static final String INSERT = "INSERT INTO shop.pairs (key, value) VALUES (1, 1)";
    private static final String SELECT = "SELECT value FROM shop.pairs WHERE key = 1";
    private static final CqlResponse SUCCESS = new CqlResponse(null, "", List.of(), List.of());

    private Scenario scenario;
    private FrontEnds frontEnds;
    private SimulatedNode first;
    private SimulatedNode second;
    private SimulatedNode unresponsive;

    private void startCluster(int nodeCount, int replicationFactor, boolean allowChangesWithSilentNodes) {
        scenario = new Scenario(1, nodeCount, 3);
        frontEnds = new FrontEnds(scenario.cluster, allowChangesWithSilentNodes);
        first = scenario.getNode(0);
        second = scenario.getNode(1);
        unresponsive = scenario.getNode(nodeCount - 1);
        requireSuccess(
                first,
                CREATE_KEYSPACE.formatted(replicationFactor),
                CREATE_TABLE,
                "CREATE TYPE shop.point (x int)",
                "CREATE ROLE player WITH PASSWORD = 'player' AND LOGIN = true",
                "CREATE ROLE owner WITH SUPERUSER = true",
                "GRANT ALL ON KEYSPACE shop TO player");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE shop.pairs",
                "DROP TABLE IF EXISTS shop.pairs",
                "DROP KEYSPACE shop",
                "ALTER TABLE shop.pairs DROP value",
                "ALTER TABLE shop.pairs WITH default_time_to_live = 1000",
                "ALTER TYPE shop.point ADD y int",
                "ALTER TYPE shop.point RENAME x TO y"
            })
    void refusesChangeThatInvalidatesWritesUntilTheMemberReturns(String change) {
        startCluster(3, 3, false);
        scenario.isolateNode(unresponsive);
        var schemaVersion = first.getMetadata().getSchemaVersion();

        CqlResponse refusal = execute(first, change);
        assertThat(refusal.error()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(refusal.message())
                .contains(unresponsive.getAddress(), "cql.allow_changes_with_silent_nodes", "remove-node");
        assertThat(first.getMetadata().getSchemaVersion()).isEqualTo(schemaVersion);
        assertThat(execute(unresponsive, ONE, INSERT + " USING TIMESTAMP " + scenario.getTimestamp())
                        .error())
                .isNull();

        healNetwork();
        assertThat(execute(first, ALL, SELECT).values()).containsExactly(1);
        requireSuccess(first, change);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void acceptsAllOtherChangesWhileARackIsDown(int replicationFactor) {
        startCluster(3, replicationFactor, false);
        requireSuccess(first, "CREATE TABLE shop.former (key int PRIMARY KEY)", "DROP TABLE shop.former");
        requireSuccess(first, "ALTER TABLE shop.pairs DROP unused");
        unresponsive.getMachine().losePower();

        requireSuccess(
                second,
                "CREATE TABLE shop.former (key int PRIMARY KEY)",
                "ALTER TABLE shop.pairs ADD unused int",
                "ALTER TABLE shop.pairs WITH default_time_to_live = 0 AND gc_grace_seconds = 9 AND comment = 'a'",
                "DROP TABLE IF EXISTS shop.absent",
                "ALTER TABLE shop.pairs DROP IF EXISTS absent",
                "CREATE TYPE shop.line (x int)",
                "DROP TYPE shop.point",
                CREATE_KEYSPACE.formatted(2).replace("shop", "other"),
                "CREATE ROLE guest",
                "ALTER ROLE guest WITH PASSWORD = 'guest' AND LOGIN = true",
                "GRANT SELECT ON KEYSPACE shop TO guest",
                "ALTER ROLE player WITH SUPERUSER = true");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP TABLE shop.pairs | DROP TABLE IF EXISTS shop.pairs
            DROP TABLE shop.pairs | CREATE TABLE shop.pairs (key int PRIMARY KEY)
            DROP KEYSPACE shop | DROP KEYSPACE IF EXISTS shop
            DROP KEYSPACE shop | DROP TABLE IF EXISTS shop.pairs
            DROP KEYSPACE shop | CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}
            ALTER TABLE shop.pairs DROP value | ALTER TABLE shop.pairs DROP IF EXISTS value
            ALTER TABLE shop.pairs DROP value | ALTER TABLE shop.pairs ADD value int
            ALTER TABLE shop.pairs WITH default_time_to_live = 9 | ALTER TABLE shop.pairs WITH default_time_to_live = 9
            ALTER TYPE shop.point ADD y int | ALTER TYPE shop.point ADD IF NOT EXISTS y int
            """)
    void holdsBackLaterStatementsIfAMemberFallsUnresponsiveAfterTheCheck(String change, String laterStatement) {
        startCluster(3, 3, false);
        decideWithoutUnresponsiveMember(change);
        second.getMachine().killProcess();
        second.start();
        scenario.simulation.runUntil(second::isServing);

        // A driver may have repeated a drop or alteration, so its refusal must not claim that nothing changed.
        boolean isCreation = laterStatement.startsWith("CREATE") || laterStatement.endsWith("ADD value int");
        assertThat(execute(first, change).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        assertThat(execute(second, laterStatement).error())
                .isEqualTo(isCreation ? ErrorCode.UNAVAILABLE : ErrorCode.WRITE_TIMEOUT);
        requireSuccess(second, CREATE_KEYSPACE.formatted(3).replace("shop", "other"));

        healNetwork();
        requireSuccess(second, laterStatement);
    }

    @Test
    void freesADroppedNameOnceTheMemberHasAppliedTheDrop() {
        startCluster(3, 3, false);
        decideWithoutUnresponsiveMember("DROP TABLE shop.pairs");
        healNetwork();
        unresponsive.getMachine().losePower();

        requireSuccess(second, CREATE_TABLE);
    }

    @Test
    void acceptsADropOnceTheUnresponsiveMemberIsDeclaredDead() {
        startCluster(4, 3, false);
        unresponsive.getMachine().losePower();
        scenario.simulation.runFor(Duration.ofSeconds(5));
        assertThat(execute(first, "DROP TABLE shop.pairs").error()).isEqualTo(ErrorCode.UNAVAILABLE);
        int unresponsiveId =
                first.getMetadata().getNodeByAddress(unresponsive.getAddress()).id();
        scenario.simulation.await(
                first.call(node -> node.getCluster().propose(new RingChange.RemoveNode(unresponsiveId))));
        // The member may have coordinated a write whose timestamp is 2 s ahead. tutti remove-node waits that long.
        assertThat(execute(first, "DROP TABLE shop.pairs").message()).contains("restarted or left");
        scenario.simulation.runFor(Duration.ofSeconds(2));

        requireSuccess(first, "DROP TABLE shop.pairs", CREATE_TABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void countsAMemberThatRefusesStatementsAsAnswering(int replicationFactor) {
        startCluster(3, replicationFactor, false);
        unresponsive.getMachine().getDisk().setCapacityBytes(0);

        for (String change :
                List.of("TRUNCATE shop.pairs", "DROP ROLE player", "DROP TABLE shop.pairs", CREATE_TABLE)) {
            assertThat(execute(first, change)).as(change).isEqualTo(SUCCESS);
            assertThat(execute(unresponsive, ONE, SELECT).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | TRUNCATE shop.pairs
            true | TRUNCATE shop.pairs
            false | DROP TABLE shop.pairs
            false | REVOKE ALL ON KEYSPACE shop FROM player
            true | REVOKE ALL ON KEYSPACE shop FROM player
            """)
    void servesNoOldSchemaOrPermissionAfterRestartOfFullMemberBesideOldDisk(boolean isReboot, String change) {
        startCluster(3, 3, false);
        loseChangeOnTwoMembers(change);
        if (isReboot) {
            unresponsive.getMachine().losePower();
        }
        startNodes(second, unresponsive);

        requireRefusalOfRole(second);
        requireRefusalOfRole(unresponsive);

        startNodes(first);
        for (SimulatedNode node : List.of(second, unresponsive)) {
            assertThat(executeAsRole(node, SELECT).values()).isEmpty();
            requireSuccess(node, "SELECT key FROM system.local");
        }
    }

    /** The reboot erases the marker, and the operator's statement is true. No peer runs, or only one that has lost the change. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | TRUNCATE shop.pairs
            false | REVOKE ALL ON KEYSPACE shop FROM player
            true | TRUNCATE shop.pairs
            true | REVOKE ALL ON KEYSPACE shop FROM player
            """)
    void servesNoOldSchemaOrPermissionAfterRebootOfFullMemberAndTrustDisk(boolean startsOldDisk, String change) {
        startCluster(3, 3, false);
        loseChangeOnTwoMembers(change);
        unresponsive.getMachine().losePower();
        if (startsOldDisk) {
            second.start();
        }
        startNodes(unresponsive);

        scenario.simulation.await(unresponsive.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.NOT_RESTORED)));
        scenario.simulation.runFor(Duration.ofSeconds(10));

        requireRefusalOfRole(unresponsive);
        assertThat(execute(unresponsive, QUORUM, INSERT).error()).isNotNull();
    }

    /** After a reboot, nothing would tell the member that its schema or roles are old. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | TRUNCATE shop.pairs | UNAVAILABLE
            2 | DROP TABLE shop.pairs | UNAVAILABLE
            0 | REVOKE ALL ON KEYSPACE shop FROM player | WRITE_TIMEOUT
            2 | DROP ROLE IF EXISTS player | WRITE_TIMEOUT
            """)
    void reportsNoSuccessThatMemberWhoseDiskHangsWouldForget(int coordinatorIndex, String change, ErrorCode expected) {
        startCluster(3, 3, false);
        requireSuccess(first, INSERT);
        unresponsive.getProcess().stallDisk(Duration.ofSeconds(30).toNanos());
        scenario.simulation.runFor(Duration.ofSeconds(5));
        SimulatedNode coordinator = scenario.getNode(coordinatorIndex);

        for (int attempt = 0; attempt < 2; attempt++) {
            CqlResponse response = execute(coordinator, change);
            assertThat(response.error()).isEqualTo(expected);
            assertThat(response.message()).contains(unresponsive.getAddress());
        }

        assertThat(execute(unresponsive, SELECT).values()).containsExactly(1);
        scenario.simulation.runFor(Duration.ofSeconds(30));
        requireSuccess(coordinator, change);
    }

    @Test
    void reportsNoSuccessOfRepeatedPasswordChangeUntilMemberReturns() {
        startCluster(3, 3, false);
        String change = "ALTER ROLE player WITH PASSWORD = 'changed'";
        scenario.isolateNode(unresponsive);
        assertThat(execute(first, change).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);

        assertThat(execute(second, change).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);

        scenario.simulation.getNetwork().heal();
        scenario.converge();
        requireSuccess(first, change);
    }

    /** The member's disk may still store the epoch of the grant, and lose power before the next. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GRANT SELECT ON KEYSPACE music TO player | REVOKE SELECT ON KEYSPACE music FROM player
            CREATE ROLE guest | DROP ROLE guest
            """)
    void reportsNoRevocationWhileMemberIsStillStoringTheGrant(String grant, String revocation) {
        startCluster(3, 3, false);
        unresponsive.getProcess().stallDisk(Duration.ofSeconds(30).toNanos());
        scenario.simulation.runFor(Duration.ofSeconds(5));
        requireSuccess(first, grant);

        assertThat(execute(first, revocation).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
    }

    /** The writer's clock is behind, so the order of the timestamps does not protect its write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsWriteThatBeganAfterOriginOfDelegatedTruncationAnswered(boolean hangsDisk) {
        startCluster(3, 3, false);
        SimulatedNetwork network = scenario.simulation.getNetwork();
        if (hangsDisk) {
            first.getProcess().stallDisk(Duration.ofSeconds(8).toNanos());
        } else {
            network.partition(List.of(first.getAddress()), List.of(unresponsive.getAddress()));
        }
        scenario.simulation.runFor(Duration.ofSeconds(5));
        long timestamp = scenario.getTimestamp();
        var delegations = new ArrayList<SimulatedNetwork.Message>();
        network.setDropFilter(message -> message.getRpcMethod().equals("schema.execute") && delegations.add(message));
        assertThat(execute(first, "TRUNCATE shop.pairs").error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        network.setDropFilter(_ -> false);
        var writer = frontEnds.connect(second, 0, FrontEnds.ADMINISTRATOR);
        assertThat(scenario.simulation.await(writer.execute(QUORUM, INSERT, timestamp)))
                .isEqualTo(SUCCESS);

        network.deliver(delegations.getFirst());
        scenario.simulation.runFor(Duration.ofSeconds(5));

        assertThat(execute(second, SELECT).values()).containsExactly(1);
    }

    /** The driver may have repeated the statement, so the refusal must not claim that nothing changed. */
    @Test
    void reportsUnknownOutcomeOfRepeatedTruncationThatCoordinatorHasNotStored() {
        startCluster(3, 3, true);
        unresponsive.getProcess().stallDisk(Duration.ofHours(1).toNanos());
        scenario.simulation.runFor(Duration.ofSeconds(5));
        requireSuccess(first, "TRUNCATE shop.pairs");
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("schema.offer"));

        assertThat(execute(unresponsive, "TRUNCATE shop.pairs").error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
    }

    /** The coordinator's first peer has an old disk too, so only the replica can refuse. */
    @Test
    void servesNoStaleCoordinatorFromReplicaOfRestartedFullMember() {
        startCluster(4, 4, false);
        SimulatedNode third = scenario.getNode(2);
        var image = third.getMachine().getDisk().createImage();
        loseChangeOnTwoMembers("TRUNCATE shop.pairs");
        third.getMachine().losePower();
        third.getMachine().getDisk().restore(image);
        startNodes(second, third);
        startNodes(unresponsive);

        assertThat(execute(second, ONE, SELECT).values()).isEmpty();
        assertThat(execute(second, ONE, INSERT).error()).isNotNull();
    }

    @Test
    void stopsWaitingForLostChangeAfterTrustDisk() {
        startCluster(3, 3, false);
        loseChangeOnTwoMembers("TRUNCATE shop.pairs");
        startNodes(second, unresponsive);
        assertThat(execute(unresponsive, ONE, SELECT).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);

        scenario.simulation.await(
                unresponsive.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.ACCEPT_DATA_LOSS)));
        scenario.simulation.runFor(Duration.ofSeconds(1));

        assertThat(execute(unresponsive, ONE, SELECT).values()).containsExactly(1);
    }

    /** Stops the first, second and last node. The last was too full to store change, and the second has lost it. */
    private void loseChangeOnTwoMembers(String change) {
        assertThat(execute(first, ALL, INSERT)).isEqualTo(SUCCESS);
        var image = second.getMachine().getDisk().createImage();
        unresponsive.getMachine().getDisk().setCapacityBytes(0);
        assertThat(execute(first, change)).isEqualTo(SUCCESS);
        first.getMachine().losePower();
        second.getMachine().losePower();
        second.getMachine().getDisk().restore(image);
        unresponsive.getMachine().killProcess();
        unresponsive.getMachine().getDisk().clearFaults();
    }

    private void startNodes(SimulatedNode... nodes) {
        List.of(nodes).forEach(SimulatedNode::start);
        scenario.simulation.runFor(Duration.ofSeconds(10));
    }

    private void requireRefusalOfRole(SimulatedNode node) {
        for (String text : List.of(SELECT, INSERT)) {
            assertThat(executeAsRole(node, text).error())
                    .as("%s at %s", text, node)
                    .isNotNull();
        }
    }

    private CqlResponse executeAsRole(SimulatedNode node, String text) {
        return scenario.simulation.await(frontEnds.connect(node, 0, "player").execute(ONE, text));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | DROP ROLE IF EXISTS player
            true | DROP ROLE IF EXISTS player
            false | REVOKE MODIFY ON KEYSPACE shop FROM player
            false | ALTER ROLE player WITH LOGIN = false
            false | ALTER ROLE player WITH PASSWORD = 'changed%d'
            false | ALTER ROLE owner WITH SUPERUSER = false
            """)
    void appliesARevocationButReportsAnUnknownOutcome(boolean allowChangesWithSilentNodes, String revocation) {
        startCluster(3, 3, allowChangesWithSilentNodes);
        scenario.isolateNode(unresponsive);

        CqlResponse response = execute(first, revocation.formatted(1));
        assertThat(response.error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        assertThat(response.message()).contains(unresponsive.getAddress());
        assertThat(second.getMetadata().getRoles())
                .isNotEqualTo(unresponsive.getMetadata().getRoles());
        assertThat(execute(second, revocation.formatted(2)).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);

        healNetwork();
        assertThat(execute(second, revocation.formatted(3))).isEqualTo(SUCCESS);
    }

    @Test
    void holdsBackTheCreationOfARoleWhoseDropAMemberMissed() {
        startCluster(3, 3, false);
        scenario.isolateNode(unresponsive);
        assertThat(execute(first, "DROP ROLE player").error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);

        assertThat(execute(second, "CREATE ROLE player").error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
    }

    @Test
    void withTheSettingDropsAndCreatesWhileAMemberIsDown() {
        startCluster(3, 3, true);
        unresponsive.getMachine().losePower();

        requireSuccess(
                first, "DROP TABLE shop.pairs", CREATE_TABLE, "DROP KEYSPACE shop", CREATE_KEYSPACE.formatted(3));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP TABLE shop.pairs | DROP TABLE IF EXISTS shop.pairs
            DROP TABLE shop.pairs | CREATE TABLE shop.pairs (key int PRIMARY KEY)
            DROP KEYSPACE shop | DROP KEYSPACE IF EXISTS shop
            DROP KEYSPACE shop | CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}
            TRUNCATE shop.pairs | TRUNCATE shop.pairs
            """)
    void withTheSettingReportsNoSuccessWhileAQuorumLacksTheChange(String change, String laterStatement) {
        startCluster(3, 1, true);
        scenario.isolateNode(unresponsive);

        assertThat(execute(first, change).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        assertThat(execute(second, change).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        assertThat(execute(second, laterStatement).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE shop.pairs", "ALTER TABLE shop.pairs ADD added int"})
    void withTheSettingWaitsForTheCurrentReplicasAfterTheFactorWasLowered(String change) {
        startCluster(5, 3, true);
        List<Integer> group = first.getMetadata().getKeyspace("shop").listReplicaGroups().stream()
                .filter(nodeIds -> !nodeIds.contains(first.getNodeId()))
                .findFirst()
                .orElseThrow();
        List<SimulatedNode> minority =
                scenario.cluster.listNodes(node -> group.subList(0, 2).contains(node.getNodeId()));
        scenario.simulation
                .getNetwork()
                .partition(
                        listAddresses(minority),
                        listAddresses(scenario.cluster.listNodes(node -> !minority.contains(node))));
        requireSuccess(
                first, "ALTER KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");

        CqlResponse response = execute(first, change);
        assertThat(response.error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        assertThat(response.message()).contains("enough of every range's replicas");
    }

    @Test
    void appliesATruncationOnlyOnceIfADriverRepeatsItsRequest() {
        startCluster(3, 3, false);
        long timestamp = scenario.getTimestamp();
        assertThat(truncateTable(first, timestamp)).isEqualTo(SUCCESS);
        requireSuccess(first, INSERT);

        assertThat(truncateTable(second, timestamp).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        assertThat(execute(first, SELECT).values()).containsExactly(1);
        assertThat(truncateTable(second, scenario.getTimestamp())).isEqualTo(SUCCESS);
        assertThat(execute(first, SELECT)).isEqualTo(SUCCESS);
    }

    @Test
    void reportsAnExistingTableOnlyOnceLiveMembersKnowIt() {
        startCluster(3, 3, false);
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("metadata.")
                        && !message.isLocal()
                        && message.target().address().equals(unresponsive.getAddress()));
        String creation = "CREATE TABLE IF NOT EXISTS shop.raced (key int PRIMARY KEY)";
        var _ = frontEnds.connect(first, 0, FrontEnds.ADMINISTRATOR).execute(QUORUM, creation);
        scenario.simulation.runUntil(() -> second.getMetadata().getTable("shop", "raced") != null);
        scenario.simulation.getNetwork().setDropFilter(_ -> false);

        requireSuccess(second, creation);
        assertThat(unresponsive.getMetadata().getTable("shop", "raced")).isNotNull();
    }

    private CqlResponse truncateTable(SimulatedNode node, long timestamp) {
        return scenario.simulation.await(
                frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR).execute(QUORUM, "TRUNCATE shop.pairs", timestamp));
    }

    /** Cuts the member off between its answer to the intent and the decision. */
    private void decideWithoutUnresponsiveMember(String change) {
        scenario.simulation.getNetwork().setDropFilter(message -> {
            if (message.getRpcMethod().equals("paxos.vote")
                    && !first.getMetadata().getIntents().isEmpty()) {
                scenario.isolateNode(unresponsive);
            }
            return false;
        });
        assertThat(execute(first, change).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        assertThat(first.getMetadata().getSchemaVersion())
                .isNotEqualTo(unresponsive.getMetadata().getSchemaVersion());
    }

    private void healNetwork() {
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runFor(Duration.ofSeconds(10));
    }

    private static List<String> listAddresses(List<SimulatedNode> nodes) {
        return nodes.stream().map(SimulatedNode::getAddress).toList();
    }

    private void requireSuccess(SimulatedNode node, String... statements) {
        for (String text : statements) {
            assertThat(execute(node, text).message()).as(text).isEmpty();
        }
    }

    private CqlResponse execute(SimulatedNode node, String text) {
        return execute(node, QUORUM, text);
    }

    private CqlResponse execute(SimulatedNode node, ConsistencyLevel consistency, String text) {
        return scenario.simulation.await(
                frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR).execute(consistency, text));
    }
}
