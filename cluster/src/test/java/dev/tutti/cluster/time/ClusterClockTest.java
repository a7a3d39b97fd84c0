package dev.tutti.cluster.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.Clock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterClockTest implements Clock {
    private static final long SECOND = 1_000_000;
    private static final long START = 1_800_000_000 * SECOND;
    private static final long YEAR = 31_536_000 * SECOND;
    private static final long CONFIRMATION_MICROS = TimeUnit.MICROSECONDS.convert(ClusterClock.CONFIRMATION_PERIOD);
    private static final Duration MAX_OFFSET = Duration.ofSeconds(1);

    private long elapsedMicros;
    private long wallErrorMicros;
    private long[] peerErrorsMicros = {};

    /** Both clocks jump by a year just before the reading of the monotonic clock that takes this to 0. */
    private int readingsUntilJump;

    /** The wall clock is stepped by a year at the same moment, on top of that. */
    private boolean stepsWallClockAtJump;

    private final ClockMonitor monitor = new ClockMonitor(this, MAX_OFFSET);
    private final ClusterClock clock = new ClusterClock(this, monitor, MAX_OFFSET);

    @Override
    public long getWallMicros() {
        return START + elapsedMicros + wallErrorMicros;
    }

    @Override
    public long getMonotonicNanos() {
        if (--readingsUntilJump == 0) {
            elapsedMicros += YEAR;
            wallErrorMicros += stepsWallClockAtJump ? YEAR : 0;
        }
        return elapsedMicros * 1_000;
    }

    @Test
    void ignoresUntrustedWallClockAtStart() {
        recordPeerErrors(0, 0);
        wallErrorMicros = YEAR;
        clock.resumeFrom(0, Long.MAX_VALUE);

        assertThat(clock.getMicros()).isEqualTo(ClusterClock.UNKNOWN);
        assertThat(clock.getHlcTimeBound(0)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void prefersPeerEstimateToWallClockAtStart() {
        wallErrorMicros = YEAR;
        recordPeerErrors(YEAR, YEAR);
        clock.acceptPeerEstimate(START);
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
    void boundsHlcTimesOfStartByLastClosedTimestampWhenItResumesLate() {
        long lastClosedTimestamp = START - 600 * SECOND;
        elapsedMicros += 60 * SECOND;
        recordPeerErrors(0);
        clock.resumeFrom(lastClosedTimestamp, 0);

        assertThat(clock.getHlcTimeBound(0)).isEqualTo(lastClosedTimestamp + SECOND);

        long peerLastClosedTimestamp = lastClosedTimestamp + 30 * SECOND;
        clock.acceptPeerEstimate(peerLastClosedTimestamp);
        tickFor(10 * SECOND, true);

        assertThat(clock.getHlcTimeBound(0)).isEqualTo(peerLastClosedTimestamp + SECOND);
    }

    @Test
    void addsLagOnlyToHlcTimesSinceJump() {
        startAndJump(YEAR, YEAR, YEAR);

        tickFor(60 * SECOND, true);

        assertThat(clock.toWallMicros(START)).isEqualTo(START);
        assertThat(clock.toWallMicros(clock.getMicros())).isEqualTo(getWallMicros());
    }

    @Test
    void keepsHlcTimeBoundOfPastMomentWhileSlowingDown() {
        startAndJump(-YEAR, -YEAR, -YEAR);
        elapsedMicros += 60 * SECOND;
        long momentNanos = getMonotonicNanos();

        tickFor(60 * SECOND, true);

        assertThat(clock.getHlcTimeBound(momentNanos)).isGreaterThanOrEqualTo(START + 60 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({
        "1, false",
        "2, false",
        "3, false",
        "4, false",
        "5, false",
        "6, false",
        "7, false",
        "8, false",
        "1, true",
        "2, true",
        "3, true",
        "4, true",
        "5, true",
        "6, true",
        "7, true",
        "8, true"
    })
    void followsNoJumpBetweenTwoReadings(int readingIndex, boolean stepsWallClock) {
        startAndJump(0, 0, 0);
        monitor.recordTick(MAX_OFFSET.toNanos());
        elapsedMicros += YEAR;
        readingsUntilJump = readingIndex;
        stepsWallClockAtJump = stepsWallClock;

        assertThat(clock.getMicros()).isLessThan(START + 10 * SECOND);
    }

    @Test
    void countsNoJumpOfBothClocksTowardConfirmationPeriod() {
        startAndJump(60 * SECOND, 60 * SECOND, 60 * SECOND);
        monitor.recordTick(MAX_OFFSET.toNanos());
        clock.tick(true);

        elapsedMicros += YEAR;
        monitor.recordTick(MAX_OFFSET.toNanos());
        clock.tick(true);

        assertThat(clock.getMicros()).isLessThan(START + 70 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({"300, 300", "700, 700", "1200, 0", "0, 1200"})
    void confirmsCorrectClockBySlowExchanges(long requestMillis, long responseMillis) {
        recordSlowExchanges(requestMillis, responseMillis, 0);

        assertThat(monitor.isTrusted()).isTrue();
        assertThat(monitor.getUncertaintyMicros()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1200, 0, -1300", "0, 1200, 1300", "4000, 0, -2000"})
    void confirmsNoErrorThatAsymmetricDelayHides(long requestMillis, long responseMillis, long peerErrorMillis) {
        recordSlowExchanges(requestMillis, responseMillis, peerErrorMillis);

        assertThat(monitor.isTrusted()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "60000, false"})
    void replacesSampleOnlyByConclusiveExchange(long peerErrorMillis, boolean isTrustExpected) {
        recordPeerErrors(0);

        recordSlowExchanges(4000, 0, peerErrorMillis);

        assertThat(monitor.isTrusted()).isEqualTo(isTrustExpected);
    }

    @Test
    void attributesPauseToRequestByItsArrival() {
        monitor.recordTick(MAX_OFFSET.toNanos());
        assertThat(monitor.mayFollowPause(getMonotonicNanos())).isFalse();
        elapsedMicros += 30 * SECOND;
        long arrivalNanos = getMonotonicNanos();
        assertThat(monitor.mayFollowPause(arrivalNanos)).isTrue();

        for (int tickCount = 0; tickCount < 10; tickCount++) {
            elapsedMicros += SECOND;
            monitor.recordTick(MAX_OFFSET.toNanos());
        }

        assertThat(monitor.mayFollowPause(arrivalNanos)).isTrue();
        assertThat(monitor.mayFollowPause(getMonotonicNanos())).isFalse();
    }

    private void recordSlowExchanges(long requestMillis, long responseMillis, long peerErrorMillis) {
        for (int count = 0; count < 30; count++) {
            monitor.recordTick(MAX_OFFSET.toNanos());
            long sendNanos = getMonotonicNanos();
            elapsedMicros += requestMillis * 1_000;
            long peerWallMicros = START + elapsedMicros + peerErrorMillis * 1_000;
            elapsedMicros += responseMillis * 1_000;
            monitor.recordSample(0, peerWallMicros, 0, ClusterClock.UNKNOWN, sendNanos);
        }
    }

    private void startAndJump(long localErrorMicros, long... errorsMicros) {
        recordPeerErrors(0);
        clock.resumeFrom(0, Long.MAX_VALUE);
        wallErrorMicros = localErrorMicros;
        recordPeerErrors(errorsMicros);
    }

    private void recordPeerErrors(long... errorsMicros) {
        peerErrorsMicros = errorsMicros;
        for (int nodeId = 0; nodeId < errorsMicros.length; nodeId++) {
            monitor.recordSample(
                    nodeId, START + elapsedMicros + errorsMicros[nodeId], 0, ClusterClock.UNKNOWN, getMonotonicNanos());
        }
    }

    private void tickFor(long durationMicros, boolean hasLiveMajority) {
        for (long endMicros = elapsedMicros + durationMicros; elapsedMicros < endMicros; ) {
            elapsedMicros += SECOND;
            recordPeerErrors(peerErrorsMicros);
            clock.tick(hasLiveMajority);
        }
    }
}
