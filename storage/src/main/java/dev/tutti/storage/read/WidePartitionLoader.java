package dev.tutti.storage.read;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.file.FilePartition;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.MergeMemory;
import dev.tutti.storage.rows.MergedRows;
import dev.tutti.storage.rows.RowChunks;
import dev.tutti.storage.rows.RowSplice;
import dev.tutti.storage.rows.SliceIterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a {@link WidePartition} from memtables and files. Blocks, and throws as {@link FilePartition} does. */
final class WidePartitionLoader {
    private static final int CHUNKS_PER_MERGE = 32;

    private WidePartitionLoader() {}

    /** Returns null if the partition has fragments or exceeds maxBytes. */
    static @Nullable WidePartition load(
            PartitionKey key, List<RowChunks> memtables, List<LiveFile> files, ReadLimits limits, long maxBytes) {
        var rows = new MergedRows(limits.minFragmentBytes());
        rows.begin(false);
        memtables.forEach(
                memtable -> rows.addSource(new SliceIterator(memtable, SliceIterator.WHOLE_PARTITION, false)));
        var memory = new MergeMemory(limits.minFragmentBytes(), files.size());
        for (LiveFile file : files) {
            FilePartition source = new FilePartition.Opener(null, memory).open(file, key);
            if (source != null) {
                rows.addSource(source.openSlice(SliceIterator.WHOLE_PARTITION, false, Integer.MAX_VALUE));
            }
        }
        var partition = new WidePartition(limits.getWideChunkBytes());
        var splice = new RowSplice();
        var buffer = new ByteWriter();
        while (rows.nextRow()) {
            RowCursor row = rows.getRow();
            if (row.isFragment() || partition.getSizeBytes() + buffer.length() + row.rowLength() > maxBytes) {
                return null;
            }
            buffer.writeBytes(row.array(), row.rowOffset(), row.rowLength());
            if (buffer.length() >= CHUNKS_PER_MERGE * limits.getWideChunkBytes()) {
                partition.merge(buffer.array(), buffer.length(), splice);
                buffer.clear();
            }
        }
        partition.merge(buffer.array(), buffer.length(), splice);
        return partition;
    }
}
