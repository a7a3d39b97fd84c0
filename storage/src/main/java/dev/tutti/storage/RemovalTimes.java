package dev.tutti.storage;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;

/**
 * Upper bounds on what compactions have removed.
 *
 * @param hlcTime covers every purged atom
 * @param expirySeconds covers every expiring cell that was purged or lost its value
 */
public record RemovalTimes(long hlcTime, long expirySeconds) {
    public static final RemovalTimes NONE = new RemovalTimes(Long.MIN_VALUE, Long.MIN_VALUE);
    public static final RemovalTimes UNKNOWN = new RemovalTimes(Long.MAX_VALUE, Long.MAX_VALUE);

    public RemovalTimes merge(RemovalTimes other) {
        return new RemovalTimes(Math.max(hlcTime, other.hlcTime), Math.max(expirySeconds, other.expirySeconds));
    }

    public boolean exceeds(long maxHlcTime, long maxExpirySeconds) {
        return hlcTime > maxHlcTime || expirySeconds > maxExpirySeconds;
    }

    public void writeTo(ByteWriter output) {
        output.writeLong(hlcTime).writeLong(expirySeconds);
    }

    public static RemovalTimes readFrom(ByteReader input) {
        return new RemovalTimes(input.readLong(), input.readLong());
    }
}
