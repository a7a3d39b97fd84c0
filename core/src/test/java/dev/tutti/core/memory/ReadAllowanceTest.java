package dev.tutti.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ReadAllowanceTest {
    private static final int MIB = 1 << 20;

    @Test
    void smallReadsNeedNoReservation() {
        assertThat(listReservations(() -> {
                    ReadAllowance.checkBlock("first", 4096);
                    IntStream.rangeClosed(1, 1000).forEach(rowCount -> ReadAllowance.checkHeaderRow(rowCount, 0));
                }))
                .containsExactly(0L);
    }

    @Test
    void countsOneBlockPerReader() {
        assertThat(listReservations(() -> {
                    IntStream.range(0, 100).forEach(_ -> ReadAllowance.checkBlock("first", MIB));
                    ReadAllowance.checkBlock("second", 2 * MIB);
                }))
                .containsExactly(0L, 5L * MIB, 12L * MIB);
    }

    @Test
    void coversManyRangeTombstonesAfterFewAttempts() {
        List<Long> reservations = listReservations(
                () -> IntStream.rangeClosed(1, 100_000).forEach(rowCount -> ReadAllowance.checkHeaderRow(rowCount, 0)));

        assertThat(reservations).hasSizeLessThan(6);
        assertThat(reservations.getLast()).isGreaterThan(30L * MIB);
    }

    /** Returns the allowance of each attempt, until read completes. */
    private static List<Long> listReservations(Runnable read) {
        var reservations = new ArrayList<>(List.of(0L));
        while (true) {
            try {
                return ReadAllowance.callWithin(reservations.getLast(), () -> {
                    read.run();
                    return reservations;
                });
            } catch (ReadAllowance.ExceededException e) {
                reservations.add(e.getSuggestedBytes());
            }
        }
    }
}
