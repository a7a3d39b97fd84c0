package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.PartitionIterator;
import dev.tutti.storage.rows.RowIterator;
import dev.tutti.storage.rows.SliceIterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over a file's selected partitions. It reads neither segments nor blocks whose keys or greatest HLC time the
 * selection excludes, but does not filter the atoms of the others by HLC time. Methods throw {@link
 * DamagedBlockException}. The scan ends early where its {@link BlockReader} returns no block.
 */
final class FileScan implements PartitionIterator {
    /** Read-ahead doubles up to this, so that a short scan reads little. */
    private static final int MAX_READ_AHEAD_BLOCK_COUNT = 32;

    /** Bounds the buffer of each of a compaction's inputs when rows are large. */
    private static final int MAX_READ_AHEAD_BYTES = 128 << 10;

    private final LiveFile source;
    private final KeySelection selection;
    private final BlockReader reader;
    private final boolean cachesIndexes;
    private final Section section;
    private final RowCursor row = new RowCursor();
    private int segment = -1;
    private @Nullable BlockIndex index;
    private PartitionKey segmentLowerBound;
    private int entry;
    private int readAheadBlockCount = 1;

    /** Whether section is positioned on one that has not been returned yet. */
    private boolean isSectionPending;

    private @Nullable PartitionKey key;
    private long discardedHlcTime;

    FileScan(LiveFile source, KeySelection selection, BlockReader reader, boolean cachesIndexes) {
        this.reader = reader;
        section = reader.createSection();
        this.cachesIndexes = cachesIndexes;
        this.source = source;
        this.selection = selection;
        segmentLowerBound = source.file().getLowerBound();
    }

    @Override
    public @Nullable PartitionKey nextPartition() {
        while (peekSection(key)) {
            isSectionPending = false;
            if (section.hasSelectedToken(selection) && (key == null || !section.hasKey(key))) {
                key = section.getKey();
                discardedHlcTime = source.getDiscardedHlcTime(key);
                if (selection.includes(key)
                        && discardedHlcTime < source.file().getSummary().maxHlcTime()) {
                    section.openRows(row, discardedHlcTime);
                    return key;
                }
            }
        }
        return null;
    }

    @Override
    public RowIterator reopenHeader() {
        // The file has the partition, so its filter cannot exclude it.
        FilePartition partition =
                new FilePartition.Opener(null, reader.getMemory()).open(source, Objects.requireNonNull(key));
        return Objects.requireNonNull(partition).openSlice(SliceIterator.HEADER, false, Integer.MAX_VALUE);
    }

    @Override
    public boolean nextRow() {
        while (!row.next()) {
            if (key == null || !peekSection(null) || !section.hasKey(key)) {
                return false;
            }
            isSectionPending = false;
            section.openRows(row, discardedHlcTime);
        }
        return true;
    }

    @Override
    public RowCursor getRow() {
        return row;
    }

    @Override
    public long getMaxTimestamp() {
        return source.file()
                .getSummary()
                .findMaxTimestamp(Objects.requireNonNull(key).tableId());
    }

    @Override
    public void skipColumns(int minColumnId) {
        PartitionKey partitionKey = Objects.requireNonNull(key);
        BlockIndex segmentIndex = Objects.requireNonNull(index);
        byte[] rowKey = row.copyKey();
        int nextEntry = segmentIndex.findCeiling(partitionKey, rowKey, minColumnId);
        if (nextEntry <= entry) {
            return;
        }
        // The current block ends within the skipped columns.
        row.reset(Bytes.EMPTY);
        entry = nextEntry - 1;
        if (nextEntry == segmentIndex.getEntryCount()) {
            segment = Math.max(segment, source.file().getRoot().findCeiling(partitionKey, rowKey, minColumnId) - 1);
        }
    }

    /** @param skippedKey a partition whose further blocks need not be read */
    private boolean peekSection(@Nullable PartitionKey skippedKey) {
        while (!isSectionPending) {
            isSectionPending = section.next();
            if (!isSectionPending && !loadNextBlock(skippedKey)) {
                return false;
            }
        }
        return true;
    }

    private boolean loadNextBlock(@Nullable PartitionKey skippedKey) {
        SortedFile file = source.file();
        BlockIndex root = file.getRoot();
        if (!reader.maySearch(root)) {
            return false;
        }
        if (skippedKey != null && index != null && index.isContinued(entry, skippedKey)) {
            // The next block to load is then the partition's last one, or the first of the segment that holds that.
            entry = index.findCeiling(skippedKey, BlockIndex.PARTITION_END) - 1;
            if (entry + 1 == index.getEntryCount()) {
                segment = root.findCeiling(skippedKey, BlockIndex.PARTITION_END) - 1;
            }
        }
        while (true) {
            if (index != null) {
                entry = findVisibleEntry(index, entry + 1, segmentLowerBound);
                if (entry < index.getEntryCount()) {
                    int lastEntry = reader.isBuffered(file, index.getBlockOffset(entry), index.getBlockLength(entry))
                            ? entry
                            : findReadAheadEnd(index);
                    ByteReader content = reader.readData(source, segment, index, entry, lastEntry);
                    if (content != null) {
                        section.reset(content);
                    }
                    return content != null;
                }
            }
            index = null;
            segment = findVisibleEntry(root, segment + 1, file.getLowerBound());
            if (segment == root.getEntryCount()) {
                return false;
            }
            segmentLowerBound = root.getLowerBound(segment, file.getLowerBound());
            // A long scan of all atoms, such as an audit, must find a corrupt index before a restart drops the cached
            // copy.
            index = !cachesIndexes && selection.includesAllHlcTimes()
                    ? reader.readStoredSegment(source, segment, false)
                    : reader.readSegment(source, segment, cachesIndexes);
            if (index == null) {
                return false;
            }
            entry = -1;
        }
    }

    /** Like {@link BlockIndex#findSelected}, and passes discarded entries, whose rows would be filtered out one by one. */
    private int findVisibleEntry(BlockIndex entries, int start, PartitionKey lowerBound) {
        int found = entries.findSelected(start, lowerBound, selection);
        while (found < entries.getEntryCount() && source.isDiscarded(entries, found, lowerBound)) {
            found = entries.findSelected(found + 1, lowerBound, selection);
        }
        return found;
    }

    private int findReadAheadEnd(BlockIndex segmentIndex) {
        int limit = Math.min(segmentIndex.getEntryCount(), entry + readAheadBlockCount);
        readAheadBlockCount = Math.min(MAX_READ_AHEAD_BLOCK_COUNT, 2 * readAheadBlockCount);
        int next = entry + 1;
        while (next < limit
                && segmentIndex.getBlockOffset(next)
                                + segmentIndex.getBlockLength(next)
                                - segmentIndex.getBlockOffset(entry)
                        <= MAX_READ_AHEAD_BYTES
                && !source.isDamaged(segmentIndex.getBlockOffset(next))
                && segmentIndex.findSelected(next, segmentLowerBound, selection) == next) {
            next++;
        }
        return next - 1;
    }
}
