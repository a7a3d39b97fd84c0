package dev.tutti.replication.convergence.recovery;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.replication.convergence.state.ObservedLogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * A shard's latest starts, oldest first. The last entry is the current start.
 *
 * @param confirmedBootNumber the last start in which all ranges were confirmed, or {@link #UNCONFIRMED}. The end of that
 *     start and of each later one needs its own proof, or a restored disk would pass by starting twice.
 * @param confirmedClosedTimestamp the shard's closed timestamp at that confirmation
 * @param fileIdentity that of the node's identity file in the current start
 * @param hasUnconfirmedRollback whether the acceptors have not confirmed the epoch since the last rollback, so that the
 *     disk may have lost keyspaces which it does not know yet
 */
record BootHistory(
        List<Boot> boots,
        long confirmedBootNumber,
        @JsonProperty("confirmedSeal") long confirmedClosedTimestamp,
        long fileIdentity,
        boolean hasUnconfirmedRollback) {
    static final long UNCONFIRMED = -1;
    static final BootHistory EMPTY = createEmpty(0);

    private static final int MAX_BOOT_COUNT = 256;

    /** Peers may have observed different lost starts, so the number of the current one leaves room above them. */
    private static final long ROLLBACK_BOOT_NUMBER_GAP = 1 << 16;

    /** How a starting shard found its disk; see {@link Boot}. */
    record Recovery(long position, long uptimeMillis, boolean isMarked, long fileIdentity) {}

    static BootHistory createEmpty(long fileIdentity) {
        return new BootHistory(List.of(), UNCONFIRMED, 0, fileIdentity, false);
    }

    /** Returns the history in which the current start ended as recovered and a new one has begun. */
    BootHistory startBoot(long bootId, Recovery recovered) {
        var next = new ArrayList<>(boots.subList(Math.max(0, boots.size() + 1 - MAX_BOOT_COUNT), boots.size()));
        long bootNumber = 0;
        if (!next.isEmpty()) {
            Boot ended = next.removeLast();
            next.add(new Boot(
                    ended.bootNumber(),
                    ended.bootId(),
                    recovered.position(),
                    recovered.uptimeMillis(),
                    recovered.isMarked(),
                    recovered.fileIdentity() != fileIdentity,
                    List.of()));
            bootNumber = ended.bootNumber() + 1;
        }
        next.add(Boot.begin(bootNumber, bootId));
        return new BootHistory(
                next, confirmedBootNumber, confirmedClosedTimestamp, recovered.fileIdentity(), hasUnconfirmedRollback);
    }

    /**
     * Returns the history of a disk that rebuilds all its ranges because it lacks a position of lostBootNumber. It
     * begins with the current start, numbered above the lost ones. An observed log position of those, which a peer's
     * restored disk can present at any later time, is then older than the history and proves no further rollback.
     */
    BootHistory restartAfterRollback(long lostBootNumber) {
        Boot current = boots.getLast();
        long bootNumber = Math.max(current.bootNumber(), lostBootNumber) + ROLLBACK_BOOT_NUMBER_GAP;
        return new BootHistory(
                List.of(Boot.begin(bootNumber, current.bootId())),
                bootNumber,
                confirmedClosedTimestamp,
                fileIdentity,
                true);
    }

    /**
     * Returns the history after a change of the shard count, which counts as a start that nobody has observed. The
     * shard's ranges now come from shards with other evidence, so only pulls from all peers confirm them.
     *
     * @param bootNumber above those of all shards, since a peer may have an observed log position of an earlier shard
     *     with this index
     * @param position where the current start ended
     */
    BootHistory addResharding(long bootNumber, long position) {
        var next = new ArrayList<>(
                startBoot(0, new Recovery(position, 0, false, fileIdentity)).boots());
        next.set(next.size() - 1, Boot.begin(bootNumber, 0));
        return new BootHistory(next, UNCONFIRMED, 0, fileIdentity, hasUnconfirmedRollback);
    }

    BootHistory withConfirmation(long bootNumber, long closedTimestamp) {
        return new BootHistory(boots, bootNumber, closedTimestamp, fileIdentity, hasUnconfirmedRollback);
    }

    BootHistory withUnconfirmedRollback(boolean isUnconfirmed) {
        return new BootHistory(boots, confirmedBootNumber, confirmedClosedTimestamp, fileIdentity, isUnconfirmed);
    }

    /** Returns whether a start after the one with firstBootNumber has found a copy of the directory. */
    boolean isCopiedSince(long firstBootNumber) {
        return boots.stream().anyMatch(boot -> boot.bootNumber() >= firstBootNumber && boot.isCopied());
    }

    /** Returns whether this or an earlier start has detected a rollback. */
    boolean hasRecordedRollback() {
        return boots.getLast().bootNumber() >= ROLLBACK_BOOT_NUMBER_GAP;
    }

    ObservedLogPosition createObservedPosition(long durablePosition, long uptimeMillis) {
        Boot current = boots.getLast();
        return new ObservedLogPosition(current.bootNumber(), current.bootId(), durablePosition, uptimeMillis);
    }

    /** Returns whether this disk has the observed position. A start older than the history is assumed to be on it. */
    boolean contains(ObservedLogPosition observedPosition) {
        return observedPosition.bootNumber() < boots.getFirst().bootNumber()
                || boots.stream()
                        .anyMatch(boot -> boot.bootId() == observedPosition.bootId()
                                && boot.position() >= observedPosition.position());
    }

    /**
     * Returns the history in which the peer with diskId attests to every start that ended within windowMillis of
     * running time after its observed log position, which this disk must contain.
     */
    BootHistory addAttester(long diskId, ObservedLogPosition observedPosition, long windowMillis) {
        var next = new ArrayList<>(boots);
        boolean hasReachedObservedPosition = false;
        long elapsedMillis = 0;
        for (int index = 0; index < next.size() - 1; index++) {
            Boot boot = next.get(index);
            if (hasReachedObservedPosition) {
                elapsedMillis += boot.uptimeMillis();
            } else if (boot.bootId() == observedPosition.bootId()) {
                hasReachedObservedPosition = true;
                elapsedMillis = Math.max(0, boot.uptimeMillis() - observedPosition.uptimeMillis());
            }
            if (hasReachedObservedPosition && elapsedMillis <= windowMillis) {
                next.set(index, boot.addAttester(diskId));
            }
        }
        return new BootHistory(
                next, confirmedBootNumber, confirmedClosedTimestamp, fileIdentity, hasUnconfirmedRollback);
    }

    /**
     * Returns whether the end of every start since firstBootNumber is proven, each by the marker or by an attester that
     * satisfies isAttesterPulled.
     */
    boolean isProvenSince(long firstBootNumber, LongPredicate isAttesterPulled) {
        if (firstBootNumber < boots.getFirst().bootNumber()
                || firstBootNumber >= boots.getLast().bootNumber()) {
            return false;
        }
        for (int index = boots.size() - 2; index >= 0 && boots.get(index).bootNumber() >= firstBootNumber; index--) {
            Boot boot = boots.get(index);
            if (boot.isCopied()
                    || !(boot.isMarked() || boot.attesterDiskIds().stream().anyMatch(isAttesterPulled::test))) {
                return false;
            }
        }
        return true;
    }
}
