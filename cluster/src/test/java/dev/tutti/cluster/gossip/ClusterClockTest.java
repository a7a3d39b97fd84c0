package dev.tutti.cluster.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.Clock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClusterClockTest implements Clock {
    private static final long SECOND = 1_000_000;
    private static final long START = 1_800_000_000 * SECOND;
    private static final long YEAR = 31_536_000 * SECOND;
    private static final long CONFIRMATION_MICROS = TimeUnit.MICROSECONDS.convert(ClusterClock.CONFIRMATION_PERIOD);
    private static final Duration MAX_OFFSET = Duration.ofSeconds(1);

    private long elapsedMicros;
    private long wallErrorMicros;
    private final ClockMonitor monitor = new ClockMonitor(this, MAX_OFFSET);
    private final ClusterClock clock = new ClusterClock(this, monitor, MAX_OFFSET);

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
        recordPeerErrors(0, 0);
        wallErrorMicros = YEAR;
        clock.resumeFrom(0, Long.MAX_VALUE);

        assertThat(clock.getMicros()).isEqualTo(ClusterClock.UNKNOWN);
        assertThat(clock.getStampBound(0)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void prefersPeerEstimateToWallClockAtStart() {
        wallErrorMicros = YEAR;
        recordPeerErrors(YEAR, YEAR);
        clock.adoptPeerEstimate(START);
        clock.resumeFrom(0, Long.MAX_VALUE);

        assertThat(clock.getMicros()).isEqualTo(START);
    }

    @Test
    void ignoresJumpThatOnePeerDoesNotShare() {
        startAndJump(YEAR, YEAR, 0);
        tickFor(2 * CONFIRMATION_MICROS, true);

        assertThat(clock.getMicros()).isEqualTo(START + elapsedMicros);
    }

    @Test
    void ignoresSharedJumpWithoutLiveMajority() {
        startAndJump(YEAR, YEAR);
        tickFor(2 * CONFIRMATION_MICROS, false);

        assertThat(clock.getMicros()).isEqualTo(START + elapsedMicros);
    }

    @Test
    void followsJumpThatAllPeersShareOnlyAfterConfirmationPeriod() {
        startAndJump(YEAR, YEAR, YEAR);
        tickFor(CONFIRMATION_MICROS - SECOND, true);
        assertThat(clock.getMicros()).isEqualTo(START + elapsedMicros);

        tickFor(3 * SECOND, true);
        assertThat(clock.getMicros()).isEqualTo(START + elapsedMicros + YEAR);
    }

    @Test
    void keepsEstimateWhileUntrustedWallClockIsBehind() {
        startAndJump(-YEAR, 0, 0);
        tickFor(SECOND, true);

        assertThat(clock.getMicros()).isEqualTo(START + SECOND);
    }

    @Test
    void boundsStampsOfStartByLastSealWhenItResumesLate() {
        long lastSeal = START - 600 * SECOND;
        elapsedMicros += 60 * SECOND;
        recordPeerErrors(0);
        clock.resumeFrom(lastSeal, 0);

        assertThat(clock.getStampBound(0)).isEqualTo(lastSeal + SECOND);

        long peerLastSeal = lastSeal + 30 * SECOND;
        clock.adoptPeerEstimate(peerLastSeal);
        tickFor(10 * SECOND, true);

        assertThat(clock.getStampBound(0)).isEqualTo(peerLastSeal + SECOND);
    }

    @Test
    void addsLagOnlyToStampsSinceJump() {
        startAndJump(YEAR, YEAR, YEAR);

        tickFor(60 * SECOND, true);

        assertThat(clock.toWallMicros(START)).isEqualTo(START);
        assertThat(clock.toWallMicros(clock.getMicros())).isEqualTo(getWallMicros());
    }

    @Test
    void keepsStampBoundOfPastMomentWhileSlowingDown() {
        startAndJump(-YEAR, -YEAR, -YEAR);
        elapsedMicros += 60 * SECOND;
        long momentNanos = getMonotonicNanos();

        tickFor(60 * SECOND, true);

        assertThat(clock.getStampBound(momentNanos)).isGreaterThanOrEqualTo(START + 60 * SECOND);
    }

    private void startAndJump(long localErrorMicros, long... peerErrorsMicros) {
        recordPeerErrors(0);
        clock.resumeFrom(0, Long.MAX_VALUE);
        wallErrorMicros = localErrorMicros;
        recordPeerErrors(peerErrorsMicros);
    }

    private void recordPeerErrors(long... errorsMicros) {
        for (int nodeId = 0; nodeId < errorsMicros.length; nodeId++) {
            monitor.recordSample(nodeId, START + elapsedMicros + errorsMicros[nodeId], getMonotonicNanos());
        }
    }

    private void tickFor(long durationMicros, boolean hasLiveMajority) {
        for (long endMicros = elapsedMicros + durationMicros; elapsedMicros < endMicros; ) {
            elapsedMicros += SECOND;
            clock.tick(hasLiveMajority);
        }
    }
}
