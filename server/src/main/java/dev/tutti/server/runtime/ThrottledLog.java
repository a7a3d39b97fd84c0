package dev.tutti.server.runtime;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;

/** Logs a warning that a remote party can trigger, at most once in 30 seconds. Thread-safe. */
public final class ThrottledLog {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final int MAX_MESSAGE_LENGTH = 400;

    private final Logger logger;
    private long nextNanos = System.nanoTime();
    private long suppressedCount;

    public ThrottledLog(Logger logger) {
        this.logger = logger;
    }

    /** Control characters are replaced, so that remote input in message cannot forge a log line. */
    public synchronized void warn(String message) {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextNanos < 0) {
            suppressedCount++;
            return;
        }
        String line = message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH))
                .replaceAll("\\p{Cntrl}", "?");
        logger.warn("{}{}", line, suppressedCount == 0 ? "" : " (" + suppressedCount + " similar warnings suppressed)");
        suppressedCount = 0;
        nextNanos = nowNanos + PERIOD_NANOS;
    }
}
