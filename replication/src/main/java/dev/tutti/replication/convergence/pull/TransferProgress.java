package dev.tutti.replication.convergence.pull;

import dev.tutti.replication.convergence.ConvergenceStatus;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.ReplicaTable;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;

/**
 * Estimates per keyspace when a transfer of many ranges ends, from the ranges that it has completed. Confined to the
 * shard's event loop.
 */
public final class TransferProgress {
    /** The remaining count of a keyspace that has no transfer. */
    public static final int NO_TRANSFER = -1;

    /** The first pulls wait for the start and are small, so the rate is measured after them, for at least this long. */
    private static final long MIN_MEASURED_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final class Progress {
        private long firstCompletionNanos;
        private int firstCompletedCount;
        private int remainingCount;
        private int completedCount;
        private long receivedBytes;
        private boolean hasAdvanced;
        private long lastAdvanceNanos;

        Progress(long startNanos) {
            lastAdvanceNanos = startNanos;
        }
    }

    private final Map<Integer, Progress> progressByKeyspaceId = new HashMap<>();

    /**
     * @param continuesElsewhere takes a keyspace's id. While it holds, a finished transfer is still reported, so that the
     *     sum over all shards does not fall
     */
    public void updateProgress(
            ReplicaTable table,
            ToIntFunction<KeyspaceReplicas> remainingCounter,
            IntPredicate continuesElsewhere,
            long nowNanos) {
        progressByKeyspaceId.keySet().removeIf(keyspaceId -> table.getKeyspace(keyspaceId) == null);
        for (KeyspaceReplicas keyspace : table.getKeyspaces()) {
            int remainingCount = remainingCounter.applyAsInt(keyspace);
            boolean isFinished = remainingCount == NO_TRANSFER;
            if (isFinished
                    && !(progressByKeyspaceId.containsKey(keyspace.keyspaceId)
                            && continuesElsewhere.test(keyspace.keyspaceId))) {
                progressByKeyspaceId.remove(keyspace.keyspaceId);
                continue;
            }
            remainingCount = Math.max(0, remainingCount);
            Progress progress = progressByKeyspaceId.computeIfAbsent(keyspace.keyspaceId, _ -> new Progress(nowNanos));
            if (isFinished || progress.hasAdvanced || remainingCount < progress.remainingCount) {
                progress.hasAdvanced = false;
                progress.lastAdvanceNanos = nowNanos;
            }
            progress.completedCount += Math.max(0, progress.remainingCount - remainingCount);
            progress.remainingCount = remainingCount;
            if (progress.firstCompletedCount == 0) {
                progress.firstCompletedCount = progress.completedCount;
                progress.firstCompletionNanos = nowNanos;
            }
        }
    }

    /** @param hasAdvanced whether a pull has done work that need not have brought any bytes */
    void recordActivity(int keyspaceId, long byteCount, boolean hasAdvanced) {
        Progress progress = progressByKeyspaceId.get(keyspaceId);
        if (progress != null) {
            progress.receivedBytes += byteCount;
            progress.hasAdvanced |= hasAdvanced || byteCount > 0;
        }
    }

    public Optional<ConvergenceStatus.Move> describeProgress(int keyspaceId, String keyspaceName, long nowNanos) {
        return Optional.ofNullable(progressByKeyspaceId.get(keyspaceId)).map(progress -> {
            int measuredCount = progress.completedCount - progress.firstCompletedCount;
            long measuredNanos = nowNanos - progress.firstCompletionNanos;
            // After the last range, the time depends on other replicas, which may be down.
            long remainingSeconds =
                    measuredCount == 0 || measuredNanos < MIN_MEASURED_NANOS || progress.remainingCount == 0
                            ? -1
                            : TimeUnit.NANOSECONDS.toSeconds(measuredNanos / measuredCount * progress.remainingCount);
            return new ConvergenceStatus.Move(
                    keyspaceName,
                    progress.completedCount,
                    progress.completedCount + progress.remainingCount,
                    progress.receivedBytes,
                    remainingSeconds,
                    TimeUnit.NANOSECONDS.toSeconds(nowNanos - progress.lastAdvanceNanos));
        });
    }
}
