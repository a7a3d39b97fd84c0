package dev.tutti.cql.execution;

import static dev.tutti.cql.execution.ConcurrencyLimit.MIN_COUNT;
import static dev.tutti.cql.execution.ConcurrencyLimit.OVERLOADED_COUNT;
import static dev.tutti.cql.execution.ConcurrencyLimit.PERIOD_NANOS;
import static dev.tutti.cql.execution.ConcurrencyLimit.SLOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    private static final int MAX_COUNT = 8 * OVERLOADED_COUNT;

    private final ConcurrencyLimit limit = new ConcurrencyLimit(MAX_COUNT, 0);
    private long nowNanos;

    @Test
    void staysLowFromFirstWaitUntilAPeriodHasNone() {
        assertThat(limit.getCount()).isEqualTo(MAX_COUNT);
        limit.recordWait();
        assertThat(limit.getCount()).isEqualTo(OVERLOADED_COUNT);
        endPeriod(1);
        assertThat(limit.getCount()).isEqualTo(OVERLOADED_COUNT);
        endPeriod(1);
        assertThat(limit.getCount()).isEqualTo(MAX_COUNT);
    }

    @Test
    void fallsWhileRequestsAreSlowAndRisesInStepsWhileOthersWait() {
        for (int period = 0; period < 20; period++) {
            endPeriod(SLOW_NANOS + 1);
        }
        assertThat(limit.getCount()).isEqualTo(MIN_COUNT);

        limit.recordWait();
        endPeriod(SLOW_NANOS);
        assertThat(limit.getCount()).isBetween(MIN_COUNT + 1, 2 * MIN_COUNT);
    }

    @Test
    void fallsWhileReplicasRefuseMoreThanTwoPercent() {
        for (int refusedCount = 2; refusedCount <= 3; refusedCount++) {
            for (int i = 0; i < 100; i++) {
                limit.recordSuccess(1, nowNanos);
            }
            for (int i = 0; i < refusedCount; i++) {
                limit.recordRefusal(nowNanos);
            }
            endPeriod(1);
            assertThat(limit.getCount()).isEqualTo(refusedCount == 2 ? MAX_COUNT : OVERLOADED_COUNT);
        }
    }

    @Test
    void neverExceedsASmallConfiguredCount() {
        var smallLimit = new ConcurrencyLimit(10, 0);

        smallLimit.recordSuccess(SLOW_NANOS + 1, PERIOD_NANOS);

        assertThat(smallLimit.getCount()).isEqualTo(10);
    }

    private void endPeriod(long latencyNanos) {
        nowNanos += PERIOD_NANOS;
        limit.recordSuccess(latencyNanos, nowNanos);
    }
}
