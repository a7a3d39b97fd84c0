package dev.tutti.replication;

import dev.tutti.cluster.MetadataView;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.replication.replica.Fence;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One shard's view of the metadata. Every part of the shard moves to a new epoch in the same task, before any request
 * is judged by it. Confined to the shard's event loop.
 */
public final class ShardMetadata implements Supplier<ClusterMetadata> {
    private record FenceWaiter(long epoch, CompletableFuture<Boolean> result) {}

    private final EventLoop loop;
    private final MetadataView cluster;
    private final List<Runnable> listeners = new ArrayList<>();
    private final List<Runnable> fenceListeners = new ArrayList<>();
    private final Set<FenceWaiter> fenceWaiters = new LinkedHashSet<>();
    private ClusterMetadata current;
    private long rolesEpoch;

    /**
     * The latest decided epoch that plans and routes as current does. A coordinator needs only to know it, so a snapshot's
     * retention does not stop the requests of a node that cannot store that epoch.
     */
    private long fenceEpoch;

    public ShardMetadata(EventLoop loop, MetadataView cluster) {
        this.loop = loop;
        this.cluster = cluster;
        cluster.addMetadataListener(_ -> loop.execute(this::refresh));
        cluster.addEquivalentEpochListener(() -> loop.execute(this::refreshFenceEpoch));
        current = cluster.getMetadata();
        rolesEpoch = current.getEpoch();
        fenceEpoch = cluster.getDecidedEpoch().getEquivalentEpoch(current);
    }

    /** Returns the applied epoch, which changes only in {@link #refresh}. */
    @Override
    public ClusterMetadata get() {
        return current;
    }

    /** Applies the node's latest epoch, so that this shard is not behind the one that routed a request to it. */
    public ClusterMetadata refresh() {
        ClusterMetadata latest = cluster.getMetadata();
        if (latest.getEpoch() > current.getEpoch()) {
            rolesEpoch = latest.getRoles().equals(current.getRoles()) ? rolesEpoch : latest.getEpoch();
            current = latest;
            setFenceEpoch(cluster.getDecidedEpoch().getEquivalentEpoch(current));
            loop.runNamed("adopt epoch", () -> listeners.forEach(Runnable::run));
        }
        return current;
    }

    private void refreshFenceEpoch() {
        long equivalentEpoch = cluster.getDecidedEpoch().getEquivalentEpoch(refresh());
        if (equivalentEpoch > fenceEpoch) {
            setFenceEpoch(equivalentEpoch);
        }
        fenceWaiters.stream()
                .filter(waiter -> waiter.epoch() <= fenceEpoch)
                .toList()
                .forEach(waiter -> waiter.result().complete(true));
    }

    private void setFenceEpoch(long epoch) {
        fenceEpoch = epoch;
        fenceListeners.forEach(Runnable::run);
    }

    /** Returns the epoch of {@link #createFence}, which is at least the applied one. */
    public long getFenceEpoch() {
        return fenceEpoch;
    }

    /** Returns an epoch since which the roles are unchanged. It is at least the epoch at which the shard started. */
    public long getRolesEpoch() {
        return rolesEpoch;
    }

    /** Returns the fence of a request that this shard routes now to the given replicas. */
    public Fence createFence(ReplicaSet replicas) {
        return new Fence(fenceEpoch, replicas.version(), getDefinitionEpoch());
    }

    /** Returns an epoch since which the schema and the roles are unchanged. */
    public long getDefinitionEpoch() {
        return Math.max(current.getCheckpoint().schema().modificationEpoch(), rolesEpoch);
    }

    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Adds a listener for each applied epoch and each change of {@link #getFenceEpoch}. It precedes all other listeners. */
    public void addFenceListener(Runnable listener) {
        fenceListeners.add(listener);
    }

    /** Like {@link #fetchEpoch} for {@link #getFenceEpoch}, which may reach epoch without the disk. */
    public CompletableFuture<Boolean> fetchFenceEpoch(long epoch, String sourceAddress) {
        if (fenceEpoch >= epoch) {
            return CompletableFuture.supplyAsync(() -> true, loop);
        }
        var waiter = new FenceWaiter(epoch, new CompletableFuture<>());
        fenceWaiters.add(waiter);
        loop.requireSuccess(fetchEpoch(epoch, sourceAddress).thenAccept(waiter.result()::complete));
        return waiter.result().whenComplete((_, _) -> fenceWaiters.remove(waiter));
    }

    /** Completes on the shard's loop with whether the epoch, which the node at sourceAddress has, was applied. */
    public CompletableFuture<Boolean> fetchEpoch(long epoch, String sourceAddress) {
        return cluster.fetchEpoch(epoch, sourceAddress)
                .handleAsync((_, _) -> refresh().getEpoch() >= epoch, loop);
    }
}
