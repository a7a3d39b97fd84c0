package dev.tutti.cluster;

import dev.tutti.cluster.metadata.ClusterMetadata;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The metadata that this node has, and whether it is recent enough to act on. Thread-safe. Listeners run and futures
 * complete on the control loop, so callers on other loops must hop back.
 */
public interface MetadataView {
    /** Returns the latest epoch that is durable on this node, except in {@link ClusterService#getPlanningView}. */
    ClusterMetadata getMetadata();

    int getLocalNodeId();

    /** Adds a listener for later epochs. They arrive in ascending order, but some may be skipped. */
    void addMetadataListener(Consumer<ClusterMetadata> listener);

    /** Returns whether statements may be planned by {@link #getMetadata} at this monotonic time. One volatile read. */
    boolean hasMetadataLease(long nowNanos);

    /**
     * Returns the start of a stall of this node during which a request that was read at readNanos may have arrived, or else
     * readNanos. Requires that {@link #hasMetadataLease} has held since readNanos.
     */
    long getEarliestArrivalNanos(long readNanos);

    /** Completes with true once {@link #hasMetadataLease} holds, or with false after at most 2.5 probe intervals. */
    CompletableFuture<Boolean> waitForMetadataLease();

    /**
     * Returns the latest epoch for which this node has answered that it refuses statements, or 0 once it has stored that
     * schema and those roles. Its replicas must serve no coordinator with an earlier epoch. One volatile read.
     */
    long getRefusedEpoch();

    /**
     * Returns whether the members that this node sees down are at least half of all and can decide epochs, or this node
     * is the only acceptor of an epoch that may be obsolete.
     */
    boolean isInMinority();

    /**
     * Returns metadata of at least this epoch, asking the node at sourceAddress, which is known to have it. Cheap to
     * call repeatedly. Fails with {@link dev.tutti.core.runtime.RpcException} after a few seconds.
     */
    CompletableFuture<ClusterMetadata> fetchEpoch(long epoch, String sourceAddress);

    /**
     * Returns whether the other acceptors confirm that no epoch after this one was decided before the call. It does not
     * rely on this node's disk. False if too few of them answer, or if epoch is not this node's latest.
     */
    CompletableFuture<Boolean> confirmLatestEpoch(long epoch);
}
