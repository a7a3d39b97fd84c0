package dev.tutti.cluster.time;

import dev.tutti.core.runtime.Clock;
import java.time.Duration;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's knowledge of the time: whether peers confirm its wall clock, and the {@link ClusterClock}. Gossip supplies the
 * peers' readings. See docs/internals/clocks.md. Thread-safe, but for the methods that name the control loop.
 */
public final class TimeService {
    private final Clock clock;
    private final ClockMonitor monitor;
    private final ClusterClock clusterClock;

    /** @param maxOffset how far the wall clock may be from the peers' before it is distrusted */
    public TimeService(Clock clock, Duration maxOffset) {
        this.clock = clock;
        monitor = new ClockMonitor(clock, maxOffset);
        clusterClock = new ClusterClock(clock, monitor, maxOffset);
    }

    /** Returns the time for one request, or null unless {@link #canCoordinate}. */
    public @Nullable RequestTime readRequestTime() {
        return monitor.readTrustedTime();
    }

    /**
     * Returns whether the wall clock is now within the allowed offset of most measured peers, this node included. A
     * jump is noticed by the next call. False until a peer has been measured, unless the node is the only member.
     */
    public boolean isClockTrusted() {
        return monitor.isTrusted();
    }

    /** Returns whether the peers confirm the wall clock, or the time before its {@link ClockStep}. */
    public boolean canCoordinate() {
        return monitor.isTrusted() || monitor.readTimeBeforeStep() != null;
    }

    /** Returns the step that {@link #readRequestTime} now leaves out. */
    public ClockStep getClockStep() {
        RequestTime time = monitor.isTrusted() ? null : monitor.readTimeBeforeStep();
        return time == null ? ClockStep.NONE : time.step();
    }

    /** Returns {@link RequestTime#getMaxSharedWallMicros} for now, or else the unconfirmed wall time. It allocates only in a step. */
    public long readMaxSharedWallMicros() {
        long wallMicros = clock.getWallMicros();
        RequestTime time = monitor.isWallTimeTrusted(wallMicros) ? null : monitor.readTimeBeforeStep();
        return time == null ? wallMicros : time.getMaxSharedWallMicros();
    }

    /**
     * Returns how far the trusted wall time is behind a time by which this process has accepted timestamps, or 0 if that is
     * within the allowed offset. Writes with such timestamps outrank new ones for that long.
     */
    public long computeStepBackMicros() {
        return monitor.computeStepBackMicros();
    }

    /** Like {@link #isClockTrusted} for wallMicros, which the caller has just read. The clock may have been corrected since. */
    public boolean isWallTimeTrusted(long wallMicros) {
        return monitor.isWallTimeTrusted(wallMicros);
    }

    /** Returns the present {@link RequestTime#uncertaintyMicros}, which grows during a response that needs many reads. */
    public long getUncertaintyMicros() {
        return monitor.getUncertaintyMicros();
    }

    /** Returns whether the clock has anything to be compared with. */
    public boolean isClockMeasured() {
        return monitor.isMeasured();
    }

    /** Returns this node's wall time minus the median of its peers'. */
    public long computeOffsetMicros() {
        return monitor.computeOffsetMicros();
    }

    /** Returns the local wall time if it is trusted, or else the median of the measured peers'. */
    public long estimateWallMicros() {
        long wallMicros = clock.getWallMicros();
        return isWallTimeTrusted(wallMicros) ? wallMicros : wallMicros - computeOffsetMicros();
    }

    /** Returns whether a request that was read at readNanos may have waited in its socket while this process did not run. */
    public boolean mayFollowPause(long readNanos) {
        return monitor.mayFollowPause(readNanos);
    }

    public ClusterClock getClusterClock() {
        return clusterClock;
    }

    /** Returns the wall time that peers are told, which lacks a jump until that has stood for a while. */
    public long getAnnouncedMicros() {
        return monitor.getAnnouncedMicros();
    }

    /** Returns the jump that {@link #getAnnouncedMicros} lacks. */
    public long getHeldStepMicros() {
        return monitor.getHeldStepMicros();
    }

    /** Records a peer's wall clock and cluster clock, read between sendNanos and now. Call it on the control loop. */
    public void recordSample(
            int nodeId, long peerWallMicros, long heldStepMicros, long peerEstimateMicros, long sendNanos) {
        monitor.recordSample(nodeId, peerWallMicros, heldStepMicros, peerEstimateMicros, sendNanos);
    }

    /** The only member of a cluster needs no peer's confirmation. Call it on the control loop. */
    public void setOnlyMember(boolean isOnlyMember) {
        monitor.setOnlyMember(isOnlyMember);
    }

    /** Makes a pause before the first {@link #tick} count like any later one. Call it on the control loop. */
    public void expectTicks(long intervalNanos) {
        monitor.recordTick(intervalNanos);
    }

    /**
     * Call it on the control loop, once per probe interval.
     *
     * @param isPeerObsolete selects the ids of the nodes whose samples will not be renewed
     */
    public void tick(long intervalNanos, IntPredicate isPeerObsolete, boolean hasLiveMajority) {
        monitor.recordTick(intervalNanos);
        monitor.removeSamples(isPeerObsolete);
        clusterClock.tick(hasLiveMajority);
    }
}
