package dev.tutti.server.monitoring;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.server.api.ClusterStatus.Availability;
import dev.tutti.server.api.NodeReport;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Applies the coordinator's policy for QUORUM to all ranges of a keyspace. */
record QuorumCalculator(ClusterMetadata metadata, KeyspaceMetadata keyspace) {
    private interface ReplicaTest {
        boolean counts(int nodeId, int range);
    }

    /** @param presumedNodeIds nodes without a report that count with all their ranges */
    Availability computeAvailability(Map<Integer, NodeReport> reportsByNodeId, Set<Integer> presumedNodeIds) {
        var unreadable = new HashMap<Integer, BitSet>();
        var unreadableWithAllPeers = new HashMap<Integer, BitSet>();
        var unwritable = new HashMap<Integer, BitSet>();
        for (Map<Integer, BitSet> rangesByNodeId : List.of(unreadable, unreadableWithAllPeers, unwritable)) {
            presumedNodeIds.forEach(nodeId -> rangesByNodeId.put(nodeId, new BitSet()));
        }
        reportsByNodeId.forEach((nodeId, report) -> {
            BitSet nodeUnreadable = unreadable.computeIfAbsent(nodeId, _ -> new BitSet());
            BitSet nodeUnreadableWithAllPeers = unreadableWithAllPeers.computeIfAbsent(nodeId, _ -> new BitSet());
            BitSet nodeUnwritable = unwritable.computeIfAbsent(nodeId, _ -> new BitSet());
            nodeUnwritable.set(0, metadata.getRangeCount(), report.hasUnwritableDisk());
            for (NodeReport.UnavailableRanges ranges : report.unavailableRanges()) {
                if (ranges.keyspaceId() == keyspace.id()) {
                    nodeUnreadable.or(BitSet.valueOf(ranges.unreadable()));
                    nodeUnreadableWithAllPeers.or(BitSet.valueOf(ranges.unreadable()));
                    nodeUnreadableWithAllPeers.andNot(BitSet.valueOf(ranges.readableWithAllPeers()));
                    nodeUnwritable.or(BitSet.valueOf(ranges.unwritable()));
                }
            }
        });
        int[] spareForReads = countSpareReplicas(createExclusionTest(unreadable));
        countReadsOfAllReplicas(spareForReads, createExclusionTest(unreadableWithAllPeers));
        int[] spareForWrites = countSpareReplicas(createExclusionTest(unwritable));
        return new Availability(
                keyspace.name(),
                computeLackingShare(spareForReads),
                computeLackingShare(spareForWrites),
                IntStream.concat(IntStream.of(spareForReads), IntStream.of(spareForWrites))
                        .min()
                        .orElseThrow());
    }

    /** Returns the share of the ranges that have no quorum among the nodes that are present. */
    double computeLackingShare(IntPredicate isPresent) {
        return computeLackingShare(countSpareReplicas((nodeId, _) -> isPresent.test(nodeId)));
    }

    /** Returns a rack whose loss would end QUORUM for some range that would survive the loss of a single node. */
    Optional<String> findIndispensableRack() {
        var racks = new TreeSet<String>();
        keyspace.replicaSets().streamValues().map(ReplicaSet::target).forEach(nodeIds -> {
            int spareCount = nodeIds.length
                    - ConsistencyLevel.QUORUM.getRequiredCount(
                            keyspace.replication().factor());
            var countsByRack = new HashMap<String, Integer>();
            for (int nodeId : nodeIds) {
                String rack = metadata.requireNode(nodeId).rack();
                if (countsByRack.merge(rack, 1, Integer::sum) > spareCount && spareCount > 0) {
                    racks.add(rack);
                }
            }
        });
        return racks.stream().findFirst();
    }

    /** A range that all of its replicas answer together serves QUORUM reads, with no replica to spare. */
    private void countReadsOfAllReplicas(int[] spareCounts, ReplicaTest test) {
        int[] spareCountsWithAll = countSpareReplicas(test);
        IntStream.range(0, spareCounts.length)
                .filter(range -> spareCounts[range] < 0 && spareCountsWithAll[range] >= 0)
                .filter(range -> IntStream.of(keyspace.replicaSets().get(range).members())
                        .allMatch(nodeId -> test.counts(nodeId, range)
                                || keyspace.replicaSets().get(range).isLearner(nodeId)))
                .forEach(range -> spareCounts[range] = 0);
    }

    private static ReplicaTest createExclusionTest(Map<Integer, BitSet> rangesByNodeId) {
        return (nodeId, range) -> {
            BitSet excluded = rangesByNodeId.get(nodeId);
            return excluded != null && !excluded.get(range);
        };
    }

    private static double computeLackingShare(int[] spareCounts) {
        return (double) IntStream.of(spareCounts).filter(count -> count < 0).count() / spareCounts.length;
    }

    /** Returns, per range, the replicas beyond a quorum. */
    private int[] countSpareReplicas(ReplicaTest test) {
        int factor = keyspace.replication().factor();
        return IntStream.range(0, metadata.getRangeCount())
                .map(range -> {
                    ReplicaSet replicas = keyspace.replicaSets().get(range);
                    return ConsistencyLevel.QUORUM
                            .createPolicy(replicas, factor)
                            .countSpareReplicas(replicas.createMask(nodeId -> test.counts(nodeId, range)));
                })
                .toArray();
    }
}
