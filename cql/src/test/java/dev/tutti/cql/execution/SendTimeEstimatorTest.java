package dev.tutti.cql.execution;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.Clock;
import dev.tutti.cql.protocol.QueryOptions;
import org.junit.jupiter.api.Test;

class SendTimeEstimatorTest implements Clock {
    private final SendTimeEstimator estimator = new SendTimeEstimator(this::getWallMicros);
    private long nowSeconds;
    private long wallOffsetSeconds;

    @Override
    public long getWallMicros() {
        return SECONDS.toMicros(nowSeconds + wallOffsetSeconds);
    }

    @Override
    public long getMonotonicNanos() {
        return SECONDS.toNanos(nowSeconds);
    }

    @Test
    void measuresDelayOfEveryRequestOfBurst() {
        assertThat(estimateDelaySeconds(100, 100)).isZero();

        assertThat(estimateDelaySeconds(110, 130)).isEqualTo(20);
        assertThat(estimateDelaySeconds(115, 130)).isEqualTo(15);
        assertThat(estimateDelaySeconds(131, 131)).isZero();
    }

    @Test
    void ignoresClientClockThatWasAlwaysSlow() {
        assertThat(estimateDelaySeconds(90, 100)).isZero();
        assertThat(estimateDelaySeconds(91, 101)).isZero();
    }

    @Test
    void ignoresFixedOldFutureAndAbsentTimestamps() {
        assertThat(estimateDelaySeconds(1000, 1000)).isZero();

        assertThat(estimateDelaySeconds(1000, 1030)).isZero();
        assertThat(estimateDelaySeconds(879, 1030)).isZero();
        assertThat(estimateDelaySeconds(1, 1030)).isZero();
        assertThat(estimateDelaySeconds(Long.MAX_VALUE, 1030)).isZero();
        assertThat(estimator.estimateSendNanos(QueryOptions.NO_TIMESTAMP, getMonotonicNanos()))
                .isEqualTo(getMonotonicNanos());
    }

    @Test
    void stopsRelyingOnClientClockThatHasFallenBehind() {
        assertThat(estimateDelaySeconds(100, 100)).isZero();

        assertThat(estimateDelaySeconds(120, 130)).isEqualTo(10);
        assertThat(estimateDelaySeconds(126, 136)).isEqualTo(10);
        estimator.recordRefusedChange();
        assertThat(estimateDelaySeconds(127, 137)).isZero();
    }

    @Test
    void measuresRetryFromItsFirstAttempt() {
        assertThat(estimateDelaySeconds(100, 100)).isZero();
        assertThat(estimateDelaySeconds(104, 104)).isZero();

        assertThat(estimateDelaySeconds(99, 104)).isEqualTo(5);
        assertThat(estimateDelaySeconds(104, 108)).isEqualTo(4);
        assertThat(estimateDelaySeconds(109, 109)).isZero();
    }

    @Test
    void stopsRelyingOnClientClockThatWasSetBack() {
        assertThat(estimateDelaySeconds(100, 100)).isZero();

        assertThat(estimateDelaySeconds(71, 101)).isEqualTo(30);
        estimator.recordRefusedChange();
        assertThat(estimateDelaySeconds(72, 102)).isZero();
    }

    /** Until the refusal, the input equals that of a retry, which keeps the timestamp of its first attempt. */
    @Test
    void ignoresChosenTimestampWithinRetryAgeAfterOneRefusal() {
        assertThat(estimateDelaySeconds(100, 100)).isZero();

        assertThat(estimateDelaySeconds(1, 130)).isEqualTo(129);
        estimator.recordRefusedChange();
        assertThat(estimateDelaySeconds(1, 130)).isZero();
    }

    /** Until the refusal, the input equals that of a request that waited through a pause of 60 s with stopped clocks. */
    @Test
    void ignoresForwardStepOfWallClockAfterOneRefusal() {
        assertThat(estimateDelaySeconds(100, 100)).isZero();
        wallOffsetSeconds = 60;

        assertThat(estimateDelaySeconds(130, 130)).isEqualTo(60);
        estimator.recordRefusedChange();
        assertThat(estimateDelaySeconds(131, 131)).isZero();
    }

    @Test
    void ignoresBackwardStepOfWallClock() {
        assertThat(estimateDelaySeconds(100, 100)).isZero();
        wallOffsetSeconds = -60;

        assertThat(estimateDelaySeconds(130, 130)).isZero();
        assertThat(estimateDelaySeconds(131, 135)).isEqualTo(4);
    }

    @Test
    void measuresDelayAfterPauseThatMonotonicClockOmits() {
        assertThat(estimateDelaySeconds(100, 100)).isZero();
        wallOffsetSeconds = 60;

        assertThat(estimateDelaySeconds(155, 101)).isEqualTo(6);
        assertThat(estimateDelaySeconds(162, 102)).isZero();
    }

    @Test
    void reportsMinimumDelayOnlyDuringBurst() {
        assertThat(estimateMinDelaySeconds(100, 100)).isZero();
        assertThat(estimateMinDelaySeconds(101, 102)).isZero();

        assertThat(estimateMinDelaySeconds(110, 130)).isEqualTo(19);
        assertThat(estimateMinDelaySeconds(111, 131)).isEqualTo(19);
        assertThat(estimateMinDelaySeconds(112, 132)).isZero();
    }

    @Test
    void reportsNoMinimumDelayForTimestampBeforeThatOfEarlierRequest() {
        assertThat(estimateMinDelaySeconds(100, 100)).isZero();
        assertThat(estimateMinDelaySeconds(120, 120)).isZero();

        assertThat(estimateMinDelaySeconds(110, 121)).isZero();
    }

    private long estimateMinDelaySeconds(long timestampSeconds, long arrivalSeconds) {
        var _ = estimateDelaySeconds(timestampSeconds, arrivalSeconds);
        return NANOSECONDS.toSeconds(estimator.getMinDelayNanos());
    }

    private long estimateDelaySeconds(long timestampSeconds, long arrivalSeconds) {
        nowSeconds = arrivalSeconds;
        return NANOSECONDS.toSeconds(getMonotonicNanos()
                - estimator.estimateSendNanos(SECONDS.toMicros(timestampSeconds), getMonotonicNanos()));
    }
}
