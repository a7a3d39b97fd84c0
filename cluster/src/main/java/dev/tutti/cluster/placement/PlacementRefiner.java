package dev.tutti.cluster.placement;

import static dev.tutti.cluster.placement.RackRule.VACANT;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.data.Shards;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses, among placements with the same loads and no more movement, one in which nodes have few peers and evenly
 * loaded shards. Without it, both would get worse with every change. It swaps the occupants of two positions whenever
 * that lowers a cost: the square root of each pair of nodes' shared range count, plus a multiple of the square of each
 * shard's range count. Deterministic.
 */
final class PlacementRefiner {
    /** A node plans on its control loop, so the search is cut off here. */
    private static final int MAX_TRIAL_COUNT = 1_000_000;

    private static final int COST_SCALE = 1 << 16;
    private static final int SHARD_COST = COST_SCALE / 4;

    private final int[][] lists;
    private final int[][] baseLists;
    private final RackRule rule;
    private final int slotLimit;
    /** Per pair of nodes, in the row of the higher one. */
    private final int[][] sharedCounts;
    /** Per shared range count, the cost of one more. */
    private final int[] marginalCosts;

    /** Per node and shard, its range count. */
    private final int[][] shardLoads;

    private int trialCount;

    /** @param baseLists the lists before the change, with {@link RackRule#VACANT} for the nodes that have left */
    PlacementRefiner(int[][] lists, int[][] baseLists, RackRule rule, List<NodeInfo> nodes, int slotLimit) {
        this.lists = lists;
        this.baseLists = baseLists;
        this.rule = rule;
        this.slotLimit = slotLimit;
        sharedCounts = IntStream.range(0, nodes.size()).mapToObj(int[]::new).toArray(int[][]::new);
        shardLoads = nodes.stream().map(node -> new int[node.shardCount()]).toArray(int[][]::new);
        marginalCosts = IntStream.rangeClosed(0, lists.length)
                .map(count -> (int) (COST_SCALE * (Math.sqrt(count + 1) - Math.sqrt(count))))
                .toArray();
        for (int range = 0; range < lists.length; range++) {
            int[] list = lists[range];
            for (int slot = 0; slot < slotLimit; slot++) {
                addToShard(list[slot], range, 1);
                for (int other = 0; other < slot; other++) {
                    addPair(list[slot], list[other], 1);
                }
            }
        }
    }

    void refine() {
        boolean hasSwapped = true;
        while (hasSwapped && trialCount < MAX_TRIAL_COUNT) {
            hasSwapped = runPass();
        }
    }

    private boolean runPass() {
        var moved = new ArrayList<Position>();
        List<List<Position>> retainedByNode = Arrays.stream(sharedCounts)
                .<List<Position>>map(_ -> new ArrayList<>())
                .toList();
        for (int range = 0; range < lists.length; range++) {
            for (int slot = 0; slot < slotLimit; slot++) {
                int node = lists[range][slot];
                (isNew(range, node) ? moved : retainedByNode.get(node)).add(new Position(range, slot));
            }
        }
        boolean hasSwapped = false;
        for (Position position : moved) {
            int donor = baseLists[position.range()][position.slot()];
            hasSwapped |= donor != VACANT && swapWithBest(position, retainedByNode.get(donor));
            hasSwapped |= swapWithBest(position, moved);
        }
        return hasSwapped;
    }

    private boolean swapWithBest(Position position, List<Position> candidates) {
        Position best = null;
        int bestChange = 0;
        for (int index = 0; index < candidates.size() && trialCount < MAX_TRIAL_COUNT; index++, trialCount++) {
            Position candidate = candidates.get(index);
            if (canSwap(position, candidate)) {
                int change = swap(position, candidate);
                swap(position, candidate);
                if (change < bestChange) {
                    best = candidate;
                    bestChange = change;
                }
            }
        }
        if (best != null) {
            swap(position, best);
        }
        return best != null;
    }

    private boolean canSwap(Position first, Position second) {
        int firstNode = lists[first.range()][first.slot()];
        int secondNode = lists[second.range()][second.slot()];
        return firstNode != secondNode
                && rule.canPlace(lists[first.range()], slotLimit, first.slot(), secondNode)
                && rule.canPlace(lists[second.range()], slotLimit, second.slot(), firstNode)
                && !worsensMoves(first, firstNode, second, secondNode);
    }

    /**
     * Moves must not grow in number, nor gather in one range, whose quorums would then depend on bootstrapping
     * replicas.
     */
    private boolean worsensMoves(Position first, int firstNode, Position second, int secondNode) {
        int firstGain = countNew(first.range(), secondNode) - countNew(first.range(), firstNode);
        int secondGain = countNew(second.range(), firstNode) - countNew(second.range(), secondNode);
        return firstGain + secondGain > 0
                || (firstGain > 0 && countMoves(first.range()) >= countMoves(second.range()))
                || (secondGain > 0 && countMoves(second.range()) >= countMoves(first.range()));
    }

    private int countMoves(int range) {
        return Arrays.stream(lists[range], 0, slotLimit)
                .map(node -> countNew(range, node))
                .sum();
    }

    private int countNew(int range, int node) {
        return isNew(range, node) ? 1 : 0;
    }

    private boolean isNew(int range, int node) {
        for (int slot = 0; slot < slotLimit; slot++) {
            if (baseLists[range][slot] == node) {
                return false;
            }
        }
        return true;
    }

    /** Returns the change of the cost. */
    private int swap(Position first, Position second) {
        int firstNode = lists[first.range()][first.slot()];
        return assign(first, lists[second.range()][second.slot()]) + assign(second, firstNode);
    }

    private int assign(Position position, int node) {
        int[] list = lists[position.range()];
        int change = addToShard(list[position.slot()], position.range(), -1) + addToShard(node, position.range(), 1);
        for (int slot = 0; slot < slotLimit; slot++) {
            if (slot != position.slot()) {
                change += addPair(list[slot], list[position.slot()], -1) + addPair(list[slot], node, 1);
            }
        }
        list[position.slot()] = node;
        return change;
    }

    /** Adds delta, 1 or -1, to the load of the range's shard, and returns the change of the cost. */
    private int addToShard(int node, int range, int delta) {
        int[] loads = shardLoads[node];
        int shard = Shards.getShard(range, loads.length);
        int lowerLoad = Math.min(loads[shard], loads[shard] + delta);
        loads[shard] += delta;
        return delta * lowerLoad * SHARD_COST;
    }

    /** Adds delta, 1 or -1, to the pair's shared range count, and returns the change of the cost. */
    private int addPair(int firstNode, int secondNode, int delta) {
        int[] row = sharedCounts[Math.max(firstNode, secondNode)];
        int column = Math.min(firstNode, secondNode);
        int lowerCount = Math.min(row[column], row[column] + delta);
        row[column] += delta;
        return delta * marginalCosts[lowerCount];
    }
}
