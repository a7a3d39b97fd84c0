package dev.tutti.replication.request;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Starts large writes in order, a few MiB at a time. A burst of them would otherwise overflow a connection's output or
 * a replica's backlog, and fail with an unknown outcome. Confined to the shard's event loop.
 */
final class LargeWriteQueue {
    /** Below this size, the limit on requests in flight is the tighter one. */
    private static final int MIN_QUEUED_WRITE_BYTES = 2 << 10;

    private static final int MAX_STARTED_BYTES = 4 << 20;

    private final EventLoop loop;
    private final long timeoutNanos;
    private final Queue<Write> waitingWrites = new ArrayDeque<>();
    private long waitingBytes;
    private long startedBytes;

    /** @param timeout a write that has waited longer is refused */
    LargeWriteQueue(EventLoop loop, Duration timeout) {
        this.loop = loop;
        timeoutNanos = timeout.toNanos();
    }

    static boolean isLarge(Mutation mutation) {
        return mutation.rows().length >= MIN_QUEUED_WRITE_BYTES;
    }

    long getWaitingBytes() {
        return waitingBytes;
    }

    /** @param starter starts the write, which must report its outcome to the callback that starter receives */
    void add(
            Mutation mutation,
            RequestCallback<WriteAcknowledgement> callback,
            Consumer<RequestCallback<WriteAcknowledgement>> starter) {
        var write = new Write(mutation.rows().length, callback, starter);
        waitingWrites.add(write);
        waitingBytes += write.byteCount;
        startWrites();
    }

    private void startWrites() {

        while (!waitingWrites.isEmpty() && startedBytes < MAX_STARTED_BYTES) {
            Write write = waitingWrites.remove();
            waitingBytes -= write.byteCount;
            if (loop.getClock().getMonotonicNanos() - write.arrivalNanos > timeoutNanos) {
                write.callback.onFailure(
                        new RequestFailure.Overloaded("the write waited for earlier large writes until its timeout"));
            } else {
                startedBytes += write.byteCount;
                write.starter.accept(write);
            }
        }
    }

    private final class Write implements RequestCallback<WriteAcknowledgement> {
        private final long arrivalNanos = loop.getClock().getMonotonicNanos();
        private final int byteCount;
        private final RequestCallback<WriteAcknowledgement> callback;
        private final Consumer<RequestCallback<WriteAcknowledgement>> starter;

        Write(
                int byteCount,
                RequestCallback<WriteAcknowledgement> callback,
                Consumer<RequestCallback<WriteAcknowledgement>> starter) {
            this.byteCount = byteCount;
            this.callback = callback;
            this.starter = starter;
        }

        @Override
        public void onSuccess(WriteAcknowledgement acknowledgement) {
            release();
            callback.onSuccess(acknowledgement);
        }

        @Override
        public void onFailure(RequestFailure failure) {
            release();
            callback.onFailure(failure);
        }

        private void release() {
            startedBytes -= byteCount;
            if (!waitingWrites.isEmpty()) {
                loop.execute(LargeWriteQueue.this::startWrites);
            }
        }
    }
}
