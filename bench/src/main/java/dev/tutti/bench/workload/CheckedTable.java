package dev.tutti.bench.workload;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import dev.tutti.bench.check.RowChecker;
import dev.tutti.bench.check.RowChecker.ReadMode;
import dev.tutti.bench.check.Versions;
import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.client.DriverErrors;
import dev.tutti.bench.workload.RowStore.Partition;
import dev.tutti.bench.workload.RowStore.Slice;
import dev.tutti.bench.workload.RowStore.StoredRow;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * One partition per listener of one table, with every write and read passed through a {@link RowChecker}. Thread-safe.
 */
final class CheckedTable {
    /**
     * The rows whose floors a LIMIT read captures. At most a quarter of the rows are deleted, so the result ends far
     * earlier; a later row would be checked against the initial floor only.
     */
    private static final int MAX_CAPTURED_FIRST_ROWS = 4 * RowStore.FIRST_ROWS_LIMIT;

    private final BenchTable table;
    private final RowHistory history;
    private final WorkloadSettings settings;
    private final Violations violations;
    private final RowChecker checker;
    /** The checker's index of row 0 of each listener, then the total row count. */
    private final int[] rowOffsets;

    CheckedTable(
            BenchTable table,
            IntUnaryOperator rowCounts,
            RowHistory history,
            WorkloadSettings settings,
            Violations violations) {
        this.table = table;
        this.history = history;
        this.settings = settings;
        this.violations = violations;
        this.rowOffsets = new int[settings.listenerCount() + 1];
        for (int listener = 0; listener < settings.listenerCount(); listener++) {
            rowOffsets[listener + 1] = rowOffsets[listener] + rowCounts.applyAsInt(listener);
            if (rowOffsets[listener + 1] > RowChecker.MAX_ROW_COUNT) {
                throw new IllegalArgumentException(
                        "listenerCount=%d needs more than %d rows in %s; use several generators"
                                .formatted(settings.listenerCount(), RowChecker.MAX_ROW_COUNT, table));
            }
        }
        this.checker = new RowChecker(
                rowOffsets[settings.listenerCount()],
                history.startVersion(),
                settings.preload(),
                this::describeRow,
                violations);
    }

    Partition getPartition(int listener) {
        return new Partition(table, settings.computePartitionKey(listener));
    }

    int getRowCount(int listener) {
        return rowOffsets[listener + 1] - rowOffsets[listener];
    }

    boolean wasWritten(int listener, Slice.Range range) {
        return IntStream.range(range.startRow(), range.endRow())
                .anyMatch(row -> checker.wasWritten(rowOffsets[listener] + row));
    }

    CompletionStage<?> write(RowStore store, int listener, int row, boolean delete) {
        int checkerRow = rowOffsets[listener] + row;
        long version = checker.issueVersion(checkerRow, delete, Versions.readClockMicros());
        return store.write(getPartition(listener), row, row + 1, version, settings.consistency())
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        checker.recordAcknowledgement(checkerRow, version);
                    } else if (DriverErrors.isRefusal(failure)) {
                        checker.recordRefusal(checkerRow, version);
                    }
                });
    }

    CompletionStage<?> read(RowStore store, int listener, Slice slice, ConsistencyLevel consistency, ReadMode mode) {
        Slice.Range range = switch (slice) {
            case Slice.Point(int row) -> new Slice.Range(row, row + 1);
            case Slice.First() -> new Slice.Range(0, getRowCount(listener));
            case Slice.Range explicit -> explicit;
        };
        boolean limited = slice instanceof Slice.First;
        int rowCount = range.endRow() - range.startRow();
        long[] floors = new long[limited ? Math.min(rowCount, MAX_CAPTURED_FIRST_ROWS) : rowCount];
        for (int index = 0; index < floors.length; index++) {
            floors[index] = checker.captureFloor(rowOffsets[listener] + range.startRow() + index, mode);
        }
        int limit = limited ? RowStore.FIRST_ROWS_LIMIT : Integer.MAX_VALUE;
        return store.read(getPartition(listener), slice, consistency)
                .thenAccept(rows -> checkRows(listener, range, limit, floors, rows, mode));
    }

    /** Every row of {@code range} that the result omits before reaching {@code limit} counts as observed absent. */
    private void checkRows(
            int listener, Slice.Range range, int limit, long[] floors, List<StoredRow> rows, ReadMode mode) {
        int matchedCount = 0;
        for (int row = range.startRow(); row < range.endRow() && matchedCount < limit; row++) {
            boolean present =
                    matchedCount < rows.size() && rows.get(matchedCount).index() == row;
            long observed = present ? rows.get(matchedCount++).version() : RowChecker.ABSENT;
            int floorIndex = row - range.startRow();
            long floor = floorIndex < floors.length ? floors[floorIndex] : checker.getInitialFloor();
            if (!isPreloadedState(listener, row, floor, observed)) {
                checker.checkRead(rowOffsets[listener] + row, floor, observed, mode);
            }
        }
        if (matchedCount < rows.size()) {
            violations.add(
                    ViolationKind.INVALID_RESULT,
                    "%s %s: unexpected %s at result index %d"
                            .formatted(getPartition(listener), range, rows.get(matchedCount), matchedCount));
        }
    }

    /** Returns whether nothing newer is due than the preloaded version, which the checker does not know, and it was read. */
    private boolean isPreloadedState(int listener, int row, long floor, long observed) {
        if (!settings.preload() || floor != checker.getInitialFloor()) {
            return false;
        }
        long version = history.computeFinalVersion(getPartition(listener), row);
        return observed == (Versions.isDelete(version) ? RowChecker.ABSENT : version);
    }

    private String describeRow(int checkerRow) {
        int position = Arrays.binarySearch(rowOffsets, checkerRow);
        int listener = position >= 0 ? position : -position - 2;
        return getPartition(listener) + " row=" + (checkerRow - rowOffsets[listener]);
    }
}
