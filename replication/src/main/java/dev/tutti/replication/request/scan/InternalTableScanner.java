package dev.tutti.replication.request.scan;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.transfer.TransferMemory;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds the unfinished state in a shard's {@link InternalTable}s that did not arrive as a live write. It scans after the
 * start, after a new epoch, and after a transfer that may have brought such state: the replica that got the live write
 * may lose its disk once repair has copied it. Confined to the shard's event loop.
 */
public final class InternalTableScanner {
    private static final int PARTITIONS_PER_SLICE = 4096;
    private static final long MIN_SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Bounds the share of the time that is spent on scans while transfers continue. */
    private static final int MIN_PAUSE_PER_SCAN_TIME = 10;

    private static final long MAX_SCAN_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Finishes the state of one kind of table. */
    public interface Listener {
        /** Returns whether the current atom, which nothing shadows, is unfinished state. Runs off the loop. */
        boolean isOpen(AtomCursor atom);

        /** @param timestamp the highest of the partition's open atoms */
        void recordOpenPartition(PartitionKey key, long timestamp);

        /** Returns whether the listener has dropped partitions for lack of memory. */
        default boolean needsScan() {
            return false;
        }

        /** Returns whether the listener also has room for those partitions, so that a pause would leave it idle. */
        default boolean needsScanWithoutPause() {
            return false;
        }

        default void beginScan() {}

        /** Is not called for a scan that has failed. */
        default void completeScan() {}
    }

    private final ShardContext shard;
    private final Map<InternalTable, Listener> listenersByKind;
    private boolean isScanning;
    private boolean hasLastScanFailed;
    private long scannedEpoch = -1;
    private long scannedImportCount;
    private long scannedWatermark;
    private long nextScanNanos;

    public InternalTableScanner(ShardContext shard, Map<InternalTable, Listener> listenersByKind) {
        this.shard = shard;
        this.listenersByKind = listenersByKind;
        nextScanNanos = shard.getMonotonicNanos();
    }

    public void start(long checkIntervalNanos) {
        shard.loop().scheduleRepeatedly(checkIntervalNanos, () -> {
            if (!isScanning
                    && (scannedEpoch != shard.metadata().get().getEpoch()
                            || scannedImportCount != getImportCount()
                            || listenersByKind.values().stream().anyMatch(Listener::needsScan))
                    && hasPauseEnded()) {
                scanTables();
            }
        });
    }

    private boolean hasPauseEnded() {
        return shard.getMonotonicNanos() - nextScanNanos >= 0
                || (!hasLastScanFailed && listenersByKind.values().stream().anyMatch(Listener::needsScanWithoutPause));
    }

    /**
     * Returns an HLC time such that the listeners have been given every open atom up to it that any replica has admitted, in
     * the ranges of which this shard is a current replica.
     */
    public long getCoveredHlcTime() {
        if (scannedEpoch != shard.metadata().get().getEpoch()) {
            return Convergence.NO_WATERMARK;
        }
        return scannedImportCount == getImportCount() ? findMinWatermark() : scannedWatermark;
    }

    /** Returns {@link Long#MAX_VALUE} if this shard is no current replica. */
    private long findMinWatermark() {
        return shard.metadata().get().getKeyspaces().stream()
                .flatMapToLong(keyspace -> shard.eligibility()
                        .streamCurrentRanges(keyspace)
                        .mapToLong(range -> shard.convergence().getRangeWatermark(keyspace.id(), range)))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private long getImportCount() {
        return shard.convergence().getTransferSource().getContext().counters().getInternalImportCount();
    }

    /** A scan that fails, as on a damaged block, is repeated. */
    private void scanTables() {
        ClusterMetadata metadata = shard.metadata().get();
        List<Integer> tableIds = metadata.getStoredTables().stream()
                .map(TableMetadata::id)
                .filter(tableId -> InternalTable.findKind(tableId) != null)
                .toList();
        if (tableIds.isEmpty()) {
            return;
        }
        var ranges = new BitSet();
        ranges.set(0, metadata.getRangeCount());
        var request = new ScanRequest(tableIds, ranges, ScanRequest.ALL_HLC_TIMES, null);
        isScanning = true;
        listenersByKind.values().forEach(Listener::beginScan);
        long importCount = getImportCount();
        long watermark = findMinWatermark();
        long startNanos = shard.getMonotonicNanos();
        long byteCount = TransferMemory.computeScanReservation(shard.transferStore(), request, 0);
        var _ = shard.loop()
                .getMemory()
                .callReserved(MemoryPool.BACKGROUND, byteCount, () -> scanSlices(request))
                .whenComplete((_, failure) -> {
                    isScanning = false;
                    hasLastScanFailed = failure != null;
                    if (failure == null) {
                        scannedEpoch = metadata.getEpoch();
                        scannedImportCount = importCount;
                        scannedWatermark = watermark;
                        listenersByKind.values().forEach(Listener::completeScan);
                    }
                    long nowNanos = shard.getMonotonicNanos();
                    nextScanNanos = nowNanos
                            + Math.clamp(
                                    MIN_PAUSE_PER_SCAN_TIME * (nowNanos - startNanos),
                                    MIN_SCAN_INTERVAL_NANOS,
                                    MAX_SCAN_INTERVAL_NANOS);
                });
    }

    private CompletableFuture<Void> scanSlices(ScanRequest request) {
        PartitionScanner scanner = shard.transferStore().openScanner(request);
        return Futures.repeatWhile(shard.loop(), () -> {
                    var timestampsByKey = new TreeMap<PartitionKey, Long>();
                    return shard.scheduler()
                            .runBlocking(JobKind.AUDIT, () -> readSlice(scanner, timestampsByKey))
                            .thenApply(hasMore -> {
                                timestampsByKey.forEach(
                                        (key, timestamp) -> getListener(key).recordOpenPartition(key, timestamp));
                                return hasMore;
                            });
                })
                .whenComplete((_, _) -> scanner.close());
    }

    /** Returns whether partitions may remain. */
    private boolean readSlice(PartitionScanner scanner, Map<PartitionKey, Long> timestampsByKey)
            throws StorageException {
        var atom = new AtomCursor();
        for (int count = 0; count < PARTITIONS_PER_SLICE; count++) {
            if (!scanner.nextPartition()) {
                return false;
            }
            Listener listener = getListener(scanner.getPartitionKey());
            while (scanner.nextRow()) {
                for (atom.reset(scanner.getRow()); atom.next(); ) {
                    if (listener.isOpen(atom)) {
                        timestampsByKey.merge(scanner.getPartitionKey(), atom.timestamp(), Math::max);
                    }
                }
            }
        }
        return true;
    }

    private Listener getListener(PartitionKey key) {
        return Objects.requireNonNull(listenersByKind.get(InternalTable.findKind(key.tableId())));
    }
}
