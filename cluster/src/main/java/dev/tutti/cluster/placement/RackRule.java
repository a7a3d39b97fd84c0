package dev.tutti.cluster.placement;

import dev.tutti.cluster.metadata.NodeInfo;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;

/**
 * Decides which node may stand in which slot of a preference list. The slots form rounds: round r has one slot for
 * each rack with more than r nodes, and its racks are distinct. Every prefix of such a list is spread as evenly as the
 * racks allow, and a driver's rack-aware walk accepts the list in order. Nodes are indexes into the node list.
 */
final class RackRule {
    static final int VACANT = -1;

    private final int[] rackOfNode;
    private final int[] rackSizes;
    private final int[] roundOfSlot;

    RackRule(List<NodeInfo> nodes, int slotCount) {
        var rackIndexes = new HashMap<String, Integer>();
        rackOfNode = nodes.stream()
                .mapToInt(node -> rackIndexes.computeIfAbsent(node.rack(), _ -> rackIndexes.size()))
                .toArray();
        rackSizes = new int[rackIndexes.size()];
        Arrays.stream(rackOfNode).forEach(rack -> rackSizes[rack]++);
        roundOfSlot = new int[slotCount];
        for (int round = 0, slot = 0; slot < slotCount; round++) {
            for (int rackSize : rackSizes) {
                if (rackSize > round && slot < slotCount) {
                    roundOfSlot[slot++] = round;
                }
            }
        }
    }

    /** Returns whether node may take the slot, given the occupants of the other slots below slotLimit. */
    boolean canPlace(int[] list, int slotLimit, int slot, int node) {
        int rack = rackOfNode[node];
        for (int otherSlot = 0; otherSlot < slotLimit; otherSlot++) {
            int other = list[otherSlot];
            if (otherSlot != slot
                    && other != VACANT
                    && (other == node || (rackOfNode[other] == rack && roundOfSlot[otherSlot] == roundOfSlot[slot]))) {
                return false;
            }
        }
        return rackSizes[rack] > roundOfSlot[slot];
    }

    /** Returns whether the occupants of two slots may change places. */
    boolean canSwap(int[] list, int firstSlot, int secondSlot) {
        return roundOfSlot[firstSlot] == roundOfSlot[secondSlot]
                || rackOfNode[list[firstSlot]] == rackOfNode[list[secondSlot]];
    }
}
