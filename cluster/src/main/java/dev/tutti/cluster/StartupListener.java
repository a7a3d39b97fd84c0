package dev.tutti.cluster;

import dev.tutti.cluster.admission.SeedClient;

/** Gets the means by which an operator can end the waits of a node's start. Called on the control loop. */
@FunctionalInterface
public interface StartupListener {
    /**
     * The start waits for an epoch that records the node's address or shard count. That epoch may depend on the removal
     * of a lost acceptor or on {@link ClusterMember#trustVotes}, which already work.
     */
    void handleRelocation(ClusterMember member);

    /** The node has no metadata, and waits until a seed admits it or an operator founds the cluster. */
    default void handleSeedWait(SeedClient seedClient) {}
}
