package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowSlice;
import dev.tutti.storage.rows.DetachedValue;
import dev.tutti.storage.rows.KeyHash;
import dev.tutti.storage.rows.RowChunks;
import dev.tutti.storage.rows.RowIterator;
import dev.tutti.storage.rows.SliceIterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Random access to one partition of one file, a block at a time. Methods throw as {@link BlockReader} does. On the loop,
 * a block that is not in memory goes into the {@link ReadPlan}, and the partition seems to end before it.
 */
public final class FilePartition implements RowChunks {
    /** A slice that is expected to take more blocks of one file from the disk is read on a thread. */
    private static final int MAX_PLANNED_BLOCK_COUNT = 8;

    /** A read that passes its row limit is skipping deleted rows, of which there may be many. */
    private static final int MIN_FURTHER_ROW_COUNT = 16;

    private static final PartitionKey NO_KEY = new PartitionKey(0, 0, Bytes.EMPTY);

    private final BlockReader reader;
    private final Section section;
    private final SliceIterator iterator = new SliceIterator(this, SliceIterator.WHOLE_PARTITION, false);
    private @Nullable PartitionLocation location;
    private PartitionKey key = NO_KEY;
    private int segment;

    /** The index of segment; null until it is needed. */
    private @Nullable BlockIndex index;

    private int entry;
    private RowSlice slice = SliceIterator.WHOLE_PARTITION;
    private boolean isReversed;
    private int rowLimit = Integer.MAX_VALUE;

    /** Whether the next chunk is in the current block. */
    private boolean hasRemainingRows;

    private FilePartition(BlockReader reader) {
        this.reader = reader;
        section = reader.createSection();
    }

    /** Opens partitions, one at a time, with the same cursor and buffers. Not thread-safe. */
    public static final class Opener {
        private final BlockReader reader;
        private final FilePartition partition;
        private int bufferBytes;

        /** @param plan null off the loop, where reads may block */
        public Opener(@Nullable ReadPlan plan, MergeMemory memory) {
            reader = new BlockReader(plan, memory);
            partition = new FilePartition(reader);
        }

        /**
         * Returns null if the filter excludes the partition, if a damaged block hides it, or if the plan lacks its index.
         * Reads no data block. The result is valid until the next call.
         */
        public @Nullable FilePartition open(LiveFile source, PartitionKey key) {
            return open(new PartitionLocation(source, PartitionLocation.UNKNOWN), key);
        }

        /** Like {@link #open(LiveFile, PartitionKey)}, with a location of the same key. */
        public @Nullable FilePartition open(PartitionLocation location, PartitionKey key) {
            return partition.tryOpen(location, key) ? partition : null;
        }

        /**
         * Releases the partition's file, index and borrowed block. Call it at the end of each attempt on the loop.
         *
         * @return by how many bytes the buffers have grown since the last call
         */
        public int closePartition() {
            partition.close();
            int previousBytes = bufferBytes;
            bufferBytes = reader.getBufferBytes();
            return bufferBytes - previousBytes;
        }

        BlockReader getReader() {
            return reader;
        }

        /** Returns the number of data blocks read so far. */
        public long getBlockCount() {
            return reader.getBlockCount();
        }
    }

    private boolean tryOpen(PartitionLocation newLocation, PartitionKey newKey) {
        location = newLocation;
        key = newKey;
        segment = newLocation.segment;
        index = null;
        if (!newLocation.isFiltered) {
            searchFilter(newLocation);
        }
        return newLocation.mightHavePartition;
    }

    private void searchFilter(PartitionLocation target) {
        if (target.segment == PartitionLocation.UNKNOWN) {
            BlockIndex root = target.source.file().getRoot();
            if (!reader.maySearch(root)) {
                return;
            }
            int firstSegment = root.findCeiling(key, Bytes.EMPTY);
            if (firstSegment == root.getEntryCount()) {
                target.isFiltered = true;
                return;
            }
            target.spansSegments = root.isContinued(firstSegment, key);
            target.segment = firstSegment;
        }
        // Damage in a further block of hidden rows would be reported, although no read needs them.
        if (target.source.isHiddenByDamage(key)) {
            target.isFiltered = true;
            return;
        }
        BlockIndex first = moveToSegment(target.segment);
        if (first != null) {
            long hash = KeyHash.compute(key);
            target.mightHavePartition = first.mightHavePartition(hash);
            target.mightHaveHeader = target.mightHavePartition && first.mightHaveHeader(hash);

            target.isFiltered = true;
        }
    }

    private void close() {
        location = null;
        key = NO_KEY;
        index = null;
        slice = SliceIterator.WHOLE_PARTITION;
        iterator.reset(slice, false);
        section.clear();
        reader.releaseBorrowedContent();
    }

    private PartitionLocation getLocation() {
        return Objects.requireNonNull(location, "partition is closed");
    }

    private LiveFile getSource() {
        return getLocation().source;
    }

    private boolean isInOneBlock() {
        return getLocation().onlyEntry != PartitionLocation.UNKNOWN;
    }

    /** Returns false if the partition has only regular rows in this file. */
    public boolean mightHaveHeader() {
        return getLocation().mightHaveHeader;
    }

    /** Returns false if the filter excludes the regular row with rowKey. Reads no data block. Seek afterwards. */
    @SuppressWarnings("ReferenceEquality")
    public boolean mightHaveRow(byte[] rowKey) {
        PartitionLocation known = getLocation();
        if (known.filteredRowKey != rowKey) {
            boolean isListed = known.source.file().filtersRows() && FilterHashes.isListable(rowKey.length);
            BlockIndex rowIndex = isListed ? seekSegment(rowKey, 0) : null;
            if (isListed && rowIndex == null) {
                return false;
            }
            known.mightHaveRow =
                    rowIndex == null || rowIndex.mightHaveRow(KeyHash.compute(key), Bytes.computeHash(rowKey));
            known.filteredRowKey = rowKey;
        }
        return known.mightHaveRow;
    }

    /** Returns whether the index shows that the partition takes more than blockCount blocks. Call it before a seek. */
    public boolean spansMoreThan(int blockCount) {
        BlockIndex first = isInOneBlock() ? null : moveToSegment(getLocation().segment);
        if (first == null) {
            return false;
        }
        int firstEntry = first.findCeiling(key, Bytes.EMPTY);
        recordIfOnlyBlock(first, firstEntry);
        int lastEntry = firstEntry + blockCount - 1;
        return !isInOneBlock() && lastEntry < first.getEntryCount() && first.isContinued(lastEntry, key);
    }

    /** @param foundEntry the result of a search for one of the partition's rows */
    private void recordIfOnlyBlock(BlockIndex found, int foundEntry) {
        PartitionLocation target = getLocation();
        if (!target.spansSegments
                && !found.isContinued(foundEntry, key)
                && (foundEntry == 0 || !found.isContinued(foundEntry - 1, key))) {
            target.onlyEntry = foundEntry;
            target.onlyBlockOffset = found.getBlockOffset(foundEntry);
            target.onlyBlockLength = found.getBlockLength(foundEntry);
        }
    }

    /** Returns the rows in newSlice, and ends the previous iteration. The caller expects to take at most newRowLimit of them, which bounds the plan. */
    public RowIterator openSlice(RowSlice newSlice, boolean newIsReversed, int newRowLimit) {
        slice = newSlice;
        isReversed = newIsReversed;
        rowLimit = newRowLimit;
        return iterator.reset(slice, isReversed);
    }

    @Override
    public boolean seekChunk(byte[] rowKey, int columnId, RowCursor target) {
        if (!isInOneBlock()) {
            BlockIndex found = seekSegment(rowKey, columnId);
            if (found == null) {
                return false;
            }
            entry = found.findCeiling(key, rowKey, columnId);
            recordIfOnlyBlock(found, entry);
        }
        return loadChunk(target);
    }

    private @Nullable BlockIndex seekSegment(byte[] rowKey, int columnId) {
        PartitionLocation known = getLocation();
        return moveToSegment(
                known.spansSegments ? known.source.file().getRoot().findCeiling(key, rowKey, columnId) : known.segment);
    }

    @Override
    public boolean nextChunk(RowCursor target) {
        if (hasRemainingRows) {
            section.openRemainingRows(
                    target,
                    slice,
                    Math.max(MIN_FURTHER_ROW_COUNT, rowLimit),
                    getSource().getDiscardedHlcTime(key));
            hasRemainingRows = section.hasRemainingRows();
            return true;
        }
        if (isInOneBlock() || !getIndex().isContinued(entry, key)) {
            return false;
        }
        if (entry + 1 < getIndex().getEntryCount()) {
            entry++;
        } else if (moveToSegment(segment + 1) != null) {
            entry = 0;
        } else {
            return false;
        }
        return loadChunk(target);
    }

    @Override
    public boolean previousChunk(RowCursor target) {
        if (isInOneBlock()) {
            return false;
        }
        if (entry > 0) {
            return getIndex().isContinued(--entry, key) && loadChunk(target);
        }
        if (segment == getLocation().segment || moveToSegment(segment - 1) == null) {
            return false;
        }
        entry = getIndex().getEntryCount() - 1;
        return loadChunk(target);
    }

    @Override
    public @Nullable DetachedValue getDetachedValue() {
        return reader.getDetachedValue();
    }

    @Override
    public long getMaxTimestamp() {
        return getSource().file().getSummary().findMaxTimestamp(key.tableId());
    }

    /** Returns the index of newSegment; or null, without moving, if the plan lacks it. */
    private @Nullable BlockIndex moveToSegment(int newSegment) {
        BlockIndex newIndex =
                newSegment == segment && index != null ? index : reader.readSegment(getSource(), newSegment, true);
        if (newIndex != null) {
            index = newIndex;
            segment = newSegment;
        }
        return newIndex;
    }

    private BlockIndex getIndex() {
        return Objects.requireNonNull(index, "no seek has succeeded");
    }

    /** Adds to plan the blocks behind the missing current one that the slice probably needs, to save a round. */
    private void planReadAhead(ReadPlan plan, LiveFile source, BlockIndex index) {
        if (index.endsWithFragment(entry)) {
            // Only the merge knows which fragments of a large row it needs.
            plan.abandon();
            return;
        }
        if (slice.isSingleRow()) {
            return;
        }
        SortedFile file = source.file();
        int step = isReversed ? -1 : 1;
        int lastEntry =
                Math.min(index.findCeiling(key, isReversed ? slice.start() : slice.end()), index.getEntryCount() - 1);
        double remainingBytes =
                file.estimateStoredBytes(rowLimit * file.getSummary().estimateRowBytes(key.tableId()))
                        - index.getBlockLength(entry) / 2.0;
        for (int next = entry + step; step * (lastEntry - next) >= 0 && remainingBytes > 0; next += step) {
            if (Math.abs(next - entry) == MAX_PLANNED_BLOCK_COUNT) {
                plan.abandon();
                return;
            }
            if (!source.isDamaged(index.getBlockOffset(next))) {
                plan.addBlock(new BlockAddress(file, index.getBlockOffset(next), index.getBlockLength(next)));
            }
            remainingBytes -= index.getBlockLength(next);
        }
    }

    private boolean loadChunk(RowCursor target) {
        target.reset(Bytes.EMPTY);
        hasRemainingRows = false;
        ByteReader content = isInOneBlock()
                ? reader.readLocatedBlock(getLocation())
                : reader.readData(getSource(), segment, getIndex(), entry, entry);
        if (content == null) {
            if (!isInOneBlock()) {
                planReadAhead(Objects.requireNonNull(reader.getPlan()), getSource(), getIndex());
            }
            return false;
        }
        for (section.reset(content); section.next(); ) {
            if (section.hasKey(key)) {
                openRows(target);
                break;
            }
        }
        return true;
    }

    private void openRows(RowCursor target) {
        long discardedHlcTime = getSource().getDiscardedHlcTime(key);
        if (isReversed) {
            // The iteration ends at a row below the slice, and without one it would read the preceding block.
            section.openRows(target, new RowSlice(Bytes.EMPTY, slice.end()), Integer.MAX_VALUE, discardedHlcTime);
        } else {
            section.openRows(target, slice, slice.isSingleRow() ? 1 : Math.max(1, rowLimit), discardedHlcTime);
        }
        hasRemainingRows = section.hasRemainingRows();
    }
}
