package dev.tutti.replication.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the operations with those of a bit set. */
class HlcIntervalsTest {
    private static final int TIME_COUNT = 40;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void matchesBitSet() {
        for (int count = 0; count < 2_000; count++) {
            BitSet times = drawTimes();
            BitSet otherTimes = drawTimes();
            HlcIntervals intervals = toIntervals(times);
            int min = random.nextInt(TIME_COUNT);
            int max = random.nextInt(min, TIME_COUNT);

            assertThat(intervals.covers(min, max)).isEqualTo(times.nextClearBit(min) > max);
            var common = (BitSet) times.clone();
            common.and(otherTimes);
            assertThat(toBitSet(intervals.intersect(toIntervals(otherTimes)))).isEqualTo(common);
            assertThat(intervals.containsAll(toIntervals(otherTimes))).isEqualTo(common.equals(otherTimes));
            assertThat(intervals.containsAll(toIntervals(common))).isTrue();
            assertThat(intervals.containsAll(intervals.roundInward(3))).isTrue();
            times.clear(min, max + 1);
            assertThat(toBitSet(intervals.remove(min, max))).isEqualTo(times);
        }
    }

    @Test
    void dropsAndShrinksIntervals() {
        var intervals = new HlcIntervals(new long[] {1, 25, 31, 33, 41, Long.MAX_VALUE});

        assertThat(intervals.keepLongest(2).bounds()).containsExactly(1, 25, 41, Long.MAX_VALUE);
        assertThat(intervals.keepLatest(2).bounds()).containsExactly(31, 33, 41, Long.MAX_VALUE);
        assertThat(intervals.roundInward(10).bounds()).containsExactly(10, 20, 50, Long.MAX_VALUE);
    }

    @Test
    void rejectsBoundsThatAreNotAscendingPairs() {
        assertThatIllegalArgumentException().isThrownBy(() -> new HlcIntervals(new long[] {1}));
        assertThatIllegalArgumentException().isThrownBy(() -> new HlcIntervals(new long[] {1, 3, 3, 4}));
    }

    private BitSet drawTimes() {
        var times = new BitSet();
        IntStream.range(1, TIME_COUNT).forEach(time -> times.set(time, random.nextInt(4) > 0));
        return times;
    }

    private static HlcIntervals toIntervals(BitSet times) {
        HlcIntervals intervals = HlcIntervals.EMPTY;
        for (int time : times.stream().toArray()) {
            intervals = intervals.append(time - 1, time);
        }
        return intervals;
    }

    private static BitSet toBitSet(HlcIntervals intervals) {
        var times = new BitSet();
        IntStream.range(0, TIME_COUNT).forEach(time -> times.set(time, intervals.contains(time)));
        return times;
    }
}
