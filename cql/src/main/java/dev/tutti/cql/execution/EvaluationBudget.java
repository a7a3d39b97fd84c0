package dev.tutti.cql.execution;

import dev.tutti.cql.protocol.CqlException;

/**
 * Bounds the memory and the work of one request's terms while they are spent, since a short statement can repeat a
 * large value, and evaluate it for many rows. Confined to the shard's loop.
 */
public final class EvaluationBudget {
    // The limits are multiples of the largest request.
    private static final long HELD_BYTES_FACTOR = 2;
    private static final long PROCESSED_BYTES_FACTOR = 16;
    private static final long STEP_END_BYTES_FACTOR = 2;

    /** What an evaluation costs apart from the length of its value. */
    private static final long BYTES_PER_EVALUATION = 16;

    private final long maxRequestBytes;
    private long heldBytes;
    private long processedBytes;
    private long earlierStepBytes;

    public EvaluationBudget(long maxRequestBytes) {
        this.maxRequestBytes = maxRequestBytes;
    }

    /** Counts a value that is kept until {@link #releaseBytes}, or until the request ends. */
    public void holdBytes(long byteCount) {
        heldBytes += byteCount;
        if (heldBytes > HELD_BYTES_FACTOR * maxRequestBytes) {
            throw CqlException.limitExceeded(
                    "Size of the statement's values, with each repetition,",
                    heldBytes,
                    HELD_BYTES_FACTOR * maxRequestBytes);
        }
    }

    public void releaseBytes(long byteCount) {
        heldBytes -= byteCount;
    }

    /** Counts one evaluation that reads or writes byteCount bytes. */
    public void addWork(long byteCount) {
        processedBytes += BYTES_PER_EVALUATION + byteCount;
        if (processedBytes > PROCESSED_BYTES_FACTOR * maxRequestBytes) {
            throw CqlException.limitExceeded(
                    "Bytes that the statement's expressions process in one step",
                    processedBytes,
                    PROCESSED_BYTES_FACTOR * maxRequestBytes);
        }
    }

    /** Returns whether the step has done enough work that further rows belong to the next one. */
    public boolean shouldEndStep() {
        return processedBytes > STEP_END_BYTES_FACTOR * maxRequestBytes;
    }

    /** Starts a step, such as some rows of one read's result. The number of steps has other bounds. */
    public void beginStep() {
        earlierStepBytes += processedBytes;
        processedBytes = 0;
    }

    /** Returns the work of all steps. */
    long getTotalBytes() {
        return earlierStepBytes + processedBytes;
    }
}
