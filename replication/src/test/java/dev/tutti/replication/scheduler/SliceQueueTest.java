package dev.tutti.replication.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import java.util.EnumMap;
import java.util.Map;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;

class SliceQueueTest {
    private final SliceQueue queue = new SliceQueue();
    private final Map<JobKind, Long> usedNanos = new EnumMap<>(JobKind.class);

    @Test
    void sharesTimeEquallyWhateverTheSliceLengths() {
        addRepeatingSlice(JobKind.COMPACTION, 10_000_000);
        addRepeatingSlice(JobKind.REPAIR, 300_000);

        runSlices(10_000);

        assertThat(usedNanos.get(JobKind.REPAIR))
                .isCloseTo(usedNanos.getOrDefault(JobKind.COMPACTION, 0L), Percentage.withPercentage(5));
    }

    @Test
    void doesNotLetLongIdleKindStarveOthers() {
        addRepeatingSlice(JobKind.COMPACTION, 10_000_000);
        runSlices(1_000);
        usedNanos.clear();
        addRepeatingSlice(JobKind.REPAIR, 3_000_000);

        runSlices(50);

        assertThat(usedNanos).containsKey(JobKind.COMPACTION);
    }

    private void addRepeatingSlice(JobKind kind, long sliceNanos) {
        queue.add(kind, () -> {
            queue.charge(kind, sliceNanos);
            usedNanos.merge(kind, sliceNanos, Long::sum);
            addRepeatingSlice(kind, sliceNanos);
        });
    }

    private void runSlices(int sliceCount) {
        for (int count = 0; count < sliceCount; count++) {
            queue.removeNext().run();
        }
    }
}
