package dev.tutti.cluster.placement;

import static dev.tutti.cluster.placement.RackRule.VACANT;

import dev.tutti.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Assigns a band of slots, firstSlot to slotLimit, in every preference list, so that the nodes appear equally often
 * below slotLimit. Occupants stay unless the rack rule or the balance requires a move. Lower slots never change.
 *
 * <p>Where it can, a range gets only one new replica. The two that stay then form both quorums of the move, so no
 * request waits for a node that has just started and is busy with its bootstraps.
 */
final class BandBalancer {
    /** Fewer chunks mean fewer peers and tokens; more spread a dead node's load and its rebuild over more peers. */
    private static final int CHUNKS_PER_NODE = 4;

    private final int[][] lists;
    private final RackRule rule;
    private final int firstSlot;
    private final int slotLimit;
    private final int fairLoad;
    private final int[] loads;
    /** Per donor, the node to which it last gave a position. */
    private final int[] lastReceivers;
    /** Per range, the bit mask of the slots that have a new occupant. */
    private final int[] changedSlotMasks;
    /** Per node, its positions in the band. Those that it gained come last, because passing them on moves no data. */
    private final List<List<Position>> positions = new ArrayList<>();

    BandBalancer(int[][] lists, RackRule rule, int nodeCount, int firstSlot, int slotLimit) {
        this.lists = lists;
        this.rule = rule;
        this.firstSlot = firstSlot;
        this.slotLimit = slotLimit;
        fairLoad = Math.ceilDiv(lists.length * slotLimit, nodeCount);
        loads = new int[nodeCount];
        changedSlotMasks = new int[lists.length];
        lastReceivers = new int[nodeCount];
        Arrays.fill(lastReceivers, VACANT);
        for (int node = 0; node < nodeCount; node++) {
            positions.add(new ArrayList<>());
        }
    }

    void balance() {
        keepValidOccupants();
        fillVacancies();
        boolean hasMoved;
        do {
            hasMoved = levelLoads();
        } while (hasMoved);
    }

    private void keepValidOccupants() {
        for (int range = 0; range < lists.length; range++) {
            int[] list = lists[range];
            for (int slot = 0; slot < slotLimit; slot++) {
                if (slot < firstSlot) {
                    loads[list[slot]]++;
                } else if (list[slot] != VACANT && rule.canPlace(list, slot, slot, list[slot])) {
                    assign(new Position(range, slot), list[slot]);
                } else {
                    list[slot] = VACANT;
                    changedSlotMasks[range] |= 1 << slot;
                }
            }
        }
    }

    /** Gives adjacent ranges with equal lists to the same nodes, until one of those reaches the fair load. */
    private void fillVacancies() {
        int maxChunkLength = Math.ceilDiv(lists.length * (slotLimit - firstSlot), CHUNKS_PER_NODE * loads.length);
        int[] chunkPattern = {};
        int chunkLength = 0;
        for (int range = 0; range < lists.length; range++) {
            int[] list = lists[range];
            boolean extendsChunk = chunkLength < maxChunkLength && Arrays.equals(chunkPattern, list);
            for (int slot = firstSlot; slot < slotLimit && extendsChunk; slot++) {
                extendsChunk = list[slot] != VACANT || loads[lists[range - 1][slot]] != fairLoad;
            }
            chunkPattern = list.clone();
            chunkLength = extendsChunk ? chunkLength + 1 : 1;
            for (int slot = firstSlot; slot < slotLimit; slot++) {
                if (list[slot] == VACANT) {
                    var position = new Position(range, slot);
                    assign(
                            position,
                            extendsChunk
                                    ? lists[range - 1][slot]
                                    : findLeastLoaded(position, Integer.MAX_VALUE, range));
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
                    isStuck[donor] =
                            !donatePosition(donor, this::isOnlyChangeOfRange) && !donatePosition(donor, _ -> true);
                    hasMoved |= !isStuck[donor];
                }
            }
        }
        return hasMoved;
    }

    private boolean isOnlyChangeOfRange(Position position) {
        return (changedSlotMasks[position.range()] & ~(1 << position.slot())) == 0;
    }

    private boolean donatePosition(int donor, Predicate<Position> isEligible) {
        return donateToLastReceiver(donor, isEligible) || donateToLeastLoaded(donor, isEligible);
    }

    /** Keeps a donor's ranges together, so that their receiver gains few new peers. */
    private boolean donateToLastReceiver(int donor, Predicate<Position> isEligible) {
        int receiver = lastReceivers[donor];
        List<Position> owned = positions.get(donor);
        int index = owned.size() - 1;
        while (index >= 0 && !isEligible.test(owned.get(index))) {
            index--;
        }
        if (receiver == VACANT || index < 0 || loads[receiver] + 2 > Math.min(fairLoad, loads[donor])) {
            return false;
        }
        Position position = owned.get(index);
        boolean canPlace = rule.canPlace(lists[position.range()], slotLimit, position.slot(), receiver);
        if (canPlace) {
            transfer(donor, index, receiver);
        }
        return canPlace;
    }

    private void transfer(int donor, int positionIndex, int receiver) {
        loads[donor]--;
        lastReceivers[donor] = receiver;
        Position position = positions.get(donor).remove(positionIndex);
        changedSlotMasks[position.range()] |= 1 << position.slot();
        assign(position, receiver);
    }

    private boolean donateToLeastLoaded(int donor, Predicate<Position> isEligible) {
        List<Position> owned = positions.get(donor);
        int bestIndex = -1;
        int bestReceiver = VACANT;
        int minLoad = Arrays.stream(loads).min().orElseThrow();
        int maxReceiverLoad = loads[donor] - 2;
        int[] previousList = {};
        for (int index = owned.size() - 1; index >= 0 && maxReceiverLoad >= minLoad; index--) {
            Position position = owned.get(index);
            if (isEligible.test(position) && !Arrays.equals(previousList, lists[position.range()])) {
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
        transfer(donor, bestIndex, bestReceiver);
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
