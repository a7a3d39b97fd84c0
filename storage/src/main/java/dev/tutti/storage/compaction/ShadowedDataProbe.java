package dev.tutti.storage.compaction;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.file.FilePartition;
import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.file.FileSummary.TableSummary;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.MergeMemory;
import dev.tutti.storage.memtable.Memtable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds out whether a tombstone may shadow data outside a compaction. The log needs no check: replay starts exactly
 * where the memtables do. Methods block; not thread-safe.
 */
final class ShadowedDataProbe {
    private final Map<Integer, Long> memtableMinTimestamps = new HashMap<>();
    private final FileSet files;
    private final Set<Long> inputIds;

    /** Reads only indexes. */
    private final FilePartition.Opener opener = new FilePartition.Opener(null, new MergeMemory(0, 0));

    /** Call this on the loop. It does not retain the memtables, which a long compaction would keep on the heap. */
    ShadowedDataProbe(Set<Integer> tableIds, List<Memtable> memtables, FileSet files, Set<Long> inputIds) {
        this.files = files;
        this.inputIds = inputIds;
        for (int tableId : tableIds) {
            for (Memtable memtable : memtables) {
                memtableMinTimestamps.merge(tableId, memtable.getMinTimestamp(tableId), Math::min);
            }
        }
    }

    /** Returns a lower bound of the timestamps that the partition has in the memtables and the other files. */
    long findMinTimestamp(PartitionKey key) {
        return Math.min(memtableMinTimestamps.getOrDefault(key.tableId(), Long.MAX_VALUE), findMinInOtherFiles(key));
    }

    private long findMinInOtherFiles(PartitionKey key) {
        long minTimestamp = Long.MAX_VALUE;
        for (LiveFile source : files.select(key)) {
            if (inputIds.contains(source.file().getId())) {
                continue;
            }
            for (TableSummary table : source.file().getSummary().tables()) {
                if (table.tableId() == key.tableId()
                        && table.minTimestamp() < minTimestamp
                        // A damaged block may turn out to be readable.
                        && (source.isAffectedByDamage(key) || opener.open(source, key) != null)) {
                    minTimestamp = table.minTimestamp();
                }
            }
        }
        return minTimestamp;
    }
}
