package dev.tutti.core.data;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A read of one partition: its header, and the regular rows in slices.
 *
 * @param slices ascending, disjoint and each non-empty; with none, only the header is read
 * @param isReversed whether liveRowLimit counts from the last row
 * @param liveRowLimit the read stops after this many regular rows that have a live atom
 * @param nowSeconds the time that decides expiry, the same on every replica
 * @param hiddenColumnIds dropped columns, whose atoms are omitted
 * @param repairedHlcTime a range watermark known before the read began. Dead atoms with an HLC time at or below it are
 *     omitted, since every replica has applied them. The coordinator sets it.
 * @param hashedHlcTime at least repairedHlcTime. Dead atoms above that and up to this are omitted too, and summed into
 *     {@link ReadResult#omittedHash}. Only {@link #withoutRemovedElements} sets it below repairedHlcTime.
 * @param omitsExpiryFromHash whether that sum ignores the value and the expiry time of an expired cell, which each
 *     replica's compaction erases at another time
 * @param unselectedColumnMask has the bit of each column, by its id modulo 64, whose large values are returned empty.
 *     Their atoms remain as far as they decide whether a row exists; see {@link ReadResult#rows}.
 * @param elementSlices at most one per column, whose cells outside it count as unselected
 * @param lastKeyColumnId cells of columns up to this one only restate a row's key, and do not make it exist. The
 *     coordinator sets it, and {@link #writeTo} leaves it out.
 * @param reservedBytes what the caller has reserved for the result. A replica refuses a larger one and reports its size.
 * @param workLimitBytes the read stops after its regular rows reach this size, or after proportional work; see {@link
 *     ReadResultBuilder}
 */
public record ReadCommand(
        PartitionKey key,
        List<RowSlice> slices,
        boolean isReversed,
        int liveRowLimit,
        long nowSeconds,
        List<Integer> hiddenColumnIds,
        @JsonProperty("repairedStamp") long repairedHlcTime,
        @JsonProperty("hashedStamp") long hashedHlcTime,
        boolean omitsExpiryFromHash,
        long unselectedColumnMask,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ElementSlice> elementSlices,
        int lastKeyColumnId,
        int reservedBytes,
        int workLimitBytes) {
    /** Returning a shorter value costs less than encoding its row again. */
    public static final int MIN_OMITTED_VALUE_BYTES = 512;

    /** The reservedBytes of a read for which nothing is reserved. */
    public static final int UNLIMITED_BYTES = Integer.MAX_VALUE;

    private static final int IS_REVERSED = 1;
    private static final int OMITS_EXPIRY_FROM_HASH = 2;
    private static final int HAS_ELEMENT_SLICES = 4;

    public ReadCommand {
        elementSlices = Objects.requireNonNullElse(elementSlices, List.of());
    }

    public ReadCommand(PartitionKey key, List<RowSlice> slices, boolean isReversed, int liveRowLimit, long nowSeconds) {
        this(key, slices, isReversed, liveRowLimit, nowSeconds, 0);
    }

    public ReadCommand(
            PartitionKey key,
            List<RowSlice> slices,
            boolean isReversed,
            int liveRowLimit,
            long nowSeconds,
            long unselectedColumnMask) {
        this(
                key,
                slices,
                isReversed,
                liveRowLimit,
                nowSeconds,
                unselectedColumnMask,
                UNLIMITED_BYTES,
                ReadResultBuilder.MAX_RESULT_BYTES);
    }

    public ReadCommand(
            PartitionKey key,
            List<RowSlice> slices,
            boolean isReversed,
            int liveRowLimit,
            long nowSeconds,
            long unselectedColumnMask,
            int reservedBytes,
            int workLimitBytes) {
        this(
                key,
                slices,
                isReversed,
                liveRowLimit,
                nowSeconds,
                List.of(),
                Long.MIN_VALUE,
                Long.MIN_VALUE,
                false,
                unselectedColumnMask,
                List.of(),
                0,
                reservedBytes,
                workLimitBytes);
    }

    /** Returns whether a result has the current atom with an empty value in place of its own. */
    boolean omitsValue(AtomCursor atom) {
        return atom.valueLength() >= MIN_OMITTED_VALUE_BYTES && isUnselected(atom);
    }

    public boolean isUnselected(int columnId) {
        return (unselectedColumnMask & (1L << columnId)) != 0;
    }

    /** Returns whether the current atom has an unselected column, or lies outside the slice of its column. */
    public boolean isUnselected(AtomCursor atom) {
        return isUnselected(atom.columnId()) || isOutsideElementSlice(atom);
    }

    public boolean isOutsideElementSlice(AtomCursor atom) {
        ElementSlice slice = findElementSlice(atom.columnId());
        return slice != null && slice.excludesAtom(atom);
    }

    @Nullable
    ElementSlice findElementSlice(int columnId) {
        for (int index = 0; index < elementSlices.size(); index++) {
            if (elementSlices.get(index).columnId() == columnId) {
                return elementSlices.get(index);
            }
        }
        return null;
    }

    public boolean selectsAllAtoms() {
        return unselectedColumnMask == 0 && elementSlices.isEmpty();
    }

    /** Returns the least selected column at or above columnId, or {@link Integer#MAX_VALUE}. */
    int findSelectedColumn(int columnId) {
        long selectedMask = Long.rotateRight(~unselectedColumnMask, columnId);
        return selectedMask == 0 ? Integer.MAX_VALUE : columnId + Long.numberOfTrailingZeros(selectedMask);
    }

    /** Returns whether the current atom is a live row marker, or a live element of a collection. */
    public boolean provesExistence(AtomCursor atom) {
        return ((atom.hasPath() && atom.columnId() > lastKeyColumnId) || atom.columnId() == Atoms.ROW_MARKER_COLUMN)
                && atom.isLive(nowSeconds);
    }

    /** Returns whether the current atom, which nothing shadows, counts toward {@link ReadResult#omittedHash}. */
    public boolean hashesAtom(AtomCursor atom) {
        return atom.hlcTime() > repairedHlcTime && atom.hlcTime() <= hashedHlcTime && !atom.isLive(nowSeconds);
    }

    /** Returns what the current atom, which {@link #hashesAtom}, adds to {@link ReadResult#omittedHash}. */
    public long computeOmittedHash(AtomCursor atom, long keyHash) {
        return omitsExpiryFromHash ? atom.computeIdentityHash(keyHash) : atom.computeHash(keyHash);
    }

    public boolean hashesAtoms() {
        return hashedHlcTime > repairedHlcTime;
    }

    /**
     * Returns a command whose result has all tombstones, but only the first dead collection element of each row. {@link
     * ReadResult#omittedHash} is then the highest timestamp of the others, or 0. Such results can be compared, but not merged.
     */
    public ReadCommand withoutRemovedElements() {
        return withVisibility(hiddenColumnIds, Long.MAX_VALUE, Long.MIN_VALUE);
    }

    public boolean omitsRemovedElements() {
        return repairedHlcTime == Long.MAX_VALUE && hashedHlcTime == Long.MIN_VALUE;
    }

    public ReadCommand withVisibility(List<Integer> newHiddenColumnIds, long newRepairedHlcTime) {
        return withVisibility(newHiddenColumnIds, newRepairedHlcTime, newRepairedHlcTime);
    }

    public ReadCommand withVisibility(
            List<Integer> newHiddenColumnIds, long newRepairedHlcTime, long newHashedHlcTime) {
        return withVisibility(newHiddenColumnIds, newRepairedHlcTime, newHashedHlcTime, omitsExpiryFromHash);
    }

    /** Returns this command with the fields that the coordinator sets. */
    public ReadCommand withVisibility(
            List<Integer> newHiddenColumnIds,
            long newRepairedHlcTime,
            long newHashedHlcTime,
            boolean newOmitsExpiryFromHash) {
        return new ReadCommand(
                key,
                slices,
                isReversed,
                liveRowLimit,
                nowSeconds,
                newHiddenColumnIds,
                newRepairedHlcTime,
                newHashedHlcTime,
                newOmitsExpiryFromHash,
                unselectedColumnMask,
                elementSlices,
                lastKeyColumnId,
                reservedBytes,
                workLimitBytes);
    }

    public ReadCommand withColumns(long newUnselectedColumnMask, int newLastKeyColumnId) {
        return withSelection(newUnselectedColumnMask, elementSlices, newLastKeyColumnId);
    }

    public ReadCommand withElementSlices(List<ElementSlice> newElementSlices) {
        return newElementSlices.equals(elementSlices)
                ? this
                : withSelection(unselectedColumnMask, newElementSlices, lastKeyColumnId);
    }

    private ReadCommand withSelection(
            long newUnselectedColumnMask, List<ElementSlice> newElementSlices, int newLastKeyColumnId) {
        return new ReadCommand(
                key,
                slices,
                isReversed,
                liveRowLimit,
                nowSeconds,
                hiddenColumnIds,
                repairedHlcTime,
                hashedHlcTime,
                omitsExpiryFromHash,
                newUnselectedColumnMask,
                newElementSlices,
                newLastKeyColumnId,
                reservedBytes,
                workLimitBytes);
    }

    public ReadCommand withNowSeconds(long newNowSeconds) {
        return new ReadCommand(
                key,
                slices,
                isReversed,
                liveRowLimit,
                newNowSeconds,
                hiddenColumnIds,
                repairedHlcTime,
                hashedHlcTime,
                omitsExpiryFromHash,
                unselectedColumnMask,
                elementSlices,
                lastKeyColumnId,
                reservedBytes,
                workLimitBytes);
    }

    public ReadCommand withReservedBytes(int newReservedBytes) {
        return newReservedBytes == reservedBytes
                ? this
                : withExtent(key, slices, liveRowLimit, newReservedBytes, workLimitBytes);
    }

    public ReadCommand withLimits(int newLiveRowLimit, int newWorkLimitBytes) {
        return withExtent(key, slices, newLiveRowLimit, reservedBytes, newWorkLimitBytes);
    }

    /** Returns this command for another partition. */
    public ReadCommand selectPartition(PartitionKey newKey, int newLiveRowLimit) {
        return withExtent(newKey, slices, newLiveRowLimit, reservedBytes, workLimitBytes);
    }

    /** Returns this command with other rows or limits, and the same visibility. */
    private ReadCommand withExtent(
            PartitionKey newKey,
            List<RowSlice> newSlices,
            int newLiveRowLimit,
            int newReservedBytes,
            int newWorkLimitBytes) {
        return new ReadCommand(
                newKey,
                newSlices,
                isReversed,
                newLiveRowLimit,
                nowSeconds,
                hiddenColumnIds,
                repairedHlcTime,
                hashedHlcTime,
                omitsExpiryFromHash,
                unselectedColumnMask,
                elementSlices,
                lastKeyColumnId,
                newReservedBytes,
                newWorkLimitBytes);
    }

    /** Returns the command that reads what lies beyond a {@link ReadResult#boundary}. */
    public ReadCommand resumeAt(byte[] boundary, int newLiveRowLimit) {
        return restrictTo(isReversed ? selectBelow(boundary) : selectFrom(boundary), newLiveRowLimit);
    }

    /** Returns the command that reads only what lies before a {@link ReadResult#boundary}. */
    public ReadCommand stopAt(byte[] boundary, int newLiveRowLimit) {
        return restrictTo(isReversed ? selectFrom(boundary) : selectBelow(boundary), newLiveRowLimit);
    }

    /**
     * Returns a command that reads the header and only the regular rows in rows, which lie in this command's slices.
     * It is this command if rows has a range tombstone, or more than maxRowCount regular rows.
     */
    public ReadCommand selectRowsOf(byte[] rows, int maxRowCount) {
        var rowSlices = new ArrayList<RowSlice>();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            if (row.keyKind() == RowKeys.RANGE_TOMBSTONE || (row.isRegular() && rowSlices.size() == maxRowCount)) {
                return this;
            }
            if (row.isRegular()) {
                rowSlices.add(RowSlice.ofRow(row.copyKey()));
            }
        }
        return withExtent(key, rowSlices, liveRowLimit, reservedBytes, workLimitBytes);
    }

    /** Returns the first boundary of the answers that the read reaches, or null if none has one. */
    public byte @Nullable [] findNearestBoundary(List<ReadResult> answers) {
        int direction = isReversed ? -1 : 1;
        byte[] nearest = null;
        for (ReadResult answer : answers) {
            byte[] boundary = answer.boundary();
            if (boundary != null && (nearest == null || direction * Arrays.compareUnsigned(boundary, nearest) < 0)) {
                nearest = boundary;
            }
        }
        return nearest;
    }

    private static RowSlice selectBelow(byte[] boundary) {
        return new RowSlice(RowSlice.ALL.start(), boundary);
    }

    private static RowSlice selectFrom(byte[] boundary) {
        return new RowSlice(boundary, RowSlice.ALL.end());
    }

    private ReadCommand restrictTo(RowSlice bounds, int newLiveRowLimit) {
        var restricted = new ArrayList<RowSlice>(slices.size());
        for (RowSlice slice : slices) {
            RowSlice part = bounds.intersect(slice);
            if (!part.isEmpty()) {
                restricted.add(part);
            }
        }
        return withExtent(key, restricted, newLiveRowLimit, reservedBytes, workLimitBytes);
    }

    public void writeTo(ByteWriter output) {
        key.writeTo(output);
        output.writeVarInt(slices.size()).writeVarInt(hiddenColumnIds.size());
        for (int index = 0; index < slices.size(); index++) {
            slices.get(index).writeTo(output);
        }
        for (int index = 0; index < hiddenColumnIds.size(); index++) {
            output.writeVarInt(hiddenColumnIds.get(index));
        }
        output.writeByte((isReversed ? IS_REVERSED : 0)
                        | (omitsExpiryFromHash ? OMITS_EXPIRY_FROM_HASH : 0)
                        | (elementSlices.isEmpty() ? 0 : HAS_ELEMENT_SLICES))
                .writeVarInt(liveRowLimit)
                .writeLong(nowSeconds)
                .writeLong(repairedHlcTime)
                .writeLong(hashedHlcTime)
                .writeLong(unselectedColumnMask);
        if (!elementSlices.isEmpty()) {
            output.writeVarInt(elementSlices.size());
            elementSlices.forEach(slice -> slice.writeTo(output));
        }
        output.writeVarInt(reservedBytes).writeVarInt(workLimitBytes);
    }

    private static List<ElementSlice> readElementSlices(ByteReader input) {
        var elementSlices = new ArrayList<ElementSlice>();
        for (int count = input.readVarInt(); count > 0; count--) {
            elementSlices.add(ElementSlice.readFrom(input));
        }
        return elementSlices;
    }

    public static ReadCommand readFrom(ByteReader input) {
        PartitionKey key = PartitionKey.readFrom(input);
        int sliceCount = input.readVarInt();
        int hiddenColumnCount = input.readVarInt();
        List<RowSlice> slices = sliceCount == 1 ? List.of(RowSlice.readFrom(input)) : new ArrayList<>();
        while (slices.size() < sliceCount) {
            slices.add(RowSlice.readFrom(input));
        }
        List<Integer> hiddenColumnIds = hiddenColumnCount == 0 ? List.of() : new ArrayList<>();
        while (hiddenColumnIds.size() < hiddenColumnCount) {
            hiddenColumnIds.add(input.readVarInt());
        }
        int flags = input.readUnsignedByte();
        return new ReadCommand(
                key,
                slices,
                (flags & IS_REVERSED) != 0,
                input.readVarInt(),
                input.readLong(),
                hiddenColumnIds,
                input.readLong(),
                input.readLong(),
                (flags & OMITS_EXPIRY_FROM_HASH) != 0,
                input.readLong(),
                (flags & HAS_ELEMENT_SLICES) == 0 ? List.of() : readElementSlices(input),
                0,
                input.readVarInt(),
                input.readVarInt());
    }
}
