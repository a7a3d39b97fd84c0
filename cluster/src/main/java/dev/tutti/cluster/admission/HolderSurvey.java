package dev.tutti.cluster.admission;

import dev.tutti.cluster.admission.RemovalGuard.HeldRanges;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.ReplicaSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Decides from the peers' reports which ranges could lose a write acknowledged at QUORUM without one node.
 *
 * @param isReplacement whether the node is replaced. Its rebuild waits for every other replica, so one that is down or
 *     unconfirmed still counts. A removal does not wait for them.
 * @param reportsByNodeId has no entry, or an empty one, for a peer that did not answer
 */
record HolderSurvey(int nodeId, boolean isReplacement, Map<Integer, List<HeldRanges>> reportsByNodeId) {
    /**
     * @param nonHolders the addresses of the other replicas that do not count
     * @param isConfirmed whether a range is at risk even if every peer that did not answer has its data
     */
    record Risk(SortedMap<String, BitSet> rangesByKeyspace, SortedSet<String> nonHolders, boolean isConfirmed) {}

    private enum Holding {
        HELD,
        UNKNOWN,
        LOST
    }

    /** One peer's report on one keyspace. */
    private record PeerRanges(BitSet held, BitSet rebuilding) {}

    /** @param lostNodeIds the nodes that the next epoch may also remove or replace */
    Optional<Risk> findRisk(ClusterMetadata metadata, Set<Integer> lostNodeIds) {
        var rangesByKeyspace = new TreeMap<String, BitSet>();
        var nonHolders = new TreeSet<String>();
        boolean isConfirmed = false;
        for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
            var rangesByPeerId = new HashMap<Integer, PeerRanges>();
            for (int range = 0; range < metadata.getRangeCount(); range++) {
                ReplicaSet replicas = keyspace.replicaSets().get(range);
                if (!replicas.isCurrent(nodeId)) {
                    continue;
                }
                var holdingsByPeerId = new HashMap<Integer, Holding>();
                for (int peerId : Arrays.stream(replicas.current())
                        .filter(id -> id != nodeId)
                        .toArray()) {
                    NodeInfo peer = metadata.requireNode(peerId);
                    PeerRanges reported = rangesByPeerId.computeIfAbsent(peerId, _ -> mergeReports(keyspace, peerId));
                    holdingsByPeerId.put(
                            peerId,
                            lostNodeIds.contains(peerId)
                                    ? Holding.UNKNOWN
                                    : judgePeer(metadata, peer, replicas, range, reported));
                }
                if (!hasEveryWrite(replicas, id -> holdingsByPeerId.get(id) == Holding.HELD)) {
                    rangesByKeyspace
                            .computeIfAbsent(keyspace.name(), _ -> new BitSet())
                            .set(range);
                    holdingsByPeerId.forEach((peerId, holding) -> {
                        if (holding != Holding.HELD) {
                            nonHolders.add(metadata.requireNode(peerId).address());
                        }
                    });
                    isConfirmed |= !hasEveryWrite(
                            replicas, id -> holdingsByPeerId.getOrDefault(id, Holding.LOST) != Holding.LOST);
                }
            }
        }
        return rangesByKeyspace.isEmpty()
                ? Optional.empty()
                : Optional.of(new Risk(rangesByKeyspace, nonHolders, isConfirmed));
    }

    private static boolean hasEveryWrite(ReplicaSet replicas, IntPredicate isHolder) {
        return QuorumPolicy.forCurrentMajority(replicas).intersectsEveryQuorum(replicas.createMask(isHolder));
    }

    private Holding judgePeer(
            ClusterMetadata metadata, NodeInfo peer, ReplicaSet replicas, int range, PeerRanges reported) {
        if (peer.state() == NodeState.REMOVING
                || (reported.rebuilding().get(range) && !reported.held().get(range))) {
            return Holding.LOST;
        }
        boolean mayBeRebuilding =
                MemberHistory.of(metadata).mayBeRebuilding(peer, replicas) && !hasReportedRebuilt(peer);
        return reported.held().get(range) || (isReplacement && !mayBeRebuilding) ? Holding.HELD : Holding.UNKNOWN;
    }

    /** The peer's answer stands for the entry in the metadata, which a power loss may have kept from being decided. */
    private boolean hasReportedRebuilt(NodeInfo peer) {
        List<HeldRanges> reports = reportsByNodeId.getOrDefault(peer.id(), List.of());
        return !reports.isEmpty() && HeldRanges.areRebuilt(reports);
    }

    /** A report from before the peer's admission to a range describes another disk or an earlier membership. */
    private PeerRanges mergeReports(KeyspaceMetadata keyspace, int peerId) {
        var merged = new PeerRanges(new BitSet(), new BitSet());
        for (HeldRanges report : reportsByNodeId.getOrDefault(peerId, List.of())) {
            if (report.keyspaceId() == keyspace.id()) {
                addCurrentRanges(keyspace, peerId, report.epoch(), report.ranges(), merged.held());
                addCurrentRanges(keyspace, peerId, report.epoch(), report.rebuildingRanges(), merged.rebuilding());
            }
        }
        return merged;
    }

    private static void addCurrentRanges(
            KeyspaceMetadata keyspace, int peerId, long reportEpoch, byte[] ranges, BitSet target) {
        BitSet.valueOf(ranges).stream()
                .filter(range -> keyspace.replicaSets().get(range).getAdmissionEpoch(peerId) <= reportEpoch)
                .forEach(target::set);
    }
}
