package dev.tutti.cluster;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.schema.SchemaChangeService;
import dev.tutti.cluster.time.TimeService;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A member's services, and the operations that change its membership or the metadata. Thread-safe. Futures complete on
 * the control loop, so callers on other loops must hop back.
 */
public interface ClusterService extends MetadataView {
    /**
     * Returns this service as coordinators use it. Its metadata is decided and has the routes of the durable epoch, but may
     * not be durable yet: if only batch retentions differ, or while the disk hangs. No replica or acceptor may act by it.
     */
    ClusterService getPlanningView();

    Liveness getLiveness();

    TimeService getTimeService();

    StartKind getStartKind();

    /** Returns whether this process created the disk's identity. Any other disk may be an old copy. */
    boolean isNewDisk();

    /** Returns whether this node knows of a use of --accept-data-loss that tutti clear-data-loss has yet to clear. */
    boolean hasAcceptedDataLoss();

    /**
     * Has the change decided. The result, which contains it, comes once every live node has applied it or 1.5 probe
     * intervals have passed, so a schema statement needs no further wait for agreement. Fails with {@link
     * ChangeFailedException}.
     */
    default CompletableFuture<ClusterMetadata> propose(MetadataChange change) {
        return propose(change, _ -> {});
    }

    /** @param precondition sees the epoch that the change would follow; it may throw {@link ChangeFailedException} */
    CompletableFuture<ClusterMetadata> propose(MetadataChange change, Consumer<ClusterMetadata> precondition);

    SchemaChangeService getSchemaChanges();

    /** Like {@link #confirmLatestEpoch}, for a replica that will rely on the epoch's exclusions. */
    CompletableFuture<EpochConfirmation> confirmExclusions(long epoch);

    /** Asks a member for the random id of its current start. Fails with {@link dev.tutti.core.runtime.RpcException}. */
    CompletableFuture<Long> fetchBootId(int nodeId);

    /**
     * Announces this node's status, which is STARTING at first. A new node gets ranges only after it has announced
     * SERVING. Announce DOWN just before a planned stop.
     */
    void setLocalStatus(NodeStatus status);

    CompletableFuture<MembershipStatus> getStatus();

    /**
     * The operator's override for the permanent loss of a majority of acceptors: continues from the latest epoch that
     * a live node holds, with live acceptors. The lost acceptors must never start again with their disks. Fails with
     * {@link ChangeFailedException}.
     */
    CompletableFuture<OverrideReport> recoverMetadata(boolean acceptsDataLoss);

    /**
     * Completes when the node must stop serving: normally once it has been decommissioned, and with {@link
     * MembershipException} if it was removed or replaced, or has founded a second cluster by mistake.
     */
    CompletableFuture<Void> getTermination();
}
