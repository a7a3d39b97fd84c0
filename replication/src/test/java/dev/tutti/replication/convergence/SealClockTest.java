package dev.tutti.replication.convergence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.Clock;
import org.junit.jupiter.api.Test;

class SealClockTest implements Clock {
    private static final long SECOND = 1_000_000;
    private static final long START = 1_800_000_000 * SECOND;
    private static final long YEAR = 31_536_000 * SECOND;

    private long elapsedMicros;
    private long wallErrorMicros;
    private boolean isTrusted = true;
    private final SealClock clock = new SealClock(this, () -> isTrusted, SECOND);

    @Override
    public long getWallMicros() {
        return START + elapsedMicros + wallErrorMicros;
    }

    @Override
    public long getMonotonicNanos() {
        return elapsedMicros * 1_000;
    }

    @Test
    void ignoresUntrustedWallClockAtStart() {
        isTrusted = false;
        wallErrorMicros = YEAR;
        clock.initializeFromWallClock();

        assertThat(clock.getMicros()).isEqualTo(SealClock.UNKNOWN);
        assertThat(clock.getStampBound(0)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void prefersPeerEstimateToWallClockAtStart() {
        wallErrorMicros = YEAR;
        clock.adoptPeerEstimate(START);
        clock.initializeFromWallClock();

        assertThat(clock.getMicros()).isEqualTo(START);
    }

    @Test
    void ignoresJumpThatOnePeerDoesNotShare() {
        clock.initializeFromWallClock();
        wallErrorMicros = YEAR;
        elapsedMicros = SECOND;
        clock.confirmTime(START + SECOND, 2, SECOND);

        assertThat(clock.getMicros()).isEqualTo(START + SECOND);
    }

    @Test
    void onlySlewsTowardJumpThatSolePeerShares() {
        clock.initializeFromWallClock();
        wallErrorMicros = YEAR;
        elapsedMicros = SECOND;
        clock.confirmTime(getWallMicros(), 1, SECOND);

        assertThat(clock.getMicros()).isEqualTo(START + SECOND + SECOND / 10);
    }

    @Test
    void followsJumpThatAllOfSeveralPeersShare() {
        clock.initializeFromWallClock();
        wallErrorMicros = YEAR;
        clock.confirmTime(getWallMicros(), 2, SECOND);

        assertThat(clock.getMicros()).isEqualTo(START + YEAR);
    }

    @Test
    void keepsEstimateWhileUntrustedWallClockIsBehind() {
        clock.initializeFromWallClock();
        wallErrorMicros = -YEAR;
        isTrusted = false;
        elapsedMicros = SECOND;
        clock.removeDrift();

        assertThat(clock.getMicros()).isEqualTo(START + SECOND);
    }
}
