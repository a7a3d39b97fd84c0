package dev.tutti.replication.convergence;

import java.util.ArrayList;
import java.util.List;

/**
 * A shard's latest starts, oldest first, each with the log position that it reached. The last entry is the current
 * start, whose position is unbounded.
 */
record BootHistory(List<Witness> boots) {
    static final BootHistory EMPTY = new BootHistory(List.of());

    private static final int MAX_BOOT_COUNT = 256;

    /** Returns the history in which the current start ended at recoveredPosition and a new one has begun. */
    BootHistory startBoot(long bootId, long recoveredPosition) {
        var next = new ArrayList<>(boots.subList(Math.max(0, boots.size() + 1 - MAX_BOOT_COUNT), boots.size()));
        long bootNumber = 0;
        if (!next.isEmpty()) {
            Witness ended = next.removeLast();
            next.add(new Witness(ended.bootNumber(), ended.bootId(), recoveredPosition));
            bootNumber = ended.bootNumber() + 1;
        }
        next.add(new Witness(bootNumber, bootId, Long.MAX_VALUE));
        return new BootHistory(next);
    }

    Witness createWitness(long durablePosition) {
        return new Witness(boots.getLast().bootNumber(), boots.getLast().bootId(), durablePosition);
    }

    /** Returns whether this disk has the witnessed position. A start older than the history is assumed to be on it. */
    boolean contains(Witness witness) {
        return witness.bootNumber() < boots.getFirst().bootNumber()
                || boots.stream()
                        .anyMatch(boot -> boot.bootId() == witness.bootId() && boot.position() >= witness.position());
    }
}
