package dev.tutti.replication.request.forward;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ReplayWindowTest {
    private final ReplayWindow window = new ReplayWindow();

    @Test
    void admitsEachSequenceOnceUnlessItIsTooOld() {
        var random = new SplittableRandom(1);
        var admitted = new HashSet<Long>();
        for (int count = 0; count < 200_000; count++) {
            long highest = window.getHighestSequence();
            long offset = random.nextInt(5_000) == 0 ? 10_000 : random.nextInt(-8 * ReplayWindow.MAX_GAP_COUNT, 256);
            long sequence = Math.max(1, highest + offset);
            boolean isRequired = sequence > highest - ReplayWindow.MAX_GAP_COUNT && !admitted.contains(sequence);
            assertThat(window.tryAdmit(sequence) ? admitted.add(sequence) : !isRequired)
                    .as("sequence=%d", sequence)
                    .isTrue();
        }
    }

    @Test
    void admitsSequenceThatManyHaveOvertaken() {
        assertThat(LongStream.rangeClosed(2, 100_000).allMatch(window::tryAdmit))
                .isTrue();

        assertThat(window.tryAdmit(1)).isTrue();
        assertThat(window.tryAdmit(1)).isFalse();
    }

    @Test
    void forgetsOldestGapAtLimit() {
        for (long gapIndex = 0; gapIndex <= ReplayWindow.MAX_GAP_COUNT; gapIndex++) {
            assertThat(window.tryAdmit(2 * gapIndex + 2)).isTrue();
        }

        assertThat(window.tryAdmit(1)).isFalse();
        assertThat(window.tryAdmit(3)).isTrue();
    }
}
