package dev.tutti.core.data;

/**
 * Reserves every 64th HLC time for the writes whose atoms have mixed timestamps. Storage keeps no trace of a superseded atom,
 * so only this shows that the remaining atoms may have had older ones beside them. Any write of protocol version 5 can have
 * such a time. See journal/design/dividing-a-handover.md.
 */
public final class HlcTimes {
    private static final long MIXED_WRITE_BITS = 63;

    private HlcTimes() {}

    public static boolean isMixedWrite(long hlcTime) {
        return (hlcTime & MIXED_WRITE_BITS) == MIXED_WRITE_BITS;
    }

    /** Returns the least reserved time that is not below hlcTime. */
    static long roundUpToMixedWrite(long hlcTime) {
        return hlcTime | MIXED_WRITE_BITS;
    }

    /** Returns the least unreserved time that is not below hlcTime. */
    public static long roundUpToUniformWrite(long hlcTime) {
        return isMixedWrite(hlcTime) ? hlcTime + 1 : hlcTime;
    }
}
