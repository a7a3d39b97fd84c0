package dev.tutti.storage.file;

import dev.tutti.core.data.PartitionKey;

/**
 * A block that readers treat as empty, and the partitions of which it may have held rows, both ends inclusive. Their
 * rows in the file's other blocks are hidden too, since those could be part of a write whose rest is lost.
 *
 * @param isRecoverable whether the block may be shown again, because no tombstone of its partitions is purged while it
 *     is hidden. False in the records of earlier releases.
 * @param isSalvaged whether the rows in the other blocks are shown nevertheless, because the operator has accepted a
 *     data loss, and no replica may be able to supply them
 */
public record DamagedBlock(
        long offset,
        int firstTableId,
        long firstToken,
        int lastTableId,
        long lastToken,
        boolean isRecoverable,
        boolean isSalvaged) {
    /** Returns whether the block hides intact rows that may be shown again. */
    public boolean isSalvageable() {
        return isRecoverable && !isSalvaged;
    }

    /** Returns this block with isSalvaged set, if it {@link #isSalvageable}. */
    public DamagedBlock salvagePartitions() {
        return isSalvageable()
                ? new DamagedBlock(offset, firstTableId, firstToken, lastTableId, lastToken, true, true)
                : this;
    }

    boolean spans(PartitionKey key) {
        return compare(key, firstTableId, firstToken) >= 0 && compare(key, lastTableId, lastToken) <= 0;
    }

    private static int compare(PartitionKey key, int tableId, long token) {
        return key.tableId() != tableId ? Integer.compare(key.tableId(), tableId) : Long.compare(key.token(), token);
    }
}
