package dev.tutti.replication.verify;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.transfer.TransferMemory;
import dev.tutti.replication.verify.VerifyProtocol.DigestPage;
import dev.tutti.replication.verify.VerifyProtocol.DigestRequest;
import dev.tutti.replication.verify.VerifyProtocol.PartitionDigest;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Hashes the live atoms of one page of partitions, in background slices. */
final class DigestScan {
    private static final int MAX_PAGE_BYTES = 512 << 10;
    private static final int DIGEST_OVERHEAD_BYTES = 64;
    private static final int MAX_SLICE_BYTES = 512 << 10;

    /** A page ends with the partition that reaches this size of rows, deleted ones included. */
    private static final long MAX_SCANNED_BYTES = 64 << 20;

    private final PartitionScanner scanner;
    private final Predicate<AtomCursor> liveFilter;
    private final AtomCursor atom = new AtomCursor();
    private final List<PartitionDigest> digests = new ArrayList<>();
    private final long lastToken;
    private final long maxHlcTime;
    private int pageBytes;
    private long scannedBytes;
    private boolean isInPartition;
    private long hash;
    private long rowCount;
    private long lastLiveKeyHash;
    private @Nullable PartitionKey lastKey;

    DigestScan(PartitionScanner scanner, DigestRequest request) {
        this.scanner = scanner;
        scanner.includeSkippedRows();
        liveFilter = candidate -> candidate.isLive(request.nowSeconds())
                && !request.hiddenColumnIds().contains(candidate.columnId());
        lastToken = request.lastToken();
        maxHlcTime = request.maxHlcTime();
    }

    static CompletableFuture<DigestPage> computePage(ShardContext shard, DigestRequest request) {
        var scope = new ScanRequest(
                List.of(request.tableId()),
                BitSet.valueOf(request.rangeWords()),
                ScanRequest.ALL_HLC_TIMES,
                request.afterKey());
        // The scanner opens after the grant, since it retains memtables.
        return shard.loop()
                .getMemory()
                .callReserved(
                        MemoryPool.BACKGROUND,
                        TransferMemory.computeScanReservation(shard.transferStore(), scope, 0),
                        () -> scanPage(shard, request, shard.transferStore().openScanner(scope)));
    }

    private static CompletableFuture<DigestPage> scanPage(
            ShardContext shard, DigestRequest request, PartitionScanner scanner) {
        var scan = new DigestScan(scanner, request);
        return Futures.repeatWhile(shard.loop(), () -> shard.scheduler().runBlocking(JobKind.AUDIT, scan::scanSlice))
                .whenComplete((_, _) -> scanner.close())
                .thenCompose(_ -> shard.scheduler().runBlocking(JobKind.AUDIT, scan::createPage));
    }

    DigestPage createPage() {
        return DigestPage.encode(digests, lastKey);
    }

    /** Returns whether the page needs a further slice. */
    boolean scanSlice() throws StorageException {
        for (int sliceBytes = 0; sliceBytes < MAX_SLICE_BYTES; ) {
            if (!isInPartition
                    && (!scanner.nextPartition() || scanner.getPartitionKey().token() > lastToken)) {
                return false;
            }
            isInPartition = scanner.nextRow();
            if (isInPartition) {
                sliceBytes += scanner.getRow().rowLength();
                scannedBytes += scanner.getRow().rowLength();
                if (!scanner.isRowSkipped()) {
                    addRow();
                }
            } else if (endPartition()) {
                return false;
            }
        }
        return true;
    }

    /** Hashes each atom by itself, since replicas may split a large row differently. */
    private void addRow() {
        RowCursor row = scanner.getRow();
        long keyHash = row.computeKeyHash();
        for (atom.reset(row); atom.next(); ) {
            if (liveFilter.test(atom)) {
                hash += atom.hlcTime() <= maxHlcTime ? atom.computeHash(keyHash) : 0;
                rowCount += rowCount > 0 && keyHash == lastLiveKeyHash ? 0 : 1;
                lastLiveKeyHash = keyHash;
            }
        }
    }

    /** Returns whether the page is full. */
    private boolean endPartition() {
        PartitionKey key = scanner.getPartitionKey();
        if (rowCount > 0) {
            digests.add(new PartitionDigest(key, hash, rowCount));
        }
        hash = 0;
        rowCount = 0;
        pageBytes += DIGEST_OVERHEAD_BYTES + key.bytes().length;
        // The recheck of one token takes a single page.
        boolean isScanLong = scannedBytes >= MAX_SCANNED_BYTES && key.token() != lastToken;
        lastKey = pageBytes >= MAX_PAGE_BYTES || isScanLong ? key : null;
        return lastKey != null;
    }
}
