package dev.tutti.cql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.Error;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Rows;
import com.sun.management.ThreadMXBean;
import dev.tutti.cql.parser.CqlParser;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds the work and memory of a request to its size. The simulated node runs on the test's thread, whose allocation
 * stands for both. The timeout only ends a test whose work has become exponential.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StatementCostTest {
    private static final long MEBIBYTE = 1 << 20;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();

    @BeforeEach
    void createTable() {
        client.run("CREATE TABLE t (k int, c int, v blob, m map<int, blob>, l frozen<list<blob>>, PRIMARY KEY (k, c))");
    }

    private Message callWithin(long maxBytes, Message request) {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        Message response = client.call(request);
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
                .as("bytes allocated for %.300s", request)
                .isLessThan(maxBytes);
        if (response instanceof Error error) {
            assertThat(error.code).as(error.message).isNotEqualTo(ProtocolConstants.ErrorCode.SERVER_ERROR);
        }
        return response;
    }

    private Message callInProportion(String text) {
        return callWithin(16 * MEBIBYTE + 40_000L * text.length(), new Query(text));
    }

    private static String join(int count, String delimiter, IntFunction<String> createItem) {
        return IntStream.range(0, count).mapToObj(createItem).collect(Collectors.joining(delimiter));
    }

    private static Query createQuery(String text, ByteBuffer namedValue) {
        return new Query(
                text,
                new QueryOptions(
                        TestClient.QUORUM,
                        List.of(),
                        Map.of("a", namedValue),
                        false,
                        -1,
                        null,
                        ProtocolConstants.ConsistencyLevel.SERIAL,
                        Long.MIN_VALUE,
                        null,
                        Integer.MIN_VALUE));
    }

    private static void insertRows(TestClient writer, String key, int rowCount) {
        for (int start = 0; start < rowCount; start += 25) {
            int firstRow = start;
            writer.run("UPDATE p SET v = 1 WHERE k = %s AND c IN (%s)"
                    .formatted(key, join(25, ",", index -> Integer.toString(firstRow + index))));
        }
    }

    private static long measureRetainedBytes(Runnable work) {
        long startBytes = measureLiveBytes();
        work.run();
        return measureLiveBytes() - startBytes;
    }

    private static long measureLiveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    @Test
    void answersSentencesOfTheGrammarInProportion() {
        var walker = new GrammarWalker(random, List.of("k", "c", "v", "m", "l", "key", "json", "int", "blob", "list"));
        for (int iteration = 0; iteration < Integer.getInteger("fuzz.iterations", 3_000); iteration++) {
            int ruleIndex = List.of(CqlParser.RULE_select, CqlParser.RULE_modification, CqlParser.RULE_batch)
                    .get(random.nextInt(3));
            callInProportion(walker.generate(ruleIndex, 1 << random.nextInt(4, 13)));
        }
    }

    /** Most sentences of the grammar end at a type check, so these are well typed. */
    @Test
    void answersNestedValuesInProportion() {
        for (int iteration = 0; iteration < 500; iteration++) {
            String type = "blob";
            String value = "v";
            for (int depth = random.nextInt(30); depth > 0 && value.length() < 20_000; depth--) {
                String hinted = "(" + type + ")(" + value + ")";
                value = switch (random.nextInt(type.startsWith("tuple") ? 3 : 5)) {
                    case 0 -> "[" + value + "]";
                    case 1 -> "{" + value + "}";
                    case 2 -> "(" + value + ", null)";
                    default -> hinted;
                };
                type = switch (value.equals(hinted) ? ' ' : value.charAt(0)) {
                    case '[' -> "list<" + type + ">";
                    case '{' -> "set<" + type + ">";
                    case '(' -> "tuple<" + type + ", int>";
                    default -> type;
                };
                type = type.startsWith("list") || type.startsWith("set") ? "frozen<" + type + ">" : type;
            }
            callInProportion("SELECT (" + type + ")(" + value + ") AS x FROM t");
        }
    }

    @Test
    void refusesNestingBehindUnmatchedBrackets() {
        assertThat(client.getError(
                        "BEGIN BATCH INSERT INTO t JSON " + ")".repeat(9_000) + "; INSERT INTO t (k) VALUES ("
                                + "[".repeat(9_000) + "1" + "]".repeat(9_000) + "); APPLY BATCH"))
                .contains("Nesting depth 33 exceeds");
    }

    @Test
    void compilesNestedHintsAndStillChecksEach() {
        String select = "SELECT key FROM system.local WHERE key = " + "(text)(".repeat(31) + "%s" + ")".repeat(31);

        assertThat(client.select(select.formatted("'local'"))).containsExactly("'local'");
        assertThat(client.getError(select.formatted("(ascii) 'é' /* no template */")))
                .startsWith("INVALID");
    }

    /** The questions whether a type holds a decimal or a duration must visit a list's element type only once. */
    @Test
    void compilesDeeplyNestedListType() {
        String lists = "frozen<list<".repeat(15) + "%s" + ">>".repeat(15);
        client.run(
                "CREATE TYPE u (f " + lists.formatted("int") + ")",
                "CREATE TABLE n (k int PRIMARY KEY, v " + lists.formatted("frozen<u>") + ")");

        for (int count = 0; count < 500; count++) {
            assertThat(client.select("SELECT k FROM n WHERE v > [] ALLOW FILTERING /* " + count + " */"))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k FROM t WHERE v IN (|:a|, |) ALLOW FILTERING",
                "SELECT (list<blob>) [|v|, |] AS x FROM t WHERE k = 1",
                "UPDATE t SET m = {|1: :a|, |} WHERE k = 2 AND c = 1",
                "UPDATE t SET |m[1] = :a|, | WHERE k = 2 AND c = 1",
                "UPDATE t SET l = [|:a|, |] WHERE k = 2 AND c = 1",
                "SELECT k FROM t WHERE |l CONTAINS :a| AND | ALLOW FILTERING",
                "SELECT k FROM t WHERE l IN (|[0x01, :a]|, |) ALLOW FILTERING"
            })
    void refusesRepeatedValueBeforeBuildingIt(String pattern) {
        ByteBuffer value = ByteBuffer.wrap("x".repeat(1 << 20).getBytes(UTF_8));
        client.call(createQuery("INSERT INTO t (k, c, v) VALUES (1, 1, :a)", value));
        String[] parts = pattern.split("\\|", -1);
        IntFunction<Query> repeat = count -> createQuery(
                parts[0] + String.join(parts[2], Collections.nCopies(count, parts[1])) + parts[3], value.duplicate());

        assertThat(client.call(repeat.apply(4))).isNotInstanceOf(Error.class);
        assertThat(TestClient.formatError(callWithin(700 * MEBIBYTE, repeat.apply(1_500))))
                .matches("(INVALID.*exceeds the limit|OVERLOADED.*memory).*");
    }

    @Test
    void refusesValueThatIsValidatedForEveryRow() {
        client.run("CREATE TABLE s (k int PRIMARY KEY, e set<int>)");
        ByteBuffer duplicates = ByteBuffer.allocate(4 + 8 * 100_000).putInt(100_000);
        while (duplicates.hasRemaining()) {
            duplicates.putInt(4).putInt(1);
        }
        String text = "UPDATE s SET e = :a WHERE k IN (" + join(10_000, ",", Integer::toString) + ")";

        assertThat(TestClient.formatError(callWithin(4_000 * MEBIBYTE, createQuery(text, duplicates.flip()))))
                .contains("process in one step");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE w SET e = :a WHERE k = 1", "SELECT k FROM w WHERE f = :a ALLOW FILTERING"})
    void refusesEmptyTuplesThatExpandWhenSorted(String text) {
        String tuple = "tuple<" + join(1_000, ",", _ -> "int") + ">";
        client.run("CREATE TABLE w (k int PRIMARY KEY, e set<" + tuple + ">, f frozen<list<" + tuple + ">>)");
        ByteBuffer emptyTuples = ByteBuffer.allocate(4 + 4 * 500_000).putInt(0, 500_000);

        assertThat(TestClient.formatError(callWithin(200 * MEBIBYTE, createQuery(text, emptyTuples))))
                .contains("omitted components");
    }

    @Test
    void refusesManyMarkersOfALongType() {
        client.run("CREATE TABLE w (k int PRIMARY KEY, e set<tuple<" + join(5_000, ",", _ -> "int") + ">>)");

        assertThat(client.getError("UPDATE w SET e = {" + join(60_000, ",", _ -> "?") + "} WHERE k = 1"))
                .contains("Total length of the names and types");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT k FROM t WHERE m[%s] = 1", "SELECT json[%s] FROM t"})
    void keepsBoundedMemoryForLookahead(String pattern) {
        long retainedBytes = measureRetainedBytes(() -> {
            for (int count = 0; count < 1_000; count++) {
                String expression = "1";
                for (int depth = 0; depth < 30; depth++) {
                    expression = List.of("[%s]", "{%s}", "f(%s)", "(1,%s)")
                            .get(random.nextInt(4))
                            .formatted(expression);
                }
                assertThat(callInProportion(pattern.formatted(expression))).isInstanceOf(Error.class);
            }
        });

        assertThat(retainedBytes).isLessThan(30 * MEBIBYTE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DESCRIBE SCHEMA", "SELECT * FROM wide0"})
    void evictsPlansByWhatTheyKeepOfTheSchema(String text) {
        for (int table = 0; table < 5; table++) {
            client.run("CREATE TABLE wide" + table + " (k int PRIMARY KEY, "
                    + join(999, ",", column -> "c" + column + " int") + ")");
        }

        long retainedBytes = measureRetainedBytes(() -> {
            for (int count = 0; count < 1_500; count++) {
                client.prepare(text + " /* " + count + " */");
            }
        });

        assertThat(retainedBytes).isLessThan(CqlSettings.DEFAULTS.statementCacheBytes() * 3 / 2);
        Prepared last = client.prepare(text);
        assertThat(client.call(TestClient.createExecute(last))).isNotInstanceOf(Unprepared.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s.small", "s.small, s.small AS again", "token(k)"})
    void returnsFullPageOfSmallResultsOfLargeValues(String selectors) {
        client.run(
                "CREATE TYPE u (large text, small int)",
                "CREATE TABLE p (k text, c int, s frozen<u> STATIC, v int, PRIMARY KEY (k, c))");
        String key = "'" + "k".repeat(60_000) + "'";
        client.run("UPDATE p SET s = {large: '" + "x".repeat(30_000) + "', small: 7} WHERE k = " + key);
        insertRows(client, key, 6_000);

        List<List<String>> pages = client.selectPages("SELECT c, " + selectors + " FROM p WHERE k = " + key, 5_000);

        String values = client.select("SELECT " + selectors + " FROM p LIMIT 1").getFirst();
        assertThat(values).matches(selectors.startsWith("token") ? "-?\\d+" : "7( 7)?");
        assertThat(pages).extracting(List::size).containsExactly(5_000, 1_000);
        assertThat(pages.stream().flatMap(List::stream))
                .containsExactlyElementsOf(IntStream.range(0, 6_000)
                        .mapToObj(row -> row + " " + values)
                        .toList());
    }

    @Test
    void selectsEachFieldOfALargeValue() {
        client.run(
                "CREATE TYPE u (large text, " + join(100, ",", field -> "f" + field + " int") + ")",
                "CREATE TABLE p (k int PRIMARY KEY, v frozen<u>)",
                "INSERT INTO p (k, v) VALUES (1, ('" + "x".repeat(4 << 20) + "', null, 1))");

        assertThat(client.select("SELECT " + join(100, ",", field -> "v.f" + field) + " FROM p"))
                .containsExactly("null 1" + " null".repeat(98));
    }

    @Test
    void answersOtherRequestBetweenExpensiveRows() {
        var smallNode = new TestNode(TestNode.createSettings(1 << 20, 1 << 10, 100, 1 << 20, 1 << 20));
        TestClient reader = smallNode.connect();
        reader.run("CREATE TABLE p (k text, c int, v int, PRIMARY KEY (k, c))");
        String key = "'" + "k".repeat(60_000) + "'";
        insertRows(reader, key, 200);
        String query = "SELECT c, " + join(50, ",", _ -> "token(k)") + " FROM p WHERE k = " + key;

        reader.send(reader.encode(7, new Query(query)));
        smallNode.simulation.runUntil(() -> smallNode.data.getReadCount() > 0);

        assertThat(reader.select("SELECT v FROM p WHERE k = 'absent'")).isEmpty();
        assertThat(((Rows) reader.receiveFrame().message).getData()).hasSize(200);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(|column_name|) FROM system_schema.columns",
                "SELECT key FROM system.local WHERE key = |'a'|",
                "SELECT count(|v|) FROM t WHERE k = 1",
                "UPDATE t SET v = textAsBlob(|'a'|) WHERE k = 1 AND c = 1",
                "DELETE FROM t WHERE k = 1 AND c = 1 IF v = textAsBlob(|'a'|)"
            })
    void refusesJsonTextThatFarExceedsItsInput(String pattern) {
        client.run("INSERT INTO t (k, c, v) VALUES (1, 1, 0x01)");
        String[] parts = pattern.split("\\|", -1);
        IntFunction<Query> nest = depth -> new Query(parts[0]
                + "toJson(".repeat(depth)
                + parts[1].replace("'a'", "(text) 'a'")
                + ")".repeat(depth)
                + parts[2]);

        assertThat(client.call(nest.apply(3))).isNotInstanceOf(Error.class);
        assertThat(TestClient.formatError(callWithin(32 * MEBIBYTE, nest.apply(22))))
                .contains("JSON text that the statement generates");
    }

    @Test
    void refusesRowWhoseWorkFarExceedsItsInput() {
        client.run("INSERT INTO t (k, c, v) VALUES (1, 1, 0x" + "01".repeat(40_000) + ")");
        IntFunction<String> repeat = count -> "SELECT " + join(count, ",", _ -> "count(v)") + " FROM t";

        assertThat(client.select(repeat.apply(100))).hasSize(1);
        assertThat(client.getError(repeat.apply(900))).contains("process for one row");
    }

    @ParameterizedTest
    @ValueSource(strings = {"m[%d]", "f[%d]", "u.m[%d]", "n[1][%d]", "m[%1$d..%1$d][%1$d]", "max(m[%d])"})
    void selectsManyElementsOfEachRow(String selector) {
        client.run(
                "CREATE TYPE holder (id int, m frozen<map<int, int>>)",
                "CREATE TABLE g (k int, c int, m map<int, int>, f frozen<map<int, int>>, u holder,"
                        + " n map<int, frozen<map<int, int>>>, PRIMARY KEY (k, c))");
        // The odd keys are absent, and the rows differ in each value.
        for (int rowIndex = 0; rowIndex < 2; rowIndex++) {
            int addend = rowIndex;
            String map = "{" + join(2_000, ",", index -> 2 * index + ":" + (2 * index + addend)) + "}";
            client.run("INSERT INTO g (k, c, m, f, u, n) VALUES (1, %d, %2$s, %2$s, {m: %2$s}, {0: {}, 1: %2$s})"
                    .formatted(rowIndex, map));
        }
        IntFunction<String> formatRow = addend ->
                join(900, " ", index -> index % 2 == 0 && 5 * index < 4_000 ? "" + (5 * index + addend) : "null");

        assertThat(client.select("SELECT " + join(900, ",", index -> selector.formatted(5 * index)) + " FROM g"))
                .isEqualTo(
                        selector.startsWith("max")
                                ? List.of(formatRow.apply(1))
                                : List.of(formatRow.apply(0), formatRow.apply(1)));
    }

    @Test
    @ExpectedFailure("the error of the grouped read")
    void selectsManyElementsOfEachGroup() {
        client.run(
                "CREATE TABLE g (k int, c int, m map<int, int>, PRIMARY KEY (k, c))",
                "INSERT INTO g (k, c, m) VALUES (1, 1, {" + join(2_000, ",", index -> index + ":" + index) + "})");
        String text = "SELECT " + join(900, ",", index -> "m[" + index + "]") + " FROM g GROUP BY k, c";

        assertThat(catchThrowable(() -> client.select(text)))
                .as("the error of the grouped read")
                .isNull();
    }

    @Test
    void selectsEachFieldOfWideType() {
        IntFunction<String> createValue = index -> "'" + "v".repeat(100) + index + "'";
        client.run(
                "CREATE TYPE wide (" + join(500, ",", index -> "f" + index + " text") + ")",
                "CREATE TABLE g (k int PRIMARY KEY, u wide)",
                "INSERT INTO g (k, u) VALUES (1, {"
                        + join(500, ",", index -> "f" + index + ":" + createValue.apply(index)) + "})");

        assertThat(client.select("SELECT " + join(500, ",", index -> "u.f" + index) + " FROM g"))
                .containsExactly(join(500, " ", createValue));
    }

    @ParameterizedTest
    @ValueSource(strings = {"JSON tracks", "toJson(tracks)", "JSON toJson(tracks)", "JSON ratings"})
    void generatesJsonWhoseFieldsAreNotStored(String selection) {
        IntFunction<String> createName = index -> "f".repeat(900) + index;
        client.run(
                "CREATE TYPE track (id int)",
                "CREATE TABLE g (k int PRIMARY KEY, tracks frozen<list<track>>, ratings map<frozen<track>, int>)",
                "INSERT INTO g (k, tracks, ratings) VALUES (1, [" + join(1_000, ",", index -> "{id:" + index + "}")
                        + "], {" + join(1_000, ",", index -> "{id:" + index + "}: 1") + "})");
        for (int index = 0; index < 10; index++) {
            client.run("ALTER TYPE track ADD " + createName.apply(index) + " text");
        }

        String text = client.select("SELECT " + selection + " FROM g").getFirst();

        assertThat(text.split(createName.apply(9), -1).length).isEqualTo(1_001);
    }

    @Test
    void generatesJsonOfDecimalsWithLargeScale() {
        client.run(
                "CREATE TABLE g (k int PRIMARY KEY, d frozen<list<decimal>>)",
                "INSERT INTO g (k, d) VALUES (1, [" + join(1_000, ",", _ -> "1E-300") + "])");

        assertThat(client.select("SELECT toJson(d) FROM g"))
                .containsExactly("'[" + join(1_000, ", ", _ -> "1E-300") + "]'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(1, %d)", "(%d, 1)"})
    void yieldsLoopBetweenExpensiveRowsAndPartitions(String keyPattern) {
        for (int index = 0; index < 12; index++) {
            client.run("INSERT INTO t (k, c) VALUES " + keyPattern.formatted(index));
        }
        var query = new Query("SELECT count(" + "toJson(".repeat(17) + "c" + ")".repeat(17) + ") FROM t");
        client.call(query);
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        assertThat(client.call(query)).isInstanceOf(Rows.class);
        long statementBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        var taskBytes = new long[] {THREADS.getCurrentThreadAllocatedBytes(), 0};

        client.send(client.encode(7, query));
        node.simulation.runUntil(() -> {
            long nowBytes = THREADS.getCurrentThreadAllocatedBytes();
            taskBytes[1] = Math.max(taskBytes[1], nowBytes - taskBytes[0]);
            taskBytes[0] = nowBytes;
            return nowBytes - startBytes > 1.8 * statementBytes;
        });

        assertThat(taskBytes[1]).as("bytes allocated by one task").isLessThan(statementBytes / 3);
        assertThat(client.receiveFrame().message).isInstanceOf(Rows.class);
    }

    @Test
    void preparesBatchWhosePlanOutweighsTheCache() {
        var smallNode = new TestNode(TestNode.createSettings(16 << 20, 1 << 10, 100, 1 << 20, 8 << 20));
        TestClient writer = smallNode.connect();
        writer.run("CREATE TABLE t (k int, c int, v int, PRIMARY KEY (k, c))");
        Prepared count = writer.prepare("SELECT count(*) FROM t");

        Prepared batch = writer.prepare(
                "BEGIN UNLOGGED BATCH " + "INSERT INTO t (k,c,v) VALUES (?,?,?);".repeat(9_000) + " APPLY BATCH");

        ByteBuffer[] values = IntStream.range(0, 27_000)
                .mapToObj(index -> TestClient.encodeInt(index % 3 == 0 ? 1 : index))
                .toArray(ByteBuffer[]::new);
        assertThat(writer.call(TestClient.createExecute(batch, values))).isNotInstanceOf(Error.class);
        assertThat(writer.call(TestClient.createExecute(count))).isInstanceOf(Rows.class);
        assertThat(writer.select("SELECT count(*) FROM t")).containsExactly("9000");
    }
}
