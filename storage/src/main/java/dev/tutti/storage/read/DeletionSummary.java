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
 * What one read found deleted in a wide partition, so that later reads need not examine it again. A read that can
 * {@link #adaptTo} it omits at least the same atoms, and gets the same rows and hash with it as without. Immutable.
 *
 * @param origin the read that found it
 * @param omittedRanges the range tombstones that origin omits, or some of them
 * @param headerRows a row list with the rest of the partition's header
 * @param omittedRows a write into them cuts off the part that origin reached later
 */
record DeletionSummary(ReadCommand origin, OmittedRanges omittedRanges, byte[] headerRows, OmittedRows omittedRows) {
    /** Bounds what a write to the header copies. */
    static final int MAX_HEADER_BYTES = 256 << 10;

    private static final int OVERHEAD_BYTES = 360;

    /**
     * The effect of some range tombstones, with their greatest timestamp and its heap use.
     *
     * @param hash what they add to {@link dev.tutti.core.data.ReadResult#omittedHash}
     */
    record OmittedRanges(RangeDeletions deletions, long maxTimestamp, long sizeBytes, long hash) {
        static final OmittedRanges NONE = new OmittedRanges(RangeDeletions.NONE, Atoms.NO_DELETION, 0, 0);
    }

    /**
     * A slice in which origin omits every row.
     *
     * @param hash what they add to {@link dev.tutti.core.data.ReadResult#omittedHash}. It cannot be split.
     */
    record OmittedRows(RowSlice slice, long hash) {
        static final OmittedRows NONE = new OmittedRows(new RowSlice(RowSlice.ALL.end(), RowSlice.ALL.end()), 0);

        /** Returns whether a read of readSlice starts in these rows, or where they end, and may pass them. */
        boolean maySkip(RowSlice readSlice, boolean isReversed) {
            byte[] first = isReversed ? readSlice.end() : readSlice.start();
            return !slice.isEmpty()
                    && Arrays.compareUnsigned(slice.start(), first) <= 0
                    && Arrays.compareUnsigned(first, slice.end()) <= 0
                    && (hash == 0 || readSlice.contains(slice));
        }

        /** Returns the part of readSlice, possibly none, that lies behind these rows. */
        RowSlice skip(RowSlice readSlice, boolean isReversed) {
            return isReversed
                    ? new RowSlice(readSlice.start(), slice.start())
                    : new RowSlice(slice.end(), readSlice.end());
        }
    }

    /** Returns whether the current row is a range tombstone that command omits, and leaves atom on it if so. */
    static boolean isOmittedRangeTombstone(RowCursor row, AtomCursor atom, ReadCommand command) {
        return row.keyKind() == RowKeys.RANGE_TOMBSTONE
                && atom.reset(row).next()
                && atom.hlcTime() <= command.hashedHlcTime();
    }

    /**
     * @param known with header, the partition's whole header
     * @param shouldAddRanges whether to move the range tombstones that origin omits out of header, which copies known
     */
    static DeletionSummary create(
            ReadCommand origin,
            OmittedRanges known,
            RowIterator header,
            boolean shouldAddRanges,
            OmittedRows omittedRows) {
        var addedDeletions = new RangeDeletions.Builder();
        long maxTimestamp = known.maxTimestamp;
        long hash = known.hash;
        long partitionDeletionTimestamp = Atoms.NO_DELETION;
        var headerRows = new ByteWriter();
        var atom = new AtomCursor();
        while (header.nextRow()) {
            RowCursor row = header.getRow();
            if (row.keyKind() == RowKeys.PARTITION_TOMBSTONE && atom.reset(row).next()) {
                partitionDeletionTimestamp = atom.timestamp();
            }
            if (shouldAddRanges && isOmittedRangeTombstone(row, atom, origin)) {
                addedDeletions.add(RowKeys.decodeRangeTombstone(row), atom.timestamp());
                maxTimestamp = Math.max(maxTimestamp, atom.timestamp());
                if (atom.timestamp() > partitionDeletionTimestamp && origin.hashesAtom(atom)) {
                    hash += origin.computeOmittedHash(atom, row.computeKeyHash());
                }
            } else {
                headerRows.writeBytes(row.array(), row.rowOffset(), row.rowLength());
            }
        }
        RangeDeletions deletions = shouldAddRanges ? addedDeletions.build(known.deletions) : known.deletions;
        OmittedRanges omittedRanges = shouldAddRanges
                ? new OmittedRanges(deletions, maxTimestamp, deletions.computeSizeBytes(), hash)
                : known;
        // An IN restriction may have thousands of slices.
        var withoutSlices = new ReadCommand(origin.key(), List.of(), origin.isReversed(), 0, origin.nowSeconds())
                .withVisibility(
                        origin.hiddenColumnIds(),
                        origin.repairedHlcTime(),
                        origin.hashedHlcTime(),
                        origin.omitsExpiryFromHash());
        return new DeletionSummary(withoutSlices, omittedRanges, headerRows.toByteArray(), omittedRows);
    }

    /** Returns this summary with the hashes that command would find, or null if command cannot use it. */
    @Nullable
    DeletionSummary adaptTo(ReadCommand command) {
        if (command.hashedHlcTime() < origin.hashedHlcTime()
                || command.repairedHlcTime() < origin.repairedHlcTime()
                || command.nowSeconds() < origin.nowSeconds()
                || !command.hiddenColumnIds().containsAll(origin.hiddenColumnIds())) {
            return null;
        }
        if (!hasHash()) {
            return this;
        }
        if (command.repairedHlcTime() >= origin.hashedHlcTime()) {
            var ranges =
                    new OmittedRanges(omittedRanges.deletions, omittedRanges.maxTimestamp, omittedRanges.sizeBytes, 0);
            return new DeletionSummary(origin, ranges, headerRows, new OmittedRows(omittedRows.slice, 0));
        }
        boolean hashesSameAtoms = command.repairedHlcTime() == origin.repairedHlcTime()
                && command.omitsExpiryFromHash() == origin.omitsExpiryFromHash()
                && command.hiddenColumnIds().size() == origin.hiddenColumnIds().size();
        return hashesSameAtoms ? this : null;
    }

    private boolean hasHash() {
        return omittedRanges.hash != 0 || omittedRows.hash != 0;
    }

    /** Returns the summary of the partition after a write of rows, or null if it has to be found again. */
    @Nullable
    DeletionSummary applyWrite(byte[] rows, RowSplice splice) {
        int headerEnd = 0;
        RowSlice remaining = omittedRows.slice;
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            if (row.isRegular()) {
                remaining = excludeRow(remaining, row);
            } else if (isInvalidatedBy(row)) {
                return null;
            } else {
                headerEnd = row.rowOffset() + row.rowLength();
            }
        }
        if (omittedRows.hash != 0 && !remaining.equals(omittedRows.slice)) {
            return null;
        }
        var remainingRows = new OmittedRows(remaining, omittedRows.hash);
        if (headerEnd == 0) {
            return new DeletionSummary(origin, omittedRanges, headerRows, remainingRows);
        }
        int length = headerRows.length + splice.prepare(headerRows, 0, headerRows.length, rows, 0, headerEnd);
        return length > MAX_HEADER_BYTES
                ? null
                : new DeletionSummary(origin, omittedRanges, splice.applyToCopy(headerRows, length), remainingRows);
    }

    /** Returns whether the current header row may supersede a hashed atom, or lose to an omitted range tombstone. */
    private boolean isInvalidatedBy(RowCursor row) {
        if (row.keyKind() != RowKeys.RANGE_TOMBSTONE) {
            return row.keyKind() == RowKeys.PARTITION_TOMBSTONE && hasHash();
        }
        var atom = new AtomCursor().reset(row);
        boolean mayLose = atom.next() && atom.timestamp() <= omittedRanges.maxTimestamp;
        return mayLose
                || (omittedRanges.hash != 0 && mayRepeatOmittedRange(RowKeys.decodeRangeTombstone(row)))
                || (omittedRows.hash != 0 && RowKeys.overlapsRangeTombstone(row, omittedRows.slice));
    }

    private boolean mayRepeatOmittedRange(RowSlice slice) {
        return slice.isEmpty() || omittedRanges.deletions.coversEnds(slice);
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
                + omittedRanges.sizeBytes
                + headerRows.length
                + omittedRows.slice.start().length
                + omittedRows.slice.end().length;
    }
}
