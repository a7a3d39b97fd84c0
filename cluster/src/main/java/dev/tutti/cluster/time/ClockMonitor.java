package dev.tutti.cluster.time;

import dev.tutti.core.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares this node's wall clock with its peers'. A sample is a peer's wall time minus the local monotonic time, so
 * it stays valid when the local wall clock jumps, and the jump shows at once. Peers are told of a jump only once it has
 * stood for {@link #JUMP_HOLD_PERIOD}, so clocks that jump together do not confirm each other before that. Meanwhile
 * requests run by the earlier time; see {@link ClockStep}. Confined to the control loop, but for {@link #invalidateSamples} and the methods that change nothing.
 */
final class ClockMonitor {
    private static final Duration JUMP_HOLD_PERIOD = Duration.ofSeconds(20);
    private static final int MAX_SAMPLE_COUNT = 6;
    /** A pause between reading the two clocks looks like a jump, so a negative verdict is measured again. */
    private static final int MEASUREMENT_ATTEMPT_COUNT = 2;

    /**
     * The hold of a jump to the cluster clock's time ends after this many ticks. By then each peer has learnt that the step is
     * shared, and so neither refutes the new time nor is refuted by it.
     */
    private static final int SHORT_HOLD_TICK_COUNT = 3;

    /** A step of exactly twice the allowed offset is measured with this much error, and is still tolerated. */
    private static final long STEP_MEASUREMENT_ERROR_MICROS = 1_000;

    /** A tick that comes more than this many probe intervals after the last one ends a gap; see {@link DriftBound}. */
    private static final int MAX_TICK_INTERVALS = 2;

    /**
     * @param originMicros the peer's wall time minus the elapsed time
     * @param heldStepMicros the step of the peer's wall clock that originMicros leaves out
     * @param estimateOriginMicros the peer's estimate of the cluster clock minus the elapsed time
     * @param sendMicros the elapsed time at which the exchange began
     * @param driftMicros the value of the drift bound when it ended
     * @param excessErrorMicros by how much the possible error of originMicros exceeds that of a prompt exchange
     */
    private record Sample(
            long originMicros,
            long heldStepMicros,
            long estimateOriginMicros,
            long sendMicros,
            long driftMicros,
            long excessErrorMicros) {}

    /** At elapsedMicros, the peers confirmed a wall time of originMicros plus the elapsed time. */
    private record Confirmation(long originMicros, long elapsedMicros) {}

    private final Clock clock;
    private final long maxOffsetMicros;
    private final long originNanos;
    private final SequencedMap<Integer, Sample> samplesByNodeId = new LinkedHashMap<>();
    private volatile Sample[] samples = {};

    /** Samples whose exchange began before this elapsed time confirm nothing. */
    private final AtomicLong minSendMicros = new AtomicLong(Long.MIN_VALUE);

    private volatile DriftBound driftBound = DriftBound.INITIAL;
    /** Until this elapsed time, the shards may be reading requests that arrived during the last gap. */
    private volatile long backlogEndMicros;

    private volatile long toleranceMicros;
    private long tickTimeoutMicros = Long.MAX_VALUE / 2;
    private long lastTickMicros;
    private volatile boolean isOnlyMember;
    private volatile @Nullable Confirmation lastConfirmation;

    /** The highest {@link RequestTime#getMaxSharedWallMicros} of any tick. */
    private volatile long maxServedWallMicros;

    private final StableReading localReading;

    /** For how many ticks in a row the wall clock has matched the cluster clock. */
    private long matchingTickCount;

    /** The sample that peers take of this node. */
    private volatile long announcedSample;

    ClockMonitor(Clock clock, Duration maxOffset) {
        this.clock = clock;
        maxOffsetMicros = TimeUnit.MICROSECONDS.convert(maxOffset);
        toleranceMicros = maxOffsetMicros;
        originNanos = clock.getMonotonicNanos();
        localReading = new StableReading(clock, maxOffsetMicros, JUMP_HOLD_PERIOD);
        announcedSample = measureLocalClock();
    }

    /**
     * Returns the wall time if this node and the peers that agree with it outnumber the peers that do not, and else
     * {@link #readTimeBeforeStep}. The verdict and the result come from one reading, since a jump or a new sample may fall between two.
     */
    @Nullable
    RequestTime readTrustedTime() {
        for (int attempt = 0; attempt < MEASUREMENT_ATTEMPT_COUNT; attempt++) {
            Sample[] peerSamples = samples;
            // In this order, a stall between the two readings cannot make the wall clock look behind.
            long monotonicNanos = clock.getMonotonicNanos();
            long wallMicros = clock.getWallMicros();
            long elapsedMicros = toElapsedMicros(monotonicNanos);
            if (isConfirmed(peerSamples, wallMicros - elapsedMicros)) {
                return new RequestTime(
                        wallMicros, monotonicNanos, computeUncertaintyMicros(peerSamples, wallMicros, elapsedMicros));
            }
        }
        return readTimeBeforeStep();
    }

    /**
     * Returns the time that the wall clock would show without its steps since the last confirmation, or null unless the
     * peers confirm that time. A step that the peers do not share is left out only during the hold.
     */
    @Nullable
    RequestTime readTimeBeforeStep() {
        Confirmation confirmation = lastConfirmation;
        Sample[] peerSamples = samples;
        if (confirmation == null || !isConfirmed(peerSamples, confirmation.originMicros())) {
            return null;
        }
        long monotonicNanos = clock.getMonotonicNanos();
        long elapsedMicros = toElapsedMicros(monotonicNanos);
        long localSample = clock.getWallMicros() - elapsedMicros;
        boolean isShared = isStepShared(peerSamples, localSample);
        if (!isShared
                && elapsedMicros - confirmation.elapsedMicros() > TimeUnit.MICROSECONDS.convert(JUMP_HOLD_PERIOD)) {
            return null;
        }
        long stepMicros = localSample - confirmation.originMicros();
        boolean isTolerated = Math.abs(stepMicros) <= 2 * maxOffsetMicros + STEP_MEASUREMENT_ERROR_MICROS;
        long wallMicros = confirmation.originMicros() + elapsedMicros;
        return new RequestTime(
                wallMicros,
                monotonicNanos,
                computeUncertaintyMicros(peerSamples, wallMicros, elapsedMicros),
                new ClockStep(stepMicros, isTolerated, isShared));
    }

    private boolean isStepShared(Sample[] peerSamples, long localSample) {
        int agreementCount = 0;
        for (Sample sample : peerSamples) {
            agreementCount += agrees(sample.originMicros() + sample.heldStepMicros(), localSample) ? 1 : 0;
        }
        return isOnlyMember || isAtLeastHalf(agreementCount, peerSamples);
    }

    /** See {@link TimeService#computeStepBackMicros}. */
    long computeStepBackMicros() {
        long stepBackMicros = maxServedWallMicros - clock.getWallMicros();
        return stepBackMicros > maxOffsetMicros && isTrusted() ? stepBackMicros : 0;
    }

    boolean isTrusted() {
        for (int attempt = 0; attempt < MEASUREMENT_ATTEMPT_COUNT; attempt++) {
            if (isWallTimeTrusted(clock.getWallMicros())) {
                return true;
            }
        }
        return false;
    }

    boolean isWallTimeTrusted(long wallMicros) {
        return isConfirmed(samples, wallMicros - getElapsedMicros());
    }

    /** Returns whether a gap between ticks lasts now, or ended less than a tick timeout before readNanos, or since. */
    boolean mayFollowPause(long readNanos) {
        // A gap moves from driftBound to backlogEndMicros, so they are read in that order.
        return getElapsedMicros() > driftBound.gapStartMicros() || toElapsedMicros(readNanos) < backlogEndMicros;
    }

    /** Returns this node's wall time minus the median of its peers', or else minus the time that it announces. */
    long computeOffsetMicros() {
        return measureLocalClock() - computeMedianOriginMicros();
    }

    private long computeMedianOriginMicros() {
        long[] sorted = streamPeerOrigins().sorted().toArray();
        return sorted.length == 0 ? announcedSample : sorted[sorted.length / 2];
    }

    /** Returns the latest time that more than half of this node and the measured peers have reached by either clock. */
    long computeMajorityMicros() {
        LongStream peerOrigins = Stream.of(samples)
                .mapToLong(sample ->
                        Math.max(sample.originMicros(), sample.estimateOriginMicros()) - sample.excessErrorMicros());
        long[] sorted = LongStream.concat(peerOrigins, LongStream.of(measureLocalClock()))
                .sorted()
                .toArray();
        return sorted[(sorted.length - 1) / 2] + getElapsedMicros();
    }

    private LongStream streamPeerOrigins() {
        return Stream.of(samples).mapToLong(Sample::originMicros);
    }

    long getUncertaintyMicros() {
        return computeUncertaintyMicros(samples, clock.getWallMicros(), getElapsedMicros());
    }

    /** Returns how far wallMicros may have drifted since a peer confirmed the clock, or 0 while that is tolerated. */
    private long computeUncertaintyMicros(Sample[] peerSamples, long wallMicros, long elapsedMicros) {
        long driftMicros = isOnlyMember ? 0 : computeMaxDriftMicros(peerSamples, wallMicros, elapsedMicros);
        return driftMicros > toleranceMicros ? driftMicros : 0;
    }

    /**
     * Returns a wall time that has passed even if the local clocks have drifted, or Long.MIN_VALUE if untrusted. The
     * verdict and the result come from one reading, since a jump or a new sample may fall between two.
     */
    long getMinWallMicros() {
        return getMinWallMicros(Long.MAX_VALUE);
    }

    /** Also returns Long.MIN_VALUE if the clocks may have drifted by more than maxDriftMicros. */
    private long getMinWallMicros(long maxDriftMicros) {
        for (int attempt = 0; attempt < MEASUREMENT_ATTEMPT_COUNT; attempt++) {
            Sample[] peerSamples = samples;
            long wallMicros = clock.getWallMicros();
            long elapsedMicros = getElapsedMicros();
            if (isConfirmed(peerSamples, wallMicros - elapsedMicros)) {
                long driftMicros = isOnlyMember ? 0 : computeMaxDriftMicros(peerSamples, wallMicros, elapsedMicros);
                return driftMicros > maxDriftMicros ? Long.MIN_VALUE : wallMicros - driftMicros;
            }
        }
        return Long.MIN_VALUE;
    }

    /** See {@link ClusterClock#getReportedWallMicros}. */
    long getReportedWallMicros(boolean acceptsUncertainty) {
        long minWallMicros = getMinWallMicros(acceptsUncertainty ? Long.MAX_VALUE : toleranceMicros);
        if (minWallMicros != Long.MIN_VALUE) {
            return minWallMicros;
        }
        if (lastConfirmation == null && samples.length <= 1) {
            return getAnnouncedMicros();
        }
        RequestTime time = readTimeBeforeStep();
        if (time == null || (time.uncertaintyMicros() > 0 && !acceptsUncertainty)) {
            return Long.MIN_VALUE;
        }
        // The peers end their holds at different moments, and must not refute each other then.
        long driftMicros = computeMaxDriftMicros(samples, time.wallMicros(), toElapsedMicros(time.monotonicNanos()));
        return time.wallMicros() - driftMicros + Math.min(0, time.step().getSharedMicros());
    }

    /** Returns the possible drift since the latest sample that confirms wallMicros, or else since the oldest one. */
    private long computeMaxDriftMicros(Sample[] peerSamples, long wallMicros, long elapsedMicros) {
        if (peerSamples.length == 0) {
            return 0;
        }
        long confirmedDriftMicros = peerSamples[0].driftMicros();
        for (Sample sample : peerSamples) {
            if (confirms(sample, wallMicros - elapsedMicros)) {
                confirmedDriftMicros = Math.max(confirmedDriftMicros, sample.driftMicros());
            }
        }
        return Math.max(0, driftBound.getDriftMicros(elapsedMicros) - confirmedDriftMicros);
    }

    /** Returns the drift that is ignored: maxOffset, or more if that much may build up within five probe intervals. */
    long getToleranceMicros() {
        return toleranceMicros;
    }

    /** Call it once per probe interval. */
    void recordTick(long intervalNanos) {
        long intervalMicros = TimeUnit.NANOSECONDS.toMicros(intervalNanos);
        long elapsedMicros = getElapsedMicros();
        // After a gap the clock may still be racing, so no time counts until the next punctual tick or sample.
        boolean isPunctual = elapsedMicros - lastTickMicros <= tickTimeoutMicros;
        lastTickMicros = elapsedMicros;
        tickTimeoutMicros = MAX_TICK_INTERVALS * intervalMicros;
        toleranceMicros = Math.max(maxOffsetMicros, intervalMicros / 2);
        continueDriftBound(elapsedMicros, isPunctual ? tickTimeoutMicros : 0);
        recordConfirmation();
    }

    private void recordConfirmation() {
        RequestTime time = readTrustedTime();
        if (time == null) {
            return;
        }
        maxServedWallMicros = Math.max(maxServedWallMicros, time.getMaxSharedWallMicros());
        if (!time.step().equals(ClockStep.NONE)) {
            return;
        }
        long elapsedMicros = toElapsedMicros(time.monotonicNanos());
        long originMicros = time.wallMicros() - elapsedMicros;
        // A step of about the allowed offset may be confirmed by one sample and not by the next, so the old time is
        // kept.
        long medianMicros = computeMedianOriginMicros();
        Confirmation previous = lastConfirmation;
        if (previous != null
                && Math.abs(previous.originMicros() - medianMicros) + maxOffsetMicros / 2
                        < Math.abs(originMicros - medianMicros)) {
            originMicros = previous.originMicros();
        }
        lastConfirmation = new Confirmation(originMicros, elapsedMicros);
    }

    private void continueDriftBound(long elapsedMicros, long timeoutMicros) {
        DriftBound previous = driftBound;
        if (elapsedMicros > previous.gapStartMicros()) {
            backlogEndMicros = elapsedMicros + tickTimeoutMicros;
        }
        driftBound = previous.continueAt(elapsedMicros, timeoutMicros);
    }

    /** Makes the clock untrusted until peers confirm it again. */
    void invalidateSamples() {
        minSendMicros.accumulateAndGet(getElapsedMicros(), Math::max);
    }

    private boolean confirms(Sample sample, long localSample) {
        return sample.sendMicros() >= minSendMicros.get()
                && Math.abs(sample.originMicros() - localSample) <= maxOffsetMicros - sample.excessErrorMicros();
    }

    private boolean isConfirmed(Sample[] peerSamples, long localSample) {
        if (isOnlyMember) {
            return agrees(announcedSample, localSample);
        }
        int agreementCount = 0;
        for (Sample sample : peerSamples) {
            agreementCount += confirms(sample, localSample) ? 1 : 0;
        }
        return isAtLeastHalf(agreementCount, peerSamples);
    }

    private static boolean isAtLeastHalf(int agreementCount, Sample[] peerSamples) {
        return agreementCount > 0 && 2 * agreementCount >= peerSamples.length;
    }

    /** Returns whether the clock has anything to be compared with. */
    boolean isMeasured() {
        return isOnlyMember || samples.length > 0;
    }

    boolean isUnanimous() {
        long localSample = measureLocalClock();
        return isOnlyMember || streamPeerOrigins().allMatch(sample -> agrees(sample, localSample));
    }

    private boolean agrees(long sample, long otherSample) {
        return Math.abs(sample - otherSample) <= maxOffsetMicros;
    }

    /** Returns the wall time that peers are told, which lacks a jump that is being held. */
    long getAnnouncedMicros() {
        long localSample = measureLocalClock();
        return (agrees(announcedSample, localSample) ? localSample : announcedSample) + getElapsedMicros();
    }

    /** Returns the jump that {@link #getAnnouncedMicros} lacks. */
    long getHeldStepMicros() {
        long localSample = measureLocalClock();
        return agrees(announcedSample, localSample) ? 0 : localSample - announcedSample;
    }

    /** Ends the hold of a jump once it has stood, or if the peers or the cluster clock confirm the new time. */
    void updateAnnouncedTime(boolean matchesClusterClock) {
        long localSample = measureLocalClock();
        matchingTickCount = matchesClusterClock ? matchingTickCount + 1 : 0;
        if (localReading.recordAndCheck(localSample)
                || matchingTickCount >= SHORT_HOLD_TICK_COUNT
                || agrees(announcedSample, localSample)
                || isTrusted()) {
            announcedSample = localSample;
        }
    }

    boolean isOnlyMember() {
        return isOnlyMember;
    }

    void setOnlyMember(boolean newValue) {
        if (isOnlyMember && !newValue) {
            // The cluster's time has been this node's; that stands until the first new member is measured.
            samples = new Sample[] {createSample(announcedSample, 0, announcedSample, getElapsedMicros(), 0)};
        }
        isOnlyMember = newValue;
    }

    /**
     * Records a peer's clocks, read between sendNanos and now. A slow exchange is ignored if the verdict depends on when in
     * that time they were read.
     */
    void recordSample(int nodeId, long peerWallMicros, long heldStepMicros, long peerEstimateMicros, long sendNanos) {
        long roundTripNanos = clock.getMonotonicNanos() - sendNanos;
        long readMicros = toElapsedMicros(sendNanos + roundTripNanos / 2);
        long excessErrorMicros = Math.max(0, TimeUnit.NANOSECONDS.toMicros(roundTripNanos) - maxOffsetMicros / 2) / 2;
        long offsetMicros = Math.abs(peerWallMicros - readMicros - measureLocalClock());
        if (Math.abs(offsetMicros - maxOffsetMicros) < excessErrorMicros) {
            return;
        }
        continueDriftBound(getElapsedMicros(), tickTimeoutMicros);
        samplesByNodeId.putLast(
                nodeId,
                createSample(
                        peerWallMicros - readMicros,
                        heldStepMicros,
                        peerEstimateMicros - readMicros,
                        toElapsedMicros(sendNanos),
                        excessErrorMicros));
        if (samplesByNodeId.size() > MAX_SAMPLE_COUNT) {
            samplesByNodeId.pollFirstEntry();
        }
        publishSamples();
        recordConfirmation();
    }

    private Sample createSample(
            long originMicros,
            long heldStepMicros,
            long estimateOriginMicros,
            long sendMicros,
            long excessErrorMicros) {
        return new Sample(
                originMicros,
                heldStepMicros,
                estimateOriginMicros,
                sendMicros,
                driftBound.getDriftMicros(getElapsedMicros()),
                excessErrorMicros);
    }

    /** Also removes the samples that are so old that they would confirm more than the tolerated drift. */
    void removeSamples(IntPredicate isPeerObsolete) {
        long minDriftMicros = driftBound.getDriftMicros(getElapsedMicros()) - toleranceMicros;
        Predicate<Map.Entry<Integer, Sample>> isObsolete =
                entry -> isPeerObsolete.test(entry.getKey()) || entry.getValue().driftMicros() < minDriftMicros;
        // An isolated node keeps its last samples, which still reveal a jump of its own clock.
        if (!samplesByNodeId.entrySet().stream().allMatch(isObsolete)
                && samplesByNodeId.entrySet().removeIf(isObsolete)) {
            publishSamples();
        }
    }

    private void publishSamples() {
        samples = samplesByNodeId.values().toArray(Sample[]::new);
    }

    /** Returns the wall time minus {@link #getElapsedMicros}. */
    long measureLocalClock() {
        return clock.getWallMicros() - getElapsedMicros();
    }

    /** Returns the time since this object was created, which unlike the monotonic clock cannot overflow. */
    long getElapsedMicros() {
        return toElapsedMicros(clock.getMonotonicNanos());
    }

    /** Returns the part of {@link #getElapsedMicros} that has passed even if the monotonic clock is fast. */
    long getMinElapsedMicros() {
        // A bound from after a jump must not be subtracted from a reading before it.
        DriftBound bound = driftBound;
        long elapsedMicros = getElapsedMicros();
        return elapsedMicros - bound.getDriftMicros(elapsedMicros);
    }

    private long toElapsedMicros(long monotonicNanos) {
        return (monotonicNanos - originNanos) / 1000;
    }
}
