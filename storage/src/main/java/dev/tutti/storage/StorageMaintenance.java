package dev.tutti.storage;

import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Controls and measures the files of one {@link StorageEngine}. */
public interface StorageMaintenance {
    /**
     * Hides, in the tables and ranges, the atoms with an HLC time at or below maxHlcTime that were written or ingested
     * before this call; later ones are unaffected. Takes effect when the future completes, durably. It costs one flush,
     * so pass many ranges in one call.
     *
     * @param tableIds null for all tables
     */
    CompletableFuture<Void> discard(@Nullable Collection<Integer> tableIds, BitSet ranges, long maxHlcTime);

    /** Completes once all earlier writes are in sorted files. */
    CompletableFuture<Void> flush();

    /** Flushes, then merges all files and purges what the retention policy allows. */
    CompletableFuture<Void> compact();

    /** Sets what compaction calls, on the loop, for the current policy. Until then nothing is purged. */
    void setRetentionPolicySource(Supplier<RetentionPolicy> source);

    /** Estimates, on another thread, what the files hold of each table id. Memtables are left out. */
    CompletableFuture<Map<Integer, TableSize>> estimateTableSizes();

    StorageStatistics getStatistics();

    /**
     * Refuses new work, completes accepted writes, abandons background work and closes all files. While the log waits
     * for disk space, those writes fail with an unknown outcome instead.
     */
    CompletableFuture<Void> close();
}
