package dev.tutti.replication.convergence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BootHistoryTest {
    private final BootHistory firstBoot = BootHistory.EMPTY.startBoot(11, 0);

    @Test
    void containsPositionsUpToWhereEachBootEnded() {
        BootHistory history = firstBoot.startBoot(22, 500);

        assertThat(history.contains(firstBoot.createWitness(500))).isTrue();
        assertThat(history.contains(firstBoot.createWitness(501))).isFalse();
    }

    @Test
    void lacksLostBootEvenAfterLogHasGrownPastItsPosition() {
        Witness lostBoot = firstBoot.startBoot(22, 500).createWitness(600);
        BootHistory restored = firstBoot.startBoot(33, 500).startBoot(44, 10_000);

        assertThat(restored.contains(lostBoot)).isFalse();
    }

    @Test
    void acceptsEveryLostBootAfterRollbackButDetectsNextOne() {
        BootHistory earlierLost = firstBoot.startBoot(22, 500);
        BootHistory laterLost = earlierLost.startBoot(33, 600);
        BootHistory rebuilt = firstBoot.startBoot(44, 100).restartAfterRollback(earlierLost.createWitness(600));
        BootHistory restoredAgain = rebuilt.startBoot(55, 200);

        assertThat(List.of(firstBoot, earlierLost, laterLost))
                .allMatch(lost -> restoredAgain.contains(lost.createWitness(700)));
        assertThat(restoredAgain.contains(rebuilt.createWitness(201))).isFalse();
    }

    @Test
    void acceptsWitnessOlderThanBoundedHistory() {
        BootHistory history = firstBoot;
        for (int bootId = 100; bootId < 1_100; bootId++) {
            history = history.startBoot(bootId, bootId);
        }

        assertThat(history.boots()).hasSizeLessThan(1_000);
        assertThat(history.contains(firstBoot.createWitness(50))).isTrue();
    }
}
