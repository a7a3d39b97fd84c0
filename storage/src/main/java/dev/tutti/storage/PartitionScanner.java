package dev.tutti.storage;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;

/**
 * Iterates over merged partitions in key order, in constant memory. Each partition is seen as of one moment. Tombstones
 * and expired cells are returned; the atoms that they shadow are not. The next methods block, so call them off the
 * loop, from one thread at a time. An open scanner retains disk space.
 */
public interface PartitionScanner extends AutoCloseable {
    /** Moves to the next partition that has a selected atom, skipping the rest of the current one. */
    boolean nextPartition() throws StorageException;

    PartitionKey getPartitionKey();

    /** Moves to the partition's next row; the first call moves to its first row. */
    boolean nextRow() throws StorageException;

    /** Returns the current row, valid until the scanner moves. The caller must not move the cursor. */
    RowCursor getRow();

    /**
     * Makes the next methods stop on shadowed and unselected rows too, which bounds the work of each call. Call it before
     * them, and test {@link #isRowSkipped} for every row.
     */
    void includeSkippedRows();

    /** Returns whether the current row is not part of the result. Only its position and size may then be used. */
    boolean isRowSkipped();

    /** Returns about the greatest size of one entry of a row list that the scanner returns. Does not block. */
    long getMaxEntryBytes();

    /** Estimates the most memory that the scanner, and a consumer that copies its entries, hold. Does not block. */
    long estimateMemoryBytes();

    /** Returns the bytes of data blocks read so far. Callable from any thread. */
    long getReadBytes();

    /** Idempotent and callable from any thread, but not during another call. Does not block. */
    @Override
    void close();
}
