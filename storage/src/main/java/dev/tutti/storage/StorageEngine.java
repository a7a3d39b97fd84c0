package dev.tutti.storage;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.storage.snapshot.CapturedView;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's durable, sorted store. Confined to the shard's event loop, on which all callbacks and futures complete.
 * No method blocks. Arrays passed in or returned must not be modified afterwards; bit sets are copied.
 */
public interface StorageEngine {
    /**
     * Logs the mutation and makes it visible, atomically, once it is durable. Callbacks run in the order of the calls,
     * never inline. If the write is refused, nothing was logged and callback never runs.
     */
    WriteAdmission write(Mutation mutation, WriteCallback callback);

    /** Like {@link #write}, but may use the reserve of a full disk, as a deletion does. For repairs that reads wait for. */
    WriteAdmission writeUrgently(Mutation mutation, WriteCallback callback);

    /** Returns whether {@link #write} refuses all but deletions for lack of space. */
    boolean isDiskFull();

    /**
     * Returns whether the reserve of a full disk has space for deletions that a repair delivers.
     *
     * @param hasData whether cells come with them, which may take only half of the reserve
     */
    boolean admitsRepairedDeletions(boolean hasData);

    /** Returns whether quarantined files wait for {@link #releaseQuarantinedFiles}. */
    boolean hasQuarantinedFiles();

    /** Deletes the shard's quarantined files, and the quarantined log once every shard has called this. */
    void releaseQuarantinedFiles();

    /** Completes once all earlier writes and state changes are durable and visible; at once if none is pending. */
    CompletableFuture<Void> awaitDurable();

    /** Returns the log position below which everything is durable. Only damage or an old disk lowers it. */
    long getDurablePosition();

    /** Returns the durable position that recovery found, before any write of this start. */
    long getRecoveredPosition();

    /** Returns the number of durable changes to the set of files. Only damage or an old disk lowers it. */
    long getManifestGeneration();

    /**
     * Sets what runs whenever {@link #getDurablePosition} or {@link #getManifestGeneration} has risen, before anything
     * that they cover is visible or acknowledged.
     */
    void setPositionListener(Runnable listener);

    /**
     * Stores a small value, or removes it if value is null. The change is ordered with writes: if it survives a crash,
     * so do all earlier writes. It is never refused, but waits while the log has no space.
     */
    CompletableFuture<Void> putState(String key, byte @Nullable [] value);

    /** Returns the last durable value of key. */
    byte @Nullable [] getState(String key);

    /** Returns a copy of the durable values whose keys start with prefix. */
    SortedMap<String, byte[]> listState(String prefix);

    /** Announces the partitions that are read next, so that their memory is loaded in parallel. */
    void prefetch(List<PartitionKey> keys);

    /** Reads the partition as it is now. The callback runs inline unless the read needs the disk or is long. */
    void read(ReadCommand command, ReadCallback callback);

    /**
     * Answers with a {@link dev.tutti.core.data.RangeScan} of the partitions above command's key in scope. Each
     * has the result of command, which must select all rows in ascending order, for a limit of at least one row. The
     * range scan ends at scope's row limit or earlier. The callback runs as for {@link #read}.
     */
    void listPartitions(ReadCommand command, RangeScanScope scope, ReadCallback callback);

    /** Opens a scanner, without I/O, that sees at least everything visible now. The caller must close it. */
    PartitionScanner openScanner(ScanRequest request);

    /**
     * Opens a scanner per request that sees all writes before this call and none after it, and no ingest that was committed
     * after a later {@link #awaitDurable}. It starts a flush, but waits only for the log. The caller must close them.
     */
    CompletableFuture<List<PartitionScanner>> openFrozenScanners(List<ScanRequest> requests);

    /**
     * Like {@link #openScanner}, but leaves to be shipped the files that lie mostly within request, if that selects all
     * HLC times and they have at least minShippedBytes in all.
     */
    Export openExport(ScanRequest request, long minShippedBytes);

    /** Estimates the size in files of the tables and ranges of request. */
    long estimateBytes(ScanRequest request);

    /** Estimates, on another thread, what the files hold of each table id. Memtables are left out. */
    CompletableFuture<Map<Integer, TableSize>> estimateTableSizes();

    /** Starts a staged run for ranges. No compaction that starts before it ends purges anything in them. */
    Ingest beginIngest(BitSet ranges);

    /**
     * Describes the files that may hold something that requests select, without I/O. Memtables are left out.
     *
     * @param namePrefix makes the names of files unique that have no unique id
     */
    CapturedView captureView(List<ScanRequest> requests, String namePrefix);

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

    /** Runs {@link #compact} if a file that request selects is readable only while it stays open, because its footer is corrupt. */
    CompletableFuture<Void> repairFooters(ScanRequest request);

    /** Sets what compaction calls, on the loop, for the current policy. Until then nothing is purged. */
    void setRetentionPolicySource(Supplier<RetentionPolicy> source);

    /**
     * Returns the unacknowledged damage, found by recovery or since. Reads and scans of its ranges fail; writes go on.
     */
    @Nullable
    DamageReport getDamage();

    /** Sets what is called with {@link #getDamage} whenever damage is found after recovery. */
    void setDamageListener(Consumer<DamageReport> listener);

    /**
     * Declares that the caller has durably recorded that the report's ranges need a rebuild. They are then served
     * without the damaged part, so deleted rows may be visible. Has no effect if a later report exists.
     */
    CompletableFuture<Void> acknowledgeDamage(DamageReport report);

    /**
     * Reads unreadable files and damaged blocks again, unless they were dropped, and serves those that are intact after
     * all.
     */
    CompletableFuture<?> recoverDamagedBlocks();

    /** Returns whether a read error has kept a file from being opened. Each start tries again; until then nothing is purged. */
    boolean hasUnreadableFiles();

    /** Starts to drop the unreadable files. Call it only once their rows are rebuilt or their loss is accepted. */
    void quarantineUnreadableFiles();

    /**
     * Sets what is called if writing the log or the manifest fails for another reason than a full disk. The engine
     * then serves nothing more, and the node must stop. By default the failure is thrown on the loop.
     */
    void setFailureListener(Consumer<IOException> listener);

    StorageStatistics getStatistics();

    /** Refuses new work, completes accepted writes, abandons background work and closes all files. */
    CompletableFuture<Void> close();
}
