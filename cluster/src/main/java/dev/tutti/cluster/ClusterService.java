package dev.tutti.cluster;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ChangeIntent;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.time.TimeService;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A member's services, and the operations that change its membership or the metadata. Thread-safe. Futures complete on
 * the control loop, so callers on other loops must hop back.
 */
public interface ClusterService extends MetadataView {
    Liveness getLiveness();

    TimeService getTimeService();

    StartKind getStartKind();

    /** Returns whether this process created the disk's identity. Any other disk may be an old copy. */
    boolean isNewDisk();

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

    /**
     * Like {@link #propose}, but a change that invalidates writes follows a {@link ChangeIntent}.
     *
     * @param requiresAllMembers whether the change fails as UNAVAILABLE if a member is silent about the intent
     * @param sendNanos the monotonic time by which the client had sent the statement. The change fails as UNAVAILABLE if
     *     it may invalidate a write that began 2 probe intervals or more after the statement was sent.
     * @param planned the metadata at the statement's arrival. If the same truncation or drop is decided after it, or is
     *     pending in it without a later write, that may be a speculative execution whose success ends the client's wait. The 2
     *     probe intervals then do not apply.
     */
    CompletableFuture<ClusterMetadata> proposeWithIntent(
            SchemaChange change,
            Consumer<ClusterMetadata> precondition,
            boolean requiresAllMembers,
            long sendNanos,
            ClusterMetadata planned);

    /**
     * Rejects change as UNSAFE if it would undo a change of the schema or roles that was made 2 probe intervals or more after
     * the monotonic time sendNanos. Call it only in the precondition of a proposal, with that precondition's argument.
     */
    void requireNoLaterChange(MetadataChange change, ClusterMetadata latest, long sendNanos);

    /**
     * Records that this node coordinates a write that arrived at a monotonic time. Call it before reading the intents of
     * {@link #getMetadata}, so that either the write sees an intent or the intent's owner sees the write.
     */
    void recordWrite(int tableId, long arrivalNanos);

    /** Completes with true once {@link #getMetadata} has none of intents, or with false after 3 probe intervals. */
    CompletableFuture<Boolean> waitUntilIntentsEnd(List<ChangeIntent> intents);

    /**
     * Completes once every majority of each of replicaGroups has a node that holds the epoch durably, or once {@link
     * #waitUntilMembersApplyEpoch} would succeed, with the addresses of the unresponsive members. Fails with {@link
     * ChangeFailedException}, as OUTCOME_UNKNOWN.
     */
    CompletableFuture<List<String>> waitUntilQuorumsApplyEpoch(List<List<Integer>> replicaGroups, long epoch);

    /**
     * Completes with an empty list once no member is unresponsive, and all but at most one hold the epoch
     * durably. Completes with the addresses of the unresponsive members as soon as one is
     * known to be down, or after 10 probe intervals. Otherwise fails with {@link ChangeFailedException}.
     */
    CompletableFuture<List<String>> waitUntilMembersApplyEpoch(long epoch);

    /**
     * Asks every member that is not declared dead. It is unresponsive unless it answers that it holds the epoch
     * durably, or refuses statements while it has an older schema or older roles. Completes within a few seconds, with
     * the addresses of unresponsive members; that list may be partial, but is empty only if there is none.
     */
    CompletableFuture<List<String>> findUnresponsiveMembers(long epoch);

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
    CompletableFuture<ClusterMetadata> recoverMetadata();

    /**
     * Completes when the node must stop serving: normally once it has been decommissioned, and with {@link
     * MembershipException} if it was removed or replaced, or has founded a second cluster by mistake.
     */
    CompletableFuture<Void> getTermination();
}
