package dev.tutti.replication.convergence;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.storage.StorageEngine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Placeholder without anti-entropy, so that the other modules can be run together. Repairs fail. */
public final class ConvergenceService implements Convergence {
    public ConvergenceService(
            ConvergenceSettings settings,
            EventLoop loop,
            Rpc rpc,
            StorageEngine storage,
            ClusterService cluster,
            Supplier<ClusterMetadata> metadata,
            BackgroundScheduler scheduler) {}

    @Override
    public CompletableFuture<Void> start() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void onMetadataChanged() {}

    @Override
    public long getSeal() {
        return NO_WATERMARK;
    }

    @Override
    public void recordAdmittedWrite(int keyspaceId, int range, long stamp, long hash) {}

    @Override
    public void recordLostWrite(int keyspaceId, int range, long stamp) {}

    @Override
    public boolean canAcknowledgeWrites(int keyspaceId, int range) {
        return true;
    }

    @Override
    public ReadReadiness getReadReadiness(int keyspaceId, int range) {
        return ReadReadiness.READY;
    }

    @Override
    public long getRangeWatermark(int keyspaceId, int range) {
        return NO_WATERMARK;
    }

    @Override
    public CompletableFuture<Void> repairPartition(Endpoint target, Endpoint source, int keyspaceId, PartitionKey key) {
        return repairNow(false);
    }

    @Override
    public CompletableFuture<Void> repairNow(boolean isFull) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("repair is not built yet"));
    }

    @Override
    public int overrideReadReadiness() {
        return 0;
    }

    @Override
    public boolean isCaughtUp() {
        return true;
    }

    @Override
    public ConvergenceStatus getStatus() {
        return new ConvergenceStatus(
                0,
                0,
                0,
                true,
                List.of(),
                List.of(),
                List.of(),
                new ConvergenceStatus.Counters(0, 0, 0, 0, 0, 0, 0, 0, 0, 0));
    }
}
