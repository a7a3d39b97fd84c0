package dev.tutti.replication;

import dev.tutti.cluster.MetadataView;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.replication.replica.Fence;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's view of the metadata. Every part of the shard moves to a new epoch in the same task, before any request
 * is judged by it. Confined to the shard's event loop.
 */
public final class ShardMetadata implements Supplier<ClusterMetadata> {
    private final EventLoop loop;
    private final MetadataView cluster;
    private final @Nullable ShardMetadata durable;
    private final List<Runnable> listeners = new ArrayList<>();
    private ClusterMetadata current;
    private long rolesEpoch;

    public ShardMetadata(EventLoop loop, MetadataView cluster) {
        this(loop, cluster, null);
    }

    /** @param durable if cluster is the planning view, the metadata of the shard's replica, which moves to a durable epoch in the same task */
    ShardMetadata(EventLoop loop, MetadataView cluster, @Nullable ShardMetadata durable) {
        this.loop = loop;
        this.cluster = cluster;
        this.durable = durable;
        cluster.addMetadataListener(_ -> loop.execute(this::refresh));
        current = cluster.getMetadata();
        rolesEpoch = current.getEpoch();
        if (durable != null) {
            durable.addListener(this::refresh);
        }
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
            if (durable != null) {
                durable.refresh();
            }
            loop.runNamed("adopt epoch", () -> listeners.forEach(Runnable::run));
        }
        return current;
    }

    /** Returns whether the node has stored the applied epoch. */
    public boolean isDurable() {
        return durable == null || durable.refresh().getEpoch() >= current.getEpoch();
    }

    /** Returns an epoch since which the roles are unchanged. It is at least the epoch at which the shard started. */
    public long getRolesEpoch() {
        return rolesEpoch;
    }

    /** Returns the fence of a request that this shard routes now to the given replicas. */
    public Fence createFence(ReplicaSet replicas) {
        return new Fence(current.getEpoch(), replicas.version(), getDefinitionEpoch());
    }

    /** Returns an epoch since which the schema and the roles are unchanged. */
    public long getDefinitionEpoch() {
        return Math.max(current.getCheckpoint().schema().modificationEpoch(), rolesEpoch);
    }

    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Adds a listener that precedes the others, which may use what it invalidates. */
    public void addFirstListener(Runnable listener) {
        listeners.addFirst(listener);
    }

    /** Completes on the shard's loop with whether the epoch, which the node at sourceAddress has, was applied. */
    public CompletableFuture<Boolean> fetchEpoch(long epoch, String sourceAddress) {
        return cluster.fetchEpoch(epoch, sourceAddress)
                .handleAsync((_, _) -> refresh().getEpoch() >= epoch, loop);
    }
}
