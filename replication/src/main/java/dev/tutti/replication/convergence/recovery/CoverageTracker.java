package dev.tutti.replication.convergence.recovery;

import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.ExclusionState;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.SourceFlags;
import java.util.List;

/**
 * Makes the replicas of ranges with an excluded member {@link RangeReplica#isCovered covered}, and has the acceptors confirm
 * the exclusion for those that will rely on it. See docs/internals/exclusion.md. Confined to the shard's event loop.
 */
public final class CoverageTracker {
    /** The time in which coordinators normally apply an epoch that this shard has applied. */
    private static final int ENFORCEMENT_DELAY_TICKS = 2;

    /** An unconfirmed replica may have lost a write that only it and an excluded one acknowledged, so it covers nobody. */
    private static final int COVERING_FLAGS = SourceFlags.READABLE;

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final ExclusionState exclusions;
    private final ReplicaEligibility eligibility;
    private final int nodeId;
    private boolean needsConfirmation;
    private boolean isConfirming;

    public CoverageTracker(ConvergenceContext context, ReplicaTable table, ReplicaEligibility eligibility) {
        this.context = context;
        this.table = table;
        this.eligibility = eligibility;
        exclusions = table.getExclusions();
        nodeId = context.cluster().getLocalNodeId();
    }

    public void onMetadataChanged() {
        long epoch = context.getMetadata().getEpoch();
        context.loop()
                .schedule(
                        ENFORCEMENT_DELAY_TICKS * context.settings().getTickNanos(),
                        () -> exclusions.raiseEnforcedEpoch(epoch));
    }

    /** Marks the replica covered, or requires the pulls that it lacks for that. */
    public void updateReplica(RangeReplica replica) {
        ReplicaSet replicas = replica.getReplicaSet();
        if (!replicas.hasExclusion() || exclusions.getEnforcedEpoch() < replicas.exclusionEpoch()) {
            return;
        }
        boolean canRead = eligibility.canRead(replica);
        needsConfirmation |= !canRead && !exclusions.isConfirmed(replica);
        // An excluded replica that answers reads is about to be included.
        if (replica.isCovered() || (canRead && replicas.isExcluded(nodeId))) {
            return;
        }
        List<ReplicaLink> sources =
                canRead && replica.getPhase() == Phase.WHOLE ? listCoveringSources(replica) : List.of();
        if (replica.getLinks().stream().anyMatch(link -> link.wasPulledUnderExclusionAs(SourceFlags.COVERED))
                || (!sources.isEmpty()
                        && sources.stream().allMatch(link -> link.wasPulledUnderExclusionAs(COVERING_FLAGS)))) {
            replica.markCovered(replicas.exclusionEpoch());
        } else if (!sources.isEmpty() && sources.stream().allMatch(link -> canBePulledAs(link, COVERING_FLAGS))) {
            sources.stream()
                    .filter(link -> !link.wasPulledUnderExclusionAs(COVERING_FLAGS))
                    .forEach(ReplicaLink::requirePull);
        } else {
            replica.getLinks().stream()
                    .filter(link -> canBePulledAs(link, SourceFlags.COVERED))
                    .findFirst()
                    .ifPresent(ReplicaLink::requirePull);
        }
    }

    /** Returns the links to the current replicas that count, or none unless they and this one intersect every majority. */
    private List<ReplicaLink> listCoveringSources(RangeReplica replica) {
        ReplicaSet replicas = replica.getReplicaSet();
        List<ReplicaLink> sources = replica.getLinks().stream()
                .filter(link -> link.isPeerCounted() && replicas.isCurrent(link.peer.nodeId))
                .toList();
        int mask = replicas.createMask(id -> id == nodeId || sources.stream().anyMatch(link -> link.peer.nodeId == id));
        return QuorumPolicy.forCurrentMajority(replicas).intersectsEveryQuorum(mask) ? sources : List.of();
    }

    private static boolean canBePulledAs(ReplicaLink link, int flag) {
        return link.peer.isReachable()
                && link.isReportedAs(flag)
                && link.peer.getEnforcedEpoch() >= link.replica.getReplicaSet().exclusionEpoch();
    }

    /** Call this at every tick. A replica whose confirmation fails asks again at its next update. */
    public void startConfirmationIfNeeded() {
        if (!needsConfirmation || isConfirming) {
            return;
        }
        isConfirming = true;
        long epoch = context.getMetadata().getEpoch();
        long startNanos = context.getNowNanos();
        var confirmation = context.cluster()
                .confirmExclusions(epoch)
                .thenAcceptAsync(
                        responses -> {
                            isConfirming = false;
                            needsConfirmation = false;
                            for (Phase phase : Phase.values()) {
                                if (responses.isConfirmed(peerId -> sharesUnreadyRange(peerId, phase))) {
                                    exclusions.recordConfirmation(phase, epoch, startNanos);
                                }
                            }
                        },
                        context.loop());
        context.loop().requireSuccess(confirmation);
    }

    /**
     * Only one replica of a range loses data at a time. So if the unready replicas in phase have lost data, a peer that shares
     * one of their ranges has an intact disk. Other ranges prove nothing: damage that started a rebuild may have spared them.
     */
    private boolean sharesUnreadyRange(int peerId, Phase phase) {
        return table.getReplicas().stream()
                .filter(replica -> replica.getPhase() == phase && !replica.isReady())
                .map(RangeReplica::getReplicaSet)
                .anyMatch(replicas -> replicas.isCurrent(nodeId) && replicas.isCurrent(peerId));
    }
}
