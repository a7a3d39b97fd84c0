package dev.tutti.replication.convergence.recovery;

import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.cluster.marker.DiskMarkerVoter;
import dev.tutti.core.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Shares the evidence about a node's disk among its shards: none serves before all have consulted the marker and their
 * observed log positions, and a rollback that one finds rebuilds them all. Thread-safe; futures complete on any loop.
 */
public final class NodeDisk {
    enum MarkerVerdict {
        /** The marker names the disk's last start, and the disk has reached all its positions. */
        INTACT,
        ROLLED_BACK,
        UNKNOWN
    }

    /** Completes once every shard has arrived. */
    private static final class Barrier {
        private final CompletableFuture<Void> completion = new CompletableFuture<>();
        private final AtomicInteger remainingCount;

        Barrier(int shardCount) {
            remainingCount = new AtomicInteger(shardCount);
        }

        void arrive() {
            if (remainingCount.decrementAndGet() == 0) {
                completion.complete(null);
            }
        }
    }

    private final DiskMarker marker;
    private final long fileIdentity;
    private final DiskMarkerChecks markerChecks;
    private final DiskMarkerVoter voter;
    private final boolean trustsTimedProofs;
    private final List<RollbackDetector> shards = new CopyOnWriteArrayList<>();
    private final Barrier registrations;
    private final Barrier recordedStarts;
    private final Barrier offeredObservations;
    private final Barrier firstContacts;
    private final CompletableFuture<MarkerVerdict> verdict;
    private final CompletableFuture<Void> markerReset;
    private volatile boolean hasUnmarkedShard;

    /**
     * @param fileIdentity that of the node's identity file
     * @param trustsTimedProofs see {@link dev.tutti.cluster.ClusterSettings#trustsTimedDiskProofs}
     */
    public NodeDisk(
            DiskMarker marker,
            long fileIdentity,
            DiskMarkerChecks markerChecks,
            DiskMarkerVoter voter,
            boolean trustsTimedProofs) {
        this.marker = marker;
        this.fileIdentity = fileIdentity;
        this.markerChecks = markerChecks;
        this.voter = voter;
        this.trustsTimedProofs = trustsTimedProofs;
        int shardCount = markerChecks.getShardCount();
        registrations = new Barrier(shardCount);
        recordedStarts = new Barrier(shardCount);
        offeredObservations = new Barrier(shardCount);
        firstContacts = new Barrier(shardCount);
        verdict = registrations.completion.thenApply(_ -> judgeMarker());
        markerReset = recordedStarts.completion.thenRun(marker::clearRollback);
    }

    /** Fails the shards that wait for one that could not start. */
    public void abortStart(Throwable failure) {
        List.of(registrations, recordedStarts, offeredObservations, firstContacts)
                .forEach(barrier -> barrier.completion.completeExceptionally(failure));
    }

    DiskMarker getMarker() {
        return marker;
    }

    public int getShardCount() {
        return markerChecks.getShardCount();
    }

    public DiskMarkerChecks getMarkerChecks() {
        return markerChecks;
    }

    boolean trustsTimedProofs() {
        return trustsTimedProofs;
    }

    long getFileIdentity() {
        return fileIdentity;
    }

    /** Call this once the marker tracks the shard's positions. isMarked is whether it names the shard's last start. */
    CompletableFuture<MarkerVerdict> registerShard(RollbackDetector shard, boolean isMarked) {
        shards.add(shard);
        if (!isMarked) {
            hasUnmarkedShard = true;
        }
        registrations.arrive();
        return verdict;
    }

    /** Call this once the shard has durably recorded its start and the marker's verdict. */
    CompletableFuture<Void> awaitRecordedStarts() {
        recordedStarts.arrive();
        return markerReset;
    }

    /** Call this once the shard's {@link ObserverChecks#start} has completed. */
    public CompletableFuture<Void> awaitOfferedObservations() {
        offeredObservations.arrive();
        return offeredObservations.completion;
    }

    /** Call this once each of the shard's observers has answered or timed out. */
    public CompletableFuture<Void> awaitFirstContacts() {
        firstContacts.arrive();
        return firstContacts.completion;
    }

    /** Completes once all shards have durably begun to rebuild. The evidence stays valid until then. */
    CompletableFuture<?> recordRollback(String cause, long lostBootNumber) {
        return CompletableFuture.allOf(callShards(shard -> shard.startRebuild(cause)), voter.revokeVotes())
                .thenCompose(_ -> callShards(shard -> shard.restartHistory(lostBootNumber)));
    }

    private CompletableFuture<?> callShards(Function<RollbackDetector, CompletableFuture<Void>> operation) {
        return Futures.collect(shards.stream()
                .map(shard -> Futures.callOn(shard.getLoop(), () -> operation.apply(shard)))
                .toList());
    }

    private MarkerVerdict judgeMarker() {
        if (marker.hasRollback()) {
            return MarkerVerdict.ROLLED_BACK;
        }
        if (hasUnmarkedShard || marker.hasStartedElsewhere()) {
            return MarkerVerdict.UNKNOWN;
        }
        voter.confirmVotes(markerChecks::mayVote);
        return MarkerVerdict.INTACT;
    }
}
