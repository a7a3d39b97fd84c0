package dev.tutti.storage.file;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.rows.DetachedValue;
import dev.tutti.storage.rows.KeyHash;
import dev.tutti.storage.rows.RowChunks;
import org.jspecify.annotations.Nullable;

/** Random access to one partition of one file, a block at a time. Methods throw as {@link BlockReader} does. */
public final class FilePartition implements RowChunks {
    private final BlockReader reader;
    private final LiveFile source;
    private final PartitionKey key;
    private final Section section = new Section();
    private final boolean mightHaveHeader;
    private int segment;
    private BlockIndex index;
    private int entry;

    private FilePartition(BlockReader reader, LiveFile source, PartitionKey key, int segment, BlockIndex index) {
        this.reader = reader;
        this.source = source;
        this.key = key;
        this.segment = segment;
        this.index = index;
        mightHaveHeader = index.mightContain(FilterHashes.computeHeaderHash(KeyHash.compute(key)));
    }

    /** Opens partitions, one at a time, and keeps the buffers between them. Not thread-safe. */
    public static final class Opener {
        private final BlockReader reader;

        /** @param loopCache null off the loop, where reads may block */
        public Opener(@Nullable BlockCache loopCache, MergeMemory memory) {
            reader = new BlockReader(loopCache, memory);
        }

        /** Returns null if the filter excludes the partition. Reads no data block. */
        public @Nullable FilePartition open(LiveFile source, PartitionKey key) {
            BlockIndex root = reader.getRoot(source.file());
            int segment = root.findCeiling(key, Bytes.EMPTY);
            if (segment == root.getEntryCount()) {
                return null;
            }
            BlockIndex index = reader.readSegment(source, segment, true);
            return index.mightContain(KeyHash.compute(key))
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

    /** Returns false if the partition has only regular rows in this file. */
    public boolean mightHaveHeader() {
        return mightHaveHeader;
    }

    /** Returns false if the filter excludes the regular row with rowKey. Reads no data block. Seek afterwards. */
    public boolean mightHaveRow(byte[] rowKey) {
        if (!source.file().getSummary().filtersRows() || !FilterHashes.isListable(rowKey.length)) {
            return true;
        }
        seekSegment(rowKey, 0);
        long partitionHash = KeyHash.compute(key);
        return index.mightContain(FilterHashes.computeRowHash(partitionHash, Bytes.computeHash(rowKey)))
                || index.mightContain(FilterHashes.computeUnlistedRowsHash(partitionHash));
    }

    /** Returns whether the index shows that the partition takes more than blockCount blocks. Call it before a seek. */
    public boolean spansMoreThan(int blockCount) {
        int lastEntry = index.findCeiling(key, Bytes.EMPTY) + blockCount - 1;
        return lastEntry < index.getEntryCount() && index.isContinued(lastEntry, key);
    }

    @Override
    public boolean seekChunk(byte[] rowKey, int columnId, RowCursor target) {
        seekSegment(rowKey, columnId);
        entry = index.findCeiling(key, rowKey, columnId);
        return loadChunk(target);
    }

    private void seekSegment(byte[] rowKey, int columnId) {
        BlockIndex root = reader.getRoot(source.file());
        if (root.isContinued(segment, key) || (segment > 0 && root.isContinued(segment - 1, key))) {
            moveToSegment(root.findCeiling(key, rowKey, columnId));
        }
    }

    @Override
    public boolean nextChunk(RowCursor target) {
        if (!index.isContinued(entry, key)) {
            return false;
        }
        if (++entry == index.getEntryCount()) {
            moveToSegment(segment + 1);
            entry = 0;
        }
        return loadChunk(target);
    }

    @Override
    public boolean previousChunk(RowCursor target) {
        if (entry > 0) {
            return index.isContinued(--entry, key) && loadChunk(target);
        }
        if (segment == 0 || !reader.getRoot(source.file()).isContinued(segment - 1, key)) {
            return false;
        }
        moveToSegment(segment - 1);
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

    private void moveToSegment(int newSegment) {
        if (newSegment != segment) {
            index = reader.readSegment(source, newSegment, true);
            segment = newSegment;
        }
    }

    private boolean loadChunk(RowCursor target) {
        target.reset(Bytes.EMPTY);
        for (section.reset(reader.readData(source, segment, index, entry, entry)); section.next(); ) {
            if (section.hasKey(key)) {
                section.openRows(target, source.getDiscardedHlcTime(key));
                break;
            }
        }
        return true;
    }
}
