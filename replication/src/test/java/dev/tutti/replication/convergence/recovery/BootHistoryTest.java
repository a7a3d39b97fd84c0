package dev.tutti.replication.convergence.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.convergence.state.ObservedLogPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class BootHistoryTest {
    private final BootHistory firstBoot = BootHistory.EMPTY.startBoot(11, recoverAt(0));

    @Test
    void containsPositionsUpToWhereEachBootEnded() {
        BootHistory history = firstBoot.startBoot(22, recoverAt(500));

        assertThat(history.contains(firstBoot.createObservedPosition(500, 0))).isTrue();
        assertThat(history.contains(firstBoot.createObservedPosition(501, 0))).isFalse();
    }

    @Test
    void lacksLostBootEvenAfterLogHasGrownPastItsPosition() {
        ObservedLogPosition lostBoot = firstBoot.startBoot(22, recoverAt(500)).createObservedPosition(600, 0);
        BootHistory restored = firstBoot.startBoot(33, recoverAt(500)).startBoot(44, recoverAt(10_000));

        assertThat(restored.contains(lostBoot)).isFalse();
    }

    @Test
    void acceptsEveryLostBootAfterRollbackButDetectsNextOne() {
        BootHistory earlierLost = firstBoot.startBoot(22, recoverAt(500));
        BootHistory laterLost = earlierLost.startBoot(33, recoverAt(600));
        BootHistory rebuilt = firstBoot
                .startBoot(44, recoverAt(100))
                .restartAfterRollback(earlierLost.createObservedPosition(600, 0).bootNumber());
        BootHistory restoredAgain = rebuilt.startBoot(55, recoverAt(200));

        assertThat(List.of(firstBoot, earlierLost, laterLost))
                .allMatch(lost -> restoredAgain.contains(lost.createObservedPosition(700, 0)));
        assertThat(restoredAgain.contains(rebuilt.createObservedPosition(201, 0)))
                .isFalse();
    }

    @Test
    void acceptsObservedPositionOlderThanBoundedHistory() {
        BootHistory history = firstBoot;
        for (int bootId = 100; bootId < 1_100; bootId++) {
            history = history.startBoot(bootId, recoverAt(bootId));
        }

        assertThat(history.boots()).hasSizeLessThan(1_000);
        assertThat(history.contains(firstBoot.createObservedPosition(50, 0))).isTrue();
    }

    @Test
    void acceptsAttesterForStartsThatEndedWithinWindowOfRunningTime() {
        BootHistory second = firstBoot.startBoot(22, new BootHistory.Recovery(500, 60_000, false, 0));
        BootHistory third = second.startBoot(33, new BootHistory.Recovery(600, 2_000, false, 0));

        assertThat(isProvenBy(second, firstBoot.createObservedPosition(400, 55_000)))
                .isTrue();
        assertThat(isProvenBy(second, firstBoot.createObservedPosition(400, 54_999)))
                .isFalse();
        assertThat(isProvenBy(third, firstBoot.createObservedPosition(400, 57_000)))
                .isTrue();
        assertThat(isProvenBy(third, firstBoot.createObservedPosition(400, 56_999)))
                .isFalse();
    }

    @Test
    void needsProofOfEveryStartSinceConfirmedOne() {
        BootHistory history =
                firstBoot.startBoot(22, recoverAt(500)).startBoot(33, new BootHistory.Recovery(600, 0, true, 0));

        assertThat(history.isProvenSince(1, _ -> false)).isTrue();
        assertThat(history.isProvenSince(0, _ -> true)).isFalse();
        assertThat(history.isProvenSince(BootHistory.UNCONFIRMED, _ -> true)).isFalse();
    }

    @Test
    void acceptsNoProofForCopiedDirectory() {
        BootHistory history = firstBoot.startBoot(22, new BootHistory.Recovery(500, 0, true, 7));

        assertThat(isProvenBy(history, firstBoot.createObservedPosition(500, 0)))
                .isFalse();
    }

    private static boolean isProvenBy(BootHistory history, ObservedLogPosition observedPosition) {
        return history.addAttester(9, observedPosition, 5_000).isProvenSince(0, diskId -> diskId == 9);
    }

    private static BootHistory.Recovery recoverAt(long position) {
        return new BootHistory.Recovery(position, 0, false, 0);
    }
}
