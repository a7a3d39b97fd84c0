package dev.tutti.bench.workload;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import dev.tutti.bench.check.Versions;
import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.load.BulkExecutor;
import dev.tutti.bench.load.OperationSource;
import dev.tutti.bench.load.PendingOperation;
import dev.tutti.bench.workload.RowStore.Partition;
import dev.tutti.bench.workload.RowStore.Slice;
import dev.tutti.bench.workload.RowStore.StoredRow;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.LongPredicate;

/**
 * Rows that are inserted once and possibly deleted. Every write is retried until it is acknowledged, so the expected
 * state is a function of the row's index and needs no memory. Row {@code i} is in partition
 * {@code i / rowsPerPartition}.
 *
 * <p>Not thread-safe: one bulk step runs at a time.
 */
public final class DistinctRows {
    private static final int CONCURRENCY = 1024;
    private static final int MAX_READ_ROWS = 1000;

    private final List<RowStore> stores;
    private final BenchTable table;
    private final WorkloadSettings settings;
    private final long rowCount;
    private final int rowsPerPartition;
    private final Violations violations;
    private final long startVersion = Versions.readClockMicros();
    /** Partitions are unique to this instance, so rows and tombstones of earlier runs do not interfere. */
    private final long keyOffset = RowValues.hashRow(startVersion, 0, 0);

    private LongPredicate isDeleted = _ -> false;

    public DistinctRows(
            List<RowStore> stores,
            BenchTable table,
            WorkloadSettings settings,
            long rowCount,
            int rowsPerPartition,
            Violations violations) {
        if (rowCount < 1) {
            throw new IllegalArgumentException("rowCount must be positive: " + rowCount);
        }
        this.stores = stores;
        this.table = table;
        this.settings = settings;
        this.rowCount = rowCount;
        this.rowsPerPartition = rowsPerPartition;
        this.violations = violations;
    }

    /** Inserts the selected rows, one request each. */
    public void insertRows(LongPredicate isSelected, ConsistencyLevel consistency) {
        writeRows(isSelected, false, consistency);
    }

    /** Inserts all rows, one request per partition. */
    public void insertPartitions(ConsistencyLevel consistency) {
        BulkExecutor.executeAll(Math.ceilDiv(rowCount, rowsPerPartition), CONCURRENCY / 2, partition -> {
            int endRow = (int) Math.min(rowsPerPartition, rowCount - partition * rowsPerPartition);
            long version = Versions.roundUp(Versions.readClockMicros(), false);
            return chooseStore(partition).write(getPartition(partition), 0, endRow, version, consistency);
        });
    }

    /** Deletes the selected rows, one request each. May be called once, after all rows were inserted. */
    public void deleteRows(LongPredicate isSelected) {
        isDeleted = isSelected;
        writeRows(isSelected, true, DefaultConsistencyLevel.QUORUM);
    }

    /** Reads every row at ALL, so that a row that any replica resurrected is returned. */
    public void readBack() {
        if (settings.readBack() == WorkloadSettings.ReadBack.NONE) {
            return;
        }
        int rangeCount = Math.ceilDiv(rowsPerPartition, MAX_READ_ROWS);
        BulkExecutor.executeAll(Math.ceilDiv(rowCount, rowsPerPartition) * rangeCount, CONCURRENCY / 4, index -> {
            long partition = index / rangeCount;
            int startRow = (int) (index % rangeCount) * MAX_READ_ROWS;
            var range = new Slice.Range(startRow, Math.min(startRow + MAX_READ_ROWS, rowsPerPartition));
            return chooseStore(index)
                    .read(getPartition(partition), range, DefaultConsistencyLevel.ALL)
                    .thenAccept(rows -> checkRows(partition, listLiveRows(partition, range, Integer.MAX_VALUE), rows));
        });
    }

    /** Returns a source that reads and checks the first live rows of partition 0. */
    public OperationSource createFirstRowsSource() {
        List<Integer> expected = listLiveRows(0, new Slice.Range(0, rowsPerPartition), RowStore.FIRST_ROWS_LIMIT);
        return () -> new PendingOperation(
                false,
                stores.getFirst()
                        .read(getPartition(0), new Slice.First(), DefaultConsistencyLevel.QUORUM)
                        .thenAccept(rows -> checkRows(0, expected, rows)));
    }

    private void writeRows(LongPredicate isSelected, boolean delete, ConsistencyLevel consistency) {
        long partitionCount = Math.ceilDiv(rowCount, rowsPerPartition);
        BulkExecutor.executeAll(partitionCount * rowsPerPartition, CONCURRENCY, position -> {
            // Consecutive requests go to different partitions, as independent clients' would.
            long partition = position % partitionCount;
            int row = (int) (position / partitionCount);
            long index = partition * rowsPerPartition + row;
            if (index >= rowCount || !isSelected.test(index)) {
                return CompletableFuture.completedFuture(null);
            }
            return writeRow(partition, row, delete, consistency);
        });
    }

    private CompletionStage<?> writeRow(long partition, int row, boolean delete, ConsistencyLevel consistency) {
        long version = Versions.roundUp(Versions.readClockMicros(), delete);
        return chooseStore(partition + row).write(getPartition(partition), row, row + 1, version, consistency);
    }

    private List<Integer> listLiveRows(long partition, Slice.Range range, int limit) {
        var liveRows = new ArrayList<Integer>();
        for (int row = range.startRow(); row < range.endRow() && liveRows.size() < limit; row++) {
            long index = partition * rowsPerPartition + row;
            if (index < rowCount && !isDeleted.test(index)) {
                liveRows.add(row);
            }
        }
        return liveRows;
    }

    private void checkRows(long partition, List<Integer> expected, List<StoredRow> rows) {
        List<Integer> actual = rows.stream().map(StoredRow::index).toList();
        boolean hasValidContent = rows.stream().allMatch(row -> row.version() >= startVersion);
        if (hasValidContent && actual.equals(expected)) {
            return;
        }
        ViolationKind kind = ViolationKind.INVALID_RESULT;
        if (actual.stream().anyMatch(row -> isDeleted.test(partition * rowsPerPartition + row))) {
            kind = ViolationKind.UNDONE_DELETE;
        } else if (!actual.containsAll(expected)) {
            kind = ViolationKind.LOST_WRITE;
        }
        violations.add(kind, "%s expectedRows=%s actual=%s".formatted(getPartition(partition), expected, rows));
    }

    private Partition getPartition(long partition) {
        return new Partition(table, settings.computePartitionKey(keyOffset + partition));
    }

    private RowStore chooseStore(long index) {
        return stores.get((int) (index % stores.size()));
    }
}
