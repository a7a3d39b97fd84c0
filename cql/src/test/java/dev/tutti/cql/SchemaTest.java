package dev.tutti.cql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.response.event.SchemaChangeEvent;
import com.datastax.oss.protocol.internal.response.event.StatusChangeEvent;
import com.datastax.oss.protocol.internal.response.result.Rows;
import dev.tutti.cluster.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaTest {
    private static final String DEFINITION = """
            CREATE TABLE ks."Mixed" (
                a int,
                "select" text,
                c timeuuid,
                s set<frozen<tuple<int, text>>> static,
                v frozen<map<text, frozen<list<int>>>>,
                PRIMARY KEY ((a, "select"), c)
            ) WITH CLUSTERING ORDER BY (c DESC)
                AND comment = 'it''s'
                AND default_time_to_live = 5
                AND gc_grace_seconds = 100;""";

    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();

    @Test
    void servesTheSystemColumnsThatCassandraClientsRead() {
        client.run("CREATE TABLE described (k int PRIMARY KEY) WITH gc_grace_seconds = 7");

        assertThat(client.select("SELECT gc_grace_seconds, bloom_filter_fp_chance, extensions, speculative_retry, cdc"
                        + " FROM system_schema.tables WHERE keyspace_name = 'ks' AND table_name = 'described'"))
                .containsExactly("7 0.01 {} '99p' null");
        assertThat(client.select("SELECT range_start, range_end, partitions_count, mean_partition_size"
                        + " FROM system.size_estimates WHERE keyspace_name = 'ks' AND table_name = 'described'"))
                .containsExactly("'-9223372036854775808' '9223372036854775807' 0 0");
    }

    @Test
    void describesATableAsTheStatementThatCreatesIt() {
        client.run(DEFINITION);

        var rows = (Rows) client.call(new Query("DESCRIBE TABLE \"Mixed\""));

        assertThat(UTF_8.decode(rows.getData().element().getLast()).toString()).isEqualTo(DEFINITION);
        assertThat(client.select("DESCRIBE ks")).hasSize(2);
        assertThat(client.select("DESC TABLES")).containsExactly("'ks' 'table' '\"Mixed\"'");
    }

    @Test
    void listsColumnsInTheSystemSchema() {
        client.run(DEFINITION);

        assertThat(client.select("SELECT column_name, kind, position, clustering_order FROM system_schema.columns"
                        + " WHERE keyspace_name = 'ks' AND table_name = 'Mixed'"))
                .containsExactly(
                        "'a' 'partition_key' 0 'none'",
                        "'c' 'clustering' 0 'desc'",
                        "'s' 'static' -1 'none'",
                        "'select' 'partition_key' 1 'none'",
                        "'v' 'regular' -1 'none'");
    }

    @Test
    void reportsExistingAndMissingObjectsUnlessAskedNotTo() {
        client.run(
                "CREATE TABLE t (k int PRIMARY KEY)",
                "CREATE TABLE IF NOT EXISTS t (k int PRIMARY KEY)",
                "DROP TABLE IF EXISTS missing");

        assertThat(client.getError("CREATE TABLE t (k int PRIMARY KEY)")).startsWith("ALREADY_EXISTS");
        assertThat(client.getError("DROP TABLE missing")).startsWith("INVALID");
        assertThat(client.getError("DROP KEYSPACE system")).startsWith("UNAUTHORIZED");
    }

    @Test
    void hidesDroppedAndTruncatedData() {
        client.run("CREATE TABLE t (k int PRIMARY KEY, v int)", "INSERT INTO t (k, v) VALUES (1, 2)");

        client.run("ALTER TABLE t DROP v", "ALTER TABLE t ADD v int");
        assertThat(client.select("SELECT * FROM t")).containsExactly("1 null");

        client.run("TRUNCATE t");
        assertThat(client.select("SELECT * FROM t")).isEmpty();
    }

    @Test
    void reportsTuningOptionsBackAndDescribesThem() {
        String select = "SELECT min_index_interval, max_index_interval, crc_check_chance, compaction, read_repair,"
                + " incremental_backups FROM system_schema.tables WHERE keyspace_name = 'ks'";
        String expectedRow = "64 2048 0.5 {'class':'it''s'} 'NONE' false";
        client.run(
                "CREATE TABLE t (k int PRIMARY KEY) WITH min_index_interval = 64 AND read_repair = 'NONE'"
                        + " AND compaction = {'class': 'X', 'min_threshold': 2}",
                "ALTER TABLE t WITH compaction = {'class': 'it''s'} AND crc_check_chance = 0.5"
                        + " AND incremental_backups = false",
                "TRUNCATE t");
        assertThat(client.select(select)).containsExactly(expectedRow);

        var description = (Rows) client.call(new Query("DESCRIBE TABLE t"));
        client.run(
                "DROP TABLE t",
                UTF_8.decode(description.getData().remove().getLast()).toString());

        assertThat(client.select(select)).containsExactly(expectedRow);
    }

    @Test
    void refusesTuningOptionsOfTheWrongTypeOrRange() {
        String create = "CREATE TABLE t (k int PRIMARY KEY) WITH ";

        assertThat(client.getError(create + "min_index_interval = 'x'")).startsWith("SYNTAX_ERROR");
        assertThat(client.getError(create + "compaction = 'x'")).startsWith("SYNTAX_ERROR");
        assertThat(client.getError(create + "min_index_interval = 0")).startsWith("CONFIG_ERROR");
        assertThat(client.getError(create + "crc_check_chance = 'NaN'")).startsWith("CONFIG_ERROR");
        assertThat(client.getError(create + "memtable = '" + "x".repeat(2_001) + "'"))
                .startsWith("INVALID");
    }

    @Test
    void keepsTuningOptionsAndDroppedColumns() {
        TestClient other = new TestNode().connect();

        other.run(
                "CREATE TABLE t (k int, c int, s set<int> static, PRIMARY KEY (k, c)) WITH min_index_interval = 16",
                "ALTER TABLE t WITH min_index_interval = 64 AND gc_grace_seconds = 32",
                "ALTER TABLE t DROP s");

        assertThat(
                        other.select(
                                "SELECT min_index_interval, gc_grace_seconds FROM system_schema.tables WHERE keyspace_name = 'ks'"))
                .containsExactly("64 32");
        assertThat(other.select("SELECT kind, type FROM system_schema.dropped_columns"))
                .containsExactly("'static' 'set<int>'");
    }

    @Test
    void warnsOfIgnoredTuningOptions() {
        client.send(client.encode(1, new Query("CREATE TABLE t (k int PRIMARY KEY) WITH compaction = {'class': 'X'}")));

        assertThat(client.receiveFrame().warnings).singleElement().asString().contains("compaction");
    }

    @Test
    void sendsSchemaAndStatusEventsToRegisteredConnections() {
        TestClient listener = node.connect();
        listener.call(new Register(List.of("SCHEMA_CHANGE", "STATUS_CHANGE")));

        client.run("CREATE TABLE t (k int PRIMARY KEY)", "TRUNCATE t", "ALTER TABLE t ADD v int", "DROP KEYSPACE ks");
        node.cluster.announceStatus(node.cluster.getLocalNodeId(), NodeStatus.DOWN);

        assertThat(listener.receiveAll())
                .map(event -> event instanceof SchemaChangeEvent change
                        ? change.changeType + " " + change.target
                        : ((StatusChangeEvent) event).changeType)
                .containsExactly("CREATED TABLE", "UPDATED TABLE", "DROPPED TABLE", "DROPPED KEYSPACE", "DOWN");
        assertThat(client.receiveAll()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'NetworkTopologyStrategy' | 3
            'SimpleStrategy' | 3
            'NetworkTopologyStrategy', 'replication_factor': 1 | 3
            'NetworkTopologyStrategy', 'replication_factor': 5 | 5
            'NetworkTopologyStrategy', 'replication_factor': 1, 'dc1': 2 | 2
            'NetworkTopologyStrategy', 'dc1': 1 | 1
            'SimpleStrategy', 'replication_factor': 1 | 1
            """)
    void lowersTheReplicationFactorOnlyWhenAskedTo(String options, int expectedFactor) {
        client.run("ALTER KEYSPACE ks WITH replication = {'class': " + options + "}");

        assertThat(node.cluster.getMetadata().getKeyspace("ks").replication().factor())
                .isEqualTo(expectedFactor);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'NetworkTopologyStrategy', 'dc1': 3, 'dc1': 1",
                "'SimpleStrategy', 'replication_factor': 3, 'replication_factor': 1",
                "'NetworkTopologyStrategy', 'class': 'SimpleStrategy', 'replication_factor': 1"
            })
    void refusesARepeatedReplicationOption(String options) {
        assertThat(client.getError("ALTER KEYSPACE ks WITH replication = {'class': " + options + "}"))
                .startsWith("SYNTAX_ERROR")
                .contains("Multiple definitions");
    }

    @Test
    void refusesWritesTimestampedBeforeTheDropOfAColumnThatWasAddedAgain() {
        client.run("CREATE TABLE t (k int, c int, s int STATIC, v int, e set<int>, w int, PRIMARY KEY (k, c))");
        node.cluster.setWallMicros(1_000);
        client.run("ALTER TABLE t DROP (s, v, e)", "TRUNCATE t", "ALTER TABLE t ADD (s int STATIC, v int, e set<int>)");

        assertThat(List.of(
                        "INSERT INTO t (k, c, s, v, e, w) VALUES (1, 1, 1, 1, {1}, 1) USING TIMESTAMP 1000",
                        "BEGIN BATCH USING TIMESTAMP 999 UPDATE t SET v = 2, e += {2} WHERE k = 1 AND c = 2 APPLY BATCH",
                        "UPDATE t USING TIMESTAMP 1 SET s = 1 WHERE k = 1",
                        "DELETE v FROM t USING TIMESTAMP 1000 WHERE k = 1 AND c = 1"))
                .allSatisfy(text ->
                        assertThat(client.getError(text)).startsWith("INVALID").contains("was dropped"));
        client.run(
                "UPDATE t USING TIMESTAMP 1000 SET w = 4 WHERE k = 1 AND c = 4",
                "UPDATE t USING TIMESTAMP 1001 SET v = 3, e = {3} WHERE k = 1 AND c = 3");

        assertThat(client.select("SELECT c, s, v, e, w FROM t"))
                .containsExactly("3 null 3 {3} null", "4 null null null 4");
    }

    @Test
    void refusesAWriteThatOnlyAClockOffsetPutsBeforeTheDropOfItsColumn() {
        client.run("CREATE TABLE t (k int PRIMARY KEY, v int, w int)");
        node.cluster.setWallMicros(node.data.generateTimestamp() + 1_000_000);
        client.run("ALTER TABLE t DROP v", "ALTER TABLE t ADD v int", "INSERT INTO t (k, w) VALUES (1, 1)");

        assertThat(client.getError("INSERT INTO t (k, v, w) VALUES (1, 2, 2)"))
                .startsWith("INVALID")
                .contains("was dropped");
        assertThat(client.select("SELECT * FROM t")).containsExactly("1 null 1");
    }
}
