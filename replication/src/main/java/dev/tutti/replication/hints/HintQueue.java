package dev.tutti.replication.hints;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowMerger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The writes that one replica missed, oldest partition first and merged by partition. Not thread-safe. */
final class HintQueue {
    /** The heap that an entry needs besides its key and rows. */
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    /** Bounds the cost of merging one more write into a partition's hint. */
    private static final int MAX_MERGED_BYTES = 8 << 10;

    private final SequencedMap<PartitionKey, byte[]> rowsByKey = new LinkedHashMap<>();
    private long sizeBytes;

    /** Returns false, leaving the queue unchanged, if the partition's hint is too large to merge into. */
    boolean add(Mutation mutation, RowMerger merger) {
        byte[] previous = rowsByKey.get(mutation.key());
        if (previous != null && previous.length > MAX_MERGED_BYTES) {
            return false;
        }
        byte[] rows = previous == null ? mutation.rows() : merger.mergeRowLists(previous, mutation.rows());
        rowsByKey.put(mutation.key(), rows);
        sizeBytes += previous == null ? computeSize(mutation) : rows.length - previous.length;
        return true;
    }

    /** Removes the oldest hints, until they reach maxBytes. */
    List<Mutation> removeBatch(int maxBytes) {
        var batch = new ArrayList<Mutation>();
        long targetSizeBytes = sizeBytes - maxBytes;
        while (sizeBytes > targetSizeBytes && !rowsByKey.isEmpty()) {
            var entry = rowsByKey.pollFirstEntry();
            batch.add(new Mutation(entry.getKey(), entry.getValue()));
            sizeBytes -= computeSize(batch.getLast());
        }
        return batch;
    }

    void clear() {
        rowsByKey.clear();
        sizeBytes = 0;
    }

    int getCount() {
        return rowsByKey.size();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    private static int computeSize(Mutation mutation) {
        return ENTRY_OVERHEAD_BYTES + mutation.key().bytes().length + mutation.rows().length;
    }
}
