package dev.tutti.bench.workload;

import dev.tutti.bench.check.Versions;
import dev.tutti.bench.workload.RowStore.Partition;
import java.util.concurrent.TimeUnit;

/**
 * The versions that the preload writes to each row.
 *
 * @param startVersion an insert version at or above every preloaded version
 * @param isAged false gives every row {@code startVersion}. True gives each row its own timestamp from the past week,
 *     and then edits a tenth of the rows: a quarter of those edits are deletes, except in {@code resume}.
 */
record RowHistory(long startVersion, boolean isAged) {
    private static final long EDIT_SPAN_MICROS = TimeUnit.DAYS.toMicros(1);
    /** With the edits, stays within the default grace period, so that no server refuses or warns. */
    private static final long INSERT_SPAN_MICROS = TimeUnit.DAYS.toMicros(6);

    private static final int PARTITIONS_PER_EDITED_PARTITION = 2;
    private static final int ROWS_PER_EDITED_ROW = 5;
    private static final int EDITS_PER_DELETE = 4;

    private enum Draw {
        INSERT_TIME,
        EDITED_PARTITION,
        EDITED_ROW,
        EDIT_TIME,
        DELETE
    }

    long computeInsertVersion(Partition partition, int row) {
        if (!isAged) {
            return startVersion;
        }
        long age = EDIT_SPAN_MICROS + 2 + drawValue(Draw.INSERT_TIME, partition, row, INSERT_SPAN_MICROS);
        return Versions.roundUp(startVersion - age, false);
    }

    boolean isEdited(Partition partition, int row) {
        return isAged
                && drawValue(Draw.EDITED_PARTITION, partition, 0, PARTITIONS_PER_EDITED_PARTITION) == 0
                && drawValue(Draw.EDITED_ROW, partition, row, ROWS_PER_EDITED_ROW) == 0;
    }

    /** Returns the version, an insert or a delete, that the row has when the preload ends. */
    long computeFinalVersion(Partition partition, int row) {
        if (!isEdited(partition, row)) {
            return computeInsertVersion(partition, row);
        }
        boolean isDelete =
                partition.table() != BenchTable.RESUME && drawValue(Draw.DELETE, partition, row, EDITS_PER_DELETE) == 0;
        return Versions.roundUp(
                startVersion - 1 - drawValue(Draw.EDIT_TIME, partition, row, EDIT_SPAN_MICROS), isDelete);
    }

    private static long drawValue(Draw draw, Partition partition, int row, long bound) {
        long salt = ((long) partition.table().ordinal() << Integer.SIZE) + draw.ordinal();
        return Math.floorMod(RowValues.hashRow(partition.key(), row, salt), bound);
    }
}
