package dev.tutti.cql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.event.SchemaChangeEvent;
import com.datastax.oss.protocol.internal.response.event.StatusChangeEvent;
import com.datastax.oss.protocol.internal.response.event.TopologyChangeEvent;
import com.datastax.oss.protocol.internal.response.result.Rows;
import com.datastax.oss.protocol.internal.response.result.SchemaChange;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster has four nodes and no keyspace, so a ring change ends in the epoch that starts it. */
class TopologyEventTest {
    private static final String JAVA_DRIVER = "Apache Cassandra Java Driver";
    private static final String UNKNOWN_NODE_UP = "UP /10.0.0.1:0";
    private static final String SELECT_PEERS = "SELECT peer, native_address FROM system.peers_v2";
    private static final String SELECT_KEYSPACES = "SELECT keyspace_name FROM system_schema.keyspaces";
    private static final String CREATE_TABLE = "CREATE TABLE wide.t (k int PRIMARY KEY)";
    private static final String CREATE_KEYSPACE =
            "CREATE KEYSPACE wide WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': %d}";

    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();

    TopologyEventTest() {
        client.run("DROP KEYSPACE ks");
        IntStream.rangeClosed(2, 4).forEach(this::joinNode);
    }

    @Test
    void announcesJoinsAndDepartures() {
        TestClient control = register("test", "1.0");

        joinNode(5);
        assertThat(receiveEvents(control)).containsExactly("NEW_NODE /10.0.0.5:9042");
        assertThat(control.select(
                        "SELECT rack, native_port FROM system.peers_v2 WHERE peer = '10.0.0.5' AND peer_port = 9042"))
                .containsExactly("'rack5' 9042");

        decommissionNode(4);
        node.simulation.runFor(Duration.ofSeconds(5));
        assertThat(receiveEvents(control)).containsExactly("NEW_NODE /0.0.0.4:9042");
        assertThat(control.select(SELECT_PEERS)).contains("'10.0.0.4' '10.0.0.4'", "'0.0.0.4' '10.0.0.4'");
        node.simulation.runFor(Duration.ofSeconds(6));
        assertThat(receiveEvents(control)).containsExactly("REMOVED_NODE /0.0.0.4:9042", "REMOVED_NODE /10.0.0.4:9042");
        assertThat(client.receiveAll()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "DataStax Python Driver, 3.25.0",
        "DataStax Java Driver, 3.11.5",
        "Apache Cassandra Node.js Driver, 4.8.0"
    })
    void drainsADecommissionedNodeBeforeItsRemoval(String driverName, String driverVersion) {
        String query = "SELECT data_center FROM system.peers WHERE peer = '10.0.0.2'";
        TestClient earlier = register(driverName, driverVersion);
        decommissionNode(2);
        TestClient later = openControlConnection(driverName, driverVersion);
        node.simulation.runFor(Duration.ofSeconds(1));

        assertThat(client.select(query)).isEmpty();
        for (TestClient control : List.of(earlier, later)) {
            assertThat(receiveEvents(control)).isNotEmpty().noneMatch(event -> event.startsWith("REMOVED_NODE"));
            assertThat(readPeers(control)).contains("ROWS dc1-draining");
        }
        node.simulation.runFor(Duration.ofSeconds(10));
        for (TestClient control : List.of(earlier, later)) {
            assertThat(receiveEvents(control)).contains("REMOVED_NODE /10.0.0.2:9042");
        }
    }

    @Test
    void announcesNoRemovalOfAnAddressThatAnotherNodeHasTaken() {
        TestClient control = register("DataStax Python Driver", "3.25.0");

        decommissionNode(4);
        node.applyChange(new RingChange.Join(new RingChange.Candidate("10.0.0.4", "rack4", 1, 44)));
        node.simulation.runFor(Duration.ofMinutes(1));

        assertThat(receiveEvents(control)).noneMatch(event -> event.startsWith("REMOVED_NODE"));
    }

    @Test
    void makesTheJavaDriverReadAllTokensWithoutClosingItsConnection() {
        TestClient control = register(JAVA_DRIVER, "4.19.4");

        decommissionNode(4);
        assertThat(receiveEvents(control)).containsExactly("REMOVED_NODE /10.0.0.3:9042", UNKNOWN_NODE_UP);

        node.simulation.runFor(Duration.ofMinutes(1));
        assertThat(receiveEvents(control)).containsExactly("UP /10.0.0.3:9042");
        assertThat(control.isClosed()).isFalse();
    }

    @Test
    void repeatsARemovalThatAStatusEventWouldCancel() {
        TestClient control = register(JAVA_DRIVER, "4.19.4");
        joinNode(5);
        assertThat(receiveEvents(control)).containsExactly("REMOVED_NODE /10.0.0.5:9042", UNKNOWN_NODE_UP);

        node.cluster.announceStatus(getNodeId(2), NodeStatus.SERVING);
        node.cluster.announceStatus(getNodeId(5), NodeStatus.SERVING);
        assertThat(receiveEvents(control))
                .containsExactly(
                        "UP /10.0.0.2:9042", "UP /10.0.0.5:9042", "REMOVED_NODE /10.0.0.5:9042", UNKNOWN_NODE_UP);

        node.simulation.runFor(Duration.ofMinutes(1));
        node.cluster.announceStatus(getNodeId(5), NodeStatus.SERVING);
        assertThat(receiveEvents(control)).containsOnly("UP /10.0.0.5:9042");
    }

    @ParameterizedTest
    @CsvSource({
        "DataStax Java driver for Apache Cassandra(R), 4.17.0, REMOVED_NODE",
        "DataStax Java Driver, 3.11.5, MOVED_NODE",
        "Apache Cassandra Node.js Driver, 4.8.0, MOVED_NODE"
    })
    void announcesNewTokensAmongTheSameNodes(String driverName, String driverVersion, String expectedChange) {
        TestClient control = register(driverName, driverVersion);

        client.run(CREATE_KEYSPACE.formatted(4));

        assertThat(receiveEvents(control)).first().isEqualTo(expectedChange + " /10.0.0.4:9042");
    }

    @Test
    void announcesANewRackEvenIfTokensStay() {
        TestClient control = register("DataStax Python Driver", "3.25.0");
        var expectedTokens = node.cluster.getMetadata().computeAdvertisedTokens();

        node.applyChange(new RingChange.SetRack(getNodeId(2), "rack2b"));

        assertThat(node.cluster.getMetadata().computeAdvertisedTokens()).isEqualTo(expectedTokens);
        assertThat(receiveEvents(control)).containsExactly(getPythonReadRequest());
    }

    @Test
    void makesThePythonDriverReadAllTokensWithoutRemovingANode() {
        String query = "SELECT rack FROM system.peers WHERE peer = '10.0.0.4'";
        TestClient control = register("DataStax Python Driver", "3.29.2");

        client.run(CREATE_KEYSPACE.formatted(4));
        node.simulation.runFor(Duration.ofMinutes(1));
        assertThat(receiveEvents(control)).containsExactly(getPythonReadRequest());
        assertThat(client.select(query)).containsExactly("'rack4'");
        assertThat(control.select(query)).containsExactly("'rack4-refresh'");

        node.simulation.runFor(Duration.ofSeconds(4));
        assertThat(receiveEvents(control)).containsExactly(getPythonReadRequest());
        assertThat(control.select(query)).containsExactly("'rack4'");
    }

    @Test
    void sendsNoEventIfTokensStay() {
        TestClient control = register(JAVA_DRIVER, "4.19.4");

        client.run(CREATE_KEYSPACE.formatted(2));
        joinNode(5);

        assertThat(receiveEvents(control)).isEmpty();
    }

    @Test
    void makesAnEarlyJavaDriverReconnectToReadAllTokens() {
        TestClient control = register(JAVA_DRIVER, "4.9.0");

        joinNode(5);
        node.simulation.runFor(Duration.ofSeconds(2));

        assertThat(receiveEvents(control)).isEmpty();
        assertThat(control.isClosed()).isTrue();
    }

    @Test
    void removesADrainingPeerFromTheJavaDriverUntilItIsDown() {
        TestClient earlier = register(JAVA_DRIVER, "4.19.4");
        TestClient python = register("DataStax Python Driver", "3.25.0");
        announceStatus(NodeStatus.DRAINING, 2);
        TestClient later = register(JAVA_DRIVER, "4.19.4");
        node.simulation.runFor(Duration.ofSeconds(1));

        assertThat(receiveEvents(earlier)).containsExactly("REMOVED_NODE /10.0.0.2:9042");
        assertThat(receiveEvents(later)).containsExactly("REMOVED_NODE /10.0.0.2:9042");
        assertThat(receiveEvents(python)).containsExactly(getPythonReadRequest());

        announceStatus(NodeStatus.DOWN, 2);

        assertThat(receiveEvents(earlier)).containsExactly("DOWN /10.0.0.2:9042", "NEW_NODE /10.0.0.2:9042");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void showsAnUnrecognizedClientAnAliasOfADrainingNodeOnceAndThenRemovesIt(int number) {
        TestClient control = register("", "");
        String alias = "0.0.0." + getNodeId(number);

        announceStatus(NodeStatus.DRAINING, number);
        assertThat(receiveEvents(control)).containsExactly("NEW_NODE /" + alias + ":9042");
        assertThat(client.select(SELECT_PEERS)).hasSize(3);
        assertThat(control.select(SELECT_PEERS)).hasSize(4).contains("'%s' '10.0.0.%d'".formatted(alias, number));

        assertThat(receiveEvents(control)).containsExactly("REMOVED_NODE /" + alias + ":9042");
        assertThat(control.select(SELECT_PEERS)).hasSize(3);
    }

    @Test
    void acceptsOnlyTheConnectionsOfUnrecognizedClientsWhileDraining() {
        announceStatus(NodeStatus.SERVING, 2);
        announceStatus(NodeStatus.DRAINING, 1);
        TestClient java = node.open();
        java.send(java.encode(1, new Startup(Map.of("CQL_VERSION", "3.0.0", "DRIVER_NAME", JAVA_DRIVER))));
        assertThat(java.isClosed()).isTrue();
        assertThat(register("", "").getConnection().isExpectedToLeave()).isTrue();
    }

    @Test
    void expectsConnectionsWhileDrainingOnlyWithAnUnrecognizedClient() {
        announceStatus(NodeStatus.SERVING, 2);
        register(JAVA_DRIVER, "4.19.4");
        assertThat(node.service.expectsConnectionsWhileDraining()).isTrue();

        client.getConnection().close();

        assertThat(node.service.expectsConnectionsWhileDraining()).isFalse();
    }

    @Test
    void withdrawsAnAliasThatWasNotReadWhileItsNodeWasDraining() {
        TestClient control = register("", "");

        announceStatus(NodeStatus.DRAINING, 2);
        announceStatus(NodeStatus.DOWN, 2);

        assertThat(receiveEvents(control)).last().isEqualTo("DOWN /10.0.0.2:9042");
        assertThat(control.select(SELECT_PEERS)).hasSize(3);
    }

    @Test
    void neverRemovesTheLocalNodePermanentlyOrAllNodes() {
        TestClient java = register(JAVA_DRIVER, "4.19.4");
        TestClient python = register("DataStax Python Driver", "3.25.0");

        announceStatus(NodeStatus.DRAINING, 1);
        announceStatus(NodeStatus.DRAINING, 2, 3, 4);

        assertThat(receiveEvents(java)).containsExactly("REMOVED_NODE /10.0.0.1:9042", UNKNOWN_NODE_UP);
        assertThat(receiveEvents(python)).containsExactly(getPythonReadRequest(), getPythonReadRequest());
    }

    @ParameterizedTest
    @CsvSource({"DOWN, DOWN /10.0.0.2:9042", "SERVING, DOWN /10.0.0.2:9042;UP /10.0.0.2:9042"})
    void defersStatusUntilThePythonDriverHasReadTheTrueDataCenter(NodeStatus lastStatus, String expectedEvents) {
        TestClient control = register("DataStax Python Driver", "3.25.0");

        announceStatus(NodeStatus.DRAINING, 2);
        assertThat(readPeers(control)).containsExactly(getPythonReadRequest(), "ROWS dc1-draining");

        announceStatus(lastStatus, 2);
        assertThat(receiveEvents(control)).containsExactly(getPythonReadRequest());
        assertThat(readPeers(control)).startsWith("ROWS dc1").endsWith(expectedEvents.split(";", 0));

        announceStatus(NodeStatus.SERVING, 2);
        assertThat(readPeers(control)).containsExactly("UP /10.0.0.2:9042", "ROWS dc1");
    }

    @Test
    void keepsAReadOfThePythonDriverPendingWhileItsControlNodeDrains() {
        TestClient control = register("DataStax Python Driver", "3.25.0");
        announceStatus(NodeStatus.DRAINING, 1);
        assertThat(receiveEvents(control)).containsExactly(getPythonReadRequest());

        assertThat(control.select("SELECT data_center FROM system.local")).containsExactly("'dc1-draining'");
        assertThat(readPeers(control)).containsExactly(getPythonReadRequest(), "ROWS dc1");

        announceStatus(NodeStatus.DRAINING, 2, 3, 4);
        assertThat(control.getConnection().isExpectedToLeave()).isTrue();
        readPeers(control);
        assertThat(control.getConnection().isExpectedToLeave()).isFalse();
    }

    private String getPythonReadRequest() {
        return "UP /0.0.0." + getNodeId(1) + ":9042";
    }

    @Test
    void showsADrainingNodeToTheNodeJsDriverInAnotherDataCenterWhileAnotherServes() {
        TestClient control = register("Apache Cassandra Node.js Driver", "4.8.0");
        String select = "SELECT data_center FROM system.local";

        announceStatus(NodeStatus.DRAINING, 1);

        assertThat(receiveEvents(control)).containsExactly("MOVED_NODE /10.0.0.1:9042");
        assertThat(control.select(select)).containsExactly("'dc1-draining'");
        assertThat(client.select(select)).containsExactly("'dc1'");

        announceStatus(NodeStatus.DRAINING, 2, 3, 4);

        assertThat(receiveEvents(control)).containsExactly("MOVED_NODE /10.0.0.1:9042");
        assertThat(control.select(select)).containsExactly("'dc1'");
    }

    @ParameterizedTest
    @CsvSource({"DOWN, DOWN", "SERVING, UP"})
    void repeatsStatusOnceTheNodeJsDriverHasReadTheTrueDataCenter(NodeStatus lastStatus, String expectedEvent) {
        TestClient control = register("Apache Cassandra Node.js Driver", "4.8.0");
        announceStatus(NodeStatus.DRAINING, 2);
        receiveEvents(control);
        control.select(SELECT_PEERS);
        announceStatus(NodeStatus.DOWN, 2);
        announceStatus(lastStatus, 2);
        assertThat(receiveEvents(control)).doesNotContain("UP /10.0.0.2:9042");

        assertThat(readPeers(control))
                .containsExactly("DOWN /10.0.0.2:9042", "ROWS dc1", "DOWN /10.0.0.2:9042", "MOVED_NODE /10.0.0.2:9042");
        assertThat(readPeers(control)).containsExactly(expectedEvent + " /10.0.0.2:9042", "ROWS dc1");
        assertThat(readPeers(control)).containsExactly("ROWS dc1");
    }

    @Test
    void sendsDownForAnIgnoredNodeThatExitedWhileTheNodeJsControlConnectionMoved() {
        TestClient control = openNodeJsConnection();
        String select = "SELECT data_center FROM system.peers WHERE peer = '10.0.0.2'";
        announceStatus(NodeStatus.DRAINING, 2);
        announceStatus(NodeStatus.DOWN, 2);

        control.call(new Register(List.of("TOPOLOGY_CHANGE", "STATUS_CHANGE")));
        node.simulation.runFor(Duration.ofSeconds(2));
        assertThat(receiveEvents(control)).contains("MOVED_NODE /10.0.0.2:9042");
        assertThat(control.select(select)).containsExactly("'dc1-draining'");
        node.simulation.runFor(Duration.ofSeconds(1));

        assertThat(receiveEvents(control)).containsExactly("DOWN /10.0.0.2:9042", "MOVED_NODE /10.0.0.2:9042");
        assertThat(readPeers(control)).contains("ROWS dc1");
        assertThat(register("Apache Cassandra Node.js Driver", "4.8.0").select(select))
                .as("view of a new session")
                .containsExactly("'dc1'");
    }

    @Test
    void lastNodeWaitsUntilTheNodeJsDriverHasReadTheTrueDataCenter() {
        TestClient control = register("Apache Cassandra Node.js Driver", "4.8.0");
        announceStatus(NodeStatus.DRAINING, 2, 3, 4);
        receiveEvents(control);
        control.select(SELECT_PEERS);
        announceStatus(NodeStatus.DRAINING, 1);
        assertThat(receiveEvents(control)).contains("DOWN /10.0.0.2:9042");
        assertThat(control.getConnection().isExpectedToLeave()).isTrue();

        readPeers(control);

        assertThat(control.getConnection().isExpectedToLeave()).isFalse();
    }

    @Test
    void showsADrainingNodeToTheJavaDriver3InAnotherDataCenterUntilItIsDown() {
        TestClient control = register("DataStax Java Driver", "3.11.5");
        String select = "SELECT data_center FROM system.peers WHERE peer = '10.0.0.2'";

        announceStatus(NodeStatus.DRAINING, 2);

        assertThat(receiveEvents(control)).containsExactly("MOVED_NODE /10.0.0.2:9042");
        assertThat(control.select(select)).containsExactly("'dc1-draining'");

        announceStatus(NodeStatus.DOWN, 2);

        assertThat(receiveEvents(control)).containsExactly("DOWN /10.0.0.2:9042", "MOVED_NODE /10.0.0.2:9042");
        assertThat(control.select(select)).containsExactly("'dc1'");
    }

    @ParameterizedTest
    @CsvSource({"DataStax Java Driver, 3.11.5", "Apache Cassandra Node.js Driver, 4.8.0"})
    void tellsANewControlConnectionOfTheNodesThatReturnedBeforeIt(String driverName, String driverVersion) {
        announceStatus(NodeStatus.DOWN, 3);

        TestClient control = openControlConnection(driverName, driverVersion);

        node.simulation.runFor(Duration.ofSeconds(5));
        assertThat(receiveEvents(control))
                .containsExactly("UP /10.0.0.1:9042", "UP /10.0.0.2:9042", "UP /10.0.0.4:9042");
    }

    @ParameterizedTest
    @CsvSource({"4.9.0, SERVING", "4.9.0, DOWN", "4.19.4, DOWN"})
    void keepsJavaControlConnectionUntilTheSchemaRefreshThatFollowsAnEvent(
            String driverVersion, NodeStatus peerStatus) {
        announceStatus(peerStatus, 2, 3, 4);
        TestClient control = registerForSchemaEvents(driverVersion);
        assertThat(control.getConnection().isExpectedToLeave()).isFalse();

        client.run(CREATE_KEYSPACE.formatted(2));
        assertThat(control.receiveFrame().message).isInstanceOf(SchemaChangeEvent.class);
        control.select(SELECT_KEYSPACES);
        node.simulation.runFor(Duration.ofSeconds(1));
        assertThat(control.getConnection().isExpectedToLeave())
                .as("after a read of a previous refresh")
                .isTrue();

        control.select(SELECT_KEYSPACES);
        node.simulation.runFor(Duration.ofMillis(100));
        assertThat(control.getConnection().isExpectedToLeave()).isFalse();
    }

    /** The server's ConnectionDrain closes a connection that does not move, once isExpectedToLeave is false. */
    @ParameterizedTest
    @CsvSource({"4.9.0, 1", "4.9.0, 4", "4.19.4, 4"})
    void drainingNodeReleasesJavaControlConnectionInsteadOfSendingAnotherSchemaEvent(
            String driverVersion, int drainingNodeCount) {
        TestClient control = registerForSchemaEvents(driverVersion);
        client.run(CREATE_KEYSPACE.formatted(2));
        IntStream.rangeClosed(1, drainingNodeCount)
                .forEach(number -> node.cluster.announceStatus(getNodeId(number), NodeStatus.DRAINING));

        client.run(CREATE_TABLE);

        assertThat(control.receiveAll()).singleElement().isInstanceOf(SchemaChangeEvent.class);
        assertThat(control.isClosed()).isFalse();
        assertThat(control.getConnection().isExpectedToLeave()).isTrue();
        node.simulation.runFor(Duration.ofMillis(1_100));
        assertThat(control.getConnection().isExpectedToLeave())
                .as("after the refresh timeout")
                .isFalse();
        assertThat(control.getConnection().getInFlightCount()).isZero();
        assertThat(control.receiveAll()).as("events after the refresh timeout").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"4.15.0", "4.19.4"})
    void drainingNodeClosesJavaControlConnectionWithPendingSchemaRefresh(String driverVersion) {
        TestClient control = registerForSchemaEvents(driverVersion);
        client.run(CREATE_KEYSPACE.formatted(2));
        node.cluster.announceStatus(getNodeId(1), NodeStatus.DRAINING);

        client.run(CREATE_TABLE);
        node.simulation.runFor(Duration.ofMillis(200));

        // The schema event is repeated once for each node event, which postpones the refresh past the move.
        assertThat(receiveEvents(control))
                .containsExactly(
                        "CREATED wide", "REMOVED_NODE /10.0.0.1:9042", UNKNOWN_NODE_UP, "CREATED wide", "CREATED wide");
        assertThat(control.isClosed()).isFalse();
        node.simulation.runFor(Duration.ofSeconds(2));
        assertThat(control.isClosed()).as("after the refresh timeout").isTrue();
    }

    @Test
    void closesEarlyJavaControlConnectionForRingChangeOnlyAfterSchemaRefresh() {
        TestClient control = registerForSchemaEvents("4.9.0");
        joinNode(5);
        node.simulation.runFor(Duration.ofMillis(500));
        client.run(CREATE_KEYSPACE.formatted(2));

        control.receiveAll();
        assertThat(control.isClosed()).isFalse();

        control.select(SELECT_KEYSPACES);
        node.simulation.runFor(Duration.ofMillis(200));
        assertThat(control.isClosed()).isTrue();
    }

    @Test
    void answersSchemaStatementOfJavaWithoutDelayWhileAPeerIsDrained() {
        client.run(CREATE_KEYSPACE.formatted(2));
        announceStatus(NodeStatus.DRAINING, 2);
        TestClient java = register(JAVA_DRIVER, "4.19.4");

        java.send(java.encode(1, new Query(CREATE_TABLE)));
        node.simulation.runFor(Duration.ofMillis(400));

        assertThat(java.getConnection().getInFlightCount()).isZero();
        assertThat(java.receiveAll()).hasAtLeastOneElementOfType(SchemaChange.class);
    }

    @Test
    void doesNotMoveControlConnectionOfEarlyJavaDriver() {
        TestClient control = registerForSchemaEvents("4.9.0");

        announceStatus(NodeStatus.DRAINING, 1);

        assertThat(receiveEvents(control)).isEmpty();
        assertThat(control.getConnection().isExpectedToLeave()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"4.15.0", "4.19.4"})
    void movesJavaControlConnectionAndPostponesTheSchemaRefreshBeforeClosing(String driverVersion) {
        TestClient control = registerForSchemaEvents(driverVersion);
        node.cluster.announceStatus(getNodeId(1), NodeStatus.DRAINING);
        assertThat(control.getConnection().isExpectedToLeave()).isTrue();
        client.run(CREATE_KEYSPACE.formatted(1));
        node.simulation.runFor(Duration.ofMillis(200));

        assertThat(receiveEvents(control))
                .containsSubsequence("REMOVED_NODE /10.0.0.1:9042", UNKNOWN_NODE_UP, "CREATED wide");

        announceStatus(NodeStatus.DRAINING, 2, 3, 4);
        assertThat(control.getConnection().isExpectedToLeave())
                .as("without a serving peer")
                .isTrue();
        assertThat(control.isClosed()).isFalse();
        node.simulation.runFor(Duration.ofSeconds(2));
        assertThat(control.isClosed()).as("after the refresh timeout").isTrue();
    }

    @Test
    void sendsDownAfterBlockedNodeJsDriverHasAppliedThePeerRows() {
        TestClient control = register("Apache Cassandra Node.js Driver", "4.8.0");
        announceStatus(NodeStatus.DRAINING, 2);
        announceStatus(NodeStatus.DOWN, 2);
        receiveEvents(control);
        control.select(SELECT_PEERS);
        // A blocked driver handles these events before the rows, and so discards DOWN.
        receiveEvents(control);

        assertThat(readPeers(control)).startsWith("DOWN /10.0.0.2:9042", "ROWS dc1");
    }

    @Test
    void showsDrainingNodeInFirstReadOfMovedNodeJsControlConnection() {
        TestClient pooled = openNodeJsConnection();
        announceStatus(NodeStatus.DRAINING, 2);
        node.simulation.runFor(Duration.ofSeconds(2));

        // The driver has closed its pool for node 2, and reads the peers before it registers for events.
        assertThat(readPeers(pooled)).as("peer row before REGISTER").containsExactly("ROWS dc1-draining");
    }

    @Test
    void restoresPeerThatServedAgainBetweenFirstReadAndRegistrationOfNodeJsDriver() {
        TestClient pooled = openNodeJsConnection();
        announceStatus(NodeStatus.DRAINING, 2);
        assertThat(readPeers(pooled)).containsExactly("ROWS dc1-draining");
        announceStatus(NodeStatus.SERVING, 2);

        pooled.call(new Register(List.of("TOPOLOGY_CHANGE", "STATUS_CHANGE")));

        assertThat(receiveEvents(pooled)).contains("MOVED_NODE /10.0.0.2:9042").doesNotContain("UP /10.0.0.2:9042");
        assertThat(readPeers(pooled)).containsSubsequence("ROWS dc1-draining", "DOWN /10.0.0.2:9042");
        assertThat(readPeers(pooled)).contains("ROWS dc1");
        assertThat(readPeers(pooled)).containsExactly("UP /10.0.0.2:9042", "ROWS dc1");
    }

    @Test
    void forgetsPeerReadOfNodeJsApplicationOnceThePeerServes() {
        TestClient pooled = openNodeJsConnection();
        announceStatus(NodeStatus.DRAINING, 2);
        readPeers(pooled);
        announceStatus(NodeStatus.SERVING, 2);

        assertThat(readPeers(pooled)).containsExactly("ROWS dc1");
        pooled.call(new Register(List.of("TOPOLOGY_CHANGE", "STATUS_CHANGE")));
        assertThat(readPeers(pooled)).contains("ROWS dc1").doesNotContain("MOVED_NODE /10.0.0.2:9042");
    }

    @Test
    void showsTrueDataCenterOfDrainingPeerInFirstReadOfNewNodeJsClient() {
        announceStatus(NodeStatus.DRAINING, 2);

        assertThat(readPeers(openNodeJsConnection())).containsExactly("ROWS dc1");
    }

    private TestClient openNodeJsConnection() {
        TestClient connection = node.open();
        connection.call(new Startup(Map.of("CQL_VERSION", "3.0.0", "DRIVER_NAME", "Apache Cassandra Node.js Driver")));
        return connection;
    }

    @Nested
    class TopologyKnownIssuesTest {
        @Test
        @ExpectedFailure("events after a stop of all nodes")
        void sendsDownToNodeJsDriverThatIgnoredANodeWhenAllStopped() {
            // The restarted node has no record that the driver has closed its pool for node 2.
            TestClient control = openControlConnection("Apache Cassandra Node.js Driver", "4.8.0");
            List<String> firstEvents = readPeers(control);
            node.simulation.runFor(Duration.ofSeconds(5));

            assertThat(Stream.concat(firstEvents.stream(), readPeers(control).stream()))
                    .as("events after a stop of all nodes")
                    .contains("DOWN /10.0.0.2:9042");
        }
    }

    /** Returns the data center of node 2 among the events that precede and follow it. */
    private static List<String> readPeers(TestClient control) {
        control.send(control.encode(1, new Query("SELECT data_center FROM system.peers WHERE peer = '10.0.0.2'")));
        return receiveEvents(control);
    }

    private TestClient registerForSchemaEvents(String javaDriverVersion) {
        TestClient control = register(JAVA_DRIVER, javaDriverVersion);
        control.call(new Register(List.of("SCHEMA_CHANGE")));
        return control;
    }

    private void announceStatus(NodeStatus status, int... numbers) {
        IntStream.of(numbers).forEach(number -> node.cluster.announceStatus(getNodeId(number), status));
        node.simulation.runFor(Duration.ofSeconds(1));
    }

    private void joinNode(int number) {
        node.applyChange(new RingChange.Join(new RingChange.Candidate("10.0.0." + number, "rack" + number, 1, number)));
    }

    private void decommissionNode(int number) {
        node.applyChange(new RingChange.Decommission(getNodeId(number)));
        // An acceptor leaves with the next epoch.
        node.applyChange(new RingChange.RefreshAcceptors());
    }

    private int getNodeId(int number) {
        NodeInfo member = node.cluster.getMetadata().getNodeByAddress("10.0.0." + number);
        return member.id();
    }

    /** Returns a control connection that has received the events, if any, that every new one of its driver gets. */
    private TestClient register(String driverName, String driverVersion) {
        TestClient control = openControlConnection(driverName, driverVersion);
        if (driverName.contains("Node.js") || driverName.contains("Python") || driverVersion.startsWith("3.11")) {
            node.simulation.runFor(Duration.ofSeconds(5));
            assertThat(receiveEvents(control))
                    .containsExactlyElementsOf(node.cluster.getMetadata().getNodes().stream()
                            .filter(member ->
                                    node.cluster.getLiveness().getNodeStatus(member.id()) == NodeStatus.SERVING)
                            .map(member -> "UP /" + member.address() + ":9042")
                            .toList());
        }
        return control;
    }

    private TestClient openControlConnection(String driverName, String driverVersion) {
        TestClient control = node.open();
        control.call(new Startup(
                Map.of("CQL_VERSION", "3.0.0", "DRIVER_NAME", driverName, "DRIVER_VERSION", driverVersion)));
        control.call(new Register(List.of("TOPOLOGY_CHANGE", "STATUS_CHANGE")));
        return control;
    }

    private static List<String> receiveEvents(TestClient control) {
        return control.receiveAll().stream()
                .map(event -> switch (event) {
                    case TopologyChangeEvent change -> change.changeType + " " + change.address;
                    case StatusChangeEvent change -> change.changeType + " " + change.address;
                    case SchemaChangeEvent change -> change.changeType + " " + change.keyspace;
                    case Rows rows ->
                        "ROWS " + UTF_8.decode(rows.getData().element().getFirst());
                    default -> event.toString();
                })
                .toList();
    }
}
