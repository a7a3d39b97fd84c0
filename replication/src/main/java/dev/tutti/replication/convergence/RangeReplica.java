package dev.tutti.replication.convergence;

import static dev.tutti.replication.convergence.Convergence.NO_WATERMARK;

import dev.tutti.cluster.metadata.ReplicaSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * This shard's copy of one range of one keyspace: its progress and what it may be used for. Confined to the shard's
 * event loop.
 *
 * <p>A copy that is not whole goes through the {@link Step}s in order. Damage or a rollback sends any copy back to
 * {@link Step#DISCARD} in {@link Phase#REBUILDING}.
 */
final class RangeReplica {
    enum Phase {
        WHOLE,
        /** New in a move. It votes, because joint quorums do not rely on it. */
        FILLING,
        /** Has lost data. It does not vote. */
        REBUILDING
    }

    enum Step {
        /** Waits to drop the atoms that could undo a purge. */
        DISCARD,
        /** Waits for everything that a whole replica has. */
        SNAPSHOT,
        /** Takes part in rounds. */
        ROUNDS
    }

    static final long NO_DISCARD_BOUND = -1;

    final KeyspaceReplicas keyspace;
    final int range;
    final long admissionEpoch;
    ReplicaSet replicaSet;
    List<Link> links = List.of();

    Phase phase = Phase.WHOLE;
    Step step = Step.ROUNDS;
    /** Whether the peers have never pulled from this member, so that its discard must reach up to their seal. */
    boolean isNewMember;

    long discardBound = NO_DISCARD_BOUND;
    /** In {@link Step#DISCARD}: whether storage may hold anything for the range. */
    boolean mayHoldAtoms;

    /** This copy has every atom that any replica admitted at or below this stamp, or one that supersedes it. */
    long completeStamp = NO_WATERMARK;

    /** The minimum of all replicas' durable completeStamp. */
    long watermark = NO_WATERMARK;

    long durableCompleteStamp = NO_WATERMARK;
    /** Set it through {@link #raiseDurableWatermark}. */
    long durableWatermark = NO_WATERMARK;
    /** Purging waits until the watermark has passed this stamp; see {@link PurgeRules}. */
    long purgeFenceStamp = NO_WATERMARK;

    /** How far peers have confirmed that the copy has what it acknowledged before suspicionNanos. */
    ReadReadiness confirmation = ReadReadiness.NOT_READY;

    long suspicionNanos;
    String rebuildCause = "";
    int rebuildCount;

    /** Added to the write totals. A new value makes every peer pull. */
    long totalSalt;

    /** The copy may have lost writes that the totals count up to this stamp; see {@link #distrustTotals}. */
    private long minTrustedTotalStamp;

    /** What requests wait for in {@link Step#DISCARD}; null while none does. */
    @Nullable
    CompletableFuture<Void> discardEnd;

    /** Whether a pull or a discard is running. */
    boolean isBusy;

    final RunningImports imports;

    /** The watermark at the start of each running transfer into this copy, oldest first. */
    final LongArrayList pinnedWatermarks = new LongArrayList(2, LongArrayList.DEFAULT_NULL_VALUE);

    RangeReplica(KeyspaceReplicas keyspace, int range, ReplicaSet replicaSet, long admissionEpoch) {
        this.keyspace = keyspace;
        this.range = range;
        this.replicaSet = replicaSet;
        this.admissionEpoch = admissionEpoch;
        imports = keyspace.getImports(range);
        // The writes of an earlier membership may have been discarded.
        distrustTotals();
    }

    /** Returns the key by which peers name the range, which ascends with keyspace and range. */
    long getId() {
        return createId(keyspace.keyspaceId, range);
    }

    static long createId(int keyspaceId, int range) {
        return ((long) keyspaceId << Integer.SIZE) | range;
    }

    /** Forgets all pairwise progress, so that the next round in either direction scans from completeStamp. */
    void resetLinks(List<Peer> peers, RandomGenerator random) {
        links = new ArrayList<>(peers.size());
        peers.forEach(peer -> links.add(new Link(this, peer, random.nextLong())));

        imports.markAllStale();
        totalSalt = random.nextLong();
    }

    /**
     * Lets rounds advance a copy that has never held data without a first pull. Its totals then equal a peer's only if
     * that one has also counted every write since the keyspace was created.
     */
    void markEmptySinceCreation() {
        totalSalt = 0;
        links.forEach(link -> link.hasTotalOffset = true);
    }

    /** Makes every peer scan this copy again, from its own completeStamp. */
    void invalidatePeerProgress(RandomGenerator random) {
        totalSalt = random.nextLong();
        links.forEach(link -> link.importToken = random.nextLong());
    }

    /**
     * Records that the writes admitted so far may be lost, although the totals count them. A peer that admits one of
     * them after a pull would have equal totals, so only pulls can advance a link past their stamps.
     */
    void distrustTotals() {
        minTrustedTotalStamp = keyspace.sums.getLastWriteStamp(keyspace.getSlot(range));
    }

    /** Returns whether a pull up to stamp lets rounds advance its link from there by comparing totals. */
    boolean canCompareTotalsFrom(long stamp) {
        return stamp >= minTrustedTotalStamp && keyspace.sums.hasTotalAt(stamp);
    }

    /** Stops voting and starts over from a snapshot. The caller must reset the links. */
    void startRebuild(String cause, long nowNanos) {
        phase = Phase.REBUILDING;
        step = Step.DISCARD;
        rebuildCause = cause;
        rebuildCount++;
        discardBound = NO_DISCARD_BOUND;
        mayHoldAtoms = true;
        completeStamp = NO_WATERMARK;
        durableCompleteStamp = NO_WATERMARK;
        confirmation = ReadReadiness.NOT_READY;
        suspicionNanos = nowNanos;
        distrustTotals();
        keyspace.cacheSettled(this);
    }

    void raiseDurableWatermark(long stamp) {
        durableWatermark = Math.max(durableWatermark, stamp);
        keyspace.cacheDurableWatermark(this);
    }

    void releaseDiscardWaiters() {
        CompletableFuture<Void> released = discardEnd;
        discardEnd = null;
        if (released != null) {
            released.complete(null);
        }
    }

    ReadReadiness getReadReadiness() {
        return switch (phase) {
            case WHOLE -> confirmation;
            case FILLING -> mayDiscardStoredAtoms() ? ReadReadiness.NOT_READY : ReadReadiness.READY;
            case REBUILDING -> ReadReadiness.NOT_READY;
        };
    }

    boolean isSettled() {
        return phase == Phase.WHOLE && confirmation == ReadReadiness.READY;
    }

    /** Returns whether the replica waits for anything that rounds alone cannot do. */
    boolean hasPendingWork() {
        for (int index = 0; index < links.size(); index++) {
            if (!links.get(index).hasTotalOffset) {
                return true;
            }
        }
        return !isSettled();
    }

    int getSourceFlags() {
        if (step == Step.DISCARD || imports.hasStale()) {
            return 0;
        }
        int flags = SourceFlags.PULLABLE;
        if (phase != Phase.REBUILDING && (confirmation == ReadReadiness.READY || isCheckedByAllWitnesses())) {
            flags |= SourceFlags.INTACT;
        }
        if (phase == Phase.WHOLE) {
            flags |= SourceFlags.WHOLE;
            flags |= confirmation == ReadReadiness.NOT_READY ? 0 : SourceFlags.READABLE;
            flags |= confirmation == ReadReadiness.READY ? SourceFlags.CONFIRMED : 0;
        }
        return flags;
    }

    /**
     * Returns the highest watermark at which a source still has every tombstone that this copy needs. A peer's
     * watermark can exceed it only if this copy has lost data.
     */
    long getMaxSourceWatermark() {
        return step == Step.ROUNDS ? completeStamp : discardBound;
    }

    long getTotal(long stamp) {
        return totalSalt + keyspace.sums.getTotal(keyspace.getSlot(range), stamp);
    }

    /** Raises completeStamp and the watermark as far as the links allow. */
    void advanceWatermarks(long durableSeal) {
        if (step != Step.ROUNDS) {
            return;
        }
        long minSyncedStamp = durableSeal;
        long minCompleteStamp = durableCompleteStamp;
        for (Link link : links) {
            // A peer that lost an atom may have passed it to a third replica, and must get it back before it counts.
            boolean isIntact = SourceFlags.has(link.syncedFlags, SourceFlags.INTACT);
            minSyncedStamp = Math.min(minSyncedStamp, isIntact ? link.syncedStamp : NO_WATERMARK);
            minCompleteStamp = Math.min(minCompleteStamp, link.reportedCompleteStamp);
        }
        completeStamp = Math.max(completeStamp, minSyncedStamp);
        watermark = Math.max(watermark, minCompleteStamp);
    }

    int countReachablePeers() {
        int count = 0;
        for (Link link : links) {
            count += link.peer.isReachable ? 1 : 0;
        }
        return count;
    }

    /** Returns whether every link is further behind than stamp, as when this replica was the one away. */
    boolean lagsBehindAllPeers(long stamp) {
        for (Link link : links) {
            if (link.getProgressStamp() >= stamp) {
                return false;
            }
        }
        return !links.isEmpty();
    }

    /** A read must not see such atoms: its read repair could find them gone, and report success without them. */
    private boolean mayDiscardStoredAtoms() {
        return step == Step.DISCARD && mayHoldAtoms;
    }

    private boolean isCheckedByAllWitnesses() {
        for (Link link : links) {
            if (!link.peer.hasCheckedDisk && !link.peer.isDeclaredDead) {
                return false;
            }
        }
        return true;
    }
}
