package dev.tutti.replication.request;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowSlice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists the partitions of a table whose tokens lie between firstToken and lastToken, both inclusive, with their first
 * rows.
 *
 * @param afterKey if not null, only keys above it are listed
 * @param rowLimit a page ends with the partition that reaches this many rows; each counts as at least one
 * @param partitionRowLimit the most live rows that are returned with one partition
 * @param nowSeconds the time that decides expiry
 * @param unselectedColumnMask see {@link ReadCommand}
 * @param reservedBytes what the caller has reserved for the answers to one wave of requests
 */
public record RangeScanCommand(
        int tableId,
        long firstToken,
        long lastToken,
        @Nullable PartitionKey afterKey,
        int rowLimit,
        int partitionRowLimit,
        long nowSeconds,
        long unselectedColumnMask,
        int reservedBytes) {
    /** Returns the command that lists the partitions above key. */
    public RangeScanCommand resumeAfter(PartitionKey key) {
        return copyWith(key.token(), key, rowLimit, nowSeconds, reservedBytes);
    }

    public RangeScanCommand withNowSeconds(long newNowSeconds) {
        return copyWith(firstToken, afterKey, rowLimit, newNowSeconds, reservedBytes);
    }

    public RangeScanCommand withRowLimit(int newRowLimit) {
        return copyWith(firstToken, afterKey, newRowLimit, nowSeconds, reservedBytes);
    }

    public RangeScanCommand withReservedBytes(int newReservedBytes) {
        return copyWith(firstToken, afterKey, rowLimit, nowSeconds, newReservedBytes);
    }

    private RangeScanCommand copyWith(
            long newFirstToken,
            @Nullable PartitionKey newAfterKey,
            int newRowLimit,
            long newNowSeconds,
            int newReservedBytes) {
        return new RangeScanCommand(
                tableId,
                newFirstToken,
                lastToken,
                newAfterKey,
                newRowLimit,
                partitionRowLimit,
                newNowSeconds,
                unselectedColumnMask,
                newReservedBytes);
    }

    /** Returns the read whose first part a listed partition's result answers. */
    public ReadCommand createRead(PartitionKey key) {
        return new ReadCommand(key, List.of(RowSlice.ALL), false, partitionRowLimit, nowSeconds, unselectedColumnMask);
    }
}
