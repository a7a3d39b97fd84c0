package dev.tutti.cql.execution;

import dev.tutti.core.data.ReadResultBuilder;

/** The sizes that one plan's recent executions on one shard needed, as maxima that decay. Confined to its loop. */
final class ResultEstimate {
    private static final int MIN_READ_LIMIT_BYTES = 4 << 10;
    private static final int PROBE_LIMIT_BYTES = 32 << 10;

    /** Below this size a read's limit is a power of two, and above it a multiple, so that equal reads stay equal. */
    private static final int LIMIT_STEP_BYTES = 128 << 10;

    /** Each smaller sample lowers a maximum by this part of the difference. */
    private static final int DECAY_DIVISOR = 32;

    private static final int UNKNOWN = -1;

    private long resultBytes = UNKNOWN;
    private long heldBytes = UNKNOWN;
    private boolean hasProbe;

    /** Returns true for the one execution that may assume a small result while the size is unknown. */
    boolean tryStartProbe() {
        boolean isGranted = resultBytes == UNKNOWN && !hasProbe;
        hasProbe |= isGranted;
        return isGranted;
    }

    /** Returns the size that a read's result is unlikely to exceed. A first burst must not count as small. */
    int getReadLimitBytes(boolean isProbe) {
        int defaultLimitBytes = isProbe ? PROBE_LIMIT_BYTES : ReadResultBuilder.MAX_RESULT_BYTES;
        return resultBytes == UNKNOWN ? defaultLimitBytes : computeLimit((int) resultBytes);
    }

    static int computeLimit(int expectedBytes) {
        return expectedBytes < LIMIT_STEP_BYTES
                ? Math.max(MIN_READ_LIMIT_BYTES, 4 * Integer.highestOneBit(expectedBytes))
                : (expectedBytes / LIMIT_STEP_BYTES + 2) * LIMIT_STEP_BYTES;
    }

    /** Returns the size of a read's result, or 0 while that is unknown. */
    long getResultBytes() {
        return Math.max(0, resultBytes);
    }

    /** Returns what a statement is likely to hold besides the result of one read. */
    long getHeldBytes() {
        return Math.max(0, heldBytes);
    }

    void recordResult(int byteCount) {
        resultBytes = decay(resultBytes, byteCount);
    }

    void recordStatement(long peakHeldBytes) {
        heldBytes = decay(heldBytes, peakHeldBytes);
    }

    private static long decay(long maximum, long sample) {
        return sample >= maximum ? sample : maximum - Math.ceilDiv(maximum - sample, DECAY_DIVISOR);
    }
}
