package dev.tutti.core.data;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.memory.ReadAllowance;
import dev.tutti.core.runtime.Transport;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Turns a partition's merged rows into a {@link ReadResult}: removes shadowed and omitted atoms, counts live rows, and
 * bounds the work of one read. The constants are for the default {@link ReadCommand#workLimitBytes}, and grow in
 * proportion to it. Reusable; not thread-safe.
 */
public final class ReadResultBuilder {
    /** A read stops after omitting this many regular rows, which costs no memory and about 50 ns each. */
    public static final int MAX_OMITTED_ROW_COUNT = 1 << 17;

    /** A read stops after this many regular rows that it returns, live or not. */
    public static final int MAX_RETURNED_ROW_COUNT = 4096;

    /** A read stops after its regular rows reach this size. */
    public static final int MAX_RESULT_BYTES = 256 << 10;

    /** A read stops after leaving out this many bytes of unselected values, which it still had to load. */
    public static final int MAX_OMITTED_VALUE_BYTES = 2 << 20;

    /** The largest result. It leaves room in a message for the header and the boundary. */
    public static final int MAX_ANSWER_BYTES = Transport.MAX_PAYLOAD_BYTES - (1 << 20);

    /** A row's further unselected atoms are left out once they have this size, or this part of the work limit. */
    private static final int MAX_UNSELECTED_BYTES = 4 << 10;

    private static final int UNSELECTED_BYTES_DIVISOR = MAX_RESULT_BYTES / MAX_UNSELECTED_BYTES;

    private static final long RETAINED_BYTES_PER_HEADER_ROW = 32;

    private final ByteWriter output = new ByteWriter();
    private final RowListWriter writer = new RowListWriter(output);
    private final PartitionTombstones tombstones = new PartitionTombstones();
    private final RowCursor sourceRow = new RowCursor();
    private final AtomCursor atom = new AtomCursor();
    private final AtomRun run = new AtomRun();
    private final IntArrayList sourceRowOffsets = new IntArrayList();

    /** Where each regular row of a reversed read starts in output. */
    private final IntArrayList reversedRowOffsets = new IntArrayList();

    private ReadCommand command = new ReadCommand(PartitionKey.of(0, Bytes.EMPTY), List.of(), false, 0, 0);
    private @Nullable FragmentSource fragments;
    private boolean hasHiddenColumns;
    private boolean hasElementSlices;
    private boolean omitsRemovedElements;
    private int workFactor;
    private int maxUnselectedBytes;

    /** A larger result is only measured: its bytes move from output to droppedBytes. */
    private int maxBuiltBytes;

    private long droppedBytes;
    private long deletionTimestamp;

    // The state of the row that is being rewritten.
    private boolean isRowLive;
    private boolean isRowProven;
    private boolean isRowPartial;
    private boolean isPastElementSlice;
    private boolean hasRemovedElement;
    private long unselectedBytes;
    private long headerLength;
    private int headerRowCount;
    private int returnedRowCount;
    private int omittedRowCount;
    private long omittedValueBytes;
    private long omittedHash;
    private long maxRemovedElementTimestamp;
    private int liveRowCount;
    private byte @Nullable [] boundary;

    /** Starts a result. Add all header rows, then regular rows, then call {@link #finish}. */
    public void begin(ReadCommand newCommand) {
        begin(newCommand, null, null);
    }

    /**
     * @param repairedDeletions stands for range tombstones that newCommand omits, which then need not be added
     * @param newFragments if not null, continues each added fragment, and the result may be {@link
     *     ReadResult#oversizeBytes oversize}
     */
    public void begin(
            ReadCommand newCommand, @Nullable RangeDeletions repairedDeletions, @Nullable FragmentSource newFragments) {
        fragments = newFragments;
        maxBuiltBytes =
                newFragments == null ? Integer.MAX_VALUE : Math.min(newCommand.reservedBytes(), MAX_ANSWER_BYTES);
        maxUnselectedBytes = Math.min(MAX_UNSELECTED_BYTES, newCommand.workLimitBytes() / UNSELECTED_BYTES_DIVISOR);
        droppedBytes = 0;
        command = newCommand;
        hasHiddenColumns = !command.hiddenColumnIds().isEmpty();
        hasElementSlices = !command.elementSlices().isEmpty();
        omitsRemovedElements = command.omitsRemovedElements();
        maxRemovedElementTimestamp = 0;
        workFactor = Math.ceilDiv(command.workLimitBytes(), MAX_RESULT_BYTES);
        output.clear();
        run.clear();
        tombstones.reset(repairedDeletions);
        headerRowCount = 0;
        reversedRowOffsets.clear();
        headerLength = 0;
        returnedRowCount = 0;
        omittedRowCount = 0;
        omittedValueBytes = 0;
        omittedHash = 0;
        liveRowCount = 0;
        boundary = null;
    }

    /**
     * Adds the current row, which is not regular. Header rows come in ascending order in either direction.
     *
     * @return false if the result exceeds {@link #MAX_ANSWER_BYTES}, in which case no further row may be added
     */
    public boolean addHeaderRow(RowCursor row) {
        ReadAllowance.checkHeaderRow(++headerRowCount, getRangeTombstoneBytes());
        boolean affectsSlices = row.keyKind() != RowKeys.RANGE_TOMBSTONE || overlapsSlices(row);
        if (affectsSlices || isHashedRangeTombstone(row)) {
            appendRow(row, affectsSlices ? tombstones.visitRow(row) : tombstones.getPartitionDeletionTimestamp());
            headerLength = getSizeBytes();
            // A large static value must not end the read before its first regular row.
            omittedValueBytes = Math.min(omittedValueBytes, MAX_OMITTED_VALUE_BYTES - 1);
        }
        return getSizeBytes() <= MAX_ANSWER_BYTES;
    }

    /** Like {@link #addHeaderRow}, for a range tombstone that the command omits and whose effect {@link #begin} received. */
    public void addOmittedRangeTombstone(RowCursor row) {
        if (isHashedRangeTombstone(row)) {
            appendRow(row, tombstones.getPartitionDeletionTimestamp());
        }
    }

    /**
     * Adds the current row, which lies in a slice. Rows come in the direction of the read.
     *
     * @return false if the result is full, in which case the row was not added and no further row may be
     */
    public boolean addRegularRow(RowCursor row) {
        if (liveRowCount >= command.liveRowLimit()
                || returnedRowCount >= workFactor * MAX_RETURNED_ROW_COUNT
                || omittedRowCount >= workFactor * MAX_OMITTED_ROW_COUNT
                || omittedValueBytes >= (long) workFactor * MAX_OMITTED_VALUE_BYTES
                || getSizeBytes() > MAX_ANSWER_BYTES
                || getSizeBytes() - headerLength >= command.workLimitBytes()) {
            boundary = command.isReversed() ? RowKeys.computeSuccessor(row.copyKey()) : row.copyKey();
            return false;
        }
        long rowOffset = getSizeBytes();
        if (appendRow(row, tombstones.visitRow(row))) {
            liveRowCount++;
        }
        if (getSizeBytes() == rowOffset) {
            omittedRowCount++;
            return true;
        }
        returnedRowCount++;
        if (command.isReversed()) {
            reversedRowOffsets.addInt((int) rowOffset);
        }
        return true;
    }

    /** Returns whether {@link #addRegularRow} has refused a row. */
    public boolean isFull() {
        return boundary != null;
    }

    /** Returns about what this builder retains of its last result. */
    public long getBufferBytes() {
        return output.array().length + atom.array().length + RETAINED_BYTES_PER_HEADER_ROW * headerRowCount;
    }

    /** Returns how many header rows were added, omitted ones included. */
    public int getHeaderRowCount() {
        return headerRowCount;
    }

    /** Returns about the stored size of the range tombstones that the header has made this builder keep, omitted or not. */
    public long getRangeTombstoneBytes() {
        return tombstones.getRangeTombstoneBytes();
    }

    public int getOmittedRowCount() {
        return omittedRowCount;
    }

    public long getOmittedValueBytes() {
        return omittedValueBytes;
    }

    public long getOmittedHash() {
        return omittedHash;
    }

    /** Accounts for rows that need not be added, since the command omits them and their hashes have that sum. */
    public void addOmittedHash(long hash) {
        omittedHash += hash;
    }

    public int getLiveRowCount() {
        return liveRowCount;
    }

    public ReadResult finish() {
        if (isOversize()) {
            return new ReadResult(Bytes.EMPTY, null, false, 0, (int) getSizeBytes());
        }
        if (omitsRemovedElements) {
            omittedHash = maxRemovedElementTimestamp;
        }
        if (output.length() == 0 && boundary == null && omittedHash == 0) {
            return ReadResult.EMPTY;
        }
        boolean isAtWorkLimit = boundary != null && liveRowCount < command.liveRowLimit();
        if (reversedRowOffsets.size() < 2) {
            return new ReadResult(output.takeBytes(), boundary, isAtWorkLimit, omittedHash, 0);
        }
        var ascending = new ByteWriter(output.length()).writeBytes(output.array(), 0, (int) headerLength);
        int end = output.length();
        for (int index = reversedRowOffsets.size() - 1; index >= 0; index--) {
            int start = reversedRowOffsets.getInt(index);
            ascending.writeBytes(output.array(), start, end - start);
            end = start;
        }
        return new ReadResult(ascending.array(), boundary, isAtWorkLimit, omittedHash, 0);
    }

    /** Answers a command from a row list that holds the partition's header and all its rows in the slices. */
    public ReadResult build(ReadCommand newCommand, byte[] rows) {
        return build(newCommand, rows, 0, rows.length);
    }

    public ReadResult build(ReadCommand newCommand, byte[] array, int offset, int length) {
        begin(newCommand);
        sourceRowOffsets.clear();
        RowCursor row = sourceRow.reset(array, offset, length);
        boolean hasRow = row.next();
        for (; hasRow && !row.isRegular(); hasRow = row.next()) {
            addHeaderRow(row);
        }
        List<RowSlice> slices = command.slices();
        for (int index = 0; index < slices.size(); index++) {
            RowSlice slice = slices.get(index);
            while (hasRow && row.compareKey(slice.start()) < 0) {
                hasRow = row.next();
            }
            for (; hasRow && row.compareKey(slice.end()) < 0; hasRow = row.next()) {
                if (command.isReversed()) {
                    sourceRowOffsets.addInt(row.rowOffset());
                } else if (!addRegularRow(row)) {
                    return finish();
                }
            }
        }
        for (int index = sourceRowOffsets.size() - 1; index >= 0; index--) {
            int rowOffset = sourceRowOffsets.getInt(index);
            if (!row.reset(array, rowOffset, offset + length - rowOffset).next() || !addRegularRow(row)) {
                break;
            }
        }
        return finish();
    }

    /** Returns whether the row has a live atom. */
    private boolean appendRow(RowCursor row, long rowDeletionTimestamp) {
        deletionTimestamp = rowDeletionTimestamp;
        boolean isLive = appendVisibleAtoms(row);
        dropOutputIfOversize();
        return isLive;
    }

    private boolean appendVisibleAtoms(RowCursor row) {
        if (row.isFragment() || hasHiddenColumns || hasElementSlices || omitsRemovedElements || mayBePartial(row)) {
            return rewriteRow(row);
        }
        boolean isLive = false;
        int timesOffset = 0;
        for (boolean hasAtom = atom.reset(row).next(); hasAtom; hasAtom = atom.nextDistinct()) {
            if (!isVisible(atom)) {
                return copyVisibleRuns(row, timesOffset, isLive);
            }
            if (command.omitsValue(atom)) {
                return rewriteRow(row);
            }
            isLive |= atom.isLive(command.nowSeconds());
            timesOffset = atom.timesOffset();
        }
        writer.copyRow(row);
        return isLive;
    }

    /**
     * Continues a row at its first hidden atom, the current one. Most rows with a collection have one, since the tombstone
     * that replaced it is omitted.
     *
     * @param prefixTimesOffset where the previous atom, if any, has its times
     * @return whether the row has a live atom
     */
    private boolean copyVisibleRuns(RowCursor row, int prefixTimesOffset, boolean isPrefixLive) {
        int rowOffset = output.length();
        writer.beginRow(row);
        writer.copyEncodedAtoms(row.array(), row.bodyOffset(), atom.startOffset(), prefixTimesOffset);
        boolean isLive = isPrefixLive;
        for (boolean hasAtom = true; hasAtom; ) {
            boolean isVisible = isVisible(atom);
            if (isVisible ? command.omitsValue(atom) : command.hashesAtom(atom)) {
                run.clear();
                output.truncate(rowOffset);
                return rewriteRow(row);
            }
            isLive |= isVisible && atom.isLive(command.nowSeconds());
            hasAtom = isVisible ? run.addSimilarAtoms(atom, Integer.MAX_VALUE, writer) : atom.nextDistinct();
        }
        run.flush(writer);
        writer.endRow();
        return isLive;
    }

    private boolean mayBePartial(RowCursor row) {
        if (row.bodyLength() >= maxUnselectedBytes) {
            for (atom.reset(row); atom.next(); ) {
                if (atom.columnId() >= Atoms.FIRST_USER_COLUMN && command.isUnselected(atom.columnId())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Appends the row that starts with the current entry as one entry, and returns whether it has a live atom. */
    private boolean rewriteRow(RowCursor firstEntry) {
        writer.beginRow(firstEntry);
        isRowLive = false;
        isRowProven = false;
        isRowPartial = false;
        hasRemovedElement = false;
        unselectedBytes = 0;
        long keyHash = command.hashesAtoms() ? firstEntry.computeKeyHash() : 0;
        for (RowCursor entry = firstEntry; entry != null; entry = findNextFragment(entry)) {
            for (boolean hasAtom = atom.reset(entry).next(); hasAtom; ) {
                hasAtom = rewriteAtoms(keyHash);
            }
            run.flush(writer);
        }
        writer.endRow();
        return isRowLive;
    }

    /** Appends or omits the current atom and perhaps some that follow it, and returns whether a further one remains. */
    private boolean rewriteAtoms(long keyHash) {
        ElementSlice slice = hasElementSlices ? command.findElementSlice(atom.columnId()) : null;
        boolean isUnselected = command.isUnselected(atom.columnId()) || (slice != null && slice.excludesAtom(atom));
        if (!isPresent(atom) || (isRowPartial && isUnselected)) {
            isPastElementSlice = slice != null && slice.endsBefore(atom);
            return (slice == null || isPastElementSlice) ? atom.nextColumnOrTimes() : atom.next();
        }
        isPastElementSlice = false;
        if (isOmitted(atom)) {
            omittedHash += command.hashesAtom(atom) ? command.computeOmittedHash(atom, keyHash) : 0;
            return atom.next();
        }
        if (omitsRemovedElements && atom.hasPath() && !atom.isLive(command.nowSeconds())) {
            // The first one stays, or storage would remember the row as omitted, and later reads would miss its
            // timestamps.
            if (hasRemovedElement) {
                maxRemovedElementTimestamp = Math.max(maxRemovedElementTimestamp, atom.timestamp());
                return atom.next();
            }
            hasRemovedElement = true;
        }
        if (isUnselected && isRowProven && unselectedBytes >= maxUnselectedBytes) {
            isRowPartial = true;
            writer.markFragment();
            return atom.next();
        }
        isRowLive |= atom.isLive(command.nowSeconds());
        isRowProven = isRowProven || command.provesExistence(atom);
        if (!isUnselected && isRowProven && slice == null) {
            return run.addPlainCells(atom, deletionTimestamp, null, writer);
        }
        unselectedBytes += isUnselected ? RowFragments.measureAtom(atom) : 0;
        if (command.omitsValue(atom)) {
            omittedValueBytes += atom.valueLength();
            run.flush(writer);
            writer.copyAtom(atom, 0);
        } else {
            run.add(atom, writer);
        }
        return atom.next();
    }

    /** Returns the next needed fragment after entry, whose last atom is the current one; or null. */
    private @Nullable RowCursor findNextFragment(RowCursor entry) {
        if (fragments == null || !entry.isFragment()) {
            return null;
        }
        if (isOversize()) {
            // A row without atoms is taken back, which may return the result to within its limit.
            writer.endRow();
            dropOutputIfOversize();
            writer.beginRow(entry);
        }
        boolean isColumnFinished = (isRowPartial && isPastElementSlice)
                || command.hiddenColumnIds().contains(atom.columnId());
        int columnId = atom.columnId() + (isColumnFinished ? 1 : 0);
        return getSizeBytes() > MAX_ANSWER_BYTES
                ? null
                : fragments.nextFragment(
                        isRowPartial ? command.findSelectedColumn(columnId) : columnId, deletionTimestamp);
    }

    private boolean isOversize() {
        return getSizeBytes() > maxBuiltBytes;
    }

    private long getSizeBytes() {
        return droppedBytes + output.length();
    }

    private void dropOutputIfOversize() {
        if (isOversize()) {
            droppedBytes += output.length();
            output.truncate(0);
        }
    }

    private boolean isVisible(AtomCursor candidate) {
        return isPresent(candidate) && !isOmitted(candidate);
    }

    private boolean isOmitted(AtomCursor candidate) {
        return !candidate.isLive(command.nowSeconds()) && candidate.hlcTime() <= command.hashedHlcTime();
    }

    /** Returns whether the atom is neither shadowed nor of a dropped column. */
    private boolean isPresent(AtomCursor candidate) {
        return candidate.timestamp() > deletionTimestamp
                && !(hasHiddenColumns && command.hiddenColumnIds().contains(candidate.columnId()));
    }

    /** These count whatever the slices, so that their sum can be cached for the partition. */
    private boolean isHashedRangeTombstone(RowCursor rangeTombstone) {
        return command.hashesAtoms() && atom.reset(rangeTombstone).next() && command.hashesAtom(atom);
    }

    private boolean overlapsSlices(RowCursor rangeTombstone) {
        List<RowSlice> slices = command.slices();
        for (int index = 0; index < slices.size(); index++) {
            if (RowKeys.overlapsRangeTombstone(rangeTombstone, slices.get(index))) {
                return true;
            }
        }
        return false;
    }
}
