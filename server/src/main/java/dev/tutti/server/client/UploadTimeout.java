package dev.tutti.server.client;

import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** Times out a client that stops sending within a request, whose bytes hold memory. Confined to the connection's loop. */
final class UploadTimeout {
    /** Fewer bytes do not restart the timeout, or a client could hold the memory with one byte per timeout. */
    private static final int MIN_PROGRESS_BYTES = 16 << 10;

    private final EventLoop loop;
    private final long timeoutNanos;
    private final Runnable timeoutHandler;
    private @Nullable Cancellable timer;
    private int partialRequestBytes;
    private int bytesAtProgress;
    private long progressNanos;
    private boolean isSuspended;

    UploadTimeout(EventLoop loop, long timeoutNanos, Runnable timeoutHandler) {
        this.loop = loop;
        this.timeoutNanos = timeoutNanos;
        this.timeoutHandler = timeoutHandler;
    }

    /** Records that inputBytes have arrived, after which newPartialRequestBytes of an incomplete request are buffered. */
    void recordInput(int inputBytes, int newPartialRequestBytes) {
        partialRequestBytes = newPartialRequestBytes;
        boolean isNewRequest = partialRequestBytes <= inputBytes;
        if (partialRequestBytes > 0 && (isNewRequest || partialRequestBytes - bytesAtProgress >= MIN_PROGRESS_BYTES)) {
            restartTimeout();
            if (timer == null) {
                timer = loop.schedule(timeoutNanos, this::checkProgress);
            }
        }
    }

    void restartTimeout() {
        bytesAtProgress = partialRequestBytes;
        progressNanos = loop.getClock().getMonotonicNanos();
    }

    /** The client is not at fault while the node does not read from it. */
    void setSuspended(boolean newIsSuspended) {
        isSuspended = newIsSuspended;
    }

    void cancel() {
        if (timer != null) {
            timer.cancel();
        }
    }

    private void checkProgress() {
        long remainingNanos =
                isSuspended ? timeoutNanos : timeoutNanos - (loop.getClock().getMonotonicNanos() - progressNanos);
        if (partialRequestBytes == 0) {
            timer = null;
        } else if (remainingNanos > 0) {
            timer = loop.schedule(remainingNanos, this::checkProgress);
        } else {
            timeoutHandler.run();
        }
    }
}
