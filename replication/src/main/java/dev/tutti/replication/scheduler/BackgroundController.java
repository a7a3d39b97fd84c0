package dev.tutti.replication.scheduler;

/**
 * A node's two budgets for background work. Processor time yields to the latency of requests. Time spent waiting for the
 * disk yields to the latency of the log's writes and of block loads, since a slice can fill a slow disk with almost no
 * processor time. See journal/design/background-disk-use.md. Thread-safe.
 */
public final class BackgroundController {
    /** Per shard. */
    static final double MIN_PROCESSOR_SHARE = 0.2;

    /** For the whole node, whose shards share one disk. */
    static final double MIN_DISK_SHARE = 0.25;

    private final BackgroundShare processor;
    private final BackgroundShare disk;
    private final LiveTraffic traffic;

    public BackgroundController(long nowNanos, int shardCount) {
        traffic = new LiveTraffic(nowNanos);
        processor = new BackgroundShare(nowNanos, MIN_PROCESSOR_SHARE);
        disk = new BackgroundShare(nowNanos, MIN_DISK_SHARE / shardCount);
    }

    BackgroundShare getProcessor() {
        return processor;
    }

    LiveTraffic getTraffic() {
        return traffic;
    }

    BackgroundShare getDisk() {
        return disk;
    }
}
