package dev.tutti.replication.request.forward;

import java.util.BitSet;

/** Admits each sequence number of one sender at most once. One that many later ones have overtaken is not admitted. */
final class ReplayWindow {
    static final int SIZE = 4096;

    private final BitSet admitted = new BitSet(SIZE);
    private long highestSequence;

    long getHighestSequence() {
        return highestSequence;
    }

    boolean tryAdmit(long sequence) {
        if (sequence <= highestSequence - SIZE) {
            return false;
        }
        for (long next = Math.max(highestSequence, sequence - SIZE) + 1; next <= sequence; next++) {
            admitted.clear(Math.floorMod(next, SIZE));
        }
        highestSequence = Math.max(highestSequence, sequence);
        boolean isNew = !admitted.get(Math.floorMod(sequence, SIZE));
        admitted.set(Math.floorMod(sequence, SIZE));
        return isNew;
    }
}
