package dev.tutti.storage;

import dev.tutti.storage.snapshot.CapturedView;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Moves whole ranges out of and into one {@link StorageEngine}, for repair, transfers and snapshots. */
public interface TransferStore {
    /** Opens a scanner, without I/O, that sees at least everything visible now. The caller must close it. */
    PartitionScanner openScanner(ScanRequest request);

    /**
     * Opens a scanner per request that sees all writes before this call and none after it, and no ingest that was committed
     * after a later {@link PartitionStore#awaitDurable}. It starts a flush, but waits only for the log. The caller must close them.
     */
    CompletableFuture<List<PartitionScanner>> openFrozenScanners(List<ScanRequest> requests);

    /**
     * Like {@link #openScanner}, but leaves to be shipped the files that lie mostly within request, if that selects all
     * HLC times and they have at least minShippedBytes in all.
     */
    Export openExport(ScanRequest request, long minShippedBytes);

    /** Returns an upper bound of the HLC times of the atoms that are stored in range. Does no I/O. */
    long getMaxRangeHlcTime(int range);

    /** Estimates the size in files of the tables and ranges of request. */
    long estimateBytes(ScanRequest request);

    /** Starts a staged run for ranges. No compaction that starts before it ends purges anything in them. */
    Ingest beginIngest(BitSet ranges);

    /**
     * Describes the files that may hold something that requests select, without I/O. Memtables are left out.
     *
     * @param namePrefix makes the names of files unique that have no unique id
     */
    CapturedView captureView(List<ScanRequest> requests, String namePrefix);

    /** Runs {@link StorageMaintenance#compact} if a file that request selects is readable only while it stays open, because its footer is corrupt. */
    CompletableFuture<Void> repairFooters(ScanRequest request);
}
