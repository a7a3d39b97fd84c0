package dev.tutti.replication.request;

import java.time.Duration;

/**
 * The limits of one shard's request path.
 *
 * @param timeout how long a coordinator waits for replicas
 * @param minHedgeDelay the least time after which a read is also sent to a further replica
 * @param maxInFlightCount further requests are refused as overloaded
 * @param maxInFlightBytes further writes are refused as overloaded
 * @param maxHintBytes the memory for hints; zero turns them off
 */
public record RequestSettings(
        Duration timeout, Duration minHedgeDelay, int maxInFlightCount, long maxInFlightBytes, long maxHintBytes) {
    private static final int STARTED_BYTES_DIVISOR = 16;

    public static final RequestSettings DEFAULT =
            new RequestSettings(Duration.ofSeconds(2), Duration.ofNanos(1_500_000), 16_384, 64 << 20, 16 << 20);

    /** Returns the bytes of the large writes that run at once, and likewise of range scans: 4 MiB by default. */
    public long getMaxStartedBytes() {
        return Math.ceilDiv(maxInFlightBytes, STARTED_BYTES_DIVISOR);
    }
}
