package dev.tutti.storage.read;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.RangeDeletions;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import dev.tutti.storage.rows.RowIterator;
import dev.tutti.storage.rows.RowSplice;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one read found deleted in a wide partition, so that later reads need not examine it again. A read that it {@link
 * #appliesTo} omits at least the same atoms, and so gets the same rows with it as without. Immutable.
 *
 * @param origin the read that found it
 * @param repaired the range tombstones that origin omits, or some of them
 * @param headerRows a row list with the rest of the partition's header
 * @param emptySlice origin omits every row in it. A write into it cuts off the part that origin reached later.
 */
record DeletionSummary(ReadCommand origin, Repaired repaired, byte[] headerRows, RowSlice emptySlice) {
    /** Bounds what a write to the header copies. */
    static final int MAX_HEADER_BYTES = 256 << 10;

    static final RowSlice NO_ROWS = new RowSlice(RowSlice.ALL.end(), RowSlice.ALL.end());
    private static final int OVERHEAD_BYTES = 320;

    /** The effect of some range tombstones, with their greatest timestamp and its heap use. */
    record Repaired(RangeDeletions deletions, long maxTimestamp, long sizeBytes) {
        static final Repaired NONE = new Repaired(new RangeDeletions(), Atoms.NO_DELETION, 0);
    }

    /** Returns whether the current row is a range tombstone that command omits, and leaves atom on it if so. */
    static boolean isRepairedRangeTombstone(RowCursor row, AtomCursor atom, ReadCommand command) {
        return row.keyKind() == RowKeys.RANGE_TOMBSTONE
                && atom.reset(row).next()
                && atom.stamp() <= command.repairedStamp();
    }

    /**
     * @param known with header, the partition's whole header
     * @param shouldAddRepaired whether to move the range tombstones that origin omits out of header, which copies known
     */
    static DeletionSummary create(
            ReadCommand origin, Repaired known, RowIterator header, boolean shouldAddRepaired, RowSlice emptySlice) {
        RangeDeletions deletions = shouldAddRepaired ? known.deletions.copy() : known.deletions;
        long maxTimestamp = known.maxTimestamp;
        var headerRows = new ByteWriter();
        var atom = new AtomCursor();
        while (header.nextRow()) {
            RowCursor row = header.getRow();
            if (shouldAddRepaired && isRepairedRangeTombstone(row, atom, origin)) {
                deletions.add(RowKeys.decodeRangeTombstone(row), atom.timestamp());
                maxTimestamp = Math.max(maxTimestamp, atom.timestamp());
            } else {
                headerRows.writeBytes(row.array(), row.rowOffset(), row.rowLength());
            }
        }
        Repaired repaired =
                shouldAddRepaired ? new Repaired(deletions, maxTimestamp, deletions.computeSizeBytes()) : known;
        // An IN restriction may have thousands of slices.
        var withoutSlices = new ReadCommand(origin.key(), List.of(), origin.isReversed(), 0, origin.nowSeconds())
                .withVisibility(origin.hiddenColumnIds(), origin.repairedStamp());
        return new DeletionSummary(withoutSlices, repaired, headerRows.toByteArray(), emptySlice);
    }

    boolean appliesTo(ReadCommand command) {
        return command.repairedStamp() >= origin.repairedStamp()
                && command.nowSeconds() >= origin.nowSeconds()
                && command.hiddenColumnIds().containsAll(origin.hiddenColumnIds());
    }

    /** Returns whether a read of slice starts in emptySlice, or where that ends. */
    boolean coversStart(RowSlice slice, boolean isReversed) {
        byte[] first = isReversed ? slice.end() : slice.start();
        return !emptySlice.isEmpty()
                && Arrays.compareUnsigned(emptySlice.start(), first) <= 0
                && Arrays.compareUnsigned(first, emptySlice.end()) <= 0;
    }

    /** Returns the part of slice, possibly none, that a read has to examine. */
    RowSlice skipEmptyRows(RowSlice slice, boolean isReversed) {
        if (!coversStart(slice, isReversed)) {
            return slice;
        }
        return isReversed
                ? new RowSlice(slice.start(), emptySlice.start())
                : new RowSlice(emptySlice.end(), slice.end());
    }

    /** Returns the summary of the partition after a write of rows, or null if it has to be found again. */
    @Nullable
    DeletionSummary applyWrite(byte[] rows, RowSplice splice) {
        int headerEnd = 0;
        RowSlice remaining = emptySlice;
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            if (row.isRegular()) {
                remaining = excludeRow(remaining, row);
            } else if (row.keyKind() == RowKeys.RANGE_TOMBSTONE
                    && atom.reset(row).next()
                    && atom.timestamp() <= repaired.maxTimestamp) {
                // A repaired tombstone of the same slice may supersede it, and then reads must not return it.
                return null;
            } else {
                headerEnd = row.rowOffset() + row.rowLength();
            }
        }
        if (headerEnd == 0) {
            return new DeletionSummary(origin, repaired, headerRows, remaining);
        }
        int length = headerRows.length + splice.prepare(headerRows, 0, headerRows.length, rows, 0, headerEnd);
        return length > MAX_HEADER_BYTES
                ? null
                : new DeletionSummary(origin, repaired, splice.applyToCopy(headerRows, length), remaining);
    }

    private RowSlice excludeRow(RowSlice slice, RowCursor row) {
        if (row.compareKey(slice.start()) < 0 || row.compareKey(slice.end()) >= 0) {
            return slice;
        }
        return origin.isReversed()
                ? new RowSlice(RowKeys.computeSuccessor(row.copyKey()), slice.end())
                : new RowSlice(slice.start(), row.copyKey());
    }

    long getSizeBytes() {
        return OVERHEAD_BYTES
                + origin.key().bytes().length
                + repaired.sizeBytes
                + headerRows.length
                + emptySlice.start().length
                + emptySlice.end().length;
    }
}
