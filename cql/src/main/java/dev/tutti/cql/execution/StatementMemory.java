package dev.tutti.cql.execution;

import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.cql.protocol.CqlException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Owns every reservation of one statement. The request's body is held until the response; keys, mutations and the
 * {@link ResultMemory} are held until their attempt ends. Confined to the shard's loop.
 */
public final class StatementMemory {
    /** A compilation that has waited this long for memory is refused. */
    private static final long SCRATCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Session session;
    private final Reservation reservation;
    private int bodyBytes;

    /** That of the latest attempt that had one. */
    private @Nullable ResultMemory result;

    StatementMemory(Session session) {
        this.session = session;
        reservation = session.getShard().getLoop().getMemory().createReservation(MemoryPool.REQUEST);
    }

    /** Reserves the request as the client sent it, or throws Overloaded. */
    void reserveBody(int byteCount) {
        reserve(byteCount);
        bodyBytes = byteCount;
    }

    int getBodyBytes() {
        return bodyBytes;
    }

    void reserve(long byteCount) {
        long totalBytes = reservation.getByteCount() + byteCount;
        if (!reservation.tryResize(totalBytes)) {
            throw CqlException.outOfMemory(totalBytes);
        }
    }

    ResultMemory createResultMemory(StatementAttempt attempt, Plan plan) {
        result = new ResultMemory(attempt, plan, result);
        return result;
    }

    /** Runs compilation on a worker while byteCount is reserved for it, unless the client has left by then. */
    public <T> CompletableFuture<T> compileOnWorker(long byteCount, Supplier<T> compilation) {
        EventLoop loop = session.getShard().getLoop();
        return loop.callReservedWithin(
                MemoryPool.SCRATCH,
                byteCount,
                SCRATCH_TIMEOUT_NANOS,
                () -> session.isClosed()
                        ? CompletableFuture.failedFuture(Session.createClosedError())
                        : loop.submitBlocking(WorkClass.BACKGROUND, () -> runCompilation(compilation)),
                () -> CompletableFuture.failedFuture(CqlException.outOfMemory(byteCount)));
    }

    /** An Error on a worker would stop the node. A compilation changes nothing, so it ends only its statement. */
    private static <T> T runCompilation(Supplier<T> compilation) {
        try {
            return compilation.get();
        } catch (StackOverflowError error) {
            throw new IllegalStateException("the compilation overflowed the stack", error);
        }
    }

    /** Releases what the attempt that has ended reserved, and the body too unless another attempt follows. */
    void release(boolean keepsBody) {
        reservation.forceResize(keepsBody ? bodyBytes : 0);
        if (result != null) {
            result.finish();
        }
    }
}
