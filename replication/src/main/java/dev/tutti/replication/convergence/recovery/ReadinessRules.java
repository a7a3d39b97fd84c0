package dev.tutti.replication.convergence.recovery;

import dev.tutti.cluster.metadata.BootstrapTask;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.RebuildMark;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaState.Step;
import dev.tutti.replication.convergence.state.SourceFlags;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides from a replica's links whether it has recovered everything that it must have. */
public final class ReadinessRules {
    private ReadinessRules() {}

    /**
     * Returns whether the links confirm a replica that may have lost acknowledged writes.
     *
     * @param requiredHlcTime the highest HLC time of such a write. It may reach its other replicas late, so only a link
     *     that is synced past it has all of them.
     */
    static boolean isConfirmedByAllPeers(RangeReplica replica, long requiredHlcTime) {
        for (ReplicaLink link : replica.getLinks()) {
            if (link.getVerifiedHlcTime() < requiredHlcTime && !link.peer.isDeclaredDead()) {
                return false;
            }
        }
        return replica.getStep() == Step.ROUNDS;
    }

    /**
     * Returns whether condition holds for the peers that have what a covered replica acknowledged during the exclusion. Those
     * are all that count. An excluded replica has counted only toward ONE and ALL since, so one covered peer suffices for it.
     */
    static boolean holdsForRequiredPeers(RangeReplica replica, boolean isExcluded, Predicate<ReplicaLink> condition) {
        Stream<ReplicaLink> counted = replica.getLinks().stream().filter(ReplicaLink::isPeerCounted);
        return isExcluded
                ? counted.anyMatch(link -> link.wasSyncedAs(SourceFlags.COVERED) && condition.test(link))
                : counted.allMatch(condition);
    }

    static boolean holdsForVoters(RangeReplica replica, Predicate<ReplicaLink> condition) {
        return replica.getLinks().stream().filter(ReplicaLink::isPeerVoter).allMatch(condition);
    }

    /** Returns whether this replica and the whole ones that it has pulled past requiredHlcTime are a majority. */
    static boolean hasPulledWholeMajority(RangeReplica replica, int localNodeId, long requiredHlcTime) {
        ReplicaSet replicas = replica.getReplicaSet();
        return replicas.current().length > 1
                && QuorumPolicy.forCurrentMajority(replicas)
                        .isQuorum(replicas.createMask(nodeId -> nodeId == localNodeId
                                || wasPulledAs(replica, nodeId, requiredHlcTime, SourceFlags.WHOLE)));
    }

    static boolean isAttesterPulled(RangeReplica replica, long diskId, long requiredHlcTime) {
        for (ReplicaLink link : replica.getLinks()) {
            if (link.peer.diskId == diskId) {
                return link.getVerifiedHlcTime() >= requiredHlcTime && link.wasSyncedAs(SourceFlags.WHOLE);
            }
        }
        return false;
    }

    /**
     * Returns whether the replica has what every departing replica and enough of the current ones have. Links exist
     * per version, so each source was read after it had stopped admitting writes of an earlier one.
     */
    static boolean isBootstrapped(RangeReplica replica, BootstrapTask task, long requiredHlcTime) {
        int pulledCount = (int) Arrays.stream(task.sources())
                .filter(nodeId -> wasPulledAsReadable(replica, nodeId, requiredHlcTime))
                .count();
        boolean hasEnoughSources = pulledCount >= Math.min(task.requiredSourceCount(), task.sources().length)
                && Arrays.stream(task.departingSources())
                        .allMatch(nodeId -> wasPulledAsReadable(replica, nodeId, requiredHlcTime));
        return replica.getStep() == Step.ROUNDS
                && !replica.hasMark(RebuildMark.UNMERGED)
                && (hasEnoughSources || hasPulledAllReplicas(replica, task, requiredHlcTime));
    }

    /**
     * The same evidence would confirm a restarted source, or rebuild one that has lost data. One with a full disk cannot
     * collect it, and gets space only once its ranges have moved.
     */
    private static boolean hasPulledAllReplicas(RangeReplica replica, BootstrapTask task, long requiredHlcTime) {
        int currentCount = replica.getReplicaSet().current().length;
        long lostCount = Arrays.stream(task.sources())
                .filter(nodeId -> !wasPulledAsReadable(replica, nodeId, requiredHlcTime)
                        && !wasPulledAs(replica, nodeId, requiredHlcTime, SourceFlags.WHOLE | SourceFlags.INTACT))
                .count();
        return task.sources().length + (task.isRetained() ? 1 : 0) == currentCount
                && lostCount <= Math.min(1, currentCount - 1)
                && Arrays.stream(task.sources())
                        .allMatch(nodeId -> wasPulledAs(replica, nodeId, requiredHlcTime, SourceFlags.PULLABLE));
    }

    /** Returns whether the replica answers reads, and has every write up to requiredHlcTime that a majority has. */
    public static boolean hasPulledMajority(RangeReplica replica, int localNodeId, long requiredHlcTime) {
        ReplicaSet replicas = replica.getReplicaSet();
        QuorumPolicy majority = QuorumPolicy.forCurrentMajority(replicas);
        int pulledMask = replicas.createMask(
                nodeId -> nodeId == localNodeId || wasPulledAsReadable(replica, nodeId, requiredHlcTime));
        // Exactly half of the replicas intersect every majority too. The others are awaited only while they can answer.
        boolean isSufficient = majority.isQuorum(pulledMask)
                || (majority.intersectsEveryQuorum(pulledMask)
                        && replica.getLinks().stream()
                                .filter(link -> link.peer.isReachable() && link.isReportedAs(SourceFlags.READABLE))
                                .allMatch(link -> wasPulledAsReadable(replica, link.peer.nodeId, requiredHlcTime)));
        return replica.getPhase() == Phase.WHOLE
                && replica.isInReadableState()
                && !replica.hasMark(RebuildMark.UNMERGED)
                && (isSufficient || replica.getCompleteHlcTime() >= requiredHlcTime);
    }

    /** Returns whether QUORUM reads fail until the replica is ready, because too few others answer. */
    public static boolean isNeededForQuorum(RangeReplica replica) {
        return !replica.isInReadableState() && !hasQuorumWithout(replica, null);
    }

    /** Returns whether a majority of the replicas answers reads, without the one at omittedPeer. */
    static boolean hasQuorumWithout(RangeReplica replica, @Nullable Endpoint omittedPeer) {
        int readableCount = replica.isInReadableState() ? 1 : 0;
        for (ReplicaLink link : replica.getLinks()) {
            if (link.peer.isReachable()
                    && !link.peer.endpoint.equals(omittedPeer)
                    && replica.getReplicaSet().isCurrent(link.peer.nodeId)
                    && link.isReportedAs(SourceFlags.READABLE)) {
                readableCount++;
            }
        }
        return QuorumPolicy.isMajority(readableCount, replica.getReplicaSet().current().length);
    }

    /**
     * Returns whether no peer can advance the rebuild of the replica, so that an operator may end it.
     *
     * @param requiredHlcTime see {@link #isConfirmedByAllPeers}
     */
    static boolean isRebuildExhausted(RangeReplica replica, long requiredHlcTime) {
        return !replica.isBusy()
                && !lacksOldRowsOfPeer(replica)
                && replica.getLinks().stream().noneMatch(link -> canAdvanceRebuild(link, requiredHlcTime));
    }

    /** Returns whether an override would make this empty copy answer, although a peer has its old rows. */
    public static boolean lacksOldRowsOfPeer(RangeReplica replica) {
        return replica.getPhase() == Phase.REBUILDING
                && replica.getStep() != Step.ROUNDS
                && !replica.hasOldRows()
                && replica.getLinks().stream()
                        .anyMatch(link -> link.isReportedAs(SourceFlags.HAS_OLD_ROWS) && !link.peer.isDeclaredDead());
    }

    /** Returns whether the replica keeps its old rows, because every peer that could supply a snapshot may lack some. */
    public static boolean hasOnlyUnmergedSources(RangeReplica replica) {
        List<ReplicaLink> sources = listSnapshotSources(replica);
        return replica.hasOldRows()
                && !sources.isEmpty()
                && sources.stream().allMatch(ReadinessRules::isReachableUnmerged);
    }

    static List<ReplicaLink> listSnapshotSources(RangeReplica replica) {
        return replica.getLinks().stream()
                .filter(link -> link.canSupplySnapshot() && link.peer.isReachable())
                .toList();
    }

    private static boolean isReachableUnmerged(ReplicaLink link) {
        return link.peer.isReachable() && link.isReportedAs(SourceFlags.UNMERGED);
    }

    /** A peer that is unreachable or has not reported on the range counts as a source: it may be a write's only holder. */
    private static boolean canAdvanceRebuild(ReplicaLink link, long requiredHlcTime) {
        if (link.peer.isDeclaredDead()) {
            return false;
        }
        boolean mayHaveRows = !link.peer.isReachable() || !link.isReportedAs(SourceFlags.NO_SOURCE);
        if (link.replica.getStep() != Step.ROUNDS) {
            // Old rows are never discarded for an unmerged peer's, and the override leads to their merge.
            return mayHaveRows && !(link.replica.hasOldRows() && isReachableUnmerged(link));
        }
        return link.getVerifiedHlcTime() < requiredHlcTime && (mayHaveRows || link.isReportedAs(SourceFlags.PULLABLE));
    }

    private static boolean wasPulledAsReadable(RangeReplica replica, int nodeId, long requiredHlcTime) {
        return wasPulledAs(replica, nodeId, requiredHlcTime, SourceFlags.READABLE);
    }

    private static boolean wasPulledAs(RangeReplica replica, int nodeId, long requiredHlcTime, int flags) {
        return replica.getLinks().stream()
                .anyMatch(link -> link.peer.nodeId == nodeId
                        && link.getVerifiedHlcTime() >= requiredHlcTime
                        && link.wasSyncedAs(flags));
    }
}
