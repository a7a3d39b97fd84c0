package dev.tutti.replication.request.transaction;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.forward.StatementForwarder;
import dev.tutti.replication.transfer.TransferMemory;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finishes the ballots that their proposers have left open, so that a decided update reaches ordinary reads, and the
 * ballot row can be purged. The acceptor knows those that it has voted on. A scan finds those from before its start, and
 * those that a move has brought. Confined to the shard's event loop.
 */
final class BallotSettler {
    private static final int MAX_IN_FLIGHT_COUNT = 256;
    private static final int PARTITIONS_PER_SLICE = 4096;
    private static final long MIN_SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ShardContext shard;
    private final PartitionAcceptor acceptor;
    private final StatementForwarder forwarder;
    private final long timeoutNanos;
    private int inFlightCount;
    private boolean hasBacklog;
    private boolean isScanning;
    private long scannedEpoch = -1;
    private long nextScanNanos;

    BallotSettler(ShardContext shard, PartitionAcceptor acceptor, StatementForwarder forwarder, long timeoutNanos) {
        this.shard = shard;
        this.acceptor = acceptor;
        this.forwarder = forwarder;
        this.timeoutNanos = timeoutNanos;
        nextScanNanos = shard.getMonotonicNanos();
    }

    void start() {
        shard.loop().scheduleRepeatedly(timeoutNanos / 2, () -> {
            settleOpenBallots();
            if (!isScanning
                    && scannedEpoch != shard.metadata().get().getEpoch()
                    && shard.getMonotonicNanos() - nextScanNanos >= 0) {
                scanBallots();
            }
        });
    }

    private void settleOpenBallots() {
        int maxCount = MAX_IN_FLIGHT_COUNT - inFlightCount;
        Map<PartitionKey, Long> ballots = acceptor.listOpenBallots(shard.getMonotonicNanos() - timeoutNanos, maxCount);
        hasBacklog = ballots.size() == maxCount;
        ballots.forEach(this::settle);
    }

    /** The request joins the partition's queue, so it preempts no round. */
    private void settle(PartitionKey key, long ballot) {
        ClusterMetadata metadata = shard.metadata().get();
        TableMetadata table = metadata.getTable(key.tableId());
        if (table == null
                || !metadata.getReplicaSet(table.keyspaceId(), Tokens.getRange(key.token(), metadata.getRangeCount()))
                        .isMember(shard.cluster().getLocalNodeId())) {
            acceptor.closeBallots(key, ballot);
            return;
        }
        acceptor.recordOpenBallot(key, ballot);
        inFlightCount++;
        var statement =
                new ForwardedStatement(ForwardedStatement.Kind.SERIAL_READ, key, metadata.getEpoch(), Bytes.EMPTY);
        forwarder.forward(statement, 0, new RequestCallback<>() {
            @Override
            public void onSuccess(byte[] response) {
                acceptor.closeBallots(key, ballot);
                if (--inFlightCount == 0 && hasBacklog) {
                    shard.loop().executeBackground("settle ballots", BallotSettler.this::settleOpenBallots);
                }
            }

            @Override
            public void onFailure(RequestFailure failure) {
                inFlightCount--;
            }
        });
    }

    /** A scan that fails, as on a damaged block, is repeated. */
    private void scanBallots() {
        ClusterMetadata metadata = shard.metadata().get();
        List<Integer> tableIds = metadata.getStoredTables().stream()
                .map(TableMetadata::id)
                .filter(tableId -> InternalTable.findKind(tableId) == InternalTable.BALLOTS)
                .toList();
        if (tableIds.isEmpty()) {
            return;
        }
        var ranges = new BitSet();
        ranges.set(0, metadata.getRangeCount());
        var request = new ScanRequest(tableIds, ranges, ScanRequest.ALL_HLC_TIMES, null);
        isScanning = true;
        long byteCount = TransferMemory.computeScanReservation(shard.transferStore(), request, 0);
        var _ = shard.loop()
                .getMemory()
                .callReserved(MemoryPool.BACKGROUND, byteCount, () -> scanSlices(request))
                .whenComplete((_, failure) -> {
                    isScanning = false;
                    scannedEpoch = failure == null ? metadata.getEpoch() : scannedEpoch;
                    nextScanNanos = shard.getMonotonicNanos() + MIN_SCAN_INTERVAL_NANOS;
                });
    }

    private CompletableFuture<Void> scanSlices(ScanRequest request) {
        PartitionScanner scanner = shard.transferStore().openScanner(request);
        return Futures.repeatWhile(shard.loop(), () -> {
                    var openBallots = new TreeMap<PartitionKey, Long>();
                    return shard.scheduler()
                            .runBlocking(JobKind.AUDIT, () -> readSlice(scanner, openBallots))
                            .thenApply(hasMore -> {
                                openBallots.forEach(acceptor::recordOpenBallot);
                                return hasMore;
                            });
                })
                .whenComplete((_, _) -> scanner.close());
    }

    /** Returns whether partitions may remain. The scanner returns no cell that a marker covers. */
    private static boolean readSlice(PartitionScanner scanner, Map<PartitionKey, Long> openBallots)
            throws StorageException {
        var atom = new AtomCursor();
        for (int count = 0; count < PARTITIONS_PER_SLICE; count++) {
            if (!scanner.nextPartition()) {
                return false;
            }
            while (scanner.nextRow()) {
                for (atom.reset(scanner.getRow()); atom.next(); ) {
                    if (atom.columnId() >= Atoms.FIRST_USER_COLUMN) {
                        openBallots.merge(BallotRow.toBaseKey(scanner.getPartitionKey()), atom.timestamp(), Math::max);
                    }
                }
            }
        }
        return true;
    }
}
