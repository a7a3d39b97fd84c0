package dev.tutti.core.data;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;

/**
 * Atoms of one partition that become visible together. A method that takes an {@link AtomCursor} uses it as scratch space,
 * which spares the write path its allocation.
 *
 * @param rows a row list; see {@link RowCursor}. Immutable once the coordinator has sent it.
 */
public record Mutation(PartitionKey key, byte[] rows) {
    /** The extremes of the times of a mutation's atoms, in microseconds. */
    public record Times(long minTimestamp, long minHlcTime, long maxHlcTime) {}

    /**
     * Sets the HLC time of every atom, in place, and returns the resulting times. All atoms must have had one HLC time,
     * or the rows lose canonical form.
     */
    public Times assignHlcTime(long hlcTime) {
        return visitTimes(true, hlcTime, false, new AtomCursor());
    }

    /** Like {@link #assignHlcTime}, but raises minHlcTime to a {@linkplain HlcTimes reserved time} if the timestamps are mixed. */
    public Times assignMarkedHlcTime(long minHlcTime, AtomCursor atom) {
        return visitTimes(true, minHlcTime, true, atom);
    }

    /** @throws dev.tutti.core.bytes.MalformedDataException if rows cannot be parsed */
    public Times computeTimes() {
        return computeTimes(new AtomCursor());
    }

    public Times computeTimes(AtomCursor atom) {
        return visitTimes(false, 0, false, atom);
    }

    private Times visitTimes(boolean assignsHlcTime, long newHlcTime, boolean marksMixedWrite, AtomCursor atom) {
        long minTimestamp = Long.MAX_VALUE;
        long maxTimestamp = Long.MIN_VALUE;
        long minHlcTime = Long.MAX_VALUE;
        long maxHlcTime = Long.MIN_VALUE;
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (boolean hasAtom = atom.reset(row).next(); hasAtom; hasAtom = atom.nextDistinct()) {
                if (assignsHlcTime) {
                    atom.overwriteHlcTime(newHlcTime);
                }
                minTimestamp = Math.min(minTimestamp, atom.timestamp());
                maxTimestamp = Math.max(maxTimestamp, atom.timestamp());
                minHlcTime = Math.min(minHlcTime, atom.hlcTime());
                maxHlcTime = Math.max(maxHlcTime, atom.hlcTime());
            }
        }
        // The replacement of a collection has a tombstone just below its cells, and is not mixed.
        return marksMixedWrite && minTimestamp < maxTimestamp && minTimestamp + 1 < maxTimestamp
                ? assignHlcTime(HlcTimes.roundUpToMixedWrite(newHlcTime))
                : new Times(minTimestamp, minHlcTime, maxHlcTime);
    }

    public long computeHash() {
        return Bytes.combineHashes(Bytes.computeHash(rows) + key.tableId(), Bytes.computeHash(key.bytes()));
    }

    /** Returns whether the mutation has only tombstones. */
    public boolean isDeletion() {
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (atom.reset(row); atom.next(); ) {
                if (!atom.isTombstone()) {
                    return false;
                }
            }
        }
        return true;
    }

    public boolean hasExpiringAtom() {
        return hasExpiringAtom(new AtomCursor());
    }

    public boolean hasExpiringAtom(AtomCursor atom) {
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (boolean hasAtom = atom.reset(row).next(); hasAtom; hasAtom = atom.nextDistinct()) {
                if (atom.expirySeconds() != Atoms.NO_EXPIRY) {
                    return true;
                }
            }
        }
        return false;
    }

    public void writeTo(ByteWriter output) {
        key.writeTo(output);
        output.writeSizedBytes(rows);
    }

    public static Mutation readFrom(ByteReader input) {
        return new Mutation(PartitionKey.readFrom(input), input.readSizedBytes());
    }
}
