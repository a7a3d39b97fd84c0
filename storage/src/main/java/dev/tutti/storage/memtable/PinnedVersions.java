package dev.tutti.storage.memtable;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.KeySelection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * For one scan, the last version of each partition before a write that could make it exceed maxPartitionBytes. That version
 * has every write from before the scan, and the scan can retain it beyond the flush within the memory that it has reserved.
 * The loop writes; any thread may call {@link #selectVersion}.
 */
final class PinnedVersions {
    private final KeySelection selection;
    private final long maxPartitionBytes;

    /** Empty for a partition that did not exist. */
    private final Map<PartitionKey, Optional<MemtablePartition>> versionsByKey = new ConcurrentHashMap<>();

    private long pinnedBytes;

    PinnedVersions(KeySelection selection, long maxPartitionBytes) {
        this.selection = selection;
        this.maxPartitionBytes = maxPartitionBytes;
    }

    boolean isLimitExceededBy(long partitionBytes) {
        return partitionBytes > maxPartitionBytes;
    }

    /** Call this before the write of writeBytes to partition is published. */
    void pinBeforeWrite(PartitionKey key, @Nullable MemtablePartition partition, int writeBytes) {
        long sizeBytes = partition == null ? 0 : partition.getSizeBytes();
        if (isLimitExceededBy(sizeBytes + writeBytes)
                && selection.includes(key)
                && versionsByKey.putIfAbsent(key, Optional.ofNullable(partition)) == null) {
            pinnedBytes += sizeBytes;
        }
    }

    /**
     * Returns the version that the scan uses, or null if it skips the partition.
     *
     * @param latest read before this call, so that the pin of any write in it is visible
     */
    @Nullable
    MemtablePartition selectVersion(PartitionKey key, MemtablePartition latest) {
        return versionsByKey.isEmpty()
                ? latest
                : versionsByKey.getOrDefault(key, Optional.of(latest)).orElse(null);
    }

    /** Returns the most that the versions retain beyond maxPartitionBytes, which they do once their rows are overwritten. */
    long getExcessBytes() {
        return Math.max(0, pinnedBytes - maxPartitionBytes);
    }

    void clear() {
        versionsByKey.clear();
        pinnedBytes = 0;
    }
}
