package dev.tutti.simulator.cluster;

import dev.tutti.replication.convergence.ConvergenceStatus;
import java.time.Duration;

/**
 * The limit of a step of recovery that waits for pulls. It is fixed when the step begins: TIMEOUT, or the time that
 * {@link BacklogEstimator} gives for the backlog if that is longer. A longer limit is only for transfers, so a step also
 * fails once it has spent TIMEOUT, in total, without any.
 */
final class ProgressDeadline {
    static final Duration TIMEOUT = Duration.ofMinutes(3);

    private final SimulatedCluster cluster;
    private final long deadlineNanos;
    private final boolean exceedsTimeout;
    private long sampleNanos;
    private long transferredBytes;
    private long idleNanos;

    ProgressDeadline(SimulatedCluster cluster) {
        this.cluster = cluster;
        long pullNanos = BacklogEstimator.estimatePullNanos(cluster);
        sampleNanos = cluster.getSimulation().getNowNanos();
        deadlineNanos = sampleNanos + Math.max(TIMEOUT.toNanos(), pullNanos);
        exceedsTimeout = pullNanos > TIMEOUT.toNanos();
        transferredBytes = countTransferredBytes();
    }

    /** Call this at every poll. */
    boolean hasPassed() {
        long nowNanos = cluster.getSimulation().getNowNanos();
        if (exceedsTimeout) {
            long byteCount = countTransferredBytes();
            idleNanos += byteCount == transferredBytes ? nowNanos - sampleNanos : 0;
            transferredBytes = byteCount;
            sampleNanos = nowNanos;
        }
        return nowNanos > deadlineNanos || idleNanos > TIMEOUT.toNanos();
    }

    /** Omits sentDigestBytes, which every round raises, even in a stall. */
    private long countTransferredBytes() {
        long byteCount = 0;
        for (SimulatedNode node : cluster.listNodes(SimulatedNode::isServing)) {
            for (int shard = 0; shard < node.getShardCount(); shard++) {
                ConvergenceStatus.Counters counters = node.getDataNode()
                        .getShard(shard)
                        .convergence()
                        .getStatus()
                        .counters();
                byteCount += counters.scannedBytes() + counters.sentRowBytes();
            }
        }
        return byteCount;
    }
}
