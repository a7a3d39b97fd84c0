package dev.tutti.simulator.cluster;

import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.ConvergenceStatus;
import java.time.Duration;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The limit of a step of recovery that waits for ranges. With pages of one row on a slow disk, a few thousand rows need
 * longer than TIMEOUT. So the step may go on while pages keep being transferred, under two conditions:
 *
 * <ul>
 *   <li>Nothing that it waits for has spent TIMEOUT without a pull of its own. See {@link StallTimers}.
 *   <li>It exceeds TIMEOUT by at most one pass over a node's data, and the time of the pulls that {@link PullHistory}
 *       finds needed.
 * </ul>
 */
final class ProgressDeadline {
    static final Duration TIMEOUT = Duration.ofMinutes(3);

    /** Before, during and after a move. It bounds an endless pull, and an endless series of versions. */
    private static final int MAX_PASS_COUNT_PER_PEER = 3;

    private final SimulatedCluster cluster;
    private final PullHistory pulls;
    private final StallTimers stalls;
    private final long deadlineNanos;
    private long transferredBytes;
    private long lastPageNanos;

    ProgressDeadline(SimulatedCluster cluster) {
        this.cluster = cluster;
        pulls = new PullHistory(cluster);
        stalls = new StallTimers(cluster);
        lastPageNanos = cluster.getSimulation().getNowNanos();
        deadlineNanos = lastPageNanos + TIMEOUT.toNanos();
    }

    /** Call this at every poll. */
    boolean hasPassed() {
        stalls.sampleRanges(pulls.samplePulls());
        long nowNanos = cluster.getSimulation().getNowNanos();
        if (nowNanos < deadlineNanos - 2 * PullHistory.MAX_PAGE_INTERVAL.toNanos()) {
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
                && (nowNanos - lastPageNanos > PullHistory.MAX_PAGE_INTERVAL.toNanos()
                        || stalls.getMaxStallNanos() > TIMEOUT.toNanos()
                        || nowNanos - deadlineNanos > computeExtensionNanos());
    }

    private long computeExtensionNanos() {
        long passNanos = computePassNanos();
        int peerCount = cluster.getNodes().size() - 1;
        return passNanos + Math.min(pulls.getNeededPullNanos(), passNanos * peerCount * MAX_PASS_COUNT_PER_PEER);
    }

    /** Returns one disk access per page of the largest node's data. */
    private long computePassNanos() {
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
