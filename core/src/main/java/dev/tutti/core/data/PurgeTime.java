package dev.tutti.core.data;

import java.util.concurrent.TimeUnit;

/** When an atom may be purged. */
public final class PurgeTime {
    /** The purge time of a plain cell. */
    public static final long NEVER = Long.MAX_VALUE;

    private PurgeTime() {}

    /** Returns whether the atom is an expiring cell whose expiry is at or below timeMicros. */
    public static boolean isExpiredAt(AtomCursor atom, long timeMicros) {
        return atom.kind() == AtomKind.EXPIRING && TimeUnit.SECONDS.toMicros(atom.expirySeconds()) <= timeMicros;
    }

    /**
     * Returns the least purge horizon that allows purging the atom: the latest of its HLC time, timestamp and expiry.
     */
    public static long compute(AtomCursor atom) {
        if (atom.kind() == AtomKind.PLAIN) {
            return NEVER;
        }
        long time = Math.max(atom.hlcTime(), atom.timestamp());
        return atom.isTombstone() ? time : Math.max(time, TimeUnit.SECONDS.toMicros(atom.expirySeconds()));
    }
}
