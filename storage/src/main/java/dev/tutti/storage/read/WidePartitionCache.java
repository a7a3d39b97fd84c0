package dev.tutti.storage.read;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.RowSplice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Wide partitions that are read often, kept current by writes, so that a read has one source. The least recently used
 * go first. Confined to the loop.
 *
 * <p>A partition earns <i>credit</i> with each read and loses some with each write, in proportion to what caching it
 * saves and costs. It is loaded once its credit pays for that, so loads cost at most a small multiple of the reads
 * before them, and it is dropped when the credit is used up. See journal/measurements/varied-workloads.md.
 */
final class WidePartitionCache {
    /** What the seeks of a read cost. The unit is the cost of merging a short write into a cached partition. */
    private static final int READ_CREDIT = 8;

    private static final int READ_ROWS_PER_CREDIT = 2;
    private static final int WRITTEN_BYTES_PER_CREDIT = 1 << 10;
    private static final int FIRST_LOAD_CREDIT = 8 * READ_CREDIT;

    /** After a load that met its size limit, the next one needs this many times the credit. */
    private static final int RETRY_FACTOR = 4;

    private static final int MAX_CREDIT = 1 << 20;
    private static final int MAX_LOAD_COUNT = 2;
    private static final int ENTRY_OVERHEAD_BYTES = 192;

    /** What is known of one partition. It is loading while missedWrites is not null. */
    static final class Entry {
        private final PartitionKey key;
        private int credit;
        private int loadCredit = FIRST_LOAD_CREDIT;
        private @Nullable WidePartition partition;
        private @Nullable List<byte[]> missedWrites;
        private long missedBytes;

        /** Only a load sheds the rows that flushes and compactions have removed, so growth past this forces one. */
        private long maxBytes;

        private Entry(PartitionKey key) {
            this.key = key;
        }

        @Nullable
        WidePartition getPartition() {
            return partition;
        }

        /** Some credit remains, or the next write would remove the entry, and with it the size that loads have found. */
        private void postponeLoad() {
            credit = Math.min(credit, loadCredit / RETRY_FACTOR);
        }

        private long getSizeBytes() {
            return ENTRY_OVERHEAD_BYTES
                    + key.bytes().length
                    + missedBytes
                    + (partition == null ? 0 : partition.getSizeBytes());
        }
    }

    private final LinkedHashMap<PartitionKey, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
    private final RowSplice splice = new RowSplice();
    private final ReadLimits limits;
    private long sizeBytes;
    private int loadCount;

    WidePartitionCache(ReadLimits limits) {
        this.limits = limits;
    }

    @Nullable
    Entry find(PartitionKey key) {
        return entries.isEmpty() ? null : entries.get(key);
    }

    /**
     * Records a read that needed no disk access. Others earn nothing, so that cold data causes no further I/O.
     *
     * @param known what {@link #find} returned before the read
     * @param rowCount the rows that the read visited
     * @return the entry if the caller must now load it, and then call {@link #finishLoad}; otherwise null
     */
    @Nullable
    Entry recordRead(PartitionKey key, @Nullable Entry known, int rowCount) {
        Entry entry = known;
        if (entry == null) {
            entry = new Entry(key);
            entries.put(key, entry);
            addSize(entry.getSizeBytes());
        }
        entry.credit = Math.min(
                entry.credit + READ_CREDIT + rowCount / READ_ROWS_PER_CREDIT,
                entry.partition == null ? MAX_CREDIT : RETRY_FACTOR * entry.loadCredit);
        if (entry.partition != null
                || entry.missedWrites != null
                || entry.credit < entry.loadCredit
                || loadCount == MAX_LOAD_COUNT) {
            return null;
        }
        loadCount++;
        entry.missedWrites = new ArrayList<>();
        return entry;
    }

    /** Returns the size at which the entry's load gives up. */
    long getLoadLimitBytes(Entry entry) {
        return Math.min(
                limits.getMaxWidePartitionBytes(),
                (long) entry.loadCredit / READ_CREDIT * limits.getWideBytesPerRead());
    }

    /** @param partition as it was when the load began or later; null if the load failed */
    @SuppressWarnings("ReferenceEquality") // An invalidation may have replaced the entry.
    void finishLoad(Entry entry, @Nullable WidePartition partition) {
        loadCount--;
        List<byte[]> missedWrites = entry.missedWrites;
        if (missedWrites == null || entries.get(entry.key) != entry) {
            return;
        }
        sizeBytes -= entry.getSizeBytes();
        entry.missedWrites = null;
        entry.missedBytes = 0;
        if (partition == null) {
            entry.loadCredit = Math.min(RETRY_FACTOR * entry.loadCredit, MAX_CREDIT);
            entry.postponeLoad();
        } else {
            entry.partition = partition;
            entry.maxBytes = 2 * partition.getSizeBytes();
            missedWrites.forEach(rows -> mergeRows(entry, rows));
        }
        addSize(entry.getSizeBytes());
    }

    /** Applies a write that has just become visible. */
    void apply(Mutation mutation) {
        Entry entry = find(mutation.key());
        if (entry == null) {
            return;
        }
        sizeBytes -= entry.getSizeBytes();
        entry.credit -= Math.ceilDiv(mutation.rows().length, WRITTEN_BYTES_PER_CREDIT);
        if (entry.missedWrites != null) {
            entry.missedWrites.add(mutation.rows());
            entry.missedBytes += mutation.rows().length;
        }
        mergeRows(entry, mutation.rows());
        if (entry.credit < 0 || entry.missedBytes > limits.getMaxWideRowBytes()) {
            entries.remove(entry.key);
        } else {
            addSize(entry.getSizeBytes());
        }
    }

    private void mergeRows(Entry entry, byte[] rows) {
        WidePartition partition = entry.partition;
        if (partition != null
                && (rows.length > limits.getMaxWideRowBytes()
                        || partition.merge(rows, rows.length, splice) > limits.getMaxWideRowBytes()
                        || partition.getSizeBytes() > entry.maxBytes)) {
            entry.partition = null;
            entry.postponeLoad();
        }
    }

    void remove(PartitionKey key) {
        Entry entry = entries.remove(key);
        if (entry != null) {
            sizeBytes -= entry.getSizeBytes();
        }
    }

    void invalidate(Predicate<PartitionKey> isInvalid) {
        entries.keySet().stream().filter(isInvalid).toList().forEach(this::remove);
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    private void addSize(long byteCount) {
        sizeBytes += byteCount;
        while (sizeBytes > limits.cacheBudget().getMaxWidePartitionBytes()) {
            sizeBytes -= entries.pollFirstEntry().getValue().getSizeBytes();
        }
    }
}
