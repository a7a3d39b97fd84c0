package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadWindowTest {
    private static final int MAX_SIZE = 32;

    private final ReadWindow window = new ReadWindow(MAX_SIZE);

    @Test
    void keepsNineShardsBelowTheKernelsQueueSizeOnASaturatedDevice() {
        runFastReads();

        int peakSize = runBacklog(size -> 9L * size * 10_000);

        assertThat(9 * peakSize).isLessThan(128);
    }

    @Test
    void growsOnADeviceThatIsSlowButParallel() {
        assertThat(runBacklog(_ -> 2_000_000)).isEqualTo(MAX_SIZE);
    }

    @Test
    void growsOnAParallelDeviceThatHasBecomeSlow() {
        runFastReads();

        runBacklog(_ -> 10_000_000);

        assertThat(window.getSize()).isEqualTo(MAX_SIZE);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 30, 50, 70, 90})
    void growsOnAParallelDeviceWithACache(int hitPercent) {
        var random = new SplittableRandom(hitPercent);
        runFastReads();
        IntToLongFunction latencyNanos = _ -> random.nextInt(100) < hitPercent ? 50_000 : 20_000_000;
        runBacklog(latencyNanos);

        var sizes = new IntSummaryStatistics();
        runBacklog(size -> {
            sizes.accept(size);
            return latencyNanos.applyAsLong(size);
        });

        assertThat(sizes.getAverage()).isGreaterThan(MAX_SIZE * 0.75);
    }

    @Test
    void staysSmallAfterAPauseOfASaturatedDevice() {
        runFastReads();
        for (int count = 0; count < window.getSize(); count++) {
            window.recordCompletion(900_000_000, 900_000_000);
        }

        assertThat(9 * runBacklog(size -> 9L * size * 10_000)).isLessThan(128);
    }

    @Test
    void startsAtAQuarterOfALargeMaximum() {
        assertThat(new ReadWindow(256).getSize()).isEqualTo(64);
    }

    @Test
    void growsForALoopThatFindsCompletionsLate() {
        runFastReads();
        for (int count = 0; count < 1_000; count++) {
            window.recordLimitedRead();
            window.recordCompletion(0, 5_000_000);
        }

        assertThat(window.getSize()).isEqualTo(MAX_SIZE);
    }

    @Test
    void isSmallAgainAfterABurst() {
        runBacklog(_ -> 100_000);
        for (int count = 0; count < 1_000; count++) {
            window.recordCompletion(0, 100_000);
        }

        assertThat(window.getSize()).isEqualTo(8);
    }

    @Test
    void neverExceedsASmallMaximum() {
        var smallWindow = new ReadWindow(2);
        for (int count = 0; count < 100; count++) {
            smallWindow.recordLimitedRead();
            smallWindow.recordCompletion(0, 100_000);
        }

        assertThat(smallWindow.getSize()).isEqualTo(2);
    }

    private void runFastReads() {
        for (int count = 0; count < 64; count++) {
            window.recordCompletion(0, 90_000);
        }
    }

    /** Keeps the window full, and returns its greatest size. latencyNanos maps a size to the device's latency. */
    private int runBacklog(IntToLongFunction latencyNanos) {
        int peakSize = 0;
        for (int count = 0; count < 5_000; count++) {
            long nanos = latencyNanos.applyAsLong(window.getSize());
            window.recordLimitedRead();
            window.recordCompletion(nanos, nanos);
            peakSize = Math.max(peakSize, window.getSize());
        }
        return peakSize;
    }
}
