package dev.tutti.cluster.placement;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.cluster.metadata.Topology;
import dev.tutti.cluster.version.ClusterFeature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses one, three or five acceptors: nodes that have finished their join first, then spread over racks, then live, then
 * already in office. Liveness comes before the spread if only then a majority would survive the loss of any rack.
 * Deterministic. See journal/bugs/membership/acceptors-that-cannot-vote.md.
 */
public final class AcceptorSelector {
    private static final int PREFERRED_COUNT = 5;
    private static final int SMALL_COUNT = 3;

    private final List<Integer> incumbentIds;
    private final RangeTable<int[]> settledRing;
    private final Predicate<NodeInfo> isDown;
    private final boolean isLiveSelectionEnabled;

    /** The nodes that would add to the majority without adding a vote. */
    private final Predicate<NodeInfo> isDownNonIncumbent;

    /**
     * @param previous the topology of the epoch before the one that gets the acceptors
     * @param isDown whether a member is down
     */
    public AcceptorSelector(Topology previous, Predicate<NodeInfo> isDown) {
        this.isDown = isDown;
        incumbentIds = previous.acceptorIds();
        settledRing = previous.settledRing();
        isLiveSelectionEnabled = ClusterFeature.LIVE_ACCEPTOR_SELECTION.isEnabledAt(
                NodeInfo.findCommonProtocolVersion(previous.nodes()));

        // A cluster that grows to three nodes must not wait for the end of an outage to get three acceptors.
        boolean hadThreeNodes = filterPlaceable(previous.nodes()).size() >= SMALL_COUNT;

        isDownNonIncumbent = node -> hadThreeNodes && isDown.test(node) && !incumbentIds.contains(node.id());
    }

    /** Returns node ids in ascending order. */
    public List<Integer> selectAcceptors(Collection<NodeInfo> members) {
        List<NodeInfo> candidates = listCandidates(members);
        List<NodeInfo> usefulCandidates =
                candidates.stream().filter(isDownNonIncumbent.negate()).toList();
        boolean keepsEnoughAcceptors =
                usefulCandidates.size() >= Math.min(SMALL_COUNT, incumbentIds.size()) && !usefulCandidates.isEmpty();
        List<NodeInfo> selected = selectAmong(keepsEnoughAcceptors ? usefulCandidates : candidates);
        if (QuorumPolicy.isMajority(selected.stream().filter(isDown).count(), selected.size())) {
            selected = selectLiveMajority(members, candidates, selected);
        }
        if (isLiveSelectionEnabled) {
            selected = keepJoinersInMinority(members, preferLiveAcceptors(candidates, selected));
        }
        return listSortedIds(selected);
    }

    /** A rack that reboots beside an excluded one needs a majority of the acceptors in the other racks. */
    private List<NodeInfo> preferLiveAcceptors(List<NodeInfo> candidates, List<NodeInfo> selected) {
        List<NodeInfo> liveNodes = candidates.stream()
                .filter(node -> node.state() == NodeState.NORMAL && !isDown.test(node))
                .toList();
        if (liveNodes.isEmpty() || selected.stream().noneMatch(isDown) || survivesRackLoss(selected)) {
            return selected;
        }
        List<NodeInfo> liveSelection = selectAmong(liveNodes);
        return survivesRackLoss(liveSelection) ? liveSelection : selected;
    }

    private boolean survivesRackLoss(List<NodeInfo> acceptors) {
        return acceptors.stream()
                .map(NodeInfo::rack)
                .allMatch(rack -> QuorumPolicy.isMajority(
                        acceptors.stream()
                                .filter(node ->
                                        !isDown.test(node) && !node.rack().equals(rack))
                                .count(),
                        acceptors.size()));
    }

    /**
     * If joiners were a majority, their failure would block the epoch that cancels their joins. The nodes that have the data
     * vote instead, even if they are leaving. Joiners stay a majority only while fewer than two of several such nodes are up.
     */
    private List<NodeInfo> keepJoinersInMinority(Collection<NodeInfo> members, List<NodeInfo> selected) {
        List<NodeInfo> joiners = selected.stream()
                .filter(node -> isJoining(node) || node.state() == NodeState.ADMITTED)
                .toList();
        if (!QuorumPolicy.isMajority(joiners.size(), selected.size())) {
            return selected;
        }
        List<NodeInfo> joinedNodes = members.stream().filter(this::hasJoined).toList();
        List<NodeInfo> liveNodes = joinedNodes.stream().filter(isDown.negate()).toList();
        if (liveNodes.size() >= SMALL_COUNT) {
            return selectAmong(liveNodes);
        }
        List<NodeInfo> liveIncumbents = liveNodes.stream()
                .filter(node -> incumbentIds.contains(node.id()))
                .toList();
        if (incumbentIds.size() == 1 && liveIncumbents.size() == 1) {
            return liveIncumbents;
        }
        return switch (liveNodes.size()) {
            case 0 -> selected;
            case 1 -> joinedNodes.size() == 1 ? liveNodes : selected;
            default ->
                Stream.concat(
                                liveNodes.stream(),
                                Stream.of(Collections.min(joiners, Comparator.comparing(isDown::test))))
                        .toList();
        };
    }

    /** A node whose join was cancelled is LEAVING too, but has never entered the settled ring. */
    private boolean hasJoined(NodeInfo node) {
        return node.state() == NodeState.NORMAL
                || (node.state() == NodeState.LEAVING
                        && settledRing
                                .streamValues()
                                .flatMapToInt(Arrays::stream)
                                .anyMatch(id -> id == node.id()));
    }

    /**
     * Returns the ids of the acceptors of a forced epoch, ascending: placeable nodes if there are any, or else others.
     *
     * @param localNodeId preferred as the only acceptor. It has to store the epoch, whereas another may be too full to vote
     */
    public List<Integer> selectRecoveryAcceptors(List<NodeInfo> liveNodes, int localNodeId) {
        List<NodeInfo> placeableNodes = filterPlaceable(liveNodes);
        List<NodeInfo> candidates = placeableNodes.isEmpty() ? liveNodes : placeableNodes;
        return candidates.size() < SMALL_COUNT && listSortedIds(candidates).contains(localNodeId)
                ? List.of(localNodeId)
                : listSortedIds(selectAmong(candidates));
    }

    /** Such a node is selected only to reach three acceptors, because its join may still fail. */
    private static boolean isJoining(NodeInfo node) {
        return node.state() == NodeState.JOINING;
    }

    private static List<NodeInfo> filterPlaceable(Collection<NodeInfo> nodes) {
        return nodes.stream().filter(node -> node.state().isPlaceable()).toList();
    }

    private static List<Integer> listSortedIds(List<NodeInfo> nodes) {
        return nodes.stream().map(NodeInfo::id).sorted().toList();
    }

    /**
     * Returns the placeable members, and as many ADMITTED ones as it takes to keep three acceptors. ADMITTED members may
     * not have started yet, so they never increase the acceptor count from one.
     */
    private List<NodeInfo> listCandidates(Collection<NodeInfo> members) {
        List<NodeInfo> placeableNodes = filterPlaceable(members);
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
    private List<NodeInfo> selectLiveMajority(
            Collection<NodeInfo> members, List<NodeInfo> candidates, List<NodeInfo> preferred) {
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
            default -> selectAmong(liveNodes);
        };
    }

    private List<NodeInfo> selectAmong(List<NodeInfo> candidates) {
        var rackCounts = new HashMap<String, Integer>();
        Comparator<NodeInfo> preference = Comparator.<NodeInfo, Boolean>comparing(AcceptorSelector::isJoining)
                .thenComparingInt(node -> rackCounts.getOrDefault(node.rack(), 0))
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
        if (selected.size() == PREFERRED_COUNT && !onlyThreeSurviveRackLoss && !isJoining(selected.getLast())) {
            return selected;
        }
        return selected.subList(0, selected.size() >= SMALL_COUNT ? SMALL_COUNT : 1);
    }
}
