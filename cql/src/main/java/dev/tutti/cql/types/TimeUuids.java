package dev.tutti.cql.types;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.protocol.CqlException;
import java.time.Instant;

/** Version 1 UUIDs, whose time is a count of 100 ns ticks since 1582-10-15. */
public final class TimeUuids {
    /** The sign bit of each byte. As the low half of a UUID it sorts first, and its complement sorts last. */
    static final long SIGN_BITS = 0x8080808080808080L;

    private static final long TICKS_PER_MILLISECOND = 10_000;
    private static final long UNIX_EPOCH_MILLIS = 12_219_292_800_000L;
    private static final long TICKS_MASK = (1L << 60) - 1;

    private TimeUuids() {}

    static boolean isTimeBased(long highBits) {
        return (highBits & 0xF000) == 0x1000;
    }

    /** Rearranges the high half of a UUID into the version followed by the ticks. */
    static long toSortableBits(long highBits) {
        return highBits << 48 | (highBits << 16 & 0xFFFF00000000L) | highBits >>> 32;
    }

    static long fromSortableBits(long bits) {
        return bits << 32 | (bits >>> 16 & 0xFFFF0000L) | bits >>> 48;
    }

    /** Returns the UUID at unixTicks, a count of 100 ns since 1970. */
    public static byte[] create(long unixTicks, long lowBits) {
        long ticks = unixTicks + UNIX_EPOCH_MILLIS * TICKS_PER_MILLISECOND;
        return Values.ofUuid(fromSortableBits(1L << 60 | (ticks & TICKS_MASK)), lowBits);
    }

    /** Returns the UUID that sorts first among those of one millisecond. */
    public static byte[] createMinimum(long unixMillis) {
        checkRange(unixMillis);
        return create(unixMillis * TICKS_PER_MILLISECOND, SIGN_BITS);
    }

    /** Returns the UUID that sorts last among those of one millisecond. */
    public static byte[] createMaximum(long unixMillis) {
        checkRange(unixMillis);
        return create((unixMillis + 1) * TICKS_PER_MILLISECOND - 1, ~SIGN_BITS);
    }

    /** A bound that wrapped around would select, or delete, the rows on its other side. */
    private static void checkRange(long unixMillis) {
        if (unixMillis < -UNIX_EPOCH_MILLIS || unixMillis >= TICKS_MASK / TICKS_PER_MILLISECOND - UNIX_EPOCH_MILLIS) {
            throw CqlException.invalid("Timestamp " + Instant.ofEpochMilli(unixMillis)
                    + " is outside the range of a timeuuid, from 1582-10-15 to 5236-03-31");
        }
    }

    public static long getUnixMillis(byte[] uuid) {
        return (toSortableBits(Bytes.getLong(uuid, 0)) & TICKS_MASK) / TICKS_PER_MILLISECOND - UNIX_EPOCH_MILLIS;
    }
}
