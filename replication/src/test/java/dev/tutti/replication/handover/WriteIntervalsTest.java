package dev.tutti.replication.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteIntervalsTest {
    private record Atom(long hlcTime, long timestamp) {}

    @ParameterizedTest
    @ValueSource(ints = {16, 1_000})
    void dividesAllAtomsIntoSlicesOfWholeWrites(int maxWriteCount) {
        var random = new Random(1);
        List<Atom> remaining = new ArrayList<>();
        for (int write = 0; write < 300; write++) {
            long timestamp = random.nextInt(2_000);
            remaining.add(new Atom(write, timestamp));
            remaining.add(new Atom(write, timestamp - random.nextInt(2)));
        }
        Collections.shuffle(remaining, random);

        while (!remaining.isEmpty()) {
            var intervals = new WriteIntervals(maxWriteCount, Long.MIN_VALUE);
            remaining.forEach(atom -> intervals.addAtom(atom.hlcTime(), atom.timestamp(), 1));
            long cut = intervals.findCut(WriteIntervals.NO_CUT, 40);

            List<Atom> slice =
                    remaining.stream().filter(atom -> atom.timestamp() > cut).toList();
            remaining.removeAll(slice);
            assertThat(slice).hasSizeBetween(1, 40);
            assertThat(slice.stream().map(Atom::hlcTime))
                    .noneMatch(hlcTime -> remaining.stream().anyMatch(atom -> atom.hlcTime() == hlcTime));
        }
    }

    @Test
    void findsNoCutBetweenWritesWithOneTimestamp() {
        var intervals = new WriteIntervals(4, Long.MIN_VALUE);
        for (int write = 0; write < 10; write++) {
            intervals.addAtom(write, 7, 1);
        }

        assertThat(intervals.findCut(WriteIntervals.NO_CUT, 100)).isEqualTo(Long.MAX_VALUE);
    }
}
