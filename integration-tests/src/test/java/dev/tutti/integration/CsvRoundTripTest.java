package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.protocol.internal.util.Bytes;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** COPY TO and COPY FROM keep the bytes of random values in random tables. The property csv.seedCount runs more seeds. */
class CsvRoundTripTest {
    private static final int ROW_COUNT = 100;
    private static final List<String> SCALAR_TYPES = List.of(
            "ascii",
            "bigint",
            "blob",
            "boolean",
            "date",
            "decimal",
            "double",
            "duration",
            "float",
            "inet",
            "int",
            "smallint",
            "text",
            "time",
            "timestamp",
            "timeuuid",
            "tinyint",
            "uuid",
            "varint");

    /** The options of the export, and those that the import adds. */
    private static final List<List<String>> OPTIONS = List.of(
            List.of("HEADER = true", ""),
            List.of("HEADER = false", ""),
            List.of("DELIMITER = ';' AND ENCODING = 'UTF-16'", ""),
            List.of("ESCAPEFORMULAS = false", ""),
            List.of("HEADER = false AND DELIMITER = '\\t'", " AND DIALECT = 'tutti'"));

    private static TestCluster cluster;
    private static CqlSession session;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start("csv", 1);
        session = cluster.connect(1);
        session.execute("CREATE KEYSPACE test WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
        session.execute("USE test");
        session.execute("CREATE TYPE device (\"Name\" text, \"true\" boolean, \"a \"\"b\" inet, volume decimal)");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        session.close();
        cluster.close();
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("csv.seedCount", 10));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsTheBytesOfEveryValue(long seed) {
        var random = new Random(seed);
        // The first four are the primary key, and the fifth is static.
        var types = new ArrayList<String>();
        IntStream.range(0, 4).forEach(_ -> types.add(generateType(random, random.nextInt(2), true)));
        IntStream.range(0, 8).forEach(_ -> types.add(generateType(random, 2, false)));
        types.addAll(SCALAR_TYPES);
        types.add("set<" + generateType(random, 1, true) + ">");
        types.add("map<" + generateType(random, 1, true) + ", " + generateType(random, 1, false) + ">");
        String definition = IntStream.range(0, types.size())
                .mapToObj(index -> "c" + index + " " + types.get(index) + (index == 4 ? " static" : ""))
                .collect(Collectors.joining(", ", "(", ", PRIMARY KEY ((c0, c1), c2, c3))"));
        List<String> names = new ArrayList<>(
                IntStream.range(0, types.size()).mapToObj(index -> "c" + index).toList());
        session.execute("CREATE TABLE source" + seed + definition);
        session.execute("CREATE TABLE target" + seed + definition);
        for (int index = 0; index < ROW_COUNT; index++) {
            insertRow("source" + seed, index % 10 == 0 ? List.of("c0", "c1", "c4") : names, random);
        }

        Collections.shuffle(names, random);
        List<String> options = OPTIONS.get((int) (seed % OPTIONS.size()));
        cluster.runCql(
                        "COPY test.source%1$d (%2$s) TO '%3$s' WITH %4$s; COPY test.target%1$d (%2$s) FROM '%3$s' WITH %4$s%5$s"
                                .formatted(
                                        seed,
                                        String.join(", ", names),
                                        directory.resolve("rows.csv"),
                                        options.get(0),
                                        options.get(1)))
                .assertSuccess();

        assertThat(readCells("target" + seed)).as(definition).isNotEmpty().isEqualTo(readCells("source" + seed));
    }

    private static String generateType(Random random, int maxDepth, boolean isOrdered) {
        int depth = maxDepth - 1;
        return switch (maxDepth == 0 ? -1 : random.nextInt(6)) {
            case 0 -> "frozen<list<" + generateType(random, depth, isOrdered) + ">>";
            case 1 -> "frozen<set<" + generateType(random, depth, true) + ">>";
            case 2 ->
                "frozen<map<" + generateType(random, depth, true) + ", " + generateType(random, depth, isOrdered)
                        + ">>";
            case 3 ->
                "frozen<tuple<" + generateType(random, depth, isOrdered) + ", " + generateType(random, depth, isOrdered)
                        + ">>";
            case 4 -> "frozen<device>";
            default -> {
                String type = SCALAR_TYPES.get(random.nextInt(SCALAR_TYPES.size()));
                yield isOrdered && type.equals("duration") ? "text" : type;
            }
        };
    }

    /** The first four of {@code names} are never null. */
    private static void insertRow(String table, List<String> names, Random random) {
        PreparedStatement insert = session.prepare("INSERT INTO %s (%s) VALUES (%s)"
                .formatted(table, String.join(", ", names), String.join(", ", Collections.nCopies(names.size(), "?"))));
        BoundStatementBuilder statement = insert.boundStatementBuilder();
        for (int index = 0; index < names.size(); index++) {
            if (index < 4 || random.nextInt(5) > 0) {
                byte[] value = new RandomValues(random).generateValue(statement.getType(index));
                statement = statement.setBytesUnsafe(index, ByteBuffer.wrap(value));
            }
        }
        session.execute(statement.build());
    }

    private static List<String> readCells(String table) {
        return session.execute("SELECT * FROM " + table).all().stream()
                .flatMap(row -> IntStream.range(0, row.size())
                        .mapToObj(index -> row.getColumnDefinitions().get(index).getName() + "="
                                + Bytes.toHexString(row.getBytesUnsafe(index))))
                .toList();
    }
}
