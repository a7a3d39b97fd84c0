package dev.tutti.replication.request.dispatch;

/**
 * Estimates the rows and bytes per range of a table from its recent range scans. A wrong estimate costs round trips or
 * unused rows, and never changes a result. Confined to one event loop.
 */
final class TableDensity {
    /** An estimate reaches at most this many times as far as the sample behind it. */
    private static final int MAX_EXTRAPOLATION_FACTOR = 32;

    /** The weight that the earlier samples keep when one is added. */
    private static final double DECAY = 0.75;

    final int tableId;
    private double rangeCount;
    private double rowCount;
    private double byteCount;

    TableDensity(int tableId) {
        this.tableId = tableId;
    }

    /** @param listedRangeCount the length of the listed token span, in ranges */
    void recordSample(double listedRangeCount, long listedRowCount, long listedByteCount) {
        rangeCount = rangeCount * DECAY + listedRangeCount;
        rowCount = rowCount * DECAY + listedRowCount;
        byteCount = byteCount * DECAY + listedByteCount;
    }

    /** Returns the length of a span, in ranges, that reaches the nearer of both targets; 0 without a sample. */
    double estimateRangeCount(long targetRowCount, long targetByteCount) {
        double share = Math.max(rowCount / targetRowCount, byteCount / targetByteCount);
        return rangeCount / Math.max(share, 1.0 / MAX_EXTRAPOLATION_FACTOR / Math.max(1, rowCount));
    }
}
