package dev.tutti.replication.transfer;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.RowCursor;

/** Bounds the HLC times of the atoms that a transfer imports into one range. Used by one thread at a time. */
public final class ImportedTimes {
    private static final int MAX_INTERVAL_COUNT = 16;

    private long minHlcTime;
    private HlcIntervals absentTimes;

    /** @param areAtomsParsed false if the atoms may have any HLC time, because {@link #addRows} does not see all */
    ImportedTimes(boolean areAtomsParsed) {
        minHlcTime = areAtomsParsed ? Long.MAX_VALUE : 0;
        absentTimes = areAtomsParsed ? HlcIntervals.ALL : HlcIntervals.EMPTY;
    }

    void addRows(byte[] rows, int offset, int length) {
        if (minHlcTime <= 0 && absentTimes.isEmpty()) {
            return;
        }
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows, offset, length); row.next(); ) {
            for (boolean hasAtom = atom.reset(row).next(); hasAtom; hasAtom = atom.nextDistinct()) {
                long hlcTime = atom.hlcTime();
                minHlcTime = Math.min(minHlcTime, hlcTime);
                if (absentTimes.contains(hlcTime)) {
                    absentTimes = absentTimes.remove(hlcTime, hlcTime).keepLongest(MAX_INTERVAL_COUNT);
                }
            }
        }
    }

    /** No atom has a lower HLC time. */
    public long getMinHlcTime() {
        return minHlcTime;
    }

    /** Returns HLC times that no atom has. */
    public HlcIntervals getAbsentTimes() {
        return absentTimes;
    }
}
