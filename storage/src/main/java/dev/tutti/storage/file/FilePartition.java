package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowSlice;
import dev.tutti.storage.rows.DetachedValue;
import dev.tutti.storage.rows.KeyHash;
import dev.tutti.storage.rows.RowChunks;
import dev.tutti.storage.rows.RowIterator;
import dev.tutti.storage.rows.SliceIterator;
import java.util.List;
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

    private final BlockReader reader;
    private final LiveFile source;
    private final PartitionKey key;
    private final Section section;
    private final boolean mightHaveHeader;
    private int segment;
    private BlockIndex index;
    private int entry;
    private RowSlice slice = SliceIterator.WHOLE_PARTITION;
    private boolean isReversed;
    private int rowLimit = Integer.MAX_VALUE;

    /** Whether the next chunk is in the current block. */
    private boolean hasRemainingRows;

    private FilePartition(BlockReader reader, LiveFile source, PartitionKey key, int segment, BlockIndex index) {
        this.reader = reader;
        section = reader.createSection();
        this.source = source;
        this.key = key;
        this.segment = segment;
        this.index = index;
        mightHaveHeader = index.mightHaveHeader(KeyHash.compute(key));
    }

    /** Opens partitions, one at a time, and keeps the buffers between them. Not thread-safe. */
    public static final class Opener {
        private static final int NO_SEGMENT = -1;

        private final BlockReader reader;

        /** Keeps the compiler from removing the loads of {@link #prefetchFilters}. */
        @SuppressWarnings("UnusedVariable")
        private int prefetchSum;

        /** @param plan null off the loop, where reads may block */
        public Opener(@Nullable ReadPlan plan, MergeMemory memory) {
            reader = new BlockReader(plan, memory);
        }

        /**
         * Returns null if the filter excludes the partition, if a damaged block hides it, or if the plan lacks its index.
         * Reads no data block.
         */
        public @Nullable FilePartition open(LiveFile source, PartitionKey key) {
            return open(source, key, findSegment(source, key));
        }

        /** Returns the segment in which the partition would start, or {@link #NO_SEGMENT}. */
        public int findSegment(LiveFile source, PartitionKey key) {
            BlockIndex root = source.file().getRoot();
            int segment = reader.maySearch(root) ? root.findCeiling(key, Bytes.EMPTY) : root.getEntryCount();
            return segment == root.getEntryCount() ? NO_SEGMENT : segment;
        }

        /**
         * A search of a filter is a chain of misses in the processor's cache. This starts the chains of all sources, so
         * that they overlap.
         *
         * @param segments the results of {@link #findSegment}
         */
        public void prefetchFilters(List<LiveFile> sources, int[] segments, PartitionKey key) {
            long hash = KeyHash.compute(key);
            int sum = 0;
            for (int index = 0; index < sources.size(); index++) {
                BlockIndex cached = segments[index] == NO_SEGMENT
                        ? null
                        : sources.get(index).file().getCachedSegment(segments[index]);
                sum += cached == null ? 0 : cached.prefetchFilter(hash);
            }
            prefetchSum += sum;
        }

        /** Like {@link #open(LiveFile, PartitionKey)}, with the result of {@link #findSegment}. */
        public @Nullable FilePartition open(LiveFile source, PartitionKey key, int segment) {
            // Damage in a further block of hidden rows would be reported, although no read needs them.
            if (segment == NO_SEGMENT || source.isHiddenByDamage(key)) {
                return null;
            }
            BlockIndex index = reader.readSegment(source, segment, true);
            return index != null && index.mightHavePartition(KeyHash.compute(key))
                    ? new FilePartition(reader, source, key, segment, index)
                    : null;
        }

        BlockReader getReader() {
            return reader;
        }

        public int getBufferBytes() {
            return reader.getBufferBytes();
        }

        /** Returns the number of data blocks read so far. */
        public long getBlockCount() {
            return reader.getBlockCount();
        }
    }

    public LiveFile getSource() {
        return source;
    }

    /** Returns false if the partition has only regular rows in this file. */
    public boolean mightHaveHeader() {
        return mightHaveHeader;
    }

    /** Returns false if the filter excludes the regular row with rowKey. Reads no data block. Seek afterwards. */
    public boolean mightHaveRow(byte[] rowKey) {
        if (!source.file().getSummary().filtersRows() || !FilterHashes.isListable(rowKey.length)) {
            return true;
        }
        return seekSegment(rowKey, 0) && index.mightHaveRow(KeyHash.compute(key), Bytes.computeHash(rowKey));
    }

    /** Returns whether the index shows that the partition takes more than blockCount blocks. Call it before a seek. */
    public boolean spansMoreThan(int blockCount) {
        int lastEntry = index.findCeiling(key, Bytes.EMPTY) + blockCount - 1;
        return lastEntry < index.getEntryCount() && index.isContinued(lastEntry, key);
    }

    /** Returns the rows in newSlice. The caller expects to take at most newRowLimit of them, which bounds the plan. */
    public RowIterator openSlice(RowSlice newSlice, boolean newIsReversed, int newRowLimit) {
        slice = newSlice;
        isReversed = newIsReversed;
        rowLimit = newRowLimit;
        return new SliceIterator(this, slice, isReversed);
    }

    @Override
    public boolean seekChunk(byte[] rowKey, int columnId, RowCursor target) {
        if (!seekSegment(rowKey, columnId)) {
            return false;
        }
        entry = index.findCeiling(key, rowKey, columnId);
        return loadChunk(target);
    }

    private boolean seekSegment(byte[] rowKey, int columnId) {
        BlockIndex root = source.file().getRoot();
        boolean spansSegments = root.isContinued(segment, key) || (segment > 0 && root.isContinued(segment - 1, key));
        return !spansSegments || moveToSegment(root.findCeiling(key, rowKey, columnId));
    }

    @Override
    public boolean nextChunk(RowCursor target) {
        if (hasRemainingRows) {
            section.openRemainingRows(
                    target, slice, Math.max(MIN_FURTHER_ROW_COUNT, rowLimit), source.getDiscardedHlcTime(key));
            hasRemainingRows = section.hasRemainingRows();
            return true;
        }
        if (!index.isContinued(entry, key)) {
            return false;
        }
        if (entry + 1 < index.getEntryCount()) {
            entry++;
        } else if (moveToSegment(segment + 1)) {
            entry = 0;
        } else {
            return false;
        }
        return loadChunk(target);
    }

    @Override
    public boolean previousChunk(RowCursor target) {
        if (entry > 0) {
            return index.isContinued(--entry, key) && loadChunk(target);
        }
        if (segment == 0 || !source.file().getRoot().isContinued(segment - 1, key) || !moveToSegment(segment - 1)) {
            return false;
        }
        entry = index.getEntryCount() - 1;
        return loadChunk(target);
    }

    @Override
    public @Nullable DetachedValue getDetachedValue() {
        return reader.getDetachedValue();
    }

    @Override
    public long getMaxTimestamp() {
        return source.file().getSummary().findMaxTimestamp(key.tableId());
    }

    private boolean moveToSegment(int newSegment) {
        BlockIndex newIndex = newSegment == segment ? index : reader.readSegment(source, newSegment, true);
        if (newIndex != null) {
            index = newIndex;
            segment = newSegment;
        }
        return newIndex != null;
    }

    /** Adds to plan the blocks behind the missing current one that the slice probably needs, to save a round. */
    private void planReadAhead(ReadPlan plan) {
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
        ByteWriter content = reader.readData(source, segment, index, entry, entry);
        if (content == null) {
            planReadAhead(Objects.requireNonNull(reader.getPlan()));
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
        long discardedHlcTime = source.getDiscardedHlcTime(key);
        if (isReversed) {
            // The iteration ends at a row below the slice, and without one it would read the preceding block.
            section.openRows(target, new RowSlice(Bytes.EMPTY, slice.end()), Integer.MAX_VALUE, discardedHlcTime);
        } else {
            section.openRows(target, slice, slice.isSingleRow() ? 1 : Math.max(1, rowLimit), discardedHlcTime);
        }
        hasRemainingRows = section.hasRemainingRows();
    }
}
