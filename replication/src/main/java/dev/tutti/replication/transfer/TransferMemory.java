package dev.tutti.replication.transfer;

import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.TransferStore;
import java.util.concurrent.CompletableFuture;

/** The memory of one end of a transfer. Confined to the shard's event loop. */
public final class TransferMemory {
    /** The limits on the number of scans bound those that need no more than this. */
    private static final long MAX_UNRESERVED_BYTES = 512 << 10;

    private final TransferContext context;
    private final Reservation reservation;

    /** @param pool for a transfer that may be long; a read repair must not wait behind one */
    TransferMemory(TransferContext context, Purpose purpose, MemoryPool pool) {
        this.context = context;
        reservation = context.loop()
                .getMemory()
                .createReservation(purpose == Purpose.READ_REPAIR ? MemoryPool.SCRATCH : pool);
    }

    /**
     * Reserves a scan of scope and furtherBytes. Open the scanner only afterwards, since it retains memtables. The wait
     * fails before the other end would give up, since memory granted later would be held for nobody.
     */
    CompletableFuture<Void> reserveScan(TransferScope scope, long furtherBytes) {
        return reserveBytes(computeScanReservation(context.transferStore(), scope.toScanRequest(), furtherBytes));
    }

    /** Like {@link #reserveScan}, for memory whose size is known. */
    CompletableFuture<Void> reserveBytes(long usedBytes) {
        long byteCount = computeReservation(usedBytes);
        return context.loop()
                .reserveWithin(
                        reservation, byteCount, context.settings().timeout().toNanos() / 2)
                .thenAccept(isReserved -> {
                    if (!isReserved) {
                        throw new TransferException("other transfers leave no memory for " + byteCount + " bytes");
                    }
                });
    }

    /** Returns what a scan that holds furtherBytes of its own must reserve, which is 0 unless its rows are large. */
    public static long computeScanReservation(TransferStore storage, ScanRequest request, long furtherBytes) {
        try (PartitionScanner probe = storage.openScanner(request)) {
            return computeReservation(probe.estimateMemoryBytes() + furtherBytes);
        }
    }

    private static long computeReservation(long byteCount) {
        return byteCount > MAX_UNRESERVED_BYTES ? byteCount : 0;
    }

    void release() {
        reservation.release();
    }
}
