package dev.tutti.server.admin;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.OverrideReport;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.DiskOverride;
import dev.tutti.server.api.AdminEndpoint.FoundingResult;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.ProcessState;
import dev.tutti.server.monitoring.NodeMonitor;
import java.util.concurrent.CompletableFuture;

/** The node that the admin port serves. Thread-safe. */
public interface AdminTarget {
    ProcessState getState();

    /** @throws dev.tutti.server.api.AdminException if the node has not joined its cluster yet */
    DataNode getDataNode();

    /** @throws dev.tutti.server.api.AdminException if the node has not joined its cluster yet */
    NodeMonitor getMonitor();

    /**
     * Also succeeds while the start waits for an epoch, which a lost acceptor can block until it is removed or the metadata is recovered.
     *
     * @throws dev.tutti.server.api.AdminException at any other time before the node has joined its cluster
     */
    ClusterService getClusterForRemoval();

    /** Succeeds whenever {@link #getClusterForRemoval} does. */
    CompletableFuture<ClusterStatus> getClusterStatus();

    /** A node that waits to record its address only gets to vote. */
    CompletableFuture<OverrideReport> trustDisk(DiskOverride.Mode mode);

    /** See {@link dev.tutti.cluster.admission.SeedClient#requestFounding}. A member changes nothing. */
    CompletableFuture<FoundingResult> foundCluster();

    /** Turns clients away, and blocks until their requests are answered. */
    void drain();
}
