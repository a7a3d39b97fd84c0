package dev.tutti.cluster.gossip;

import dev.tutti.cluster.NodeStatus;

/**
 * What is said about one node. Only that node raises its incarnation, to announce a status or refute an accusation. Of
 * two rumors about a node, the one with the greater packed value wins.
 */
record Rumor(int nodeId, int incarnation, Accusation accusation, NodeStatus status) {
    private static final int NODE_ID_SHIFT = 36;
    private static final int INCARNATION_SHIFT = 4;
    private static final int ACCUSATION_SHIFT = 2;
    private static final int FIELD_MASK = 3;

    enum Accusation {
        NONE,
        SUSPECTED,
        /** Some node's suspicion timeout has expired. */
        CONVICTED
    }

    static Rumor unpack(long packed) {
        Accusation[] accusations = Accusation.values();
        return new Rumor(
                (int) (packed >>> NODE_ID_SHIFT),
                (int) (packed >>> INCARNATION_SHIFT),
                accusations[Math.min((int) (packed >>> ACCUSATION_SHIFT) & FIELD_MASK, accusations.length - 1)],
                NodeStatus.values()[(int) packed & FIELD_MASK]);
    }

    long pack() {
        return ((long) nodeId << NODE_ID_SHIFT)
                | (Integer.toUnsignedLong(incarnation) << INCARNATION_SHIFT)
                | ((long) accusation.ordinal() << ACCUSATION_SHIFT)
                | status.ordinal();
    }

    boolean isAccused() {
        return accusation != Accusation.NONE;
    }

    Rumor withAccusation(Accusation newAccusation) {
        return new Rumor(nodeId, incarnation, newAccusation, status);
    }
}
