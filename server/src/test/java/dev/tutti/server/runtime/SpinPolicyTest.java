package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpinPolicyTest {
    private static final long BUSY_MICROS = 50;

    private long nowNanos;
    private final SpinPolicy policy = new SpinPolicy(nowNanos);

    @Test
    void spinsOnlyWhileWorkArrivesOften() {
        runIterations(1_000, 1_000, 0);
        assertThat(policy.getSpinNanos()).isZero();

        runIterations(20, 50, 0);
        assertThat(policy.getSpinNanos()).isEqualTo(SpinPolicy.SPIN_NANOS);

        runIterations(1, 50_000, 0);
        assertThat(policy.getSpinNanos()).isZero();
    }

    @Test
    void stopsSpinningForSecondsAfterLosingItsProcessor() {
        runIterations(300, 50, 50);
        runIterations(1_500, 50, 0);
        assertThat(policy.isContended()).isTrue();
        assertThat(policy.getSpinNanos()).isZero();

        runIterations(1_000, 50, 5);
        assertThat(policy.getSpinNanos()).isPositive();
    }

    @Test
    void tellsLastingContentionFromBriefLosses() {
        runIterations(200, 50, 50);
        runIterations(300, 50, 0);
        runIterations(200, 50, 50);
        assertThat(policy.isContended()).isTrue();
        assertThat(policy.hasLastingContention()).isFalse();

        runIterations(600, 50, 50);
        runIterations(1_500, 50, 0);
        assertThat(policy.hasLastingContention()).isTrue();

        runIterations(1_000, 50, 0);
        assertThat(policy.hasLastingContention()).isFalse();
    }

    private void runIterations(long durationMillis, long idleMicros, long lostMicros) {
        for (long endNanos = nowNanos + durationMillis * 1_000_000; nowNanos < endNanos; ) {
            nowNanos += (idleMicros + BUSY_MICROS + lostMicros) * 1000;
            policy.recordIteration(
                    new Iteration(nowNanos, BUSY_MICROS * 1000, 0, idleMicros * 1000, lostMicros * 1000, false));
        }
    }
}
