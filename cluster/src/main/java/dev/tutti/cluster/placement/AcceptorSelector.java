package dev.tutti.cluster.placement;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.QuorumPolicy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses one, three or five acceptors: spread over racks first, then live, then already in office. Deterministic. */
public final class AcceptorSelector {
    private static final int PREFERRED_COUNT = 5;
    private static final int SMALL_COUNT = 3;

    private AcceptorSelector() {}

    /** Returns node ids in ascending order. */
    public static List<Integer> selectAcceptors(
            Collection<NodeInfo> members, List<Integer> incumbentIds, Predicate<NodeInfo> isDown) {
        List<NodeInfo> candidates = listCandidates(members, incumbentIds, isDown);
        List<NodeInfo> selected = selectAmong(candidates, incumbentIds, isDown);
        if (QuorumPolicy.isMajority(selected.stream().filter(isDown).count(), selected.size())) {
            selected = selectLiveMajority(members, candidates, selected, incumbentIds, isDown);
        }
        return selected.stream().map(NodeInfo::id).sorted().toList();
    }

    /** Returns the ids of the acceptors of a forced epoch, ascending: placeable nodes if there are any, or else others. */
    public static List<Integer> selectRecoveryAcceptors(List<NodeInfo> liveNodes, List<Integer> incumbentIds) {
        List<NodeInfo> placeableNodes =
                liveNodes.stream().filter(node -> node.state().isPlaceable()).toList();
        return selectAmong(placeableNodes.isEmpty() ? liveNodes : placeableNodes, incumbentIds, _ -> false).stream()
                .map(NodeInfo::id)
                .sorted()
                .toList();
    }

    /**
     * Returns the placeable members, and as many ADMITTED ones as it takes to keep three acceptors. ADMITTED members may
     * not have started yet, so they never increase the acceptor count from one.
     */
    private static List<NodeInfo> listCandidates(
            Collection<NodeInfo> members, List<Integer> incumbentIds, Predicate<NodeInfo> isDown) {
        List<NodeInfo> placeableNodes =
                members.stream().filter(node -> node.state().isPlaceable()).toList();
        if (placeableNodes.size() >= SMALL_COUNT || incumbentIds.size() < SMALL_COUNT) {
            return placeableNodes;
        }
        Stream<NodeInfo> admittedNodes = members.stream()
                .filter(node -> node.state() == NodeState.ADMITTED)
                .sorted(Comparator.<NodeInfo, Boolean>comparing(isDown::test)
                        .thenComparing(node -> !incumbentIds.contains(node.id()))
                        .thenComparingInt(NodeInfo::id));
        List<NodeInfo> candidates = Stream.concat(placeableNodes.stream(), admittedNodes)
                .limit(SMALL_COUNT)
                .toList();
        return candidates.size() == SMALL_COUNT ? candidates : placeableNodes;
    }

    /**
     * An epoch whose acceptors have no live majority could not be followed by another. Leaving acceptors stay in office
     * for that, and an outage never reduces the acceptors to one, whose disk would then hold the only votes.
     */
    private static List<NodeInfo> selectLiveMajority(
            Collection<NodeInfo> members,
            List<NodeInfo> candidates,
            List<NodeInfo> preferred,
            List<Integer> incumbentIds,
            Predicate<NodeInfo> isDown) {
        List<NodeInfo> liveNodes = members.stream()
                .filter(node -> node.state().isPlaceable()
                        || (node.state() == NodeState.ADMITTED && candidates.contains(node))
                        || (node.state() == NodeState.LEAVING && incumbentIds.contains(node.id())))
                .filter(isDown.negate())
                .toList();
        return switch (liveNodes.size()) {
            case 0 -> preferred;
            case 1 -> incumbentIds.size() == 1 ? liveNodes : preferred;
            case 2 ->
                Stream.concat(
                                liveNodes.stream(),
                                preferred.stream().filter(isDown).limit(1))
                        .toList();
            default -> selectAmong(liveNodes, incumbentIds, isDown);
        };
    }

    private static List<NodeInfo> selectAmong(
            List<NodeInfo> candidates, List<Integer> incumbentIds, Predicate<NodeInfo> isDown) {
        var rackCounts = new HashMap<String, Integer>();
        Comparator<NodeInfo> preference = Comparator.<NodeInfo>comparingInt(
                        node -> rackCounts.getOrDefault(node.rack(), 0))
                .thenComparing(isDown::test)
                .thenComparing(node -> !incumbentIds.contains(node.id()))
                .thenComparingInt(NodeInfo::id);
        var remaining = new ArrayList<>(candidates);
        var selected = new ArrayList<NodeInfo>();
        while (selected.size() < PREFERRED_COUNT && !remaining.isEmpty()) {
            NodeInfo next = Collections.min(remaining, preference);
            remaining.remove(next);
            selected.add(next);
            rackCounts.merge(next.rack(), 1, Integer::sum);
        }
        boolean onlyThreeSurviveRackLoss =
                rackCounts.size() >= SMALL_COUNT && Collections.max(rackCounts.values()) > PREFERRED_COUNT / 2;
        if (selected.size() == PREFERRED_COUNT && !onlyThreeSurviveRackLoss) {
            return selected;
        }
        return selected.subList(0, selected.size() >= SMALL_COUNT ? SMALL_COUNT : 1);
    }
}
