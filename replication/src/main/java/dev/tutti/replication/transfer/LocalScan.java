package dev.tutti.replication.transfer;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.Futures;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads local rows in slices and sends them nowhere, so that storage checks their blocks. */
public final class LocalScan {
    private final PartitionScanner scanner;
    private final int sliceBytes;
    private final Consumer<PartitionKey> partitionListener;
    private boolean isInPartition;

    private LocalScan(PartitionScanner scanner, int sliceBytes, Consumer<PartitionKey> partitionListener) {
        this.partitionListener = partitionListener;
        this.scanner = scanner;
        this.sliceBytes = sliceBytes;
        scanner.includeSkippedRows();
    }

    /** Fails with {@link StorageException} at a damaged block, which storage also reports. Call it on the shard's loop. */
    public static CompletableFuture<Void> readRanges(
            TransferContext context, List<Integer> tableIds, BitSet ranges, Purpose purpose) {
        return readRanges(context, tableIds, ranges, () -> purpose);
    }

    /** @param purpose is asked before each slice */
    public static CompletableFuture<Void> readRanges(
            TransferContext context, List<Integer> tableIds, BitSet ranges, Supplier<Purpose> purpose) {
        var request = new ScanRequest(tableIds, ranges, ScanRequest.ALL_HLC_TIMES, null);
        return readRows(context, request, purpose, _ -> {})
                .thenCompose(_ -> context.transferStore().repairFooters(request));
    }

    /** @param partitionListener is told of each partition that has been read to its end, off the loop */
    public static CompletableFuture<Void> readRows(
            TransferContext context,
            ScanRequest request,
            Supplier<Purpose> purpose,
            Consumer<PartitionKey> partitionListener) {
        return context.loop()
                .getMemory()
                .callReserved(
                        MemoryPool.BACKGROUND,
                        TransferMemory.computeScanReservation(context.transferStore(), request, 0),
                        () -> {
                            var scan = new LocalScan(
                                    context.transferStore().openScanner(request),
                                    context.settings().pageBytes(),
                                    partitionListener);
                            return Futures.repeatWhile(
                                            context.loop(), () -> context.runBlocking(purpose.get(), scan::readSlice))

                                    // Runs after the task in which storage reports the damage, so that the caller finds
                                    // it.
                                    .whenCompleteAsync((_, _) -> scan.scanner.close(), context.loop());
                        });
    }

    /** Returns whether rows may remain. */
    private boolean readSlice() throws StorageException {
        for (int readBytes = 0; readBytes < sliceBytes; ) {
            if (!isInPartition && !scanner.nextPartition()) {
                return false;
            }
            isInPartition = scanner.nextRow();
            if (!isInPartition) {
                partitionListener.accept(scanner.getPartitionKey());
            }
            readBytes += isInPartition ? scanner.getRow().rowLength() : 1;
        }
        return true;
    }
}
