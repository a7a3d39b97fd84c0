package dev.tutti.cql.execution;

import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.ResponseWriter;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection's small or large statements that wait for result memory. Only the first of them queues at the node's budget, so
 * connections take turns, and it does so only while the client reads its responses. Confined to the shard's loop.
 */
final class ResultQueue {
    /** A statement that has waited this long is refused, since its client is about to give up. */
    private static final long TIMEOUT_SECONDS = 5;

    /** A connection may queue this many statements however many the shard has queued. */
    private static final int MIN_CAPACITY = 16;

    /** Beyond this many, a statement that is expected to wait for over a second is refused at once. */
    private static final int MIN_SLOW_CAPACITY = 256;

    private static final long MAX_EXPECTED_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A statement up to this size starts even while its client does not read. */
    private static final int MAX_UNCHECKED_BYTES = 32 << 10;

    /** @param size may change during the wait, as earlier executions of the plan end */
    private record Entry(
            Reservation reservation, LongSupplier size, long deadlineNanos, CompletableFuture<Void> future) {}

    private final CqlShard shard;
    private final ResponseWriter responses;
    private final boolean isForLargeResults;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>(0);

    /** The entry whose turn it is, which is not in entries. */
    private @Nullable Entry current;

    private long turnStartNanos;

    /** A moving average over about MIN_SLOW_CAPACITY turns. */
    private long meanTurnNanos;

    private @Nullable Cancellable timeout;
    private @Nullable CompletableFuture<Void> writability;

    /** @param isForLargeResults if false, the waits are short, and only the {@link ConcurrencyLimit} bounds their number */
    ResultQueue(CqlShard shard, ResponseWriter responses, boolean isForLargeResults) {
        this.isForLargeResults = isForLargeResults;
        this.shard = shard;
        this.responses = responses;
    }

    /** Reserves byteCount if that overtakes no statement of this connection. */
    boolean tryReserve(Reservation reservation, long byteCount) {
        return current == null
                && (byteCount <= MAX_UNCHECKED_BYTES
                        || responses.waitUntilWritable().isDone())
                && reservation.tryResize(byteCount);
    }

    /**
     * Returns a future that completes once size is reserved, or fails with a {@link CqlException}.
     *
     * @param isRestart whether the statement has had its turn, and so goes first
     */
    CompletableFuture<Void> add(Reservation reservation, LongSupplier size, long startNanos, boolean isRestart) {
        if (responses.isClosed()) {
            throw Session.createClosedError();
        }
        if (!isRestart && isForLargeResults && isFull()) {
            throw new CqlException(ErrorCode.OVERLOADED, shard.getWaitingCount() + " reads are waiting for memory");
        }
        var entry = new Entry(
                reservation, size, startNanos + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS), new CompletableFuture<>());
        addWaitingCount(1);
        if (isRestart) {
            entries.addFirst(entry);
        } else {
            entries.addLast(entry);
        }
        startTurn();
        return entry.future();
    }

    private void addWaitingCount(int delta) {
        if (isForLargeResults) {
            shard.addWaitingCount(delta);
        }
    }

    boolean isShort() {
        return entries.size() < MIN_CAPACITY;
    }

    private boolean isFull() {
        int count = entries.size();
        return (count >= MIN_CAPACITY
                        && shard.getWaitingCount() >= shard.getSettings().maxInFlightRequestsPerShard())
                || (count >= MIN_SLOW_CAPACITY && count * meanTurnNanos > MAX_EXPECTED_WAIT_NANOS);
    }

    /** Fails all waiting statements. */
    void close() {
        CqlException error = Session.createClosedError();
        while (!entries.isEmpty()) {
            finish(entries.remove(), error);
        }
        if (current != null) {
            endTurn(current, error);
        }
    }

    private void startTurn() {
        if (current != null || entries.isEmpty()) {
            return;
        }
        Entry entry = entries.remove();
        current = entry;
        turnStartNanos = shard.getLoop().getClock().getMonotonicNanos();
        timeout = shard.getLoop()
                .schedule(
                        entry.deadlineNanos() - turnStartNanos,
                        () -> endTurn(
                                entry,
                                new CqlException(
                                        ErrorCode.OVERLOADED,
                                        "The read waited " + TIMEOUT_SECONDS + " s for "
                                                + entry.size().getAsLong() + " bytes of memory")));
        if (writability == null) {
            writability = responses.waitUntilWritable();
            var _ = writability.thenRunAsync(this::reserveCurrent, this::executeTurn);
        }
    }

    /** A backlog of large reads starts one per iteration, which keeps iterations and so refusals short. */
    private void executeTurn(Runnable turn) {
        if (isForLargeResults && entries.size() >= MIN_SLOW_CAPACITY / 2) {
            shard.getLoop().schedule(0, turn);
        } else {
            shard.getLoop().execute(turn);
        }
    }

    private void reserveCurrent() {
        writability = null;
        Entry entry = current;
        if (entry != null) {
            var _ = entry.reservation().acquire(entry.size().getAsLong()).thenRun(() -> endTurn(entry, null));
        }
    }

    private void endTurn(Entry entry, @Nullable CqlException error) {
        if (timeout != null) {
            timeout.cancel();
        }
        long turnNanos = shard.getLoop().getClock().getMonotonicNanos() - turnStartNanos;
        meanTurnNanos += (turnNanos - meanTurnNanos) / MIN_SLOW_CAPACITY;
        current = null;
        finish(entry, error);
        startSmallStatements();
        startTurn();
    }

    /** A turn takes a task, and an iteration runs few of those, so a backlog of turns would outlast the shortage. */
    private void startSmallStatements() {
        while (!entries.isEmpty()) {
            Entry entry = entries.getFirst();
            long byteCount = entry.size().getAsLong();
            if (byteCount > MemoryPool.RESULT.getMaxLocalBytes()
                    || !responses.waitUntilWritable().isDone()
                    || !tryReserve(entry.reservation(), byteCount)) {
                return;
            }
            finish(entries.remove(), null);
        }
    }

    private void finish(Entry entry, @Nullable CqlException error) {
        addWaitingCount(-1);
        if (error == null) {
            entry.future().complete(null);
        } else {
            entry.reservation().release();
            entry.future().completeExceptionally(error);
        }
    }
}
