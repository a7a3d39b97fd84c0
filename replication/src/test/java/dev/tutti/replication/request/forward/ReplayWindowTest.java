package dev.tutti.replication.request.forward;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class ReplayWindowTest {
    @Test
    void admitsEachSequenceOnceUnlessItIsTooOld() {
        var random = new SplittableRandom(1);
        var window = new ReplayWindow();
        var admitted = new HashSet<Long>();
        for (int count = 0; count < 200_000; count++) {
            long highest = window.getHighestSequence();
            long sequence =
                    highest + (random.nextInt(5_000) == 0 ? 10_000 : random.nextInt(-2 * ReplayWindow.SIZE, 64));
            boolean isExpected = sequence > highest - ReplayWindow.SIZE && admitted.add(sequence);
            assertThat(window.tryAdmit(sequence)).as("sequence=%d", sequence).isEqualTo(isExpected);
        }
    }
}
