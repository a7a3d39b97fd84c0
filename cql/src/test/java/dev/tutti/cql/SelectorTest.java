package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.result.Rows;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Aggregates, GROUP BY, CAST and element selection. The differential test compares far more with Cassandra. */
class SelectorTest {
    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();

    @BeforeEach
    void createTable() {
        client.run(
                "CREATE TABLE t (k int, a int, b int, s int STATIC, v int, d decimal, f double, m map<int, text>,"
                        + " PRIMARY KEY (k, a, b))",
                "INSERT INTO t (k, a, b, v, d, f, m) VALUES (1, 1, 1, 2147483647, 1.50, 1e308, {1: 'a', 2: 'b', 3: 'c'})",
                "INSERT INTO t (k, a, b, v, d, f) VALUES (1, 1, 2, 3, 2, 1e308)",
                "INSERT INTO t (k, a, b) VALUES (1, 2, 1)",
                "INSERT INTO t (k, a, b, v) VALUES (2, 0, 1, -7)",
                "INSERT INTO t (k, s) VALUES (3, 9)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            min(v), max(v), count(v), count(*), count(1) FROM t              | -7 2147483647 3 5 5
            sum(v), avg(v), sum(cast(v AS bigint)) FROM t WHERE k = 1        | -2147483646 1073741825 2147483650
            sum(d), avg(d), sum(f), avg(f) FROM t                            | 3.50 1.75 Infinity 1.0E308
            k, min(v), sum(v), avg(f), toJson(v) FROM t WHERE k = 9          | null null 0 0.0 'null'
            k, count(*) FROM t WHERE k = 9 GROUP BY k                        | ""
            k, s, count(*) FROM t WHERE k IN (1, 2, 3) GROUP BY k            | 1 null 3, 2 null 1, 3 9 1
            a, b, count(*) FROM t WHERE k = 1 GROUP BY a ORDER BY a DESC     | 2 1 1, 1 2 2
            k, count(*) FROM t WHERE k IN (1, 2) GROUP BY k, a LIMIT 2       | 1 2, 1 1
            count(*) FROM t WHERE k IN (1, 2) GROUP BY k, a PER PARTITION LIMIT 1 | 2, 1
            a, count(*) FROM t WHERE k IN (1, 2) GROUP BY k, a ORDER BY a LIMIT 2 | 0 1, 1 2
            DISTINCT k, count(*) FROM t WHERE k = 1 GROUP BY k               | 1 1
            count(*) FROM t WHERE k = 1 AND b = 1 GROUP BY k ALLOW FILTERING | 2
            m[2], m[4], m[2..3], m[..1], m[4..] FROM t WHERE k = 1 LIMIT 1   | 'b' null {2:'b',3:'c'} {1:'a'} null
            cast(d AS int), cast(max(v) AS text) FROM t WHERE k = 1          | 1 '2147483647'
            (text)(ascii)'a' FROM t LIMIT 1                                  | 'a'
            """)
    void computesSelectors(String query, String expectedRows) {
        assertThat(String.join(", ", client.select("SELECT " + query))).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            m[500], m[502..503] FROM g WHERE k = 1                      | 'v500' {502:'v502',503:'v503'}
            m[998..], u.y FROM g WHERE k = 1                            | {998:'v998',999:'v999'} 2
            k, m[2000..] FROM g WHERE k IN (1, 2)                       | 1 null
            d[1.5] FROM g WHERE k = 1                                   | 1.50
            m[7], count(m) FROM g WHERE k = 1                           | 'v7' 1
            m[7] FROM g WHERE k = 1 AND m[900] = 'v900' ALLOW FILTERING | 'v7'
            """)
    void selectsElementsOfLargeCollections(String query, String expectedRows) {
        client.run(
                "CREATE TYPE point (x text, y int)",
                "CREATE TABLE g (k int PRIMARY KEY, m map<int, text>, d set<decimal>, u point)",
                "UPDATE g SET d = d + {1.50, 1." + "1".repeat(2_000) + "}, u.x = '" + "x".repeat(20_000)
                        + "', u.y = 2 WHERE k = 1",
                IntStream.range(0, 1_000)
                        .mapToObj(key -> key + ": 'v" + key + "'")
                        .collect(Collectors.joining(", ", "UPDATE g SET m = m + {", "} WHERE k = 1")));

        assertThat(String.join(", ", client.select("SELECT " + query))).isEqualTo(expectedRows);
    }

    @Test
    void ordersColumnNamesOutsideAsciiLikeCassandra() {
        client.run(
                "CREATE TABLE names (k int PRIMARY KEY, \"é\" int, \"中\" int, az int, \"aé\" int, z int)",
                "INSERT INTO names (k, \"é\", \"中\", az, \"aé\", z) VALUES (0, 1, 2, 3, 4, 5)");

        assertThat(client.select("SELECT * FROM names")).containsExactly("0 1 2 3 4 5");
    }

    @Test
    void namesResultColumnsLikeCassandra() {
        assertThat(client.prepare("SELECT count(*), count(v), cast(v AS text), m[1], m[1..?] FROM t")
                        .resultMetadata
                        .columnSpecs)
                .extracting(column -> column.name)
                .containsExactly("count", "system.count(v)", "cast(v as text)", "m[1]", "m[1..?]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            max(min(v)) FROM t                     | outside other aggregates
            sum(m) FROM t                          | takes a number
            k FROM t WHERE k = count(1)            | only in a selector
            max(v) FROM t PER PARTITION LIMIT 1    | PER PARTITION LIMIT
            k FROM t GROUP BY a                    | must follow the primary key
            k FROM t GROUP BY k, b                 | must follow the primary key
            cast(m AS text) FROM t                 | cannot be cast
            m[1][2] FROM t                         | Only the elements of a set or a map
            m[null] FROM t                         | null value
            """)
    void refusesInvalidSelectors(String query, String expectedMessage) {
        assertThat(client.getError("SELECT " + query)).startsWith("INVALID").contains(expectedMessage);
    }

    @Test
    void refusesAMalformedElementKeyWithoutRows() {
        var execute =
                TestClient.createExecute(client.prepare("SELECT m[?] FROM t WHERE k = 9"), ByteBuffer.allocate(3));

        assertThat(TestClient.formatError(client.call(execute))).contains("not a valid int");
    }

    @Test
    void refusesArithmeticOnADecimalWithAHugeScale() {
        client.run("UPDATE t SET d = 1e2000000000 WHERE k = 1 AND a = 2 AND b = 1");

        assertThat(client.getError("SELECT sum(d) FROM t")).contains("Scale of a decimal");
        assertThat(client.getError("SELECT cast(d AS varint) FROM t")).contains("Scale of a decimal");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsEachGroupWholeWhereverReadsAndPagesEnd(boolean isReversed) {
        for (int a = 1; a <= 9; a++) {
            for (int b = 0; b < a; b++) {
                client.run("INSERT INTO t (k, a, b) VALUES (7, %d, %d)".formatted(a, b));
            }
        }
        List<String> ascendingRows =
                IntStream.rangeClosed(1, 9).mapToObj(a -> a + " " + a).toList();
        String query = "SELECT a, count(*) FROM t WHERE k = 7 GROUP BY a" + (isReversed ? " ORDER BY a DESC" : "");

        for (int readRowCount = 2; readRowCount <= 12; readRowCount++) {
            node.data.setMaxReadRowCount(readRowCount);
            for (int pageSize = 0; pageSize <= 4; pageSize++) {
                assertThat(client.selectPages(query, pageSize).stream().flatMap(List::stream))
                        .as("readRowCount=%d pageSize=%d", readRowCount, pageSize)
                        .containsExactlyElementsOf(isReversed ? ascendingRows.reversed() : ascendingRows);
            }
        }
    }

    @Test
    void readsAtEachQuorum() {
        var options = TestClient.createOptions(ProtocolConstants.ConsistencyLevel.EACH_QUORUM, List.of(), 0, null);

        assertThat(client.call(new Query("SELECT k FROM t WHERE k = 2", options)))
                .isInstanceOfSatisfying(
                        Rows.class, rows -> assertThat(rows.getData()).hasSize(1));
    }

    @Test
    void listsDroppedColumns() {
        client.run("ALTER TABLE t DROP (v, d)");

        assertThat(client.select("SELECT table_name, column_name FROM system_schema.dropped_columns"))
                .containsExactly("'t' 'd'", "'t' 'v'");
    }
}
