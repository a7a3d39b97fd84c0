package dev.tutti.cluster.time;

import dev.tutti.core.runtime.Clock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The time from which HLC times and closed timestamps, and so purging, are derived. It equals the wall time until that
 * jumps. A closed timestamp and a purge cannot be taken back, so this clock then goes on with the monotonic clock, and
 * after a stop of all nodes it resumes from the last closed timestamp. It skips ahead only to a peer's estimate, or to
 * a wall time that has stood for {@link
 * #CONFIRMATION_PERIOD}. Both local clocks can be fast together, so it never passes by more than a tolerance the time
 * that a peer confirms. Never compare an HLC time with the wall time. Thread-safe.
 */
public final class ClusterClock {
    public static final long UNKNOWN = 0;

    /** How long the wall clocks must agree on a later time before HLC times follow them. */
    public static final Duration CONFIRMATION_PERIOD = Duration.ofHours(1);

    private static final long NO_ORIGIN = Long.MIN_VALUE;

    /** A peer's lead of up to maxOffset divided by this is ignored, or no node could slow its clock down first. */
    private static final int ACCEPTANCE_THRESHOLD_DIVISOR = 8;

    /** Per tick, a clock that is ahead of the wall time loses maxOffset divided by this. */
    private static final int SLEW_DIVISOR = 16;

    /** The lag has been within maxOffset of lagMicros for all HLC times from startHlcTime on. */
    private record LagPeriod(long startHlcTime, long lagMicros) {}

    /** The estimate has been set back by totalMicros in all, last when the monitor's elapsed time was elapsedMicros. */
    private record Setbacks(long totalMicros, long elapsedMicros) {}

    private volatile Setbacks setbacks = new Setbacks(0, 0);
    private final AtomicLong highestClosedTimestamp = new AtomicLong(UNKNOWN);
    private final PeerEstimates peerEstimates;
    private final SlewMeter slewMeter;
    private final AtomicReference<LagPeriod> lagPeriod = new AtomicReference<>(new LagPeriod(UNKNOWN, 0));
    private final Clock clock;
    private final ClockMonitor monitor;
    private final long maxOffsetMicros;

    /** The estimate minus the monitor's elapsed time. */
    private final AtomicLong originMicros = new AtomicLong(NO_ORIGIN);

    /**
     * Where the estimate started or last skipped to. The time before that, a stop for example, may have moved no HLC
     * time.
     */
    private volatile long resumptionMicros;

    /** The last trusted wall time minus the monitor's elapsed time. */
    private volatile long trustedOriginMicros = NO_ORIGIN;

    /** Confined to the control loop. */
    private final StableReading wallLead;

    private volatile Runnable pauseListener = () -> {};

    ClusterClock(Clock clock, ClockMonitor monitor, Duration maxOffset) {
        this.clock = clock;
        this.monitor = monitor;
        maxOffsetMicros = TimeUnit.MICROSECONDS.convert(maxOffset);
        wallLead = new StableReading(clock, maxOffsetMicros, CONFIRMATION_PERIOD);
        peerEstimates = new PeerEstimates(monitor);
        slewMeter = new SlewMeter(clock);
    }

    /** The listener runs, on any thread, when a peer's estimate suggests that this node was paused with its clocks. */
    public void setPauseListener(Runnable listener) {
        pauseListener = listener;
    }

    /** Returns the estimate that peers are told, or {@link #UNKNOWN}. */
    public long getEstimateMicros() {
        return isSet() ? capAtConfirmedTime(getLocalEstimateMicros() - slewMeter.measureGainMicros()) : UNKNOWN;
    }

    private long getLocalEstimateMicros() {
        long origin = originMicros.get();
        return origin == NO_ORIGIN ? UNKNOWN : origin + monitor.getElapsedMicros();
    }

    /** Returns the time, or {@link #UNKNOWN}. */
    public long getMicros() {
        return capAtConfirmedTime(getLocalMicros());
    }

    private long capAtConfirmedTime(long localMicros) {
        long toleranceMicros = monitor.getToleranceMicros();
        long reportedMicros = Math.max(peerEstimates.getHighestMicros(), highestClosedTimestamp.get());
        if (localMicros <= reportedMicros + toleranceMicros || monitor.isOnlyMember()) {
            return localMicros;
        }
        return Math.min(localMicros, Math.max(reportedMicros, getMinWallMicros()) + toleranceMicros);
    }

    /** Returns a wall time that has passed even if the local clocks have drifted, or Long.MIN_VALUE if untrusted. */
    public long getMinWallMicros() {
        return monitor.getMinWallMicros();
    }

    /**
     * Returns the time by which a peer checks whether it was paused: {@link #getMinWallMicros}, the same for the time before a {@link ClockStep}, or
     * the unconfirmed time of a node that has started and has too few peers to be outvoted. Its only peer may be the paused one.
     *
     * @param acceptsUncertainty if false, the result is Long.MIN_VALUE while the clock awaits confirmation
     */
    public long getReportedWallMicros(boolean acceptsUncertainty) {
        return monitor.getReportedWallMicros(acceptsUncertainty);
    }

    /**
     * Returns the time without the cap at what peers have confirmed. Judge a deadline by it, since {@link #getMicros} leaves
     * out most of a pause until a peer has reported its time. Derive no HLC time from it.
     */
    public long getLocalMicros() {
        // The estimate follows the fastest node, so a near wall time caps it.
        long estimateMicros = getLocalEstimateMicros();
        long wallMicros = clock.getWallMicros();
        return estimateMicros - wallMicros <= maxOffsetMicros ? Math.min(estimateMicros, wallMicros) : estimateMicros;
    }

    /**
     * Returns the highest HLC time that a write can have had at a past moment, or Long.MAX_VALUE if that is unknown.
     */
    public long getHlcTimeBound(long momentNanos) {
        long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNanos() - momentNanos);
        if (!isSet()) {
            return Long.MAX_VALUE;
        }
        // Since that moment, this clock has advanced less than the monotonic clock by the setbacks in between.
        Setbacks known = setbacks;
        long momentMicros = monitor.getElapsedMicros() - elapsedMicros;
        long setbackMicros = Math.clamp(known.elapsedMicros() - momentMicros, 0, known.totalMicros());
        long nowMicros = Math.max(getLocalMicros(), peerEstimates.getHighestMicros() - maxOffsetMicros);
        return Math.max(nowMicros - elapsedMicros + setbackMicros, Math.min(nowMicros, resumptionMicros))
                + maxOffsetMicros;
    }

    /** Returns what must be added to a recent HLC time to get the wall time at which it was current. */
    public long getLagMicros() {
        long origin = originMicros.get();
        long trustedOrigin = trustedOriginMicros;
        return origin == NO_ORIGIN || trustedOrigin == NO_ORIGIN || isWithinOffset(trustedOrigin - origin)
                ? 0
                : trustedOrigin - origin;
    }

    /**
     * Returns a wall time before which every write has an HLC time at or below the given one. The present lag applies
     * only to the HLC times since it arose: it includes a stop or a jump that earlier ones preceded.
     */
    public long toWallMicros(long hlcTime) {
        long lagMicros = getLagMicros();
        LagPeriod period = updateLagPeriod();
        return hlcTime + Math.min(lagMicros, hlcTime >= period.startHlcTime() ? period.lagMicros() : 0);
    }

    private LagPeriod updateLagPeriod() {
        long lagMicros = getLagMicros();
        return lagPeriod.updateAndGet(period -> isWithinOffset(lagMicros - period.lagMicros())
                ? period
                : new LagPeriod(getLocalEstimateMicros() + maxOffsetMicros, lagMicros));
    }

    public boolean isSet() {
        return originMicros.get() != NO_ORIGIN;
    }

    public void acceptPeerEstimate(long peerEstimateMicros) {
        if (peerEstimateMicros == UNKNOWN) {
            return;
        }
        long estimateMicros = getLocalEstimateMicros();
        long acceptedMicros = peerEstimateMicros;
        if (estimateMicros != UNKNOWN) {
            detectPause(peerEstimateMicros, estimateMicros);
            // One peer cannot move this clock past the wall time. Once it is past, the wall time is no bound.
            long wallMicros = Math.max(clock.getWallMicros(), monitor.computeMajorityMicros());
            if (estimateMicros <= wallMicros + maxOffsetMicros) {
                acceptedMicros = Math.min(acceptedMicros, wallMicros);
            }
        }
        peerEstimates.recordEstimate(peerEstimateMicros);
        if (acceptedMicros > estimateMicros + maxOffsetMicros / ACCEPTANCE_THRESHOLD_DIVISOR) {
            raiseTo(acceptedMicros);
        }
    }

    /** A sudden lead of a peer is the only sign of a pause during which both local clocks stood still. */
    private void detectPause(long peerEstimateMicros, long estimateMicros) {
        if (peerEstimateMicros > Math.max(estimateMicros, peerEstimates.getPreviousMicros()) + maxOffsetMicros) {
            if (peerEstimateMicros > clock.getWallMicros() + 2 * maxOffsetMicros) {
                monitor.invalidateSamples();
            }
            pauseListener.run();
        }
    }

    /**
     * Returns whether a peer's HLC time or closed timestamp is at most the allowed offset ahead of this clock. One that
     * is further ahead, but not of the wall time, comes from a peer that has just confirmed that time, and this clock
     * follows.
     */
    public boolean tryReach(long hlcTime) {
        if (hlcTime <= getMicros() + maxOffsetMicros) {
            return true;
        }
        long wallMicros = clock.getWallMicros();
        if (hlcTime > Math.max(wallMicros, getLocalMicros()) + maxOffsetMicros) {
            return false;
        }
        peerEstimates.recordEstimate(hlcTime);
        raiseTo(Math.min(hlcTime, wallMicros));
        return true;
    }

    /** Returns whether HLC time is in the future by both the wall clock and the local estimate. */
    public boolean isInFuture(long hlcTime) {
        return hlcTime > Math.max(clock.getWallMicros(), getLocalEstimateMicros());
    }

    /**
     * Keeps the clock from being below lastClosedTimestamp. If no peer has supplied an estimate, starts it from a
     * trusted wall time, but at most maxStepMicros after lastClosedTimestamp.
     */
    public void resumeFrom(long lastClosedTimestamp, long maxStepMicros) {
        highestClosedTimestamp.accumulateAndGet(lastClosedTimestamp, Math::max);
        if (isSet()) {
            raiseTo(lastClosedTimestamp);
        } else if (monitor.isTrusted()) {
            long startMicros =
                    Math.clamp(clock.getWallMicros(), lastClosedTimestamp, lastClosedTimestamp + maxStepMicros);
            peerEstimates.recordEstimate(startMicros);
            raiseTo(startMicros);
            trustedOriginMicros = monitor.measureLocalClock();
        }
    }

    /** Moves the estimate toward a trusted wall time. Call it on the control loop, once per probe interval. */
    void tick(boolean hasLiveMajority) {
        boolean hasPeerEstimate = peerEstimates.endInterval();
        long gainMicros = slewMeter.takeGainMicros();
        setBack(gainMicros);
        if (hasPeerEstimate && hasLiveMajority && monitor.isTrusted()) {
            long supportedMicros = Math.max(
                    clock.getWallMicros(), Math.max(peerEstimates.getHighestMicros(), highestClosedTimestamp.get()));
            long excessMicros = getLocalEstimateMicros() - supportedMicros;
            setBack(excessMicros > monitor.getToleranceMicros() ? excessMicros : 0);
        }
        long origin = originMicros.get();
        long wallOrigin = monitor.measureLocalClock();
        monitor.updateAnnouncedTime(origin != NO_ORIGIN && isWithinOffset(wallOrigin - origin));
        if (origin == NO_ORIGIN || !monitor.isTrusted()) {
            wallLead.reset();
            return;
        }
        trustedOriginMicros = wallOrigin;
        var _ = updateLagPeriod();
        if (!hasLiveMajority || !monitor.isUnanimous() || gainMicros > 0 || monitor.getUncertaintyMicros() > 0) {
            wallLead.reset();
        }
        long leadMicros = wallOrigin - origin;
        boolean isConfirmed = wallLead.recordAndCheck(leadMicros) && leadMicros > 0;
        if (isConfirmed && !isWithinOffset(leadMicros)) {
            peerEstimates.recordEstimate(Math.max(getMinWallMicros(), UNKNOWN));
        }
        if (isConfirmed || (isWithinOffset(leadMicros) && gainMicros == 0)) {
            originMicros.compareAndSet(origin, wallOrigin);
        } else if (leadMicros < 0) {
            setBack(Math.min(-leadMicros, maxOffsetMicros / SLEW_DIVISOR));
        }
    }

    private void setBack(long setbackMicros) {
        if (setbackMicros > 0 && isSet()) {
            setbacks = new Setbacks(setbacks.totalMicros() + setbackMicros, monitor.getElapsedMicros());
            originMicros.addAndGet(-setbackMicros);
        }
    }

    private boolean isWithinOffset(long differenceMicros) {
        return Math.abs(differenceMicros) <= maxOffsetMicros;
    }

    private void raiseTo(long estimateMicros) {
        if (estimateMicros > getLocalEstimateMicros() + maxOffsetMicros) {
            resumptionMicros = estimateMicros;
        }
        originMicros.accumulateAndGet(estimateMicros - monitor.getElapsedMicros(), Math::max);
    }
}
