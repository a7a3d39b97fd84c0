package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SyncTimersTest {
    @Test
    void reportsOldestSyncOnlyWhileItRuns() {
        var timers = new SyncTimers();
        Executor log = timers.createTimedExecutor(Runnable::run);
        Executor metadata = timers.createTimedExecutor(Runnable::run);

        log.execute(() -> {
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            Duration pending = timers.getMaxPendingDuration();
            assertThat(pending).isPositive();
            metadata.execute(() -> assertThat(timers.getMaxPendingDuration()).isGreaterThanOrEqualTo(pending));
        });

        assertThat(timers.getMaxPendingDuration()).isZero();
    }
}
