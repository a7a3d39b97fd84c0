package dev.tutti.cluster.placement;

import static dev.tutti.cluster.placement.RackRule.VACANT;

import dev.tutti.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Assigns a band of slots, firstSlot to slotLimit, in every preference list, so that the nodes appear equally often
 * below slotLimit. Occupants stay unless the rack rule or the balance requires a move. Lower slots never change.
 */
final class BandBalancer {
    /** Fewer chunks mean fewer peers and tokens; more spread a dead node's load and its rebuild over more peers. */
    private static final int CHUNKS_PER_NODE = 4;

    private record Position(int range, int slot) {}

    private final int[][] lists;
    private final RackRule rule;
    private final int firstSlot;
    private final int slotLimit;
    private final int[] loads;
    /** Per node, its positions in the band. Those that it gained come last, because passing them on moves no data. */
    private final List<List<Position>> positions = new ArrayList<>();

    BandBalancer(int[][] lists, RackRule rule, int nodeCount, int firstSlot, int slotLimit) {
        this.lists = lists;
        this.rule = rule;
        this.firstSlot = firstSlot;
        this.slotLimit = slotLimit;
        loads = new int[nodeCount];
        for (int node = 0; node < nodeCount; node++) {
            positions.add(new ArrayList<>());
        }
    }

    void balance() {
        int vacancyCount = keepValidOccupants();
        fillVacancies(Math.max(1, vacancyCount / (CHUNKS_PER_NODE * loads.length)));
        boolean hasMoved;
        do {
            hasMoved = levelLoads();
        } while (hasMoved);
    }

    private int keepValidOccupants() {
        int vacancyCount = 0;
        for (int range = 0; range < lists.length; range++) {
            int[] list = lists[range];
            for (int slot = 0; slot < slotLimit; slot++) {
                if (slot < firstSlot) {
                    loads[list[slot]]++;
                } else if (list[slot] != VACANT && rule.canPlace(list, slot, slot, list[slot])) {
                    assign(new Position(range, slot), list[slot]);
                } else {
                    list[slot] = VACANT;
                    vacancyCount++;
                }
            }
        }
        return vacancyCount;
    }

    private void fillVacancies(int maxChunkLength) {
        for (int start = 0, end = 1; start < lists.length; start = end++) {
            while (end < lists.length && end - start < maxChunkLength && Arrays.equals(lists[start], lists[end])) {
                end++;
            }
            for (int slot = firstSlot; slot < slotLimit; slot++) {
                if (lists[start][slot] == VACANT) {
                    int node = findLeastLoaded(new Position(start, slot), Integer.MAX_VALUE, start);
                    for (int range = start; range < end; range++) {
                        assign(new Position(range, slot), node);
                    }
                }
            }
        }
    }

    /** Takes from the most loaded nodes first, so that no node gives up a position and then has to gain another. */
    private boolean levelLoads() {
        var statistics = Arrays.stream(loads).summaryStatistics();
        var isStuck = new boolean[loads.length];
        boolean hasMoved = false;
        for (int level = statistics.getMax(); level >= statistics.getMin() + 2; level--) {
            for (int donor = 0; donor < loads.length; donor++) {
                if (loads[donor] == level && !isStuck[donor]) {
                    isStuck[donor] = !donatePosition(donor);
                    hasMoved |= !isStuck[donor];
                }
            }
        }
        return hasMoved;
    }

    private boolean donatePosition(int donor) {
        List<Position> owned = positions.get(donor);
        int bestIndex = -1;
        int bestReceiver = VACANT;
        int minLoad = Arrays.stream(loads).min().orElseThrow();
        int maxReceiverLoad = loads[donor] - 2;
        int[] previousList = {};
        for (int index = owned.size() - 1; index >= 0 && maxReceiverLoad >= minLoad; index--) {
            Position position = owned.get(index);
            if (!Arrays.equals(previousList, lists[position.range()])) {
                previousList = lists[position.range()];
                int receiver = findLeastLoaded(position, maxReceiverLoad, donor);
                if (receiver != VACANT) {
                    bestIndex = index;
                    bestReceiver = receiver;
                    maxReceiverLoad = loads[receiver] - 1;
                }
            }
        }
        if (bestReceiver == VACANT) {
            return false;
        }
        loads[donor]--;
        assign(owned.remove(bestIndex), bestReceiver);
        return true;
    }

    /** Returns the least loaded node with at most maxLoad that may take the position. The seed breaks ties. */
    private int findLeastLoaded(Position position, int maxLoad, int seed) {
        int best = VACANT;
        int loadLimit = maxLoad;
        int node = Math.floorMod(Bytes.combineHashes(seed, position.slot()), loads.length);
        for (int visitCount = 0; visitCount < loads.length; visitCount++) {
            if (loads[node] <= loadLimit && rule.canPlace(lists[position.range()], slotLimit, position.slot(), node)) {
                best = node;
                loadLimit = loads[node] - 1;
            }
            node = node + 1 == loads.length ? 0 : node + 1;
        }
        return best;
    }

    private void assign(Position position, int node) {
        lists[position.range()][position.slot()] = node;
        loads[node]++;
        positions.get(node).add(position);
    }
}
