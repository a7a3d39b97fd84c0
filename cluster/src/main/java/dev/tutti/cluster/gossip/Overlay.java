package dev.tutti.cluster.gossip;

import dev.tutti.cluster.metadata.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Chooses a node's few gossip neighbours. The members stand on a circle in which racks alternate, so a node is probed
 * from other racks and a lost rack is noticed all at once. Chords of growing length keep the diameter logarithmic.
 */
public final class Overlay {
    private static final int PROBED_COUNT = 2;
    private static final int MAX_PROBED_COUNT = 16;
    private static final int FIRST_CHORD_LENGTH = 3;

    /**
     * @param probedIds the nearest healthy successors, probed in every interval
     * @param otherIds the chords and some unhealthy successors, contacted in turn
     */
    record Neighbours(List<Integer> probedIds, List<Integer> otherIds) {
        List<Integer> getAllIds() {
            var allIds = new ArrayList<>(probedIds);
            allIds.addAll(otherIds);
            return allIds;
        }
    }

    private record Position(double angle, String rack, int nodeId) {}

    /** The other members, in circle order from this node. */
    private final List<Integer> successorIds;

    Overlay(List<NodeInfo> members, int localNodeId) {
        successorIds = listSuccessorIds(members, localNodeId);
    }

    /** Returns the members other than localNodeId, in circle order from it. */
    public static List<Integer> listSuccessorIds(List<NodeInfo> members, int localNodeId) {
        var rackSizes = new HashMap<String, Integer>();
        members.forEach(node -> rackSizes.merge(node.rack(), 1, Integer::sum));
        var placedCounts = new HashMap<String, Integer>();
        var positions = new ArrayList<Position>();
        for (NodeInfo node : members) {
            double rank = placedCounts.merge(node.rack(), 1, Integer::sum) - 0.5;
            positions.add(new Position(rank / rackSizes.getOrDefault(node.rack(), 1), node.rack(), node.id()));
        }
        positions.sort(Comparator.comparingDouble(Position::angle).thenComparing(Position::rack));
        var successorIds =
                new ArrayList<>(positions.stream().map(Position::nodeId).toList());
        Collections.rotate(successorIds, -successorIds.indexOf(localNodeId));
        successorIds.removeIf(nodeId -> nodeId == localNodeId);
        return successorIds;
    }

    Neighbours selectNeighbours(IntPredicate isHealthy) {
        var probedIds = new ArrayList<Integer>();
        var otherIds = new ArrayList<Integer>();
        int probedLimit = PROBED_COUNT;
        int distance = 0;
        while (distance < successorIds.size() && probedIds.size() < probedLimit) {
            int nodeId = successorIds.get(distance++);
            if (isHealthy.test(nodeId)) {
                probedIds.add(nodeId);
            } else if (otherIds.size() < MAX_PROBED_COUNT) {
                otherIds.add(nodeId);
                // A gap may be the start of a long run of dead nodes, which nobody else probes.
                probedLimit = probedIds.isEmpty() ? Math.min(MAX_PROBED_COUNT, probedLimit + 1) : probedLimit;
            }
        }
        // The lengths 3, 8, 22, 66, ... lead to each of three racks in turn, so no rack dominates the clock samples.
        for (int length = FIRST_CHORD_LENGTH, index = 1;
                length <= successorIds.size();
                length = 3 * length - index++ % 3) {
            int nodeId = successorIds.get(length - 1);
            if (!probedIds.contains(nodeId) && !otherIds.contains(nodeId)) {
                otherIds.add(nodeId);
            }
        }
        return new Neighbours(probedIds, otherIds);
    }
}
