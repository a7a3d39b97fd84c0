package dev.tutti.cluster.placement;

import static dev.tutti.cluster.placement.RackRule.VACANT;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.RangeTable;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;

/**
 * Computes a preference list per range, of which each keyspace takes a prefix. The first three slots are balanced as a
 * whole and each further slot on top of them, so a keyspace with another replication factor never moves the data of
 * one with three copies. Deterministic.
 */
public final class RingPlanner {
    private static final int BASE_SLOT_COUNT = 3;

    private RingPlanner() {}

    public static RangeTable<int[]> createEmptyRing(int rangeCount) {
        return RangeTable.generate(rangeCount, _ -> new int[0]);
    }

    /** Returns the length of a preference list, given enough nodes. */
    public static int getMaxSlotCount(SortedSet<Integer> factors) {
        return Math.max(BASE_SLOT_COUNT, factors.isEmpty() ? 0 : factors.last());
    }

    /**
     * Returns balanced lists of node ids that differ from base as little as possible.
     *
     * @param nodes the nodes that get ranges, ascending by id; not empty
     * @param factors the replication factors in use
     */
    public static RangeTable<int[]> planRing(RangeTable<int[]> base, List<NodeInfo> nodes, SortedSet<Integer> factors) {
        int slotCount = Math.min(nodes.size(), getMaxSlotCount(factors));
        int baseSlotCount = Math.min(slotCount, BASE_SLOT_COUNT);
        int[] nodeIds = nodes.stream().mapToInt(NodeInfo::id).toArray();
        var lists = new int[base.getRangeCount()][];
        Arrays.setAll(lists, range -> convertToIndexes(base.get(range), nodeIds, slotCount));

        var rule = new RackRule(nodes, slotCount);
        int[][] baseLists = Arrays.stream(lists).map(int[]::clone).toArray(int[][]::new);
        new BandBalancer(lists, rule, nodes.size(), 0, baseSlotCount).balance();
        if (base.get(0).length > 0) {
            new PlacementRefiner(lists, baseLists, rule, nodes, baseSlotCount).refine();
        }
        groupEqualLists(lists, base);
        balancePrefixes(lists, rule, nodes.size(), baseSlotCount);
        for (int slot = baseSlotCount; slot < slotCount; slot++) {
            new BandBalancer(lists, rule, nodes.size(), slot, slot + 1).balance();
        }
        groupEqualLists(lists, base);
        return RangeTable.generate(
                lists.length,
                range -> Arrays.stream(lists[range]).map(node -> nodeIds[node]).toArray());
    }

    private static int[] convertToIndexes(int[] list, int[] nodeIds, int slotCount) {
        var indexes = new int[slotCount];
        Arrays.setAll(
                indexes,
                slot -> slot < list.length ? Math.max(VACANT, Arrays.binarySearch(nodeIds, list[slot])) : VACANT);
        return indexes;
    }

    /**
     * Balances the factors below baseSlotCount, used or not, until planning again would change nothing. The order of a
     * list decides the tokens, so the first keyspace with such a factor then leaves the drivers' rings as they are.
     */
    private static void balancePrefixes(int[][] lists, RackRule rule, int nodeCount, int baseSlotCount) {
        boolean hasChanged = true;
        while (hasChanged) {
            hasChanged = false;
            for (int factor = baseSlotCount - 1; factor > 0; factor--) {
                hasChanged |= balancePrefix(lists, rule, nodeCount, factor);
            }
        }
    }

    /** Swaps nodes of the first factor slots with that of the next slot, and returns whether it swapped any. */
    private static boolean balancePrefix(int[][] lists, RackRule rule, int nodeCount, int factor) {
        var loads = new int[nodeCount];
        for (int[] list : lists) {
            Arrays.stream(list, 0, factor).forEach(node -> loads[node]++);
        }
        int fairLoad = Math.ceilDiv(lists.length * factor, nodeCount);
        boolean hasSwapped = false;
        for (int[] list : lists) {
            for (int slot = 0; slot < factor; slot++) {
                int donor = list[slot];
                int receiver = list[factor];
                if (loads[donor] > fairLoad && loads[receiver] < fairLoad && rule.canSwap(list, slot, factor)) {
                    list[slot] = receiver;
                    list[factor] = donor;
                    loads[donor]--;
                    loads[receiver]++;
                    hasSwapped = true;
                }
            }
        }
        return hasSwapped;
    }

    /**
     * Sorts the lists within each run of base. Its ranges are interchangeable, so balance and movement stay the same,
     * while each node gets adjacent ranges: few tokens, and an even spread over its shards.
     */
    private static void groupEqualLists(int[][] lists, RangeTable<int[]> base) {
        int start = 0;
        for (RangeTable.Run<int[]> run : base.getRuns()) {
            Arrays.sort(lists, start, start + run.length(), Arrays::compare);
            start += run.length();
        }
    }
}
