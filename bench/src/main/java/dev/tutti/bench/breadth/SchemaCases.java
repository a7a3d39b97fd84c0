package dev.tutti.bench.breadth;

import static java.util.stream.Collectors.joining;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import dev.tutti.bench.breadth.BreadthCase.Read;
import dev.tutti.bench.breadth.BreadthCase.Write;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Schemas unlike zolt's: a time series with a composite key and expiry, records of many columns, and many tables. */
final class SchemaCases extends CaseGroup {
    private static final int SENSOR_COUNT = 200;
    private static final int SAMPLE_COUNT = 1_000;
    private static final int RECORD_COUNT = 20_000;
    private static final int FIELD_COUNT = 40;
    private static final int SCANNED_RECORD_COUNT = 50;
    private static final int TENANT_COUNT = 20;
    private static final int TENANT_ROW_COUNT = 1_000;

    private static final String FIELD_TEXT = createText(24);
    private static final String FIELDS =
            IntStream.range(0, FIELD_COUNT).mapToObj(field -> "f" + field).collect(joining(", "));
    private static final String RECORD_VALUES = " (id, " + FIELDS + ") VALUES (?" + ", ?".repeat(FIELD_COUNT) + ")";
    private static final String LOAD_RECORD = "INSERT INTO $records" + RECORD_VALUES;
    private static final String INSERT_RECORD = "INSERT INTO $new_records" + RECORD_VALUES;
    private static final String SELECT_SAMPLES =
            "SELECT time, value, unit FROM $series WHERE site = ? AND sensor = ? AND day = ?";
    private static final int LOADED_DAY = 0;
    private static final int APPENDED_DAY = 1;

    private final AtomicLong nextSample = new AtomicLong(System.currentTimeMillis() * 1_000);

    SchemaCases(CqlSession session, String keyspace) {
        super(session, keyspace);
    }

    @Override
    List<Table> getTables() {
        String recordDefinition = "id text PRIMARY KEY, " + FIELDS.replace(",", " text,") + " text";
        var tables = new ArrayList<>(List.of(
                new Table(
                        "series",
                        "site text, sensor text, day int, time timestamp, value double, unit text,"
                                + " PRIMARY KEY ((site, sensor, day), time)",
                        "CLUSTERING ORDER BY (time DESC) AND default_time_to_live = 604800"),
                new Table("records", recordDefinition, ""),
                new Table("new_records", recordDefinition, "")));
        for (int tenant = 0; tenant < TENANT_COUNT; tenant++) {
            tables.add(new Table("tenant" + tenant, "id text, name text, v text, PRIMARY KEY (id, name)", ""));
        }
        return tables;
    }

    @Override
    List<Statement<?>> createLoadStatements() {
        var load = new ArrayList<Statement<?>>();
        IntStream.range(0, SENSOR_COUNT)
                .forEach(sensor ->
                        load.addAll(createLoadBatches(SAMPLE_COUNT, sample -> bindSample(sensor, LOADED_DAY, sample))));
        IntStream.range(0, RECORD_COUNT).forEach(number -> load.add(bindRecord(LOAD_RECORD, number)));
        IntStream.range(0, TENANT_COUNT * TENANT_ROW_COUNT)
                .forEach(number -> load.add(bindTenantRow(number, "loaded")));
        return load;
    }

    @Override
    List<BreadthCase> createCases() {
        return List.of(
                new BreadthCase(
                        "series-latest",
                        number -> expectSamples(
                                bindSeries(SELECT_SAMPLES + " LIMIT 20", number, LOADED_DAY), SAMPLE_COUNT - 1, 20)),
                new BreadthCase("series-window", this::readWindow),
                new BreadthCase(
                        "record-read",
                        number -> readRecord("SELECT * FROM $records WHERE id = ?", number % RECORD_COUNT)),
                new BreadthCase(
                        "record-field-read",
                        number -> new Read(
                                bind("SELECT f7 FROM $records WHERE id = ?", formatId(number % RECORD_COUNT)),
                                testSingleRow(row ->
                                        formatField(number % RECORD_COUNT).equals(row.getString(0))))),
                new BreadthCase("record-scan", number -> scanRecords(number % RECORD_COUNT)),
                new BreadthCase(
                        "tenant-read", number -> readTenantRow(number % (TENANT_COUNT * TENANT_ROW_COUNT), "loaded")),
                new BreadthCase("series-append", this::appendSample),
                new BreadthCase(
                        "record-insert",
                        number -> new Write(
                                bindRecord(INSERT_RECORD, number),
                                () -> readRecord("SELECT * FROM $new_records WHERE id = ?", number))),
                new BreadthCase("record-field-update", number -> updateField(number % RECORD_COUNT)),
                new BreadthCase(
                        "tenant-insert",
                        number -> new Write(bindTenantRow(number, "new"), () -> readTenantRow(number, "new"))));
    }

    private BoundStatement bindSeries(String cql, long number, int day, Object... furtherValues) {
        var values = new ArrayList<Object>(List.of("stockholm", "temperature-" + number % SENSOR_COUNT, day));
        values.addAll(List.of(furtherValues));
        return bind(cql, values.toArray());
    }

    private BoundStatement bindSample(long number, int day, long sample) {
        return bindSeries(
                "INSERT INTO $series (site, sensor, day, time, value, unit) VALUES (?, ?, ?, ?, ?, 'celsius')",
                number,
                day,
                Instant.ofEpochMilli(sample),
                sample / 8.0);
    }

    private Read readWindow(long number) {
        int rowCount = 100;
        long first = number / SENSOR_COUNT % (SAMPLE_COUNT - rowCount);
        return expectSamples(
                bindSeries(
                        SELECT_SAMPLES + " AND time >= ? AND time < ?",
                        number,
                        LOADED_DAY,
                        Instant.ofEpochMilli(first),
                        Instant.ofEpochMilli(first + rowCount)),
                first + rowCount - 1,
                rowCount);
    }

    private Write appendSample(long number) {
        long sample = nextSample.incrementAndGet();
        return new Write(
                bindSample(number, APPENDED_DAY, sample),
                () -> expectSamples(
                        bindSeries(
                                SELECT_SAMPLES + " AND time = ?", number, APPENDED_DAY, Instant.ofEpochMilli(sample)),
                        sample,
                        1));
    }

    private static Read expectSamples(Statement<?> read, long newestSample, int rowCount) {
        return new Read(
                read,
                testRows(
                        rowCount,
                        (row, index) ->
                                Instant.ofEpochMilli(newestSample - index).equals(row.getInstant(0))
                                        && row.getDouble(1) == (newestSample - index) / 8.0));
    }

    private BoundStatement bindRecord(String cql, long number) {
        var values = new Object[1 + FIELD_COUNT];
        Arrays.fill(values, formatField(number));
        values[0] = formatId(number);
        return bind(cql, values);
    }

    private Read readRecord(String cql, long number) {
        return new Read(
                bind(cql, formatId(number)),
                testSingleRow(row -> formatId(number).equals(row.getString(0)) && isRecord(row)));
    }

    /** The scan is shorter near the end of the ring. */
    private Read scanRecords(long number) {
        return new Read(
                bind(
                        "SELECT * FROM $records WHERE token(id) >= token(?) LIMIT ?",
                        formatId(number),
                        SCANNED_RECORD_COUNT),
                rows -> !rows.isEmpty()
                        && formatId(number).equals(rows.getFirst().getString(0))
                        && rows.stream().allMatch(SchemaCases::isRecord));
    }

    private Write updateField(long number) {
        return new Write(
                bind("UPDATE $new_records SET f7 = ? WHERE id = ?", "updated", formatId(number)),
                () -> List.of(bindRecord(INSERT_RECORD, number)),
                () -> new Read(
                        bind("SELECT f7 FROM $new_records WHERE id = ?", formatId(number)),
                        testSingleRow(row -> "updated".equals(row.getString(0)))));
    }

    /** Decoding every field would make the client the limit, so this tests the last one. */
    private static boolean isRecord(Row row) {
        return (FIELD_TEXT + row.getString(0)).equals(row.getString(FIELD_COUNT));
    }

    private BoundStatement bindTenantRow(long number, String name) {
        return bind(
                "INSERT INTO $tenant" + number % TENANT_COUNT + " (id, name, v) VALUES (?, ?, ?)",
                formatId(number),
                name,
                formatField(number));
    }

    private Read readTenantRow(long number, String name) {
        return new Read(
                bind(
                        "SELECT v FROM $tenant" + number % TENANT_COUNT + " WHERE id = ? AND name = ?",
                        formatId(number),
                        name),
                testSingleRow(row -> formatField(number).equals(row.getString(0))));
    }

    private static String formatId(long number) {
        return "user" + number;
    }

    private static String formatField(long number) {
        return FIELD_TEXT + formatId(number);
    }
}
