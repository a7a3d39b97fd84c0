package dev.tutti.simulator.cluster;

import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.ConvergenceStatus;
import java.time.Duration;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The limit of one step of recovery: three minutes. With pages of one row on a slow disk, a few thousand rows need longer
 * than that. So the step may go on while pages keep being transferred, for at most one disk access per page of the
 * largest node's data.
 */
final class ProgressDeadline {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Duration MAX_PAGE_INTERVAL = Duration.ofSeconds(10);

    private final SimulatedCluster cluster;
    private final long deadlineNanos;
    private long transferredBytes;
    private long lastPageNanos;

    ProgressDeadline(SimulatedCluster cluster) {
        this.cluster = cluster;
        lastPageNanos = cluster.getSimulation().getNowNanos();
        deadlineNanos = lastPageNanos + TIMEOUT.toNanos();
    }

    /** Call this at every poll. */
    boolean hasPassed() {
        long nowNanos = cluster.getSimulation().getNowNanos();
        if (nowNanos < deadlineNanos - 2 * MAX_PAGE_INTERVAL.toNanos()) {
            return false;
        }
        long byteCount = cluster.listNodes(SimulatedNode::isServing).stream()
                .mapToLong(node -> sumShards(node, ProgressDeadline::countTransferredBytes))
                .sum();
        if (byteCount != transferredBytes) {
            transferredBytes = byteCount;
            lastPageNanos = nowNanos;
        }
        return nowNanos > deadlineNanos
                && (nowNanos - lastPageNanos > MAX_PAGE_INTERVAL.toNanos()
                        || nowNanos - deadlineNanos > computeTransferNanos());
    }

    private long computeTransferNanos() {
        long dataBytes = cluster.listNodes(SimulatedNode::isServing).stream()
                .mapToLong(node -> sumShards(
                        node,
                        shard -> shard.storageMaintenance().getStatistics().fileBytes()))
                .max()
                .orElse(0);
        ClusterLayout layout = cluster.getLayout();
        return dataBytes
                / layout.settings().convergence().transfer().pageBytes()
                * layout.maxDiskLatency().toNanos();
    }

    /** Omits sentDigestBytes, which every round raises, even in a stall. */
    private static long countTransferredBytes(ShardContext shard) {
        ConvergenceStatus.Counters counters = shard.convergence().getStatus().counters();
        return counters.scannedBytes() + counters.sentRowBytes();
    }

    private static long sumShards(SimulatedNode node, ToLongFunction<ShardContext> measure) {
        return IntStream.range(0, node.getDataNode().getDataServices().size())
                .mapToObj(node.getDataNode()::getShard)
                .mapToLong(measure)
                .sum();
    }
}
