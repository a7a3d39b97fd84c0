package dev.tutti.replication.request.forward;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Admits each sequence number of one sender at most once. It keeps the gaps below the highest number, so a delayed one is
 * admitted however many have overtaken it, unless {@link #MAX_GAP_COUNT} later gaps exist.
 */
final class ReplayWindow {
    static final int MAX_GAP_COUNT = 4096;

    /** Both ends are inclusive. */
    private final NavigableMap<Long, Long> gapEndsByStart = new TreeMap<>();

    private long highestSequence;

    long getHighestSequence() {
        return highestSequence;
    }

    boolean tryAdmit(long sequence) {
        if (sequence > highestSequence) {
            addGap(highestSequence + 1, sequence - 1);
            highestSequence = sequence;
            return true;
        }
        Map.Entry<Long, Long> gap = gapEndsByStart.floorEntry(sequence);
        if (gap == null || gap.getValue() < sequence) {
            return false;
        }
        gapEndsByStart.remove(gap.getKey());
        addGap(gap.getKey(), sequence - 1);
        addGap(sequence + 1, gap.getValue());
        return true;
    }

    private void addGap(long start, long end) {
        if (start <= end) {
            gapEndsByStart.put(start, end);
        }
        if (gapEndsByStart.size() > MAX_GAP_COUNT) {
            gapEndsByStart.pollFirstEntry();
        }
    }
}
