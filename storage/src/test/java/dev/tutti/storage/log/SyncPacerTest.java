package dev.tutti.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** All times are those of a modelled disk. */
class SyncPacerTest {
    private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MIN_INTERVAL_NANOS = 400_000;
    private static final long SYNC_NANOS = 100_000;
    private static final long QUOTA_PERIOD_NANOS = 100 * MILLISECOND;

    private final SyncPacer pacer = new SyncPacer(MIN_INTERVAL_NANOS, 0);
    private long nowNanos;

    @Test
    void delaysOnlyConcurrentWritesOnHealthyDisk() {
        assertThat(runSync(1, SYNC_NANOS)).isEqualTo(SYNC_NANOS);
        assertThat(runSync(100, SYNC_NANOS)).isEqualTo(MIN_INTERVAL_NANOS);
    }

    @Test
    void keepsMinIntervalAfterSyncsHaveQueuedBehindReads() {
        for (int burst = 0; burst < 20; burst++) {
            for (int count = 0; count < 50; count++) {
                runSync(100, 8 * MILLISECOND);
            }
            for (int count = 0; count < 500; count++) {
                assertThat(runSync(10, SYNC_NANOS)).isEqualTo(MIN_INTERVAL_NANOS);
            }
        }
    }

    @Test
    void keepsMinIntervalDespiteOccasionalStalls() {
        for (int stall = 0; stall < 100; stall++) {
            runSync(100, 8 * MILLISECOND);
            for (int count = 0; count < 1_000; count++) {
                assertThat(runSync(10, SYNC_NANOS)).isEqualTo(MIN_INTERVAL_NANOS);
            }
        }
    }

    /** Returns the time from the start of this sync to that of the next. */
    private long runSync(int recordCount, long durationNanos) {
        long intervalNanos =
                durationNanos + Math.max(0, pacer.recordSync(recordCount, nowNanos, nowNanos + durationNanos));
        nowNanos += intervalNanos;
        return intervalNanos;
    }

    @Test
    void settlesAtRateOfCappedDiskAndRecovers() {
        int quota = 100;
        runSyncs(5_000, quota);

        List<Long> durations = runSyncs(5_000, quota);

        // At the minimum interval the disk would stall for 60 ms in each period.
        assertThat(durations).allMatch(nanos -> nanos < 10 * MILLISECOND).hasSizeGreaterThan(45 * quota);
        runSyncs(20_000, Integer.MAX_VALUE);
        assertThat(runSyncs(1_000, Integer.MAX_VALUE)).hasSizeGreaterThan(2_400);
    }

    /** Returns the durations of the syncs on a disk that serves quota syncs per period, and then stalls. */
    private List<Long> runSyncs(long durationMillis, int quota) {
        var durations = new ArrayList<Long>();
        long period = -1;
        int usedCount = 0;
        for (long limitNanos = nowNanos + durationMillis * MILLISECOND; nowNanos < limitNanos; ) {
            long startNanos = nowNanos;
            if (nowNanos / QUOTA_PERIOD_NANOS == period && usedCount == quota) {
                nowNanos = (period + 1) * QUOTA_PERIOD_NANOS;
            }
            usedCount = nowNanos / QUOTA_PERIOD_NANOS == period ? usedCount + 1 : 1;
            period = nowNanos / QUOTA_PERIOD_NANOS;
            nowNanos += SYNC_NANOS;
            durations.add(nowNanos - startNanos);
            nowNanos += Math.max(0, pacer.recordSync(100, startNanos, nowNanos));
        }
        return durations;
    }
}
