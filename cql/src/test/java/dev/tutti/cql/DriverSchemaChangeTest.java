package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import com.datastax.oss.protocol.internal.response.event.SchemaChangeEvent;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.cql.statement.StatementId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replays the requests that each driver sends after a schema change. */
class DriverSchemaChangeTest {
    private static final String UPDATE_NUMBER = "UPDATE t SET v = ? WHERE k = 1";
    private static final String UPDATE_POINT = "UPDATE t SET p = ? WHERE k = 1";
    private static final String SELECT_ALL = "SELECT * FROM t";

    enum Driver {
        JAVA_3("DataStax Java Driver", "3.11.5"),
        JAVA_4("Apache Cassandra Java Driver", "4.19.4"),
        NODE_JS("Apache Cassandra Node.js Driver", "4.10.0"),
        PYTHON("DataStax Python Driver", "3.25.0"),
        GOCQL("", "");

        private final String driverName;
        private final String version;

        Driver(String driverName, String version) {
            this.driverName = driverName;
            this.version = version;
        }
    }

    private final TestNode node = new TestNode();
    private final TestClient operator = node.connect();

    @BeforeEach
    void createSchema() {
        operator.run("CREATE TYPE point (x int)", "CREATE TABLE t (k int PRIMARY KEY, v int, p frozen<point>)");
    }

    @ParameterizedTest
    @EnumSource(names = {"JAVA_3", "NODE_JS", "PYTHON"})
    void refusesAChangedTypeWithoutARetry(Driver driver) {
        TestClient client = connect(node.service, driver);
        Batch batch = createBatch(client.prepare(UPDATE_NUMBER), TestClient.encodeInt(5));

        changeType("float");

        assertThat(TestClient.formatError(client.call(batch)))
                .startsWith("INVALID")
                .contains("have changed");
    }

    @ParameterizedTest
    @EnumSource(names = {"JAVA_3", "PYTHON", "GOCQL"})
    void endsFutileRetriesAtARestartedNode(Driver driver) {
        Batch batch = createBatch(operator.prepare(UPDATE_NUMBER), TestClient.encodeInt(5));
        changeType("float");
        TestClient client = connectAfterRestart(driver);

        for (int retryCount = 0; retryCount < 40 && client.call(batch) instanceof Unprepared; retryCount++) {
            client.prepare(UPDATE_NUMBER);
            node.simulation.runFor(Duration.ofMillis(100));
        }

        assertThat(TestClient.formatError(client.call(batch))).contains("prepare the statement again");
        changeType("int");
        assertThat(client.call(batch)).isInstanceOf(Unprepared.class);
    }

    @ParameterizedTest
    @EnumSource
    void reportsNoChangeWhileOtherStatementsArePreparedAfterARestart(Driver driver) {
        Batch batch = createBatch(connect(node.service, driver).prepare(UPDATE_NUMBER), TestClient.encodeInt(5));
        TestClient client = connectAfterRestart(driver);

        for (int key = 0; key < 100; key++) {
            assertThat(client.call(batch)).isInstanceOf(Unprepared.class);
            client.prepare("SELECT v FROM t WHERE k = " + key);
        }
    }

    @Test
    void givesNodeJsOtherTypesOnlyForANewId() {
        Prepared outdated = connect(node.service, Driver.NODE_JS).prepare(UPDATE_NUMBER);
        changeType("float");
        TestClient client = connectAfterRestart(Driver.NODE_JS);

        assertUnprepared(client, outdated);

        assertThat(TestClient.formatError(client.call(new Prepare(UPDATE_NUMBER))))
                .contains("clearPrepared");
        assertThat(client.prepare(UPDATE_NUMBER).preparedQueryId).isNotEqualTo(outdated.preparedQueryId);
    }

    @Test
    void refusesANodeJsIdWithoutATextChecksumWithoutARetry() {
        // Like those of b18cc03, the id of another driver has no text checksum.
        Prepared outdated = operator.prepare(UPDATE_NUMBER);
        changeType("float");
        TestClient client = connectAfterRestart(Driver.NODE_JS);

        assertThat(TestClient.formatError(client.call(TestClient.createExecute(outdated, TestClient.encodeInt(5)))))
                .startsWith("INVALID")
                .contains("clearPrepared");

        assertThat(client.call(new Prepare(UPDATE_NUMBER))).isInstanceOf(Prepared.class);
    }

    @Test
    void acceptsANodeJsIdBesideAnotherPrepare() {
        Prepared prepared = connect(node.service, Driver.NODE_JS).prepare(UPDATE_NUMBER);
        TestClient client = connectAfterRestart(Driver.NODE_JS);
        assertUnprepared(client, prepared);

        client.send(client.encode(1, new Prepare(SELECT_ALL)));
        client.send(client.encode(2, new Prepare(UPDATE_NUMBER)));

        assertThat(client.receiveAll()).hasSize(2).hasOnlyElementsOfType(Prepared.class);
        client.call(TestClient.createExecute(prepared, TestClient.encodeInt(5)));
        assertThat(operator.select("SELECT v FROM t")).containsExactly("5");
    }

    @ParameterizedTest
    @EnumSource(names = {"NODE_JS", "GOCQL"})
    void preparesForNodeJsConcurrentlyWithIdOfDroppedTable(Driver idFormat) {
        String select = "SELECT k FROM dropped WHERE k = ?";
        operator.run("CREATE TABLE dropped (k int PRIMARY KEY)");
        Prepared outdated = connect(node.service, idFormat).prepare(select);
        operator.run("DROP TABLE dropped");
        TestClient client = connectAfterRestart(Driver.NODE_JS);
        client.call(TestClient.createExecute(outdated, TestClient.encodeInt(5)));
        // The next request has another stream id, so the client may have sent it before it read this response.
        client.send(client.encode(2, new Prepare(select)));
        assertThat(TestClient.formatError(client.receiveFrame().message)).startsWith("INVALID");

        assertThat(client.call(new Prepare(SELECT_ALL))).isInstanceOf(Prepared.class);
    }

    @Test
    void givesNodeJsNoOtherTypesIfItsPrepareFollowsAnUnrelatedInvalidOne() {
        Prepared outdated = connect(node.service, Driver.NODE_JS).prepare(UPDATE_NUMBER);
        changeType("float");
        TestClient client = connectAfterRestart(Driver.NODE_JS);
        assertUnprepared(client, outdated);
        client.send(client.encode(2, new Prepare("SELECT k FROM missing")));
        client.receiveFrame();

        assertThat(TestClient.formatError(client.call(new Prepare(UPDATE_NUMBER))))
                .contains("clearPrepared");
    }

    @Test
    void givesNodeJsNoFewerFieldsThanItsIdHas() {
        byte[] newerId = connect(node.service, Driver.NODE_JS).prepare(UPDATE_POINT).preparedQueryId;
        // The field version ends the id.
        newerId[newerId.length - 1]++;
        TestClient client = connectAfterRestart(Driver.NODE_JS);

        assertThat(client.call(new Execute(newerId, QueryOptions.DEFAULT))).isInstanceOf(Unprepared.class);

        assertThat(TestClient.formatError(client.call(new Prepare(UPDATE_POINT))))
                .startsWith("INVALID");
    }

    @Test
    void givesPythonNoResultColumnsThatItWouldStoreUnderAnotherId() {
        String select = "SELECT * FROM t WHERE k = ?";
        Prepared outdated = operator.prepare(select);
        operator.run("DROP TABLE t", "CREATE TABLE t (k float PRIMARY KEY, v float)");
        TestClient client = connectAfterRestart(Driver.PYTHON);

        assertUnprepared(client, outdated);

        assertThat(client.prepare(select).resultMetadata.columnSpecs).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"JAVA_3", "PYTHON"})
    void refusesAValueWithoutAnAddedFieldWithoutARetry(Driver driver) {
        TestClient client = connect(node.service, driver);
        ByteBuffer point =
                ByteBuffer.allocate(8).putInt(Integer.BYTES).putInt(1).flip();
        Batch batch = createBatch(client.prepare(UPDATE_POINT), point);

        operator.run("ALTER TYPE point ADD y int");

        assertThat(TestClient.formatError(client.call(batch)))
                .startsWith("INVALID")
                .contains("A field was added");
    }

    @ParameterizedTest
    @EnumSource(names = {"JAVA_3", "PYTHON", "GOCQL"})
    void refusesAPageWithOtherColumnsThanThePreviousOne(Driver driver) {
        TestClient client = connect(node.service, driver);
        ByteBuffer starState = readFirstPage(client, SELECT_ALL);
        ByteBuffer keyState = readFirstPage(client, "SELECT k FROM t");

        operator.run("ALTER TABLE t ADD a text", "ALTER TABLE t DROP v");

        var query = new Query(SELECT_ALL, TestClient.createOptions(TestClient.QUORUM, List.of(), 1, starState));
        assertThat(TestClient.formatError(client.call(query)))
                .startsWith("INVALID")
                .contains("previous page");
        assertThat(client.selectPage("SELECT k FROM t", 1, keyState).getData()).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"JAVA_4", "NODE_JS"})
    void continuesWithOtherColumnsIfTheDriverReadsThem(Driver driver) {
        TestClient client = connect(node.service, driver);
        ByteBuffer state = readFirstPage(client, SELECT_ALL);

        operator.run("ALTER TABLE t ADD a text");

        assertThat(client.selectPage(SELECT_ALL, 1, state).getData().remove()).hasSize(4);
    }

    @Test
    void acceptsAPagingStateWithoutAColumnChecksum() {
        ByteBuffer state = readFirstPage(operator, SELECT_ALL);

        state.limit(state.limit() - 2 * Integer.BYTES);

        assertThat(operator.selectPage(SELECT_ALL, 1, state).getData()).hasSize(1);
    }

    @Test
    void announcesTheTypesAndTablesThatContainAnAlteredType() {
        operator.run("CREATE TYPE shape (origin frozen<point>)", "CREATE TABLE unrelated (k int PRIMARY KEY)");
        TestClient control = connect(node.service, Driver.NODE_JS);
        control.call(new Register(List.of("SCHEMA_CHANGE")));

        operator.run("ALTER TYPE point ADD y int");

        assertThat(control.receiveAll())
                .extracting(event -> ((SchemaChangeEvent) event).object)
                .containsExactly("point", "shape", "t");
    }

    @Test
    void reservesMemoryForUnpreparedIdsUntilTheyExpire() {
        long initialBytes = getRequestBytes();

        for (int index = 0; index < 100; index++) {
            operator.call(new Execute(new StatementId(new UUID(1, index), 0, 0).toBytes(), QueryOptions.DEFAULT));
        }

        assertThat(getRequestBytes()).isGreaterThan(initialBytes + 10_000);
        node.simulation.runFor(Duration.ofSeconds(61));
        assertThat(getRequestBytes()).isEqualTo(initialBytes);
    }

    private long getRequestBytes() {
        return node.loop.getMemory().getReservedBytes(MemoryPool.REQUEST);
    }

    private static ByteBuffer readFirstPage(TestClient client, String select) {
        client.run("INSERT INTO t (k) VALUES (1)", "INSERT INTO t (k) VALUES (2)");
        return client.selectPage(select, 1, null).getMetadata().pagingState;
    }

    private static void assertUnprepared(TestClient client, Prepared prepared) {
        assertThat(client.call(TestClient.createExecute(prepared, TestClient.encodeInt(5))))
                .isInstanceOf(Unprepared.class);
    }

    private static Batch createBatch(Prepared prepared, ByteBuffer value) {
        return new Batch(
                ProtocolConstants.BatchType.UNLOGGED,
                List.of((Object) prepared.preparedQueryId),
                List.of(List.of(value)),
                TestClient.QUORUM,
                ProtocolConstants.ConsistencyLevel.SERIAL,
                QueryOptions.NO_DEFAULT_TIMESTAMP,
                null,
                QueryOptions.NO_NOW_IN_SECONDS);
    }

    private void changeType(String type) {
        operator.run("ALTER TABLE t DROP v", "ALTER TABLE t ADD v " + type);
    }

    private TestClient connectAfterRestart(Driver driver) {
        return connect(node.createService(CqlSettings.DEFAULTS), driver);
    }

    private TestClient connect(CqlService service, Driver driver) {
        var client = new TestClient(node.simulation, node.loop, service);
        client.call(new Startup(
                Map.of("CQL_VERSION", "3.0.0", "DRIVER_NAME", driver.driverName, "DRIVER_VERSION", driver.version)));
        client.run("USE ks");
        return client;
    }

    @Test
    void givesNodeJsNoOtherTypesIfItsPrepareFollowsAnUnrelatedValidOne() {
        Prepared outdated = connect(node.service, Driver.NODE_JS).prepare(UPDATE_NUMBER);
        changeType("float");
        TestClient client = connectAfterRestart(Driver.NODE_JS);
        assertUnprepared(client, outdated);
        client.send(client.encode(2, new Prepare(SELECT_ALL)));
        assertThat(client.receiveFrame().message).isInstanceOf(Prepared.class);

        client.send(client.encode(3, new Prepare(UPDATE_NUMBER)));

        assertThat(TestClient.formatError(client.receiveFrame().message)).contains("clearPrepared");
        client.send(client.encode(3, new Prepare(UPDATE_NUMBER)));
        assertThat(client.receiveFrame().message).isInstanceOf(Prepared.class);
    }

    @Test
    void givesNodeJsNoOtherTypesAfterALongStall() {
        Prepared outdated = connect(node.service, Driver.NODE_JS).prepare(UPDATE_NUMBER);
        changeType("float");
        TestClient client = connectAfterRestart(Driver.NODE_JS);
        assertUnprepared(client, outdated);

        node.simulation.runFor(Duration.ofMinutes(5));

        assertThat(TestClient.formatError(client.call(new Prepare(UPDATE_NUMBER))))
                .contains("clearPrepared");
    }

    @Test
    void reportsNoChangeToNodeJsForRepeatedEvictionsAfterAnAddedField() {
        CqlService service = node.createService(TestNode.createSettings(1 << 20, 1 << 10, 100, 1 << 20, 16 << 10));
        TestClient client = connect(service, Driver.NODE_JS);
        TestClient other = connect(service, Driver.JAVA_4);
        ByteBuffer point = ByteBuffer.allocate(12)
                .putInt(Integer.BYTES)
                .putInt(1)
                .putInt(-1)
                .flip();
        Execute execute = TestClient.createExecute(client.prepare(UPDATE_POINT), point);
        operator.run("ALTER TYPE point ADD y int");

        int evictionCount = 0;
        for (int round = 0; round < 1_000 && evictionCount < 50; round++) {
            // The cache keeps what is used most often.
            for (int count = 0; count < 200; count++) {
                other.prepare("SELECT v FROM t WHERE k = " + (12 * round + count % 12));
            }
            node.simulation.runFor(Duration.ofMillis(100));
            Message response = client.call(execute);
            if (response instanceof Unprepared) {
                evictionCount++;
                client.prepare(UPDATE_POINT);
            } else {
                assertThat(response).isInstanceOf(Result.class);
            }
        }
        assertThat(evictionCount).isEqualTo(50);
    }
}
