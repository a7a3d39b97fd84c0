package dev.tutti.replication.convergence;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;

/**
 * What a replica knows from memory about its copy of one partition, at one moment. Two summaries can prove that the copies
 * of those moments are equal; see docs/internals/read.md. Use one only for the read that it was captured for, since a
 * restart or a rebuild lowers its bounds.
 *
 * @param maxHlcTime no atom of the copy has a greater HLC time
 * @param completeHlcTime the copy has every atom of any replica up to this time, or one that supersedes it
 * @param pairBounds for some peers, a pair token followed by the pair watermark. The token is a hash of the import tokens
 *     of both directions. The peer reports the same one only if neither has imported from a third replica since the other
 *     pulled from it. The pair watermark then bounds that peer's atoms as completeHlcTime does.
 */
public record PartitionSummary(long maxHlcTime, long completeHlcTime, long[] pairBounds) {
    public static final long[] NO_PAIR_BOUNDS = {};

    /** The summary of a copy about which nothing may be proved. */
    public static final PartitionSummary UNKNOWN =
            new PartitionSummary(Long.MAX_VALUE, Convergence.NO_WATERMARK, NO_PAIR_BOUNDS);

    /** The summary of a copy with an atom above the closed timestamp. It proves nothing either. */
    static final PartitionSummary RECENTLY_WRITTEN =
            new PartitionSummary(Long.MAX_VALUE - 1, Convergence.NO_WATERMARK, NO_PAIR_BOUNDS);

    /** Returns whether a pull in either direction between this copy and that of another replica would send nothing. */
    public boolean provesEquality(PartitionSummary other) {
        return other.maxHlcTime <= findBound(other) && maxHlcTime <= other.findBound(this);
    }

    /** Returns whether the copy's atoms are at least marginMicros below its greatest bound, so that a proof is likely. */
    public boolean isRepaired(long marginMicros) {
        return maxHlcTime <= findBound(this) - marginMicros;
    }

    public boolean isKnown() {
        return maxHlcTime != UNKNOWN.maxHlcTime;
    }

    /** Returns the HLC time up to which this copy has the atoms of source. */
    public long findBound(PartitionSummary source) {
        long bound = completeHlcTime;
        for (int index = 0; index < pairBounds.length; index += 2) {
            if (source.hasPairToken(pairBounds[index])) {
                bound = Math.max(bound, pairBounds[index + 1]);
            }
        }
        return bound;
    }

    private boolean hasPairToken(long token) {
        for (int index = 0; index < pairBounds.length; index += 2) {
            if (pairBounds[index] == token) {
                return true;
            }
        }
        return false;
    }

    public void writeTo(ByteWriter output) {
        output.writeLong(maxHlcTime).writeLong(completeHlcTime).writeByte(pairBounds.length / 2);
        for (long value : pairBounds) {
            output.writeLong(value);
        }
    }

    /** @throws MalformedDataException if input ends early */
    public static PartitionSummary readFrom(ByteReader input) {
        long maxHlcTime = input.readLong();
        long completeHlcTime = input.readLong();
        int pairCount = input.readUnsignedByte();
        long[] pairBounds = pairCount == 0 ? NO_PAIR_BOUNDS : new long[2 * pairCount];
        for (int index = 0; index < pairBounds.length; index++) {
            pairBounds[index] = input.readLong();
        }
        return new PartitionSummary(maxHlcTime, completeHlcTime, pairBounds);
    }
}
