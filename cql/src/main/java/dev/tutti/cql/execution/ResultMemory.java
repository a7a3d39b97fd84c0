package dev.tutti.cql.execution;

import dev.tutti.core.memory.MemoryAccount;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.cql.protocol.CqlException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The result memory of one attempt of a SELECT: its reads in flight, their unconsumed results and its response. It
 * starts with what its plan has recently needed. If it needs more and that is not free, it never waits while holding
 * memory: the attempt ends with a {@link RetryReason.MemoryShortage}, the method returns false, and the next attempt starts
 * with a larger reservation. Confined to the shard's loop.
 */
public final class ResultMemory {

    /** A result is held in the answers of two replicas, and a response in a buffer that doubles. */
    private static final int COPY_COUNT = 2;

    /** The limits of the reads that a statement starts ahead of its first one add up to this at most. */
    private static final int MAX_READ_AHEAD_BYTES = 2 << 20;

    /** A result of twice the largest request is allowed on any heap. */
    private static final long MIN_SIZE_LIMIT_BYTES = 32 << 20;

    /** A response is reserved this far ahead, and not value by value. */
    private static final int RESPONSE_STEP_BYTES = 512;

    private final Reservation reservation;
    private final StatementAttempt attempt;
    private final ResultEstimate estimate;
    private final boolean isRestart;

    /** The limit that a refused result has shown to be necessary. */
    private int minReadLimitBytes;

    /** What is reserved from the start, for one read and heldBytes. Reads ahead of that one are reserved on top. */
    private long baseBytes;

    /** The limits of the reads in flight, and the sizes of the results that are not consumed. */
    private long readBytes;

    private long rangeScanBytes;
    private long responseBytes;
    private long peakHeldBytes;
    private long inFlightBytes;
    private boolean isFinished;

    /** Whether this first execution of its plan assumes a small result, instead of waiting behind large ones. */
    private boolean isProbe;

    /** @param previous that of an earlier attempt of the statement, if any */
    ResultMemory(StatementAttempt attempt, Plan plan, @Nullable ResultMemory previous) {
        this.attempt = attempt;
        reservation = attempt.getShard().getLoop().getMemory().createReservation(MemoryPool.RESULT);

        estimate = attempt.getShard().getResultEstimate(plan);
        isRestart = previous != null;
        if (previous != null) {
            minReadLimitBytes = previous.minReadLimitBytes;
            baseBytes = previous.baseBytes;
        }
    }

    /** Reserves what the statement is expected to need, and returns null, or else a future for that. */
    @Nullable
    CompletableFuture<Void> start(boolean readsReplicas, long startNanos) {
        attempt.getContext().expectResult(estimate.getResultBytes());
        long minBaseBytes = baseBytes;
        long byteCount = estimateReservation(minBaseBytes, readsReplicas);
        ResultQueue queue = attempt.getSession().getResultQueue(byteCount);
        if (queue.tryReserve(reservation, byteCount)) {
            return null;
        }
        // A restart bypasses the queue's limit, so a long queue starts no probe.
        if (readsReplicas && !isRestart && queue.isShort() && estimate.tryStartProbe()) {
            isProbe = true;
            baseBytes = minBaseBytes;
            return start(true, startNanos);
        }
        return queue.add(reservation, () -> estimateReservation(minBaseBytes, readsReplicas), startNanos, isRestart);
    }

    /** Sets baseBytes from the plan's current estimate, and returns the reservation for it. */
    private long estimateReservation(long minBaseBytes, boolean readsReplicas) {
        baseBytes = Math.max(minBaseBytes, (readsReplicas ? getReadLimitBytes() : 0) + estimate.getHeldBytes());
        return COPY_COUNT * baseBytes;
    }

    /** Returns the {@link dev.tutti.core.data.ReadCommand#reservedBytes} of the next read. */
    public int getReadLimitBytes() {
        return Math.max(minReadLimitBytes, estimate.getReadLimitBytes(isProbe));
    }

    /** Returns whether a further read of byteCount may start before the earlier ones are consumed. */
    public boolean tryReserveReadAhead(long byteCount) {
        return !isFinished
                && readBytes + byteCount <= MAX_READ_AHEAD_BYTES
                && tryCover(Math.max(baseBytes, byteCount + rangeScanBytes + responseBytes) + readBytes);
    }

    /** Counts a read or range scan that is about to be sent. It stays counted until {@link #endRead}. */
    public boolean tryBeginRead(long byteCount) {
        if (!coverOrRetry(byteCount)) {
            return false;
        }
        readBytes += byteCount;
        inFlightBytes += byteCount;
        attempt.getContext().addWork(1, 0);
        return true;
    }

    /** Takes the byteCount of {@link #tryBeginRead}. */
    public void endRead(long byteCount) {
        readBytes -= byteCount;
        inFlightBytes -= byteCount;
        if (isFinished && inFlightBytes == 0) {
            reservation.release();
        }
    }

    /** Counts a result, which is within the limit of its read, until {@link #releaseResult}. */
    public void holdResult(int resultBytes) {
        estimate.recordResult(resultBytes);
        readBytes += resultBytes;
        attempt.getContext().addWork(0, resultBytes);
    }

    public void releaseResult(int resultBytes) {
        readBytes -= resultBytes;
    }

    /** Makes the limit of later reads cover a result that a replica refused. */
    public void raiseReadLimit(int resultBytes) {
        checkSize(resultBytes);
        estimate.recordResult(resultBytes);
        minReadLimitBytes = ResultEstimate.computeLimit(resultBytes);
    }

    /** Covers the listed partitions that the statement holds from now on. */
    public boolean tryHoldRangeScan(long byteCount) {
        rangeScanBytes = byteCount;
        attempt.getContext().addWork(0, byteCount);
        return coverOrRetry(0);
    }

    /** Covers a response that has grown to byteCount. */
    public boolean tryHoldResponse(long byteCount) {
        if (byteCount <= responseBytes) {
            return !isFinished;
        }
        checkSize(byteCount);
        responseBytes = byteCount + RESPONSE_STEP_BYTES;
        return coverOrRetry(0);
    }

    /** A larger result would not fit the heap with its copies, even though it runs alone. */
    private void checkSize(long byteCount) {
        if (byteCount > MIN_SIZE_LIMIT_BYTES) {
            MemoryAccount memory = attempt.getShard().getLoop().getMemory();
            long limitBytes = Math.max(MIN_SIZE_LIMIT_BYTES, memory.getSharedCapacityBytes(MemoryPool.RESULT));
            if (byteCount > limitBytes) {
                throw CqlException.limitExceeded("Size of a result, for this node's heap,", byteCount, limitBytes);
            }
        }
    }

    private boolean coverOrRetry(long addedReadBytes) {
        if (isFinished) {
            return false;
        }
        long heldBytes = rangeScanBytes + responseBytes;
        peakHeldBytes = Math.max(peakHeldBytes, heldBytes);
        if (!tryCover(readBytes + addedReadBytes + heldBytes)) {
            // Doubling bounds the number of restarts.
            baseBytes =
                    Math.max(baseBytes + baseBytes / 2, Math.max(addedReadBytes, getReadLimitBytes()) + 2 * heldBytes);
            attempt.retry(RetryReason.MEMORY_SHORTAGE);
        }
        return !isFinished;
    }

    private boolean tryCover(long byteCount) {
        return COPY_COUNT * byteCount <= reservation.getByteCount() || reservation.tryResize(COPY_COUNT * byteCount);
    }

    /** Releases the memory once no read is in flight, since the callback of each retains the whole execution. */
    void finish() {
        if (!isFinished && reservation.getByteCount() > 0) {
            estimate.recordStatement(peakHeldBytes);
        }
        isFinished = true;
        endRead(0);
    }
}
