package dev.tutti.bench.check;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * A version is the client timestamp of a write, in microseconds. Inserts are even and deletes odd, and every inserted
 * value encodes its version, so a read identifies the write that it observed.
 */
public final class Versions {
    /** Stands for a row whose content matches no version. */
    public static final long CORRUPT = -2;

    private Versions() {}

    public static boolean isDelete(long version) {
        return (version & 1) == 1;
    }

    /** Returns the lowest insert or delete version that is at least {@code minimum}. */
    public static long roundUp(long minimum, boolean delete) {
        return isDelete(minimum) == delete ? minimum : minimum + 1;
    }

    public static long readClockMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
