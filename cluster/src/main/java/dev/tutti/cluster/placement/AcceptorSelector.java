package dev.tutti.cluster.placement;

import dev.tutti.cluster.metadata.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.Predicate;

/** Chooses one, three or five acceptors: spread over racks first, then live, then already in office. Deterministic. */
public final class AcceptorSelector {
    private static final int PREFERRED_COUNT = 5;
    private static final int SMALL_COUNT = 3;

    private AcceptorSelector() {}

    /** Returns node ids in ascending order. */
    public static List<Integer> selectAcceptors(
            Collection<NodeInfo> members, List<Integer> incumbentIds, Predicate<NodeInfo> isDown) {
        List<NodeInfo> candidates =
                members.stream().filter(node -> node.state().isPlaceable()).toList();
        List<NodeInfo> selected = selectAmong(candidates, incumbentIds, isDown);
        List<NodeInfo> liveCandidates =
                candidates.stream().filter(isDown.negate()).toList();
        // An epoch whose acceptors have no live majority could never be followed by another.
        if (2 * selected.stream().filter(isDown).count() > selected.size() && !liveCandidates.isEmpty()) {
            selected = selectAmong(liveCandidates, incumbentIds, isDown);
        }
        return selected.stream().map(NodeInfo::id).sorted().toList();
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
