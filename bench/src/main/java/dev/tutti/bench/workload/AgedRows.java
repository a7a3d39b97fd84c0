package dev.tutti.bench.workload;

import dev.tutti.bench.check.Versions;
import dev.tutti.bench.workload.RowStore.Partition;
import java.nio.ByteBuffer;
import java.util.List;

/** The rows of an aged {@link ZoltWorkload} preload, for a loader that does not use CQL. Thread-safe. */
public final class AgedRows {
    /** Receives the writes to one partition, by ascending row. An edit follows its row's insert. */
    public interface Visitor {
        /** @param cells the values of {@link #getColumnNames}; empty for a delete */
        void visitWrite(int row, long timestamp, boolean isEdit, List<ByteBuffer> cells);
    }

    private final RowHistory history;
    private final RowValues values;

    /** @param endMicros all timestamps are in the week before this Unix time */
    public AgedRows(WorkloadSettings settings, long endMicros) {
        if (settings.maxPartitionRows() != 0) {
            throw new IllegalArgumentException("maxPartitionRows=" + settings.maxPartitionRows() + " must be 0");
        }
        history = new RowHistory(Versions.roundUp(endMicros, false), true);
        values = new RowValues(settings.seed(), settings.maxValueBytes());
    }

    public static List<String> getColumnNames(BenchTable table) {
        return table.columns.stream().map(BenchTable.Column::name).toList();
    }

    public void visitPartition(BenchTable table, long partitionKey, Visitor visitor) {
        var partition = new Partition(table, partitionKey);
        int rowCount = table == BenchTable.RESUME ? ZoltWorkload.RESUME_ROW_COUNT : ZoltWorkload.LIBRARY_ROW_COUNT;
        for (int row = 0; row < rowCount; row++) {
            long version = history.computeInsertVersion(partition, row);
            visitor.visitWrite(row, version, false, encodeCells(partition, row, version));
            if (history.isEdited(partition, row)) {
                version = history.computeFinalVersion(partition, row);
                visitor.visitWrite(row, version, true, encodeCells(partition, row, version));
            }
        }
    }

    private List<ByteBuffer> encodeCells(Partition partition, int row, long version) {
        if (Versions.isDelete(version)) {
            return List.of();
        }
        long rowHash = RowValues.hashRow(partition.key(), row, version);
        List<BenchTable.Column> columns = partition.table().columns;
        var cells = new ByteBuffer[columns.size()];
        for (int index = 0; index < cells.length; index++) {
            cells[index] = values.encodeCell(columns.get(index).content(), version, rowHash);
        }
        return List.of(cells);
    }
}
