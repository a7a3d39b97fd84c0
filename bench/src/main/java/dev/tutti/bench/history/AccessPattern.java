package dev.tutti.bench.history;

/** How a {@link HistoryRecorder} distributes its requests. Recorders that share a seed must use the same pattern. */
public enum AccessPattern {
    /** Half writes and half reads of every kind on 200 partitions, with scans of short token ranges. */
    MIXED(20_000, 200, 0.5, 0, 50),
    /** Mostly identical reads of one partition while it is written, so that a coordinator may coalesce them. */
    HOT_PARTITION(500_000, 1, 0.1, 0.8, 1000),
    /** Scans cover the whole table, which grows slowly because each scan records an event per partition. */
    FULL_SCAN(200_000, 200, 0.5, 0, 200);

    /** The interval at which a new partition becomes active. */
    final long microsPerPartition;

    final int activePartitionCount;
    final double writeShare;
    /** The share of reads that select all of the newest partition, without a LIMIT or a page size. */
    final double identicalReadShare;

    final int readsPerScan;

    AccessPattern(
            long microsPerPartition,
            int activePartitionCount,
            double writeShare,
            double identicalReadShare,
            int readsPerScan) {
        this.microsPerPartition = microsPerPartition;
        this.activePartitionCount = activePartitionCount;
        this.writeShare = writeShare;
        this.identicalReadShare = identicalReadShare;
        this.readsPerScan = readsPerScan;
    }
}
