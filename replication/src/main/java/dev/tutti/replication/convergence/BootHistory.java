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

    /** Peers may have witnessed different lost starts, so the number of the current one leaves room above them. */
    private static final long ROLLBACK_BOOT_NUMBER_GAP = 1 << 16;

    /** Returns the history in which the current start ended at recoveredPosition and a new one has begun. */
    BootHistory startBoot(long bootId, long recoveredPosition) {
        var next = new ArrayList<>(boots.subList(Math.max(0, boots.size() + 1 - MAX_BOOT_COUNT), boots.size()));
        long bootNumber = 0;
        if (!next.isEmpty()) {
            Witness ended = next.removeLast();
            next.add(ended.withPosition(recoveredPosition));
            bootNumber = ended.bootNumber() + 1;
        }
        next.add(new Witness(bootNumber, bootId, Long.MAX_VALUE));
        return new BootHistory(next);
    }

    /**
     * Returns the history of a disk that rebuilds all its ranges because it lacks the witnessed position. It begins
     * with the current start, numbered above the lost ones. A witness of those, which a peer's restored disk can
     * present at any later time, is then older than the history and proves no further rollback.
     */
    BootHistory restartAfterRollback(Witness lost) {
        Witness current = boots.getLast();
        long bootNumber = Math.max(current.bootNumber(), lost.bootNumber()) + ROLLBACK_BOOT_NUMBER_GAP;
        return new BootHistory(List.of(new Witness(bootNumber, current.bootId(), current.position())));
    }

    /** Returns whether this or an earlier start has detected a rollback. */
    boolean hasRecordedRollback() {
        return boots.getLast().bootNumber() >= ROLLBACK_BOOT_NUMBER_GAP;
    }

    Witness createWitness(long durablePosition) {
        return boots.getLast().withPosition(durablePosition);
    }

    /** Returns whether this disk has the witnessed position. A start older than the history is assumed to be on it. */
    boolean contains(Witness witness) {
        return witness.bootNumber() < boots.getFirst().bootNumber()
                || boots.stream()
                        .anyMatch(boot -> boot.bootId() == witness.bootId() && boot.position() >= witness.position());
    }
}
