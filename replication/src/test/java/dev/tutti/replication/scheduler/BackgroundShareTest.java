package dev.tutti.replication.scheduler;

import static dev.tutti.replication.scheduler.BackgroundShare.MAX_SHARE;
import static dev.tutti.replication.scheduler.BackgroundShare.PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackgroundShareTest {
    private static final double MIN_SHARE = BackgroundController.MIN_PROCESSOR_SHARE;

    /** The monotonic clock overflows during the first period. */
    private long nowNanos = Long.MAX_VALUE - 1;

    private final BackgroundShare controller = new BackgroundShare(nowNanos, MIN_SHARE);
    private final double initialShare = controller.getShare();

    @Test
    void decreasesToMinimumWhileRequestsAreSlowAndRecoversAfterwards() {
        reportPeriods(100, 1_000, 500);
        assertThat(controller.getShare()).isEqualTo(MIN_SHARE);

        reportPeriods(1, 1_000, 0);
        assertThat(controller.getShare()).isStrictlyBetween(MIN_SHARE, initialShare);

        reportPeriods(1_000, 1_000, 0);
        assertThat(controller.getShare()).isEqualTo(MAX_SHARE);
    }

    @Test
    void ignoresSlowRequestsThatAreFewInNumberOrInProportion() {
        reportPeriods(1, 2, 2);
        reportPeriods(1, 100_000, 10);

        assertThat(controller.getShare()).isGreaterThan(initialShare);
    }

    @Test
    void combinesReportsOfAllShardsWithinPeriod() {
        controller.report(nowNanos + 1, 500, 500);
        assertThat(controller.getShare()).isEqualTo(initialShare);

        reportPeriods(1, 500, 0);
        assertThat(controller.getShare()).isLessThan(initialShare);
    }

    private void reportPeriods(int periodCount, long requestCount, long slowCount) {
        for (int period = 0; period < periodCount; period++) {
            nowNanos += PERIOD_NANOS;
            controller.report(nowNanos, requestCount, slowCount);
        }
    }
}
