package dev.tutti.replication.convergence.recovery;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.RingChange.BootstrappedRange;
import dev.tutti.cluster.metadata.BootstrapTask;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.UnreadyReplica;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.RebuildMark;
import dev.tutti.replication.convergence.state.ReplicaState;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaState.Step;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.StateStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Promotes replicas once their links allow it, and reports completed bootstraps to the cluster. Confined to the shard's
 * event loop.
 */
public final class ReadinessTracker {
    private record RebuildEnd(RangeReplica replica, int rebuildCount) {}

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final StateStore store;
    private final RollbackDetector rollbacks;
    private final ReplicaEligibility eligibility;
    private final SoleReplicaVerifier soleReplicas;
    private final int nodeId;

    /** The replicas that were bootstrapped at their last update, since the last report. */
    private final Set<RangeReplica> bootstrappedReplicas = new LinkedHashSet<>();

    private final List<RebuildEnd> unloggedRebuildEnds = new ArrayList<>();

    /** Those whose proof omits an absent peer, until the log has them. */
    private final Set<RebuildEnd> pendingRebuildProofs = new HashSet<>();

    private boolean isReporting;
    private long rebuiltRangeCount;

    public ReadinessTracker(
            ConvergenceContext context, ReplicaTable table, StateStore store, RollbackDetector rollbacks) {
        this.context = context;
        this.table = table;
        this.store = store;
        this.rollbacks = rollbacks;
        eligibility = new ReplicaEligibility(table, rollbacks);
        soleReplicas = new SoleReplicaVerifier(context);
        nodeId = context.cluster().getLocalNodeId();
    }

    public long getRebuiltRangeCount() {
        return rebuiltRangeCount;
    }

    /** Returns whether the cluster waits for the report that the replica is bootstrapped. */
    public boolean needsBootstrap(RangeReplica replica) {
        return replica.getReplicaSet().needsBootstrap(nodeId);
    }

    /** @param lagHlcTime a learner has caught up once it has pulled its sources past this time */
    public void promoteReplicas(List<RangeReplica> candidates, long lagHlcTime) {
        long lastSuspicionNanos = table.getBootNanos();
        long requiredHlcTime = context.closedTimestampClock().getHlcTimeBound(lastSuspicionNanos);
        for (RangeReplica replica : candidates) {
            if (replica.getSuspicionNanos() != lastSuspicionNanos) {
                lastSuspicionNanos = replica.getSuspicionNanos();
                requiredHlcTime = context.closedTimestampClock().getHlcTimeBound(lastSuspicionNanos);
            }
            if (!eligibility.mayBeInObsoleteReplicaSet(replica) && !mayHaveLostEpochOfPeer(replica)) {
                promoteReplica(replica, requiredHlcTime, lagHlcTime);
            }
        }
        soleReplicas.startScanIfNeeded();
        if (!unloggedRebuildEnds.isEmpty()) {
            logRebuildEnds();
        }
    }

    /**
     * Pulling from a peer does not bring back a schema or role change that it knows. Nor does it bring back the enforcement
     * of an exclusion, on which the peer's coverage may rely since before this replica was rolled back.
     */
    private boolean mayHaveLostEpochOfPeer(RangeReplica replica) {
        long epoch = rollbacks.mayHaveLostEpoch() ? context.getMetadata().getEpoch() : Long.MAX_VALUE;
        long enforcedEpoch =
                replica.getPhase() == Phase.REBUILDING ? table.getExclusions().getEnforcedEpoch() : Long.MAX_VALUE;
        return replica.getLinks().stream()
                .anyMatch(link -> link.peer.getReportedEpoch() > epoch || link.peer.getEnforcedEpoch() > enforcedEpoch);
    }

    private void promoteReplica(RangeReplica replica, long requiredHlcTime, long lagHlcTime) {
        boolean needsBootstrap = needsBootstrap(replica);
        if (!replica.isReady() && replica.getPhase() != Phase.BOOTSTRAPPING) {
            if (replica.getLinks().isStartRecordedByAllPeers()
                    && ReadinessRules.isConfirmedByAllPeers(replica, requiredHlcTime)) {
                confirmReplica(replica);
            } else if (replica.getState() == ReplicaState.UNCONFIRMED) {
                markProvisionalIfProven(replica, requiredHlcTime);
            } else if (replica.getState() == ReplicaState.REBUILD_ROUNDS
                    && !replica.isRebuildEnding()
                    && isProvenByCountingPeers(replica, requiredHlcTime)) {
                proveRebuild(replica);
            }
        }
        if (needsBootstrap
                && !isReporting
                && isBootstrapped(replica, requiredHlcTime, lagHlcTime)
                && !soleReplicas.queueScanIfNeeded(replica)) {
            bootstrappedReplicas.add(replica);
        }
    }

    /** The last whole replica may be lost once this one is provisional, so the log must first show that it can replace that. */
    private void proveRebuild(RangeReplica replica) {
        var proof = new RebuildEnd(replica, replica.getRebuildCount());
        if (pendingRebuildProofs.add(proof)) {
            replica.setMark(RebuildMark.HAS_QUORUM_WRITES);
            unloggedRebuildEnds.add(proof);
        }
    }

    private void confirmReplica(RangeReplica replica) {
        if (replica.getPhase() == Phase.WHOLE) {
            replica.markConfirmed(context.getRandom());
        } else if (!replica.isRebuildEnding()) {
            replica.storeRebuildEnd();
            unloggedRebuildEnds.add(new RebuildEnd(replica, replica.getRebuildCount()));
        }
    }

    private void markProvisionalIfProven(RangeReplica replica, long requiredHlcTime) {
        if (rollbacks.isProvenByMarker()) {
            replica.markProvisional(rollbacks::isProvenByMarker);
        } else if (isProvenByCountingPeers(replica, requiredHlcTime)
                || (replica.hasSafeClosedTimestamp()
                        && rollbacks.isProvenByAttesters(
                                diskId -> ReadinessRules.isAttesterPulled(replica, diskId, requiredHlcTime)))) {
            replica.markProvisional(() -> true);
        } else if (!replica.isReadableAlone()
                && !rollbacks.isUnconfirmedCopy()
                && ReadinessRules.hasPulledWholeMajority(replica, nodeId, requiredHlcTime)) {
            replica.markReadableAlone();
        }
    }

    /** Such a proof makes a replica only provisional: a peer that it omits may have imported a row that the replica has lost. */
    private boolean isProvenByCountingPeers(RangeReplica replica, long requiredHlcTime) {
        return isProvenByExclusion(replica, requiredHlcTime)
                || (eligibility.mayDisregardLearners(replica)
                        && replica.hasSafeClosedTimestamp()
                        && ReadinessRules.holdsForVoters(
                                replica, link -> link.getVerifiedHlcTime() >= requiredHlcTime));
    }

    private boolean isProvenByExclusion(RangeReplica replica, long requiredHlcTime) {
        return eligibility.mayRelyOnExclusion(replica)
                && replica.hasSafeClosedTimestamp()
                && ReadinessRules.holdsForRequiredPeers(
                        replica,
                        replica.getReplicaSet().isExcluded(nodeId),
                        link -> link.getVerifiedHlcTime() >= requiredHlcTime);
    }

    /**
     * A rebuilt replica is ready only once the log has that. Another copy may be lost from then on, and if a power loss
     * resumed this rebuild, neither would have a source.
     */
    private void logRebuildEnds() {
        List<RebuildEnd> ends = List.copyOf(unloggedRebuildEnds);
        unloggedRebuildEnds.clear();
        context.requireSuccessUnlessClosed(store.saveReplicas(table).thenRun(() -> ends.forEach(this::finishRebuild)));
    }

    private void finishRebuild(RebuildEnd end) {
        RangeReplica replica = end.replica();
        boolean isProvisional = pendingRebuildProofs.remove(end);
        if (replica.getRebuildCount() != end.rebuildCount() || replica.isRetired()) {
            return;
        }
        if (isProvisional && replica.getState() == ReplicaState.REBUILD_ROUNDS && !replica.isRebuildEnding()) {
            replica.markProvisional(() -> true);
        } else if (!isProvisional && replica.isRebuildEnding()) {
            rebuiltRangeCount++;
            replica.markConfirmed(context.getRandom());
        }
        table.getChangedReplicas().add(replica);
    }

    /** A new epoch may have replaced the links by which a replica was judged bootstrapped. */
    public void onMetadataChanged() {
        soleReplicas.onMetadataChanged();
        bootstrappedReplicas.clear();
    }

    /**
     * Proposes the bootstraps that have completed, unless a proposal is running. One that fails is made again later.
     */
    public void reportBootstraps() {
        var bootstrapped = new ArrayList<BootstrappedRange>();
        for (RangeReplica replica : bootstrappedReplicas) {
            // A rebuild may have started since the update.
            if (eligibility.canRead(replica)) {
                if (replica.getPhase() == Phase.BOOTSTRAPPING && !eligibility.isLearner(replica)) {
                    replica.finishBootstrap();
                }
                bootstrapped.add(new BootstrappedRange(
                        replica.keyspace.keyspaceId,
                        replica.range,
                        replica.getReplicaSet().version()));
            }
        }
        bootstrappedReplicas.clear();
        if (!bootstrapped.isEmpty()) {
            isReporting = true;
            context.requireSuccessUnlessClosed(store.saveReplicas(table)
                    .thenCompose(_ -> context.cluster()
                            .propose(new RingChange.ReportBootstrapped(nodeId, bootstrapped))
                            .handleAsync((_, _) -> isReporting = false, context.loop())));
        }
    }

    public List<UnreadyReplica> listUnreadyReplicas() {
        return listOverrideCandidates().stream().map(this::classifyReplica).toList();
    }

    /** See {@link Convergence#overrideReadReadiness}. */
    public List<UnreadyReplica> overrideReadiness(Predicate<UnreadyReplica> isPermitted) {
        rollbacks.trustEpoch();
        var overridden = new ArrayList<UnreadyReplica>();
        for (RangeReplica replica : listOverrideCandidates()) {
            UnreadyReplica unready = classifyReplica(replica);
            if (unready.kind() != UnreadyReplica.Kind.REBUILDING && isPermitted.test(unready)) {
                replica.overrideReadiness(context.getRandom());
                table.getChangedReplicas().add(replica);
                overridden.add(unready);
            }
        }
        return overridden;
    }

    private List<RangeReplica> listOverrideCandidates() {
        return table.getReplicas().stream()
                .filter(replica -> !replica.isReady() && replica.getPhase() != Phase.BOOTSTRAPPING)
                .toList();
    }

    private UnreadyReplica classifyReplica(RangeReplica replica) {
        UnreadyReplica.Kind kind =
                rollbacks.isUnconfirmedCopy() ? UnreadyReplica.Kind.COPIED : UnreadyReplica.Kind.UNCONFIRMED;
        if (replica.getPhase() != Phase.WHOLE) {
            long requiredHlcTime = context.closedTimestampClock().getHlcTimeBound(replica.getSuspicionNanos());
            kind = ReadinessRules.isRebuildExhausted(replica, requiredHlcTime)
                    ? UnreadyReplica.Kind.INCOMPLETE
                    : UnreadyReplica.Kind.REBUILDING;
        }
        return new UnreadyReplica(replica.keyspace.keyspaceId, replica.range, kind);
    }

    private boolean isBootstrapped(RangeReplica replica, long suspicionHlcTime, long lagHlcTime) {
        if (replica.getStep() != Step.ROUNDS || !eligibility.canRead(replica)) {
            return false;
        }
        // The sources must be past every write that this replica acknowledged and then discarded, or may have lost.
        long requiredHlcTime = replica.getPhase() == Phase.BOOTSTRAPPING
                ? Math.max(replica.getDiscardBound(), suspicionHlcTime)
                : Convergence.NO_WATERMARK;
        BootstrapTask task =
                context.getMetadata().createBootstrapTask(nodeId, replica.keyspace.keyspaceId, replica.range);
        return ReadinessRules.isBootstrapped(
                replica,
                task,
                eligibility.isLearner(replica) ? Math.max(requiredHlcTime, lagHlcTime) : requiredHlcTime);
    }
}
