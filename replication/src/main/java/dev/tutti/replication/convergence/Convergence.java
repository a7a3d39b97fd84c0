package dev.tutti.replication.convergence;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.convergence.recovery.ReplicaEligibility;
import dev.tutti.replication.transfer.TransferSource;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One shard's anti-entropy state, as the request path sees it. Confined to the shard's event loop, on which all futures
 * complete. Methods that take a range run in constant time without allocating. HLC times are in microseconds.
 */
public interface Convergence {
    /** The watermark of a range about which nothing is known. It is below every HLC time. */
    long NO_WATERMARK = 0;

    /** Starts rounds. The future completes once the disk has been checked against the reachable observers. */
    CompletableFuture<Void> start();

    /** Starts no further work, and persists nothing more. Call it before storage is closed. */
    void stop();

    /**
     * Completes once every range answers reads, or else after the few seconds in which reachable peers confirm a
     * restarted replica without a backlog. A node waits for this before it opens its client port.
     */
    CompletableFuture<Void> waitUntilReadable();

    /** Applies the shard's current metadata. Call it in the task that publishes the metadata to the request path. */
    void onMetadataChanged();

    /** Returns the HLC time at or below which the replica must refuse live writes and hints. It never decreases. */
    long getClosedTimestamp();

    /** Returns the timestamp at or below which writes must be refused, since an earlier grace period purged it. */
    long getTimestampFloor(int tableId);

    /**
     * Records a live write or hint, in the task that checked it against {@link #getClosedTimestamp} and handed it to
     * storage. Recording a write twice, or on only some replicas, is safe: it costs a scan.
     *
     * @param hash the same on every replica that admits the write
     */
    void recordAdmittedWrite(int keyspaceId, int range, long hlcTime, long hash);

    /** Records that an admitted write did not become durable, in the task that learns of the failure. */
    void recordLostWrite(int keyspaceId, int range, long hlcTime);

    ReplicaEligibility getEligibility();

    /** Call this before serving a request from address. A node that is reachable must check a restarted disk first. */
    void recordContact(String address);

    /**
     * Completes at once unless the range is new in a move and has yet to hear from a current replica, which usually
     * takes one round trip and is awaited for a few ticks at most. A request that was not ready is worth checking again
     * then.
     */
    CompletableFuture<Void> waitUntilBootstrapStarts(int keyspaceId, int range);

    /**
     * Returns an HLC time such that every replica of the range has every atom at or below it, or one that supersedes
     * it; {@link #NO_WATERMARK} if this shard does not replicate the range.
     */
    long getRangeWatermark(int keyspaceId, int range);

    /** Returns a random number that changes whenever this shard starts or begins a rebuild, and so may have lost atoms. */
    long getIncarnation();

    /** Returns the least watermark of the ranges, or nothing unless all of them are {@link ReadReadiness#READY}. */
    OptionalLong findWatermarkIfReady(int keyspaceId, BitSet ranges);

    /**
     * Makes target pull a partition from source. When the future succeeds, target durably has every atom of the
     * partition that source exposed when this method was called, applied atomically. Either endpoint may be this one.
     * The future fails after a timeout at the latest.
     *
     * @return the nanoseconds since source last started or began a rebuild; it may have lost what it exposed before
     */
    CompletableFuture<Long> repairPartition(Endpoint target, Endpoint source, int keyspaceId, PartitionKey key);

    /**
     * Runs rounds at once. The future completes when the watermark of every range of this shard has passed the time of
     * the call, and fails if a replica is unreachable.
     *
     * @param isFull whether to also audit all data, whatever the watermarks say
     */
    CompletableFuture<Void> repairNow(boolean isFull);

    /**
     * Completes once this replica has every write to the ranges that was acknowledged at QUORUM before the call. Unlike
     * {@link #repairNow}, it needs only a majority of the replicas. It fails after a timeout.
     */
    CompletableFuture<Void> waitUntilMajorityIsPulled(int keyspaceId, BitSet ranges);

    /**
     * Returns this replica, and the fewest other current ones with which it intersects every majority. The result is empty
     * unless this shard and another hold the range. It allocates.
     */
    List<SyncedReplica> selectReadQuorum(int keyspaceId, int range);

    boolean passesImportCheck(int keyspaceId, int range, SyncedReplica.ImportCheck check);

    /** Has the range pulled soon from source, if that is another replica, even if their totals are equal. */
    void requestPull(int keyspaceId, int range, Endpoint source);

    TransferSource getTransferSource();

    List<UnreadyReplica> listUnreadyReplicas();

    /** The operator's override: lets the overridable replicas that satisfy isPermitted answer, and returns them. */
    List<UnreadyReplica> overrideReadReadiness(Predicate<UnreadyReplica> isPermitted);

    ConvergenceStatus getStatus();
}
