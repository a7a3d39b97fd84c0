package dev.tutti.server.warmup;

import static dev.tutti.server.warmup.SyntheticValue.BLOB;
import static dev.tutti.server.warmup.SyntheticValue.INT;
import static dev.tutti.server.warmup.SyntheticValue.INT_SET;
import static dev.tutti.server.warmup.SyntheticValue.LONG;
import static dev.tutti.server.warmup.SyntheticValue.TEXT;
import static dev.tutti.server.warmup.SyntheticValue.TEXT_TO_LONG_MAP;
import static dev.tutti.server.warmup.SyntheticValue.TIMEUUID;
import static dev.tutti.server.warmup.SyntheticValue.UUID;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A statement of the {@link SyntheticLoad}. Its purpose is coverage: code that no statement runs is still interpreted
 * when the clients arrive.
 *
 * @param weight how often it runs, relative to the other statements of its list
 */
record SyntheticStatement(String text, List<Marker> markers, int weight) {
    /** @param valueCount the number of distinct values */
    record Marker(SyntheticValue type, int valueCount) {}

    private static final int PARTITION_COUNT = 4_096;
    private static final int ROW_COUNT = 64;

    static final List<String> SCHEMA = List.of(
            "CREATE KEYSPACE scratch WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 3}",
            "CREATE TABLE scratch.a (k bigint, c bigint, n int, t text, d timestamp, PRIMARY KEY (k, c))",
            "CREATE TABLE scratch.b (k uuid, c int, n bigint, t text, d blob, PRIMARY KEY (k, c))",
            "CREATE TABLE scratch.c (k text, c text, n double, t uuid, d bigint, PRIMARY KEY (k, c))"
                    + " WITH CLUSTERING ORDER BY (c DESC)",
            "CREATE TABLE scratch.wide (k int, l text, b timeuuid, c int, s text STATIC, e set<int>, d blob,"
                    + " PRIMARY KEY ((k, l), b, c))",
            "ALTER TABLE scratch.wide ADD m map<text, bigint>",
            "CREATE TABLE IF NOT EXISTS scratch.single (k uuid PRIMARY KEY, t text, d blob, f boolean, e list<int>)"
                    + " WITH default_time_to_live = 600");

    /** Each table maps the first letter of a column's name to its marker. */
    private record Table(String name, Map<Character, Marker> markersByColumn) {
        /** @param boundColumns one letter per marker */
        SyntheticStatement createStatement(String format, String boundColumns, int weight) {
            List<Marker> markers = boundColumns
                    .chars()
                    .mapToObj(letter -> Objects.requireNonNull(markersByColumn.get((char) letter)))
                    .toList();
            return new SyntheticStatement(format.replace("%s", "scratch." + name), markers, weight);
        }
    }

    private static final Table WIDE = new Table(
            "wide",
            Map.of(
                    'k', new Marker(INT, PARTITION_COUNT),
                    'l', new Marker(TEXT, 3),
                    'b', new Marker(TIMEUUID, 4),
                    'c', createCell(INT),
                    's', createCell(TEXT),
                    'e', createCell(INT_SET),
                    'd', createCell(BLOB),
                    'm', createCell(TEXT_TO_LONG_MAP),
                    'n', createCell(LONG)));

    private static final Table SINGLE = new Table(
            "single",
            Map.of(
                    'k', new Marker(UUID, PARTITION_COUNT),
                    't', createCell(TEXT),
                    'd', createCell(BLOB),
                    'e', createCell(INT_SET)));

    private static final String WIDE_PARTITION = " WHERE k = ? AND l = ?";
    private static final String WIDE_ROW = WIDE_PARTITION + " AND b = ? AND c = ?";

    /** Single rows and slices of tables with simple keys and columns. */
    static final List<SyntheticStatement> COMMON_STATEMENTS = Stream.of(
                    createSimpleTable("a", LONG, LONG, INT, TEXT, LONG),
                    createSimpleTable("b", UUID, INT, LONG, TEXT, TEXT),
                    createSimpleTable("c", TEXT, TEXT, LONG, UUID, LONG))
            .flatMap(table -> Stream.of(
                    table.createStatement("INSERT INTO %s (k, c, n, t, d) VALUES (?, ?, ?, ?, ?)", "kcntd", 3),
                    table.createStatement("INSERT INTO %s (k, c, d) VALUES (?, ?, ?) USING TTL 600", "kcd", 1),
                    table.createStatement("UPDATE %s SET n = ?, t = ? WHERE k = ? AND c = ?", "ntkc", 3),
                    table.createStatement("DELETE FROM %s WHERE k = ? AND c = ?", "kc", 1),
                    table.createStatement("SELECT n, t FROM %s WHERE k = ? AND c = ?", "kc", 5),
                    table.createStatement("SELECT * FROM %s WHERE k = ? AND c = ?", "kc", 3),
                    table.createStatement("SELECT c, n, t, d FROM %s WHERE k = ? LIMIT 20", "k", 2),
                    table.createStatement("SELECT c, d FROM %s WHERE k = ?", "k", 1),
                    table.createStatement("SELECT * FROM %s WHERE k = ? AND c >= ? ORDER BY c DESC LIMIT 5", "kc", 1)))
            .toList();

    /** The writes of compound keys, collections, static columns and large values, and the other kinds of deletes. */
    static final List<SyntheticStatement> OTHER_WRITES = List.of(
            WIDE.createStatement("INSERT INTO %s (k, l, b, c, e, d, m) VALUES (?, ?, ?, ?, ?, ?, ?)", "klbcedm", 8),
            WIDE.createStatement("UPDATE %s SET s = ?" + WIDE_PARTITION, "skl", 1),
            WIDE.createStatement("UPDATE %s USING TTL 600 SET e = e + ?, m[?] = ?" + WIDE_ROW, "esnklbc", 2),
            WIDE.createStatement("UPDATE %s SET e = e - ?" + WIDE_ROW, "eklbc", 1),
            WIDE.createStatement("DELETE d, m FROM %s" + WIDE_ROW, "klbc", 1),
            WIDE.createStatement("DELETE FROM %s" + WIDE_PARTITION + " AND b = ? AND c >= ? AND c <= ?", "klbcc", 1),
            SINGLE.createStatement("INSERT INTO %s (k, t, d, f, e) VALUES (?, ?, ?, true, ?)", "ktde", 4),
            SINGLE.createStatement("DELETE FROM %s WHERE k = ?", "k", 1));

    static final SyntheticStatement PAGED_READ =
            WIDE.createStatement("SELECT * FROM %s" + WIDE_PARTITION + " LIMIT 12", "kl", 1);

    static final List<SyntheticStatement> OTHER_READS = List.of(
            PAGED_READ,
            WIDE.createStatement("SELECT l, b, c, e, s FROM %s" + WIDE_ROW, "klbc", 3),
            WIDE.createStatement("SELECT * FROM %s" + WIDE_PARTITION + " AND b = ? AND c >= ? AND c <= ?", "klbcc", 2),
            WIDE.createStatement("SELECT * FROM %s" + WIDE_PARTITION + " ORDER BY b DESC LIMIT 8", "kl", 1),
            WIDE.createStatement("SELECT * FROM %s" + WIDE_PARTITION + " AND b = ? AND c IN (?, ?)", "klbcc", 1),
            SINGLE.createStatement("SELECT * FROM %s WHERE k = ?", "k", 2),
            SINGLE.createStatement("SELECT k, t FROM %s WHERE k IN (?, ?, ?)", "kkk", 2));

    /** @param types of the columns k, c, n, t and d */
    private static Table createSimpleTable(String name, SyntheticValue... types) {
        return new Table(
                name,
                Map.of(
                        'k', new Marker(types[0], PARTITION_COUNT),
                        'c', createCell(types[1]),
                        'n', createCell(types[2]),
                        't', createCell(types[3]),
                        'd', createCell(types[4])));
    }

    private static Marker createCell(SyntheticValue type) {
        return new Marker(type, ROW_COUNT);
    }

    /** Returns one skewed value per marker. */
    List<byte[]> drawValues(RandomGenerator random) {
        var values = new ArrayList<byte[]>(markers.size());
        for (Marker marker : markers) {
            values.add(marker.type().encodeValue(SyntheticValue.drawSkewed(random, marker.valueCount())));
        }
        return values;
    }
}
