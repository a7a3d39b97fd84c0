package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Rows;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreparedStatementTest {
    private static final String SELECT_ALL = "SELECT * FROM t WHERE a = 1";
    private static final String JAVA_DRIVER = "Apache Cassandra Java Driver";

    private final TestNode node = new TestNode();
    private final TestClient client = node.connect(node.service, JAVA_DRIVER);

    @BeforeEach
    void createTable() {
        client.run("CREATE TABLE t (a int PRIMARY KEY, c int)", "INSERT INTO t (a, c) VALUES (1, 3)");
    }

    /** Decodes as the Java driver does: with the response's columns if it has any, else with the prepared ones. */
    private static List<String> execute(TestClient connection, Prepared prepared) {
        var rows = (Rows) connection.call(TestClient.createExecute(prepared));
        var columns = rows.getMetadata().columnSpecs;
        return TestClient.formatRows(rows, columns.isEmpty() ? prepared.resultMetadata.columnSpecs : columns);
    }

    @Test
    void omitsColumnsWhileTheClientsCopyIsCurrent() {
        Prepared prepared = client.prepare(SELECT_ALL);
        client.run("CREATE TABLE other (k int PRIMARY KEY)", "TRUNCATE t");

        assertThat(((Rows) client.call(TestClient.createExecute(prepared))).getMetadata().columnSpecs)
                .isEmpty();
    }

    @Test
    void compilesLongStatementOffTheLoopAfterSchemaChange() {
        Prepared prepared = client.prepare("SELECT c FROM t WHERE a IN (1" + ", 2".repeat(3_000) + ")");
        client.run("ALTER TABLE t ADD b int");
        node.process.stallDisk(TimeUnit.MILLISECONDS.toNanos(1_500));

        client.send(client.encode(1, TestClient.createExecute(prepared)));

        assertThat(client.receiveAll()).as("responses while no worker runs").isEmpty();
        assertThat(client.receiveFrame().message).isInstanceOf(Rows.class);
    }

    @Test
    void recordsNoWriteOfUnsetColumn() {
        Prepared prepared = client.prepare("INSERT INTO t (a, c) VALUES (2, ?)");
        node.data.setFixedDelay(Duration.ofMillis(500));
        client.send(client.encode(1, TestClient.createExecute(prepared, ProtocolConstants.UNSET_VALUE)));

        node.connect().run("ALTER TABLE t DROP c");

        // A write of the dropped column would have an unknown outcome.
        assertThat(client.receiveFrame().message).isInstanceOf(Result.class);
    }

    /** ScyllaDB 20860. */
    @Test
    void neverMisreadsAfterAnotherClientHasPreparedAgain() {
        TestClient otherClient = node.connect(node.service, "DataStax Python Driver");
        Prepared outdated = otherClient.prepare(SELECT_ALL);

        client.run("ALTER TABLE t ADD b text", "UPDATE t SET b = 'new' WHERE a = 1");

        assertThat(execute(client, client.prepare(SELECT_ALL))).containsExactly("1 'new' 3");
        assertThat(execute(otherClient, outdated)).containsExactly("1 'new' 3");
    }

    @Test
    void neverMisreadsAfterTheTableIsRecreatedWithOtherTypes() {
        Prepared outdated = client.prepare("SELECT c FROM t");

        client.run(
                "DROP TABLE t", "CREATE TABLE t (a int PRIMARY KEY, c float)", "INSERT INTO t (a, c) VALUES (1, 1.5)");

        assertThat(execute(client, outdated)).containsExactly("1.5");
    }

    @Test
    void refusesValuesBoundForAnEarlierType() {
        Prepared outdated = client.prepare("UPDATE t SET c = ? WHERE a = 1");

        client.run("ALTER TABLE t DROP c", "ALTER TABLE t ADD c float");

        assertThat(client.call(TestClient.createExecute(outdated, TestClient.encodeInt(1))))
                .isInstanceOf(Unprepared.class);
    }

    @Test
    void returnsTheSameIdAfterARestartEvenIfColumnsChanged() {
        Prepared outdated = client.prepare(SELECT_ALL);
        client.run("ALTER TABLE t ADD b int");
        TestClient restarted = node.connect(node.createService(CqlSettings.DEFAULTS), JAVA_DRIVER);

        assertThat(restarted.call(TestClient.createExecute(outdated))).isInstanceOf(Unprepared.class);
        assertThat(restarted.prepare(SELECT_ALL).preparedQueryId).isEqualTo(outdated.preparedQueryId);
        assertThat(execute(restarted, outdated)).containsExactly("1 null 3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "github.com/gocql/gocql", "an unknown driver"})
    void makesOtherClientsPrepareAgainBecauseTheyMayIgnoreColumnsInResults(String driverName) {
        TestClient other = node.connect(node.service, driverName);
        Prepared outdated = other.prepare(SELECT_ALL);

        client.run("ALTER TABLE t ADD b int");

        assertThat(other.call(TestClient.createExecute(outdated))).isInstanceOf(Unprepared.class);
        assertThat(execute(other, other.prepare(SELECT_ALL))).containsExactly("1 null 3");
    }

    @Test
    void keepsTheIdOfAnUnknownClientOnlyWhileItAsksForColumns() {
        Prepared outdated = client.prepare(SELECT_ALL);
        client.run("ALTER TABLE t ADD b int");
        TestClient restarted = node.connect(node.createService(CqlSettings.DEFAULTS), "an unknown driver");
        var executeWithColumns = new Execute(outdated.preparedQueryId, QueryOptions.DEFAULT);

        assertThat(restarted.call(executeWithColumns)).isInstanceOf(Unprepared.class);
        assertThat(restarted.prepare(SELECT_ALL).preparedQueryId).isEqualTo(outdated.preparedQueryId);
        assertThat(((Rows) restarted.call(executeWithColumns)).getMetadata().columnSpecs)
                .hasSize(3);

        assertThat(restarted.call(TestClient.createExecute(outdated))).isInstanceOf(Unprepared.class);
        assertThat(restarted.prepare(SELECT_ALL).resultMetadata.columnSpecs).hasSize(3);
    }

    @Test
    void dependsOnTheConnectionsKeyspaceOnlyIfTheTextDoes() {
        TestClient otherClient = node.connect();
        otherClient.run(
                "CREATE KEYSPACE other WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "USE other",
                "CREATE TABLE t (a int PRIMARY KEY, c int)");

        assertThat(otherClient.prepare("SELECT * FROM ks.t").preparedQueryId)
                .isEqualTo(client.prepare("SELECT * FROM ks.t").preparedQueryId);
        assertThat(execute(client, client.prepare(SELECT_ALL))).hasSize(1);
        assertThat(execute(otherClient, otherClient.prepare(SELECT_ALL))).isEmpty();
        assertThat(client.select(SELECT_ALL)).hasSize(1);
        assertThat(otherClient.select(SELECT_ALL)).isEmpty();
    }

    @Test
    void describesVariablesAndTheirPartitionKeyIndexes() {
        client.run("CREATE TABLE wide (a int, b int, v int, PRIMARY KEY ((a, b)))");

        Prepared prepared = client.prepare("UPDATE wide USING TTL ? SET v = :value WHERE b = ? AND a = ?");

        assertThat(prepared.variablesMetadata.columnSpecs)
                .extracting(column -> column.name)
                .containsExactly("[ttl]", "value", "b", "a");
        assertThat(prepared.variablesMetadata.pkIndices).containsExactly(3, 2);
    }

    @Test
    void bindsNamedValues() {
        client.call(new Query(
                "UPDATE t SET c = :value WHERE a = :key",
                new QueryOptions(
                        TestClient.QUORUM,
                        List.of(),
                        Map.of("key", TestClient.encodeInt(1), "value", TestClient.encodeInt(9)),
                        false,
                        0,
                        null,
                        ProtocolConstants.ConsistencyLevel.SERIAL,
                        Long.MIN_VALUE,
                        null,
                        Integer.MIN_VALUE)));

        assertThat(client.select(SELECT_ALL)).containsExactly("1 9");
    }

    @Test
    void evictsStatementsBeyondTheCacheSize() {
        var settings = TestNode.createSettings(1 << 20, 1 << 10, 100, 1 << 20, 20_000);
        TestClient limited = node.connect(node.createService(settings), "java");

        List<Prepared> statements = IntStream.range(0, 100)
                .mapToObj(key -> limited.prepare("SELECT * FROM t WHERE a = " + key))
                .toList();

        assertThat(statements.stream().map(prepared -> limited.call(TestClient.createExecute(prepared))))
                .filteredOn(Rows.class::isInstance)
                .hasSizeBetween(1, 20);
    }
}
