package dev.tutti.storage.read;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowSlice;
import dev.tutti.storage.file.BlockCache;
import dev.tutti.storage.file.FilePartition;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.WouldBlockException;
import dev.tutti.storage.rows.MergedRows;
import dev.tutti.storage.rows.RowChunks;
import dev.tutti.storage.rows.SliceIterator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a read by merging memtables and files. Throws {@link dev.tutti.storage.file.DamagedBlockException}, and
 * {@link WouldBlockException} if it may not block. Reusable; not thread-safe.
 */
final class PartitionReader {
    /** A partition of more blocks is read slice by slice, and is not cached. */
    static final int MAX_WHOLE_PARTITION_BLOCK_COUNT = 4;

    /** A read that merges more rows, such as one through many tombstones, starts over on a read thread. */
    private static final int MAX_LOOP_ROW_COUNT = 1024;

    private final @Nullable BlockCache loopCache;
    private final int maxWholePartitionBytes;
    private final List<FilePartition.Opener> openers = new ArrayList<>();
    private final List<FilePartition> filePartitions = new ArrayList<>();
    private final MergedRows rows = new MergedRows();
    private final ReadResultBuilder builder = new ReadResultBuilder();
    private final ByteWriter wholePartition = new ByteWriter();
    private List<RowChunks> memtablePartitions = List.of();
    private boolean hasWholePartition;
    private int mergedRowCount;
    private long takenBlockCount;

    /** @param loopCache null off the loop, where reads may block */
    PartitionReader(@Nullable BlockCache loopCache, int maxWholePartitionBytes) {
        this.loopCache = loopCache;
        this.maxWholePartitionBytes = maxWholePartitionBytes;
    }

    /** @param isKnownWide whether loading the whole partition has failed before */
    ReadResult read(ReadCommand command, List<RowChunks> memtables, List<LiveFile> files, boolean isKnownWide) {
        try {
            memtablePartitions = memtables;
            openFiles(command.key(), files);
            hasWholePartition = !isKnownWide && loadWholePartition();
            return hasWholePartition
                    ? builder.build(command, wholePartition.array(), 0, wholePartition.length())
                    : readSlices(command);
        } finally {
            memtablePartitions = List.of();
            filePartitions.clear();
        }
    }

    /** Stores what the last read learned about its partition, which must not have changed since. */
    void fillCache(PartitionCache cache, PartitionKey key) {
        cache.put(key, wholePartition.array(), wholePartition.length(), !hasWholePartition);
    }

    /** Returns the number of data blocks read since the last call. */
    long takeBlockCount() {
        long previousCount = takenBlockCount;
        takenBlockCount = 0;
        for (int index = 0; index < openers.size(); index++) {
            takenBlockCount += openers.get(index).getBlockCount();
        }
        return takenBlockCount - previousCount;
    }

    /** Returns the memory that this reader keeps for blocks and for its result. */
    long getBufferBytes() {
        long bufferBytes = builder.getBufferBytes();
        for (int index = 0; index < openers.size(); index++) {
            bufferBytes += openers.get(index).getBufferBytes();
        }
        return bufferBytes;
    }

    private void openFiles(PartitionKey key, List<LiveFile> files) {
        for (int index = 0; index < files.size(); index++) {
            if (openers.size() == filePartitions.size()) {
                openers.add(new FilePartition.Opener(loopCache));
            }
            FilePartition partition = openers.get(filePartitions.size()).open(files.get(index), key);
            if (partition != null) {
                filePartitions.add(partition);
            }
        }
    }

    private boolean loadWholePartition() {
        for (FilePartition partition : filePartitions) {
            if (partition.spansMoreThan(MAX_WHOLE_PARTITION_BLOCK_COUNT)) {
                return false;
            }
        }
        wholePartition.clear();
        for (beginMerge(SliceIterator.WHOLE_PARTITION, false); rows.nextRow(); ) {
            RowCursor row = rows.getRow();
            if (wholePartition.length() + row.rowLength() > maxWholePartitionBytes) {
                return false;
            }
            wholePartition.writeBytes(row.array(), row.rowOffset(), row.rowLength());
        }
        return true;
    }

    private ReadResult readSlices(ReadCommand command) {
        builder.begin(command);
        mergedRowCount = 0;
        for (beginMerge(SliceIterator.HEADER, false); nextRow(); ) {
            builder.addHeaderRow(rows.getRow());
        }
        for (RowSlice slice : command.isReversed() ? command.slices().reversed() : command.slices()) {
            for (beginMerge(slice, command.isReversed()); nextRow(); ) {
                if (!builder.addRegularRow(rows.getRow())) {
                    return builder.finish();
                }
            }
        }
        return builder.finish();
    }

    private boolean nextRow() {
        if (loopCache != null && ++mergedRowCount > MAX_LOOP_ROW_COUNT) {
            throw new WouldBlockException();
        }
        return rows.nextRow();
    }

    private void beginMerge(RowSlice slice, boolean isReversed) {
        rows.begin(isReversed);
        for (RowChunks partition : memtablePartitions) {
            rows.addSource(new SliceIterator(partition, slice, isReversed));
        }
        boolean isHeader = slice.equals(SliceIterator.HEADER);
        for (FilePartition partition : filePartitions) {
            if (!isHeader || partition.mightHaveHeader()) {
                rows.addSource(new SliceIterator(partition, slice, isReversed));
            }
        }
    }
}
