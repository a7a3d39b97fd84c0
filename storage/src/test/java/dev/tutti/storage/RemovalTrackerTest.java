package dev.tutti.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import org.junit.jupiter.api.Test;

class RemovalTrackerTest {
    private final RemovalTracker tracker = new RemovalTracker();

    @Test
    void reportsRemovalsBeforeTrackingAndIgnoresLaterOnesInOtherPartitions() {
        tracker.recordRemoval(createKey(0), createTimes(10));
        assertThat(tracker.trackPartition(createKey(0))).isEqualTo(createTimes(10));

        tracker.recordRemoval(createKey(1), createTimes(30));
        assertThat(tracker.trackPartition(createKey(0))).isEqualTo(createTimes(10));

        tracker.recordRemoval(createKey(0), createTimes(20));
        tracker.recordRemoval(createKey(0), createTimes(15));
        assertThat(tracker.trackPartition(createKey(0))).isEqualTo(createTimes(20));
    }

    @Test
    void reportsMaximumOfAllPartitionsAfterEviction() {
        for (int index = 0; index <= RemovalTracker.MAX_PARTITION_COUNT; index++) {
            tracker.trackPartition(createKey(index));
        }
        tracker.recordRemoval(createKey(0), createTimes(10));
        tracker.recordRemoval(createKey(1), createTimes(20));

        assertThat(tracker.trackPartition(createKey(0))).isEqualTo(createTimes(20));
    }

    private static RemovalTimes createTimes(long time) {
        return new RemovalTimes(time, time + 1);
    }

    private static PartitionKey createKey(long token) {
        return new PartitionKey(1, token, new byte[] {1});
    }
}
