package dev.tutti.bench.breadth;

import static java.util.stream.Collectors.toSet;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import dev.tutti.bench.breadth.BreadthCase.Read;
import dev.tutti.bench.breadth.BreadthCase.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sizes at which a cost per element would dominate: many tombstones, large sets, one hot partition and 1 MiB values.
 */
final class ExtremeCases extends CaseGroup {
    private static final int PARTITION_COUNT = 16;
    private static final int DELETED_COUNT = 900;
    private static final int LIVE_COUNT = 10;
    private static final int ELEMENT_COUNT = 5_000;
    private static final int HUGE_CONCURRENCY = 12;
    private static final Set<Integer> ELEMENTS =
            IntStream.range(0, ELEMENT_COUNT).boxed().collect(toSet());
    private static final ByteBuffer HUGE_VALUE = createRandomBytes(1 << 20);

    /** The first part of the partition key. */
    private enum Purpose {
        DELETED_ROWS,
        DELETED_PREFIXES,
        DELETED_RANGES,
        READ_SET,
        READ_VALUE,
        WRITTEN_SET,
        WRITTEN_VALUE,
        WRITTEN_ROWS
    }

    private static final String KEY = " WHERE purpose = ? AND k = ?";

    ExtremeCases(CqlSession session, String keyspace) {
        super(session, keyspace);
    }

    @Override
    List<Table> getTables() {
        return List.of(new Table(
                "extreme",
                "purpose int, k int, c bigint, v blob, elements set<int>, PRIMARY KEY ((purpose, k), c)",
                ""));
    }

    @Override
    List<Statement<?>> createLoadStatements() {
        var load = new ArrayList<Statement<?>>();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            int key = partition;
            for (Purpose purpose : List.of(Purpose.DELETED_ROWS, Purpose.DELETED_PREFIXES, Purpose.DELETED_RANGES)) {
                load.addAll(createLoadBatches(
                        DELETED_COUNT + LIVE_COUNT,
                        row -> bindKey(
                                "INSERT INTO $extreme (purpose, k, c) VALUES (?, ?, ?) USING TIMESTAMP ?",
                                purpose,
                                key,
                                (long) row,
                                getPastMicros())));
            }
            load.addAll(createLoadBatches(
                    DELETED_COUNT,
                    row -> bindKey(
                            "DELETE FROM $extreme" + KEY + " AND c = ?", Purpose.DELETED_ROWS, key, (long) row)));
            load.addAll(createLoadBatches(
                    DELETED_COUNT,
                    row -> bindKey(
                            "DELETE FROM $extreme" + KEY + " AND c <= ?", Purpose.DELETED_PREFIXES, key, (long) row)));
            load.addAll(createLoadBatches(
                    DELETED_COUNT,
                    row -> bindKey(
                            "DELETE FROM $extreme" + KEY + " AND c >= ? AND c < ?",
                            Purpose.DELETED_RANGES,
                            key,
                            (long) row,
                            row + 1L)));
            load.add(bindElements(Purpose.READ_SET, key, ELEMENTS));
            load.add(bindElements(Purpose.WRITTEN_SET, key, ELEMENTS));
            load.add(bindValue(Purpose.READ_VALUE, key, 0, HUGE_VALUE));
        }
        return load;
    }

    @Override
    List<BreadthCase> createCases() {
        return List.of(
                new BreadthCase("behind-deleted-rows", number -> readLiveRows(Purpose.DELETED_ROWS, number, 0)),
                new BreadthCase("behind-deleted-prefixes", number -> readLiveRows(Purpose.DELETED_PREFIXES, number, 0)),
                new BreadthCase(
                        "beside-deleted-ranges", number -> readLiveRows(Purpose.DELETED_RANGES, number, DELETED_COUNT)),
                new BreadthCase("large-set-read", number -> readElements(Purpose.READ_SET, number, ELEMENT_COUNT - 1)),
                new BreadthCase(
                        "huge-read", HUGE_CONCURRENCY, number -> readValue(Purpose.READ_VALUE, number, 0, HUGE_VALUE)),
                new BreadthCase("large-set-add", this::addElement),
                new BreadthCase(
                        "hot-partition-insert",
                        number -> writeValue(
                                Purpose.WRITTEN_ROWS,
                                0,
                                number,
                                ByteBuffer.allocate(Long.BYTES).putLong(0, number))),
                new BreadthCase(
                        "huge-insert",
                        HUGE_CONCURRENCY,
                        number -> writeValue(Purpose.WRITTEN_VALUE, number, 0, HUGE_VALUE)));
    }

    private Read readLiveRows(Purpose purpose, long number, long firstRow) {
        return new Read(
                bindKey("SELECT c FROM $extreme" + KEY + " AND c >= ? LIMIT ?", purpose, number, firstRow, LIVE_COUNT),
                testRows(LIVE_COUNT, (row, index) -> row.getLong(0) == DELETED_COUNT + index));
    }

    /** The added elements come from a second interval, so a set grows to twice its loaded size at most. */
    private Write addElement(long number) {
        int element = ELEMENT_COUNT + (int) (number / PARTITION_COUNT % ELEMENT_COUNT);
        return new Write(
                bindElements(Purpose.WRITTEN_SET, number, Set.of(element)),
                () -> readElements(Purpose.WRITTEN_SET, number, element));
    }

    private BoundStatement bindElements(Purpose purpose, long number, Set<Integer> elements) {
        return bind(
                "UPDATE $extreme SET elements = elements + ?" + KEY + " AND c = 0",
                elements,
                purpose.ordinal(),
                getKey(number));
    }

    private Read readElements(Purpose purpose, long number, int expectedElement) {
        return new Read(
                bindKey("SELECT elements FROM $extreme" + KEY + " AND c = 0", purpose, number),
                testSingleRow(row -> containsElement(row.getBytesUnsafe(0), expectedElement)));
    }

    /**
     * Searches the serialized set, a count and then a length and a value per element, to spare the client decoding it.
     */
    private static boolean containsElement(@Nullable ByteBuffer set, int element) {
        if (set == null || set.getInt(set.position()) < ELEMENT_COUNT) {
            return false;
        }
        int offset = set.limit() - Integer.BYTES;
        while (offset > set.position() && set.getInt(offset) != element) {
            offset -= 2 * Integer.BYTES;
        }
        return offset > set.position();
    }

    private Write writeValue(Purpose purpose, long number, long row, ByteBuffer value) {
        return new Write(bindValue(purpose, number, row, value), () -> readValue(purpose, number, row, value));
    }

    private BoundStatement bindValue(Purpose purpose, long number, long row, ByteBuffer value) {
        return bindKey("INSERT INTO $extreme (purpose, k, c, v) VALUES (?, ?, ?, ?)", purpose, number, row, value);
    }

    private Read readValue(Purpose purpose, long number, long row, ByteBuffer expected) {
        return new Read(
                bindKey("SELECT v FROM $extreme" + KEY + " AND c = ?", purpose, number, row),
                testSingleRow(actual -> expected.equals(actual.getByteBuffer(0))));
    }

    /** Binds a statement whose first two variables are the partition key. */
    private BoundStatement bindKey(String cql, Purpose purpose, long number, Object... furtherValues) {
        var values = new ArrayList<Object>(List.of(purpose.ordinal(), getKey(number)));
        values.addAll(List.of(furtherValues));
        return bind(cql, values.toArray());
    }

    private static int getKey(long number) {
        return (int) (number % PARTITION_COUNT);
    }

    /** Returns a timestamp below those of the deletes, which are loaded concurrently. */
    private static long getPastMicros() {
        return (System.currentTimeMillis() - 1_000) * 1_000;
    }

    private static ByteBuffer createRandomBytes(int length) {
        var bytes = new byte[length];
        new SplittableRandom(0).nextBytes(bytes);
        return ByteBuffer.wrap(bytes);
    }
}
