package dev.tutti.cluster.gossip;

import dev.tutti.core.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * Compares this node's wall clock with its peers'. A sample is a peer's wall time minus the local monotonic time, so
 * it stays valid when the local wall clock jumps, and the jump shows at once. Confined to the control loop, but for
 * {@link #isTrusted}.
 */
public final class ClockMonitor {
    private static final int MAX_SAMPLE_COUNT = 6;
    /** A pause between reading the two clocks looks like a jump, so a negative verdict is measured again. */
    private static final int MEASUREMENT_ATTEMPT_COUNT = 2;

    private final Clock clock;
    private final long maxOffsetMicros;
    private final long originNanos;
    private final SequencedMap<Integer, Long> samplesByNodeId = new LinkedHashMap<>();
    private volatile long[] samples = {};
    private volatile boolean isOnlyMember;

    public ClockMonitor(Clock clock, Duration maxOffset) {
        this.clock = clock;
        maxOffsetMicros = TimeUnit.MICROSECONDS.convert(maxOffset);
        originNanos = clock.getMonotonicNanos();
    }

    /** Returns whether this node and the peers that agree with it outnumber the peers that do not. */
    public boolean isTrusted() {
        if (isOnlyMember) {
            return true;
        }
        for (int attempt = 0; attempt < MEASUREMENT_ATTEMPT_COUNT; attempt++) {
            if (hasMajority(samples)) {
                return true;
            }
        }
        return false;
    }

    /** Returns this node's wall time minus the median of its peers', or zero if no peer has been measured. */
    public long computeOffsetMicros() {
        long[] sorted = LongStream.of(samples).sorted().toArray();
        return sorted.length == 0 ? 0 : measureLocalClock() - sorted[sorted.length / 2];
    }

    private boolean hasMajority(long[] peerSamples) {
        long localSample = measureLocalClock();
        int agreementCount = 0;
        for (long sample : peerSamples) {
            agreementCount += Math.abs(sample - localSample) <= maxOffsetMicros ? 1 : 0;
        }
        return agreementCount > 0 && 2 * agreementCount >= peerSamples.length;
    }

    void setOnlyMember(boolean newValue) {
        if (isOnlyMember && !newValue) {
            // The cluster's time has been this node's; that stands until the first new member is measured.
            samples = new long[] {measureLocalClock()};
        }
        isOnlyMember = newValue;
    }

    /** Records a peer's wall time, read between sendNanos and now. A slow exchange says too little and is ignored. */
    void recordSample(int nodeId, long peerWallMicros, long sendNanos) {
        long roundTripNanos = clock.getMonotonicNanos() - sendNanos;
        if (TimeUnit.NANOSECONDS.toMicros(roundTripNanos) <= maxOffsetMicros / 2) {
            samplesByNodeId.putLast(nodeId, peerWallMicros - toElapsedMicros(sendNanos + roundTripNanos / 2));
            if (samplesByNodeId.size() > MAX_SAMPLE_COUNT) {
                samplesByNodeId.pollFirstEntry();
            }
            publishSamples();
        }
    }

    void removeSamples(IntPredicate isObsolete) {
        // An isolated node keeps its last samples, which still reveal a jump of its own clock.
        if (!samplesByNodeId.keySet().stream().allMatch(isObsolete::test)
                && samplesByNodeId.keySet().removeIf(isObsolete::test)) {
            publishSamples();
        }
    }

    private void publishSamples() {
        samples = samplesByNodeId.values().stream().mapToLong(Long::longValue).toArray();
    }

    private long measureLocalClock() {
        return clock.getWallMicros() - toElapsedMicros(clock.getMonotonicNanos());
    }

    private long toElapsedMicros(long monotonicNanos) {
        return (monotonicNanos - originNanos) / 1000;
    }
}
