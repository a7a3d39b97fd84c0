package dev.tutti.simulator.statement;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The kinds of statement with which simulations overload a node. */
public enum HeavyStatement {
    DESCRIBE,
    SCHEMA_REFRESH,
    COUNT,
    WIDE_WRITE,
    POINT_WRITE,
    POINT_READ,
    LOGGED_BATCH,
    CONDITIONAL_UPDATE,
    INCREMENT;

    private static final int ROW_COUNT = 1_000;
    private static final int COLUMN_COUNT = 200;
    private static final int WIDE_WRITE_KEY_COUNT = 300;

    /** Returns what creates and fills the tables. */
    public static List<String> listSetupStatements() {
        String columns = IntStream.range(0, COLUMN_COUNT)
                .mapToObj(index -> ", column" + index + " int")
                .collect(Collectors.joining());
        return List.of(
                "CREATE TABLE music.small (k int PRIMARY KEY, v int)",
                "CREATE TABLE music.wide (k int, c int, v text, PRIMARY KEY (k, c))",
                "UPDATE music.wide SET v = '" + "x".repeat(100) + "' WHERE k = 0 AND c IN " + listKeys(1, ROW_COUNT),
                "CREATE TABLE music.many_columns (k int PRIMARY KEY" + columns + ")",
                "CREATE TABLE music.plays (k int PRIMARY KEY, n counter)");
    }

    /** Returns a point read or write of a row that no heavy statement uses. */
    public static String createLightText(int index) {
        return index % 2 == 0
                ? "SELECT v FROM music.small WHERE k = -1"
                : "INSERT INTO music.small (k, v) VALUES (-1, 1)";
    }

    /** @param index positive, and different between calls */
    public String createText(int index) {
        String update = "UPDATE music.small SET v = 1 WHERE k ";
        return switch (this) {
            case DESCRIBE -> "DESCRIBE SCHEMA";
            case SCHEMA_REFRESH -> "SELECT table_name, kind FROM system_schema.columns";
            case COUNT -> "SELECT count(*) FROM music.wide WHERE k = 0 AND c > " + -index;
            case WIDE_WRITE -> update + "IN " + listKeys(index, WIDE_WRITE_KEY_COUNT);
            case POINT_WRITE -> update + "= " + index;
            case POINT_READ -> "SELECT v FROM music.small WHERE k = " + index;
            case LOGGED_BATCH ->
                "BEGIN BATCH " + update + "= " + index + "; " + update + "= " + (index + 1) + " APPLY BATCH";
            case CONDITIONAL_UPDATE -> update + "= " + index + " IF v = null";
            case INCREMENT -> "UPDATE music.plays SET n = n + 1 WHERE k = " + index;
        };
    }

    /** See {@link dev.tutti.testkit.simulation.WorkCosts}. A byte of a description takes longer to produce than one of a row. */
    public long getByteNanos() {
        return this == DESCRIBE || this == SCHEMA_REFRESH ? 1_000 : 80;
    }

    /** Returns whether the statement costs less than about ten point requests. */
    public boolean isInClassOfPointRequests() {
        return switch (this) {
            case DESCRIBE, SCHEMA_REFRESH, COUNT, WIDE_WRITE -> false;
            case POINT_WRITE, POINT_READ, LOGGED_BATCH, CONDITIONAL_UPDATE, INCREMENT -> true;
        };
    }

    private static String listKeys(int firstKey, int count) {
        return IntStream.range(firstKey, firstKey + count)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(",", "(", ")"));
    }
}
