package dev.tutti.replication.convergence.recovery;

import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.replication.convergence.ReadReadiness;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.RebuildMark;
import dev.tutti.replication.convergence.state.ReplicaState;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaState.Step;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.SourceFlags;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what this shard's replica of a range may count for, from its {@link ReplicaState} and the evidence about the
 * disk; see docs/internals/disk-proofs.md. An answer holds for the current task only. For a READY range it costs one bit
 * test. Confined to the shard's event loop.
 */
public record ReplicaEligibility(ReplicaTable table, RollbackDetector rollbacks) {
    /** Returns whether an answer may count toward a read's consistency level, at least as a last resort. */
    public boolean canRead(int keyspaceId, int range) {
        return getReadReadiness(keyspaceId, range) != ReadReadiness.NOT_READY;
    }

    public ReadReadiness getReadReadiness(int keyspaceId, int range) {
        return isReady(keyspaceId, range) ? ReadReadiness.READY : getReadReadiness(table.getReplica(keyspaceId, range));
    }

    public ReadReadiness getReadReadiness(@Nullable RangeReplica replica) {
        if (replica == null || !replica.isInReadableState() || mayHaveLostCutover(replica)) {
            return ReadReadiness.NOT_READY;
        }
        return replica.getState().isProvisional() ? ReadReadiness.PROVISIONAL : ReadReadiness.READY;
    }

    public boolean canRead(RangeReplica replica) {
        return getReadReadiness(replica) != ReadReadiness.NOT_READY;
    }

    /** Returns whether all the ranges are {@link ReadReadiness#READY}. */
    public boolean canReadAll(int keyspaceId, BitSet ranges) {
        KeyspaceReplicas keyspace = table.getKeyspace(keyspaceId);
        return keyspace != null
                && keyspace.excludeReady(ranges).stream()
                        .allMatch(range -> getReadReadiness(keyspaceId, range) == ReadReadiness.READY);
    }

    /**
     * Returns whether a write may be stored, even if its acknowledgement will not count. That is false until a new or
     * rebuilding replica has discarded its old atoms: one of those could supersede a part of the write, and the discard
     * would then leave only the rest. It is also false while the closed timestamp may be that of an old disk.
     */
    public boolean canAdmit(int keyspaceId, int range) {
        if (isReady(keyspaceId, range)) {
            return true;
        }
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return replica != null && !replica.isDiscarding() && replica.hasSafeClosedTimestamp();
    }

    /** Returns whether a request that the replica would refuse should {@link #waitForDiskCheck} first. */
    public boolean isDiskCheckPending(int keyspaceId, int range) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return replica != null
                && replica.getState() == ReplicaState.PROVISIONAL
                && !replica.isInReadableState()
                && rollbacks.getCheckWait().isPending();
    }

    /** Completes once the marker's proof counts again, or after a timeout. Call it only if {@link #isDiskCheckPending}. */
    public CompletableFuture<Void> waitForDiskCheck() {
        return rollbacks.getCheckWait().addWaiter();
    }

    /** See {@link RollbackDetector#isUnconfirmedCopy}. */
    public boolean isUnconfirmedCopy() {
        return rollbacks.isUnconfirmedCopy();
    }

    /** Returns whether an acknowledgement may count toward a write's consistency level. */
    public boolean canAcknowledge(int keyspaceId, int range) {
        if (isReady(keyspaceId, range)) {
            return true;
        }
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return replica != null
                && (replica.getPhase() != Phase.REBUILDING || replica.getState().isProvisional())
                && !(replica.getPhase() == Phase.WHOLE && rollbacks.isUnconfirmedCopy())
                && (replica.isDiscarding() ? !rollbacks.mayHaveLostEpoch() : replica.hasSafeClosedTimestamp());
    }

    /** Returns whether the replica is a full member of quorums: it is neither excluded nor a learner, and both its answers and its
     * acknowledgements count.
     */
    public boolean canVote(int keyspaceId, int range) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return replica != null
                && !isExcluded(replica)
                && !isLearner(replica)
                && canRead(keyspaceId, range)
                && canAcknowledge(keyspaceId, range);
    }

    /** A learner answers like any bootstrapping replica, for the coordinators at the version that promotes it. */
    boolean isLearner(RangeReplica replica) {
        return replica.getReplicaSet().isLearner(table.getNodeId());
    }

    private boolean isExcluded(RangeReplica replica) {
        return replica.getReplicaSet().isExcluded(table.getNodeId());
    }

    /**
     * Returns whether a request must be refused because its coordinator may count an excluded member. Every request whose
     * answer counts toward a majority needs this check, in the task that admits its write or captures its read.
     */
    public boolean refusesCoordinator(ReplicaSet replicas, long coordinatorEpoch) {
        return table.getExclusions().refusesCoordinator(replicas, coordinatorEpoch);
    }

    /**
     * Returns whether an unconfirmed replica may answer a read at ONE: it has pulled a peer, and at most one of their disks is
     * old. It counts toward no larger quorum, and covers nobody.
     */
    public boolean canReadAlone(int keyspaceId, int range) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return replica != null && replica.isReadableAlone() && !mayBeInObsoleteReplicaSet(replica);
    }

    /**
     * Returns whether an unconfirmed replica may answer a read that all members but the learners answer. That read sees what the replica would
     * pull to confirm its disk. Each peer has checked the disk and the watermark, so it has no atom that they have purged. Its
     * acknowledgements count, so it also counts as a holder of the result.
     */
    public boolean canReadWithAllPeers(@Nullable RangeReplica replica) {
        return replica != null
                && replica.getState() == ReplicaState.UNCONFIRMED
                && canAcknowledge(replica.keyspace.keyspaceId, replica.range)
                && !rollbacks.mayHaveLostEpoch()
                && ReadinessRules.holdsForVoters(
                        replica, link -> link.peer.hasRecordedStart() && link.isReportedAs(SourceFlags.PULLABLE));
    }

    public boolean canReadWithAllPeers(int keyspaceId, int range) {
        return canReadWithAllPeers(table.getReplica(keyspaceId, range));
    }

    /** Returns whether the replica may be the source or the target of a read repair. */
    public boolean canJoinReadRepair(RangeReplica replica) {
        return canRead(replica) || canReadWithAllPeers(replica);
    }

    /**
     * Returns whether the replica needs no excluded peer for a proof, once it has pulled the others. The original of a copied
     * directory may still run, so that needs all peers.
     */
    boolean mayRelyOnExclusion(RangeReplica replica) {
        return replica.isCovered()
                && table.getExclusions().isConfirmed(replica)
                && !rollbacks.isUnconfirmedCopy()
                && ReadinessRules.holdsForRequiredPeers(
                        replica, isExcluded(replica), link -> link.peer.hasRecordedStart());
    }

    /**
     * Returns whether the replica needs no learner for a proof, once it has pulled the others: no quorum has relied on one.
     * As for an exclusion, a copied directory needs all peers.
     */
    boolean mayDisregardLearners(RangeReplica replica) {
        return replica.getReplicaSet().hasLearners()
                && !rollbacks.isUnconfirmedCopy()
                && ReadinessRules.holdsForVoters(replica, link -> link.peer.hasRecordedStart());
    }

    /** Returns whether this shard replicates the range, has lost its data, and has yet to get it back. */
    public boolean isRebuilding(int keyspaceId, int range) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return replica != null && replica.getPhase() == Phase.REBUILDING;
    }

    /** Returns whether the replica may lack rows below the range watermark; see {@link RebuildMark#UNMERGED}. */
    public boolean isUnmerged(int keyspaceId, int range) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return replica != null && replica.hasMark(RebuildMark.UNMERGED);
    }

    /** Returns the shard's ranges that {@link #isRebuilding}. It visits no ready replica. */
    public IntStream streamRebuildingRanges(int keyspaceId) {
        KeyspaceReplicas keyspace = table.getKeyspace(keyspaceId);
        return keyspace == null
                ? IntStream.empty()
                : keyspace.streamRanges().filter(range -> !keyspace.isReady(range) && isRebuilding(keyspaceId, range));
    }

    /** Returns the shard's ranges of which definition has this node as a current replica. It visits no replica object. */
    public IntStream streamCurrentRanges(KeyspaceMetadata definition) {
        KeyspaceReplicas keyspace = table.getKeyspace(definition.id());
        return keyspace == null
                ? IntStream.empty()
                : keyspace.streamRanges()
                        .filter(range -> definition.replicaSets().get(range).isCurrent(table.getNodeId()));
    }

    /** Returns the {@link SourceFlags} that peers are told. */
    public int getSourceFlags(RangeReplica replica) {
        Phase phase = replica.getPhase();
        // A learner that has been promoted before may be whole, and still lacks writes that a quorum has acknowledged.
        boolean isLearner = isLearner(replica);
        int flags = (phase == Phase.BOOTSTRAPPING || isLearner || replica.getStep() != Step.ROUNDS
                        ? SourceFlags.NO_SOURCE
                        : 0)
                | (replica.hasOldRows() ? SourceFlags.HAS_OLD_ROWS : 0)
                | (replica.hasMark(RebuildMark.UNMERGED) ? SourceFlags.UNMERGED : 0);
        if (!replica.isPullable()) {
            return flags;
        }
        flags |= SourceFlags.PULLABLE | (replica.isCovered() ? SourceFlags.COVERED : 0);
        if (phase != Phase.REBUILDING
                && (replica.isReady() || replica.getLinks().isCheckedByAllObservers())
                && !mayHaveLostOnlyEpochApplication(replica)) {
            flags |= SourceFlags.INTACT;
        }
        if (phase == Phase.REBUILDING && !isLearner && replica.hasMark(RebuildMark.HAS_QUORUM_WRITES)) {
            flags |= SourceFlags.HAS_QUORUM_WRITES;
            flags |= replica.getState().isProvisional() ? SourceFlags.PROVEN_REBUILD : 0;
        }
        if (phase == Phase.WHOLE && !isLearner) {
            flags |= SourceFlags.WHOLE;
            flags |= canRead(replica) ? SourceFlags.READABLE : 0;
            flags |= replica.isReady() ? SourceFlags.CONFIRMED : 0;
        }
        return flags;
    }

    /**
     * Returns whether a peer's closed timestamp lets the replica admit writes. A whole replica's acknowledgement counts
     * toward a quorum, so that needs every peer that is neither excluded nor a learner, unless timed proofs are trusted. No quorum relies on any other replica
     * alone.
     */
    public boolean mayRelyOnPeerClosedTimestamp(RangeReplica replica) {
        return !table.isAwaitingEpochConfirmation(replica)
                && (replica.getPhase() != Phase.WHOLE
                        || rollbacks.trustsTimedProofs()
                        || replica.getLinks().isStartRecordedByAllPeers()
                        || mayDisregardLearners(replica)
                        || mayRelyOnExclusion(replica));
    }

    /** Returns whether the replica's links may omit a member of a replica set that the disk has lost. */
    public boolean mayBeInObsoleteReplicaSet(RangeReplica replica) {
        return table.isAwaitingEpochConfirmation(replica)
                || mayHaveLostOnlyEpochApplication(replica)
                || mayHaveLostCutover(replica);
    }

    /**
     * Returns whether the replica may have lost an epoch that none of its peers knows: a change of the schema, the roles
     * or the ring waits for only one of two replicas, and for a sole replica. The pair must then neither confirm nor
     * complete each other. With timed proofs a sole replica is trusted, since it has no peer that could attest to it.
     */
    private boolean mayHaveLostOnlyEpochApplication(RangeReplica replica) {
        int replicaCount = replica.getReplicaSet().current().length;
        return !replica.isReady()
                && (replicaCount == 2 || (replicaCount == 1 && !rollbacks.trustsTimedProofs()))
                && rollbacks.mayHaveLostEpoch();
    }

    /**
     * Returns whether the replica's bootstrap may have ended in an epoch that the disk has lost. It may be the only
     * member that the quorums before and after that epoch share, so it must neither answer nor finish the bootstrap
     * again.
     */
    private boolean mayHaveLostCutover(RangeReplica replica) {
        return replica.getPhase() == Phase.BOOTSTRAPPING && rollbacks.mayHaveLostEpoch();
    }

    private boolean isReady(int keyspaceId, int range) {
        KeyspaceReplicas keyspace = table.getKeyspace(keyspaceId);
        return keyspace != null && keyspace.isReady(range);
    }
}
