package dev.tutti.storage.compaction;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.file.FilePartition;
import dev.tutti.storage.file.FileSummary.TableSummary;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.memtable.Memtable;
import dev.tutti.storage.rows.RowChunks;
import java.util.List;

/**
 * Finds out whether a tombstone may shadow data outside a compaction. The log needs no check: replay starts exactly
 * where the memtables do. Methods block; not thread-safe.
 */
final class ShadowedDataProbe {
    private final List<Memtable> memtables;
    private final List<LiveFile> otherFiles;
    private final FilePartition.Opener opener = new FilePartition.Opener(null);
    private final RowCursor row = new RowCursor();
    private final AtomCursor atom = new AtomCursor();

    ShadowedDataProbe(List<Memtable> memtables, List<LiveFile> otherFiles) {
        this.memtables = memtables;
        this.otherFiles = otherFiles;
    }

    /** Returns a lower bound of the timestamps that the partition has in the memtables and the other files. */
    long findMinTimestamp(PartitionKey key) {
        return Math.min(findMinInMemtables(key), findMinInOtherFiles(key));
    }

    private long findMinInMemtables(PartitionKey key) {
        long minTimestamp = Long.MAX_VALUE;
        for (Memtable memtable : memtables) {
            RowChunks snapshot = memtable.openSnapshot(key);
            if (snapshot != null) {
                minTimestamp = Math.min(minTimestamp, findMinInChunks(snapshot));
            }
        }
        return minTimestamp;
    }

    private long findMinInChunks(RowChunks chunks) {
        long minTimestamp = Long.MAX_VALUE;
        for (boolean hasChunk = chunks.seekChunk(Bytes.EMPTY, row); hasChunk; hasChunk = chunks.nextChunk(row)) {
            while (row.next()) {
                for (atom.reset(row); atom.next(); ) {
                    minTimestamp = Math.min(minTimestamp, atom.timestamp());
                }
            }
        }
        return minTimestamp;
    }

    private long findMinInOtherFiles(PartitionKey key) {
        long minTimestamp = Long.MAX_VALUE;
        for (LiveFile source : otherFiles) {
            for (TableSummary table : source.file().getSummary().tables()) {
                if (table.tableId() == key.tableId()
                        && table.minTimestamp() < minTimestamp
                        && opener.open(source, key) != null) {
                    minTimestamp = table.minTimestamp();
                }
            }
        }
        return minTimestamp;
    }
}
