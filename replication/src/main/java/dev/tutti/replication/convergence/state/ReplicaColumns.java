package dev.tutti.replication.convergence.state;

import java.util.Arrays;

/**
 * The values of a keyspace's replicas that are read for all of them at once, in one array each, by row. Persisting them
 * or deriving a retention policy then visits no replica object, of which thousands would miss the processor's cache.
 * Confined to the shard's event loop.
 */
final class ReplicaColumns {
    /** The order of the stored columns; see {@link #listStoredColumns}. */
    static final int RANGE = 0;

    static final int ADMISSION_EPOCH = 1;
    static final int PHASE = 2;
    static final int STEP = 3;
    static final int IS_NEW_MEMBER = 4;
    static final int DISCARD_BOUND = 5;
    static final int COMPLETE_HLC_TIME = 6;
    static final int WATERMARK = 7;
    static final int STORED_COLUMN_COUNT = 8;

    static final int DURABLE_COMPLETE_HLC_TIME = 8;
    static final int DURABLE_WATERMARK = 9;
    /** Purging waits until the watermark has passed this HLC time. */
    static final int PURGE_FENCE_HLC_TIME = 10;
    /** The watermark at the start of the oldest running transfer into the copy, or {@link Long#MAX_VALUE}. */
    static final int PINNED_WATERMARK = 11;
    /** Whether the replica waits for something that no event announces. */
    static final int IS_WAITING = 12;

    /** The exclusion epoch for which the copy is covered, or 0. It is stored apart from the first columns. */
    static final int COVERED_EPOCH = 13;

    /** The bits of {@link RebuildMark}. They are stored apart from the first columns. */
    static final int REBUILD_MARKS = 14;

    /** The part of {@link #COVERED_EPOCH} that the log has synced, and that therefore outlasts a power loss. */
    static final int DURABLE_COVERED_EPOCH = 15;

    private static final int COLUMN_COUNT = 16;

    private final long[][] values;

    ReplicaColumns(int rowCount) {
        values = new long[COLUMN_COUNT][rowCount];
    }

    long get(int column, int row) {
        return values[column][row];
    }

    void set(int column, int row, long value) {
        values[column][row] = value;
    }

    void raise(int column, int row, long value) {
        values[column][row] = Math.max(values[column][row], value);
    }

    /** Returns the array itself. */
    long[] getColumn(int column) {
        return values[column];
    }

    long[][] listStoredColumns() {
        return Arrays.copyOf(values, STORED_COLUMN_COUNT);
    }

    void copyRow(int row, ReplicaColumns source, int sourceRow) {
        for (int column = 0; column < COLUMN_COUNT; column++) {
            values[column][row] = source.values[column][sourceRow];
        }
    }
}
