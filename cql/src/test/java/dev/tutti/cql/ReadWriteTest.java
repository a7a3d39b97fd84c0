package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowMerger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The results of reads and writes. The differential test in integration-tests covers far more against Cassandra. */
class ReadWriteTest {
    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();

    @BeforeEach
    void createTable() {
        client.run("CREATE TABLE t (k int, a int, b text, s int STATIC, v int, e set<int>, m map<text, int>,"
                + " PRIMARY KEY (k, a, b)) WITH CLUSTERING ORDER BY (a ASC, b DESC)");
    }

    private void insertGrid(int key) {
        for (int a = 1; a <= 3; a++) {
            for (String b : List.of("x", "y")) {
                client.run("INSERT INTO t (k, a, b, v) VALUES (%d, %d, '%s', %d)".formatted(key, a, b, key));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            "" | 1y 1x 2y 2x 3y 3x
            ORDER BY a DESC LIMIT 3 | 3x 3y 2x
            AND a = 2 AND b > 'x' | 2y
            AND a > 1 AND a <= 2 | 2y 2x
            AND a IN (3, 1, 3) AND b = 'x' | 1x 3x
            AND (a, b) > (2, 'x') | 2y 3y 3x
            AND (a, b) >= (1, 'y') AND (a, b) < (3, 'y') | 1y 2y 2x 3x
            AND (a, b) IN ((3, 'x'), (1, 'y'), (9, 'z')) | 1y 3x
            AND a > 3 AND a < 1 | ""
            """)
    void selectsSlicesInClusteringOrder(String clause, String expectedRows) {
        insertGrid(1);

        List<String> rows = client.select("SELECT a, b FROM t WHERE k = 1 " + clause);

        assertThat(String.join(",", rows).replaceAll("[ ']", "").replace(',', ' '))
                .isEqualTo(expectedRows);
    }

    /** The values that are left out exceed what one read or range scan passes. */
    @Test
    void returnsRowsWhoseOnlyCellsAreLargeAndUnselected() {
        String body = "x".repeat(ReadResultBuilder.MAX_OMITTED_VALUE_BYTES / 2);
        client.run("CREATE TABLE d (k int, c int, s text STATIC, title text, body text, PRIMARY KEY (k, c))");
        client.run("UPDATE d SET s = '" + body + body + "' WHERE k = 1");
        for (int row = 1; row <= 3; row++) {
            client.run("UPDATE d SET body = '" + body + "' WHERE k = 1 AND c = " + row);
        }

        assertThat(client.select("SELECT c, title FROM d WHERE k = 1")).containsExactly("1 null", "2 null", "3 null");
        assertThat(client.select("SELECT count(*) FROM d")).containsExactly("3");
        assertThat(client.select("SELECT body FROM d LIMIT 1")).containsExactly("'" + body + "'");
    }

    /** Elements of different expiry each have a cell in the clustering column, and those cells come first. */
    @Test
    void returnsRowWhoseExactClusteringCellsExceedThePartOfARowThatIsReturned() {
        client.run("CREATE TABLE d (k int, c decimal, note text, tracks set<int>, PRIMARY KEY (k, c))");
        for (int index = 0; index < 300; index++) {
            client.run("UPDATE d USING TTL %d SET tracks = tracks + {%d} WHERE k = 1 AND c = 9.90"
                    .formatted((int) (4_000 * Math.pow(1.04, index)), index));
        }

        // Each has its own times, a path of 9 bytes and a value of 6.
        int exactCellCount = countLiveCells() - 300;
        assertThat(exactCellCount * (2 * Long.BYTES + 9 + 6)).isGreaterThan(4 << 10);
        assertThat(client.select("SELECT count(*) FROM d")).containsExactly("1");
        assertThat(client.select("SELECT DISTINCT k FROM d")).containsExactly("1");
        assertThat(client.select("SELECT c, note FROM d WHERE k = 1")).containsExactly("9.90 null");
    }

    @Test
    void deletesCellsRowsRangesAndPartitions() {
        insertGrid(1);
        insertGrid(2);

        client.run(
                "DELETE v FROM t WHERE k = 1 AND a = 1 AND b = 'x'",
                "DELETE FROM t WHERE k = 1 AND a = 1 AND b = 'y'",
                "DELETE FROM t WHERE k = 1 AND (a, b) > (2, 'x')",
                "DELETE FROM t WHERE k = 2");

        assertThat(client.select("SELECT k, a, b, v FROM t")).containsExactly("1 1 'x' null", "1 2 'x' 1");
    }

    @Test
    void keepsInsertedRowButNotUpdatedRowWhenAllCellsAreNull() {
        client.run(
                "INSERT INTO t (k, a, b, v) VALUES (1, 1, '', 5)",
                "UPDATE t SET v = 5 WHERE k = 1 AND a = 2 AND b = ''",
                "UPDATE t SET v = null WHERE k = 1 AND a IN (1, 2) AND b = ''");

        assertThat(client.select("SELECT a FROM t WHERE k = 1")).containsExactly("1");
    }

    @Test
    void editsCollectionElementsAndReplacesCollections() {
        String where = " WHERE k = 1 AND a = 1 AND b = ''";
        client.run(
                "UPDATE t SET e = {3, -1}, m = {'b': 2, 'a': 1}" + where,
                "UPDATE t SET e += {2}, e -= {3}, m['z'] = 9, m['c'] = 3, m = m - {'a'}" + where,
                "DELETE m['b'] FROM t" + where);
        assertThat(client.select("SELECT e, m FROM t")).containsExactly("{-1,2} {'c':3,'z':9}");

        client.run("UPDATE t SET e = {7}, m = {}" + where);
        assertThat(client.select("SELECT e, m FROM t")).containsExactly("{7} null");
    }

    @Test
    void returnsStaticOnlyRowUnlessClusteringIsRestricted() {
        client.run("INSERT INTO t (k, s) VALUES (1, 7)");

        assertThat(client.select("SELECT k, a, s, v FROM t WHERE k = 1")).containsExactly("1 null 7 null");
        assertThat(client.select("SELECT * FROM t WHERE k = 1 AND a > 0")).isEmpty();
    }

    @Test
    void resolvesConflictsByTimestampAndExpiresCells() {
        client.run(
                "INSERT INTO t (k, a, b, v) VALUES (1, 1, '', 1) USING TIMESTAMP 20 AND TTL 100",
                "INSERT INTO t (k, a, b, v) VALUES (1, 1, '', 2) USING TIMESTAMP 10");
        node.simulation.runFor(Duration.ofSeconds(40));
        assertThat(client.select("SELECT v, writetime(v), ttl(v) FROM t")).containsExactly("1 20 60");

        node.simulation.runFor(Duration.ofSeconds(60));
        assertThat(client.select("SELECT v FROM t")).isEmpty();
    }

    @Test
    void comparesDecimalKeysNumericallyAndKeepsTheirScale() {
        client.run(
                "CREATE TABLE prices (k int, price decimal, m map<decimal, int>, PRIMARY KEY (k, price))",
                "UPDATE prices SET m = {2.0: 1, 10.00: 2} WHERE k = 1 AND price = 19.90");
        assertThat(client.select("SELECT price, m FROM prices WHERE k = 1 AND price = 19.9"))
                .containsExactly("19.90 {2.0:1,10.00:2}");

        client.run("UPDATE prices SET m -= {2, 10} WHERE k = 1 AND price = 19.900");
        assertThat(client.select("SELECT * FROM prices")).isEmpty();
    }

    @Test
    void leavesUnsetValuesUnchanged() {
        Prepared update = client.prepare("UPDATE t SET v = ?, s = ? WHERE k = 1 AND a = 1 AND b = ''");

        client.call(TestClient.createExecute(update, TestClient.encodeInt(1), TestClient.encodeInt(2)));
        client.call(TestClient.createExecute(update, ProtocolConstants.UNSET_VALUE, null));

        assertThat(client.select("SELECT v, s FROM t")).containsExactly("1 null");
    }

    @Test
    void aggregatesAndSortsOverSeveralPartitions() {
        insertGrid(1);
        insertGrid(2);

        assertThat(client.select("SELECT count(*) FROM t LIMIT 1")).containsExactly("12");
        assertThat(client.select("SELECT DISTINCT k FROM t")).containsExactly("1", "2");
        assertThat(client.select("SELECT k FROM t WHERE token(k) > token(1) PER PARTITION LIMIT 2"))
                .containsExactly("2", "2");
        assertThat(client.select("SELECT k, a, b FROM t WHERE k IN (2, 1) ORDER BY a DESC, b ASC LIMIT 3"))
                .containsExactly("1 3 'x'", "2 3 'x'", "1 3 'y'");
    }

    @Test
    void generatesAscendingTimeUuidsWithinTheirBounds() {
        client.run("CREATE TABLE events (k int, id timeuuid, n int, PRIMARY KEY (k, id))");
        for (int index = 0; index < 3; index++) {
            client.run("INSERT INTO events (k, id, n) VALUES (1, now(), " + index + ")");
        }

        assertThat(client.select("SELECT n FROM events WHERE k = 1 AND id >= minTimeuuid('2000-01-01')"
                        + " AND id <= maxTimeuuid(toTimestamp(now()))"))
                .containsExactly("0", "1", "2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CREATE INDEX ON t (v) | secondary indexes
            CREATE MATERIALIZED VIEW w AS SELECT * FROM t | materialized views
            CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE java AS 'return 1;' | user-defined functions
            SELECT * FROM t WHERE v = 1 | filtering
            SELECT * FROM t WHERE k = 1 AND e CONTAINS 1 | filtering
            SELECT k FROM t GROUP BY k, floor(a, 2) | GROUP BY
            SELECT writetime(m['a']) FROM t | collection's element
            SELECT abs(v) FROM t | function abs
            ALTER KEYSPACE ks WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3, 'dc2': 3} | data center
            """)
    void refusesUnsupportedFeaturesByName(String statement, String feature) {
        assertThat(client.getError(statement))
                .startsWith("INVALID: Tutti does not support")
                .contains(feature);
        assertThat(node.data.getMutations()).isEmpty();
    }

    @Test
    void warnsOncePerRequestOfTimestampsOlderThanTheGracePeriod() {
        client.run("CREATE TABLE g (k int PRIMARY KEY) WITH gc_grace_seconds = 100");
        long horizonMicros = node.loop.getClock().getWallMicros() - 100_000_000;
        String insert = "INSERT INTO g (k) VALUES (1) USING TIMESTAMP %d ";
        String backdated = insert.formatted(horizonMicros - 2_000_000);

        assertThat(getWarnings("INSERT INTO g (k) VALUES (1)")).isEmpty();
        assertThat(getWarnings(insert.formatted(horizonMicros + 2_000_000))).isEmpty();
        assertThat(getWarnings(backdated)).singleElement().asString().contains("grace period of ks.g, 100 s");
        assertThat(getWarnings("BEGIN BATCH " + backdated.repeat(2) + "APPLY BATCH"))
                .hasSize(1);
    }

    private List<String> getWarnings(String statement) {
        client.send(client.encode(1, new Query(statement)));
        return client.receiveFrame().warnings;
    }

    @Test
    void refusesEachLimitWithItsValue() {
        String keys = IntStream.range(0, 10_001).mapToObj(String::valueOf).collect(Collectors.joining(","));
        String insert = "INSERT INTO t (k, a, b) VALUES (1, 1, '%s')";

        assertThat(client.getError("SELECT * FROM t WHERE k IN (" + keys + ")")).contains("10001", "10000");
        assertThat(client.getError(insert.formatted("x".repeat(70_000)))).contains("70004", "65535");
        assertThat(client.getError(insert.formatted("") + " USING TTL 630720001"))
                .contains("630720001", "630720000");
        assertThat(client.getError("BEGIN BATCH " + insert.formatted("").repeat(10_001) + " APPLY BATCH"))
                .contains("10001", "10000");
        assertThat(client.getError("SELECT " + "(".repeat(100_000))).contains("33", "32");
    }

    @Test
    void evaluatesAClusteringValueOnceForAllOfItsUses() {
        client.run(
                "CREATE TABLE d (k int, price decimal, id timeuuid, v int, PRIMARY KEY (k, price, id))",
                "INSERT INTO d (k, price, id) VALUES (0, 1.50, now())",
                "UPDATE d SET v = 1 WHERE k IN (1, 2) AND price = 2.50 AND id = now()");

        assertThat(client.select("SELECT price FROM d WHERE k IN (0, 1, 2)")).containsExactly("1.50", "2.50", "2.50");
        assertThat(client.select("SELECT id FROM d WHERE k = 1"))
                .isEqualTo(client.select("SELECT id FROM d WHERE k = 2"));
    }

    /** Each write has the TTL that follows it, in the order given. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            v = 1 | 0 | w = 1 | 10
            v = 1 | 100 | w = 1 | 10
            v = 1 | 10 | w = 1 | 100
            e += {1} | 100 | e += {2} | 10
            v = 1, w = 1 | 100 | w = 2 | 10
            v = 1 | 100 | w = null | 10
            e += {1} | 100 | e += {2} | 10
            e = {1} | 100 | e += {2} | 10
            e += {1} | 10 | e = {2} | 100
            """)
    void keepsTheScaleOfAClusteringValueWhileAnyCellIsLive(String first, int firstTtl, String second, int secondTtl) {
        String update = "UPDATE d USING TTL %d SET %s WHERE k = 1 AND price = 1.50 AND pair = (2.0, 1)";
        client.run(
                "CREATE TABLE d (k int, price decimal, pair tuple<decimal, int>, v int, w int, e set<int>,"
                        + " PRIMARY KEY (k, price, pair))",
                update.formatted(firstTtl, first),
                update.formatted(secondTtl, second));

        node.simulation.runFor(Duration.ofSeconds(50));
        assertThat(client.select("SELECT price, pair FROM d")).containsExactly("1.50 (2.0,1)");

        node.simulation.runFor(Duration.ofSeconds(51));
        assertThat(client.select("SELECT price FROM d")).hasSize(firstTtl == 0 ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"Z, 12", "UTC, 12", "GMT, 12", "-0500, 17", "GMT+01:00, 11", "America/New_York, 16", "Europe/London, 11"
    })
    void appliesOffsetsAndRegionsToTimestamps(String zone, int expectedHour) {
        client.run(
                "CREATE TABLE z (k int PRIMARY KEY, v timestamp)",
                "INSERT INTO z (k, v) VALUES (1, '2020-07-01 12:00:00 " + zone + "')",
                "INSERT INTO z (k, v) VALUES (2, '2020-07-01 " + expectedHour + ":00:00')");

        assertThat(client.select("SELECT v FROM z WHERE k = 1"))
                .isEqualTo(client.select("SELECT v FROM z WHERE k = 2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"EST", "MST", "BST", "IST", "PST", "PDT", "CET", "EST5EDT"})
    void refusesTimeZoneAbbreviations(String zone) {
        client.run("CREATE TABLE z (k int PRIMARY KEY, v timestamp)");

        assertThat(client.getError("INSERT INTO z (k, v) VALUES (1, '2020-07-01 12:00:00 " + zone + "')"))
                .startsWith("INVALID")
                .contains(zone + " is ambiguous");
    }

    @ParameterizedTest
    @ValueSource(strings = {"24-01-01", "01-02-03", "15-03-24 10:00:00"})
    void refusesTimestampWithAbbreviatedYear(String text) {
        client.run("CREATE TABLE z (k int PRIMARY KEY, v timestamp)");

        assertThat(client.getError("INSERT INTO z (k, v) VALUES (1, '" + text + "')"))
                .startsWith("INVALID")
                .contains("yyyy-mm-dd");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            k IN (1, 2) AND token(k) <= MIN                                    | 0
            k = 1 AND token(k) < MIN                                           | 0
            k IN (1, 2) AND token(k) > MIN AND token(k) <= MIN                 | 0
            k IN (1, 2) AND token(k) <= MIN AND token(k) > token(1)            | 6
            k IN (1, 2) AND token(k) >= MIN                                    | 12
            token(k) <= MIN                                                    | 12
            token(k) > MIN AND token(k) <= MIN                                 | 12
            """)
    void takesTheMinimumTokenForTheEndOfTheRingOnlyWhereCassandraDoes(String relations, String expectedCount) {
        insertGrid(1);
        insertGrid(2);

        assertThat(client.select("SELECT count(*) FROM t WHERE " + relations.replace("MIN", "" + Long.MIN_VALUE)))
                .containsExactly(expectedCount);
    }

    @Test
    void countsSeveralPartitionsDespiteOrderBy() {
        insertGrid(1);
        insertGrid(2);

        assertThat(client.select("SELECT k, a, count(*) FROM t WHERE k IN (2, 1) ORDER BY a DESC LIMIT 1"))
                .containsExactly("1 3 12");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ffffffff", "0000000400000001", "ffffffffffffffff"})
    void returnsTupleKeyWithTheComponentsThatItWasWrittenWith(String tupleHex) {
        client.run("CREATE TABLE p (k int, c tuple<int, int>, e set<frozen<tuple<int, int>>>, PRIMARY KEY (k, c))");
        ByteBuffer tuple = ByteBuffer.wrap(HexFormat.of().parseHex(tupleHex));
        ByteBuffer set =
                ByteBuffer.wrap(HexFormat.of().parseHex("00000001%08x%s".formatted(tuple.remaining(), tupleHex)));

        client.call(TestClient.createExecute(
                client.prepare("INSERT INTO p (k, c, e) VALUES (1, ?, ?)"), tuple.duplicate(), set.duplicate()));

        assertThat(client.selectPage("SELECT c, e FROM p", 10, null).getData()).containsExactly(List.of(tuple, set));
    }

    @ParameterizedTest
    @ValueSource(strings = {"e = {%1$d}", "e += {%1$d}, e -= {%2$d}"})
    void boundsTheExactClusteringCellsOfARowWhoseElementsAreReplaced(String assignment) {
        client.run("CREATE TABLE d (k int, c decimal, e set<int>, PRIMARY KEY (k, c))");
        for (int index = 1; index <= 1_000; index++) {
            client.run("UPDATE d USING TTL %d SET %s WHERE k = 1 AND c = 9.90"
                    .formatted(1_000_000 + index, assignment.formatted(index, index - 1)));
        }

        assertThat(countLiveCells()).isBetween(2, 3);
        assertThat(client.select("SELECT c, e FROM d")).containsExactly("9.90 {1000}");
    }

    /** Returns the cells of the only row that was written, its exact clustering cells included. */
    private int countLiveCells() {
        byte[] rows = new RowMerger()
                .mergeRowLists(
                        node.data.getMutations().stream().map(Mutation::rows).toList());
        RowCursor row = new RowCursor().reset(rows);
        assertThat(row.next()).isTrue();
        int liveCellCount = 0;
        for (AtomCursor atom = new AtomCursor().reset(row); atom.next(); ) {
            liveCellCount += atom.isTombstone() ? 0 : 1;
        }
        return liveCellCount;
    }
}
