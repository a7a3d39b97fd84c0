package dev.tutti.bench.breadth;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import dev.tutti.bench.breadth.BreadthCase.Read;
import dev.tutti.bench.breadth.BreadthCase.Request;
import dev.tutti.bench.breadth.BreadthCase.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One case per statement kind, on tables of one layout. */
final class StatementCases extends CaseGroup {
    private static final String DEFINITION =
            "k bigint, c int, v text, tags set<int>, attributes map<int, text>, PRIMARY KEY (k, c)";

    private static final int SMALL_PARTITION_COUNT = 10_000;
    private static final int SMALL_ROW_COUNT = 20;
    private static final int WIDE_ROW_COUNT = 100_000;
    private static final int LARGE_PARTITION_COUNT = 200;
    private static final int SCAN_CONCURRENCY = 12;
    private static final Set<Integer> TAGS = Set.of(1, 2, 3, 5, 8);
    private static final Map<Integer, String> ATTRIBUTES = Map.of(1, "artist", 2, "album", 3, "genre");
    private static final String LARGE_VALUE = createText(1 << 16);

    private static final String INSERT = "INSERT INTO $%s (k, c, v) VALUES (?, ?, ?)";
    private static final String SELECT_SMALL = "SELECT k, c, v FROM $small WHERE ";
    private static final String SELECT_WIDE = "SELECT k, c, v FROM $wide WHERE k = ? AND ";

    StatementCases(CqlSession session, String keyspace) {
        super(session, keyspace);
    }

    @Override
    List<Table> getTables() {
        return Stream.of("tiny", "small", "wide", "large", "writes")
                .map(name -> new Table(name, DEFINITION, ""))
                .toList();
    }

    @Override
    List<Statement<?>> createLoadStatements() {
        var load = new ArrayList<Statement<?>>();
        for (long partition = 0; partition < SMALL_PARTITION_COUNT; partition++) {
            long key = partition;
            load.add(createBatch(BatchType.UNLOGGED, SMALL_ROW_COUNT, row -> bindInsert("small", key, row)));
        }
        load.addAll(createLoadBatches(WIDE_ROW_COUNT, row -> bindInsert("wide", 0, row)));
        for (long key = 0; key < LARGE_PARTITION_COUNT; key++) {
            load.add(bindInsert("tiny", key, 0));
            load.add(bind(INSERT.formatted("large"), key, 0, LARGE_VALUE));
            load.add(bind("INSERT INTO $large (k, c, tags, attributes) VALUES (?, 1, ?, ?)", key, TAGS, ATTRIBUTES));
        }
        return load;
    }

    @Override
    List<BreadthCase> createCases() {
        return Stream.concat(createReadCases().stream(), createWriteCases().stream())
                .toList();
    }

    private List<BreadthCase> createReadCases() {
        return List.of(
                readSmall(
                        "point-read", key -> expectRows(bind(SELECT_SMALL + "k = ? AND c = ?", key, 7), key, 7, 1, 1)),
                readSmall(
                        "point-read-simple",
                        key -> expectRows(createSimple(SELECT_SMALL + "k = " + key + " AND c = 7"), key, 7, 1, 1)),
                readSmall(
                        "missing-read",
                        key -> expectRows(bind(SELECT_SMALL + "k = ? AND c = ?", -1 - key, 7), key, 0, 1, 0)),
                readSmall(
                        "partition-read",
                        key -> expectRows(bind(SELECT_SMALL + "k = ?", key), key, 0, 1, SMALL_ROW_COUNT)),
                readSmall(
                        "slice",
                        key -> expectRows(bind(SELECT_SMALL + "k = ? AND c >= 5 LIMIT 10", key), key, 5, 1, 10)),
                readSmall(
                        "slice-reversed",
                        key -> expectRows(
                                bind(SELECT_SMALL + "k = ? AND c <= 15 ORDER BY c DESC LIMIT 10", key),
                                key,
                                15,
                                -1,
                                10)),
                readSmall(
                        "in-rows",
                        key -> expectRows(
                                bind(SELECT_SMALL + "k = ? AND c IN ?", key, List.of(1, 4, 7, 10, 13)), key, 1, 3, 5)),
                readSmall("in-partitions", this::createPartitionInRead),
                readSmall(
                        "count",
                        key -> expectCount(bind("SELECT count(*) FROM $small WHERE k = ?", key), SMALL_ROW_COUNT)),
                readSmall(
                        "token-scan",
                        key -> new Read(
                                bind(SELECT_SMALL + "token(k) >= token(?) LIMIT 200", key),
                                rows -> rows.size() >= SMALL_ROW_COUNT
                                        && rows.getFirst().getLong(0) == key
                                        && IntStream.range(0, rows.size())
                                                .allMatch(index -> isRow(
                                                        rows.get(index),
                                                        rows.get(index).getLong(0),
                                                        index % SMALL_ROW_COUNT)))),
                readWide("wide-point-read", row -> expectRows(bind(SELECT_WIDE + "c = ?", 0L, row), 0, row, 1, 1)),
                readWide(
                        "wide-slice", row -> expectRows(bind(SELECT_WIDE + "c >= ? LIMIT 50", 0L, row), 0, row, 1, 50)),
                readWide(
                        "wide-reversed",
                        row -> expectRows(
                                bind(SELECT_WIDE + "c <= ? ORDER BY c DESC LIMIT 50", 0L, row), 0, row, -1, 50)),
                readWide(
                        "wide-paging",
                        row -> expectRows(
                                bind(SELECT_WIDE + "c >= ? LIMIT 1000", 0L, row).setPageSize(100), 0, row, 1, 1000)),
                new BreadthCase(
                        "wide-count",
                        SCAN_CONCURRENCY,
                        _ -> expectCount(bind("SELECT count(*) FROM $wide WHERE k = 0"), WIDE_ROW_COUNT)),
                new BreadthCase(
                        "full-scan",
                        SCAN_CONCURRENCY,
                        _ -> new Read(
                                bind("SELECT k, c, v FROM $small"),
                                testRows(
                                        SMALL_PARTITION_COUNT * SMALL_ROW_COUNT,
                                        (row, index) -> isRow(row, row.getLong(0), index % SMALL_ROW_COUNT)))),
                new BreadthCase(
                        "small-table-scan",
                        SCAN_CONCURRENCY,
                        _ -> new Read(
                                bind("SELECT k, c, v FROM $tiny"),
                                testRows(LARGE_PARTITION_COUNT, (row, _) -> isRow(row, row.getLong(0), 0)))),
                new BreadthCase(
                        "large-read",
                        number -> new Read(
                                bind("SELECT v FROM $large WHERE k = ? AND c = 0", number % LARGE_PARTITION_COUNT),
                                testSingleRow(row -> LARGE_VALUE.equals(row.getString(0))))),
                new BreadthCase(
                        "collection-read",
                        number -> new Read(
                                bind(
                                        "SELECT tags, attributes FROM $large WHERE k = ? AND c = 1",
                                        number % LARGE_PARTITION_COUNT),
                                testSingleRow(
                                        row -> TAGS.equals(row.getObject(0)) && ATTRIBUTES.equals(row.getObject(1))))));
    }

    /** Each write goes to the partition named by its random number. */
    private List<BreadthCase> createWriteCases() {
        return List.of(
                write("insert", key -> bindInsert("writes", key, 0), 1),
                write(
                        "insert-simple",
                        key -> createSimple(
                                "INSERT INTO $writes (k, c, v) VALUES (" + key + ", 0, '" + formatValue(key, 0) + "')"),
                        1),
                write(
                        "update",
                        key -> bind("UPDATE $writes SET v = ? WHERE k = ? AND c = 0", formatValue(key, 0), key),
                        1),
                writeCell(
                        "insert-ttl",
                        key -> bind(INSERT.formatted("writes") + " USING TTL 3600", key, 0, "expiring"),
                        "ttl(v)",
                        row -> row.getInt(0) > 0),
                writeCell(
                        "large-insert",
                        key -> bind(INSERT.formatted("writes"), key % LARGE_PARTITION_COUNT + 1, 0, LARGE_VALUE),
                        "v",
                        row -> LARGE_VALUE.equals(row.getString(0))),
                writeCell(
                        "set-add",
                        key -> bind("UPDATE $writes SET tags = tags + ? WHERE k = ? AND c = 0", TAGS, key),
                        "tags",
                        row -> TAGS.equals(row.getObject(0))),
                writeCell(
                        "map-put",
                        key -> bind("UPDATE $writes SET attributes[?] = ? WHERE k = ? AND c = 0", 1, "artist", key),
                        "attributes",
                        row -> Map.of(1, "artist").equals(row.getObject(0))),
                write("batch", key -> createBatch(BatchType.LOGGED, 10, row -> bindInsert("writes", key, row)), 10),
                write(
                        "batch-100",
                        key -> createBatch(BatchType.UNLOGGED, 100, row -> bindInsert("writes", key, row)),
                        100),
                write(
                        "batch-partitions",
                        key -> createBatch(BatchType.UNLOGGED, 10, index -> bindInsert("writes", key + index, 0)),
                        1),
                write(
                        "batch-logged",
                        key -> createBatch(BatchType.LOGGED, 10, index -> bindInsert("writes", key + index, 0)),
                        1),
                write("delete-row", key -> bind("DELETE FROM $writes WHERE k = ? AND c = 0", key), 0),
                write("delete-range", key -> bind("DELETE FROM $writes WHERE k = ? AND c >= 0 AND c < 10", key), 0),
                write("delete-partition", key -> bind("DELETE FROM $writes WHERE k = ?", key), 0));
    }

    /** Returns an insert that a write case on the partition overwrites or deletes. */
    private Statement<?> createPreviousState(long key) {
        return bind(INSERT.formatted("writes"), key, 0, "previous");
    }

    private Request createPartitionInRead(long key) {
        List<Long> keys = LongStream.range(key, key + 10)
                .map(next -> next % SMALL_PARTITION_COUNT)
                .sorted()
                .boxed()
                .toList();
        return new Read(
                bind(SELECT_SMALL + "k IN ? AND c = 7", keys),
                testRows(keys.size(), (row, index) -> isRow(row, keys.get(index), 7)));
    }

    private static BreadthCase readSmall(String name, LongFunction<Request> requests) {
        return new BreadthCase(name, number -> requests.apply(number % SMALL_PARTITION_COUNT));
    }

    /** Chooses a row at least 1,000 rows from either end of the wide partition. */
    private static BreadthCase readWide(String name, IntFunction<Request> requests) {
        return new BreadthCase(name, number -> requests.apply(1000 + (int) (number % (WIDE_ROW_COUNT - 2000))));
    }

    private BreadthCase write(String name, LongFunction<Statement<?>> writes, int expectedRowCount) {
        return new BreadthCase(
                name,
                key -> new Write(
                        writes.apply(key),
                        () -> List.of(createPreviousState(key)),
                        () -> expectRows(
                                bind("SELECT k, c, v FROM $writes WHERE k = ?", key), key, 0, 1, expectedRowCount)));
    }

    private BreadthCase writeCell(
            String name, LongFunction<BoundStatement> writes, String selector, Predicate<Row> isExpected) {
        String probe = "SELECT " + selector + " FROM $writes WHERE k = ? AND c = 0";
        return new BreadthCase(name, number -> {
            BoundStatement write = writes.apply(number);
            return new Write(
                    write,
                    () -> List.of(createPreviousState(number)),
                    () -> new Read(bind(probe, write.getLong("k")), testSingleRow(isExpected)));
        });
    }

    private static Read expectRows(Statement<?> read, long key, int firstRow, int step, int rowCount) {
        return new Read(read, testRows(rowCount, (row, index) -> isRow(row, key, firstRow + index * step)));
    }

    private static Read expectCount(Statement<?> read, long count) {
        return new Read(read, testSingleRow(row -> row.getLong(0) == count));
    }

    private static boolean isRow(Row actual, long key, int row) {
        return actual.getLong(0) == key
                && actual.getInt(1) == row
                && formatValue(key, row).equals(actual.getString(2));
    }

    private static String formatValue(long key, int row) {
        return "value of row " + row + " in " + key;
    }

    private BoundStatement bindInsert(String table, long key, int row) {
        return bind("INSERT INTO $" + table + " (k, c, v) VALUES (?, ?, ?)", key, row, formatValue(key, row));
    }
}
