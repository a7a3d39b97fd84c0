package dev.tutti.replication.snapshot;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.ListedPartition;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.ListCommand;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.snapshot.SnapshotProtocol.ExportPage;
import dev.tutti.replication.snapshot.SnapshotProtocol.ExportRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Builds one page of a snapshot from QUORUM reads, so that it holds every acknowledged write whichever replicas lag or
 * move. Confined to the loop of its {@link DataService}.
 */
final class PageExport {
    /** A page ends with the read that reaches this size. */
    private static final int TARGET_PAGE_BYTES = 512 << 10;

    private static final int MAX_LISTED_ROW_COUNT = 16_384;
    private static final int MAX_CONCURRENT_READS = 16;

    private record PendingRead(ReadCommand command, CompletableFuture<ReadResult> result) {}

    private final EventLoop loop;
    private final DataService data;
    private final long nowSeconds;
    private final Queue<ListedPartition> unreadPartitions = new ArrayDeque<>();
    private final ArrayDeque<PendingRead> pendingReads = new ArrayDeque<>();
    private final ByteWriter partitions = new ByteWriter();
    private ExportRequest position;
    private boolean isListingComplete;
    private long rowCount;

    PageExport(EventLoop loop, DataService data, ExportRequest request) {
        this.loop = loop;
        this.data = data;
        position = request;
        nowSeconds = TimeUnit.MICROSECONDS.toSeconds(loop.getClock().getWallMicros());
    }

    CompletableFuture<ExportPage> exportPage() {
        byte[] keyBytes = position.partitionKey();
        PartitionKey lastKey = keyBytes == null ? null : PartitionKey.of(position.tableId(), keyBytes);
        byte[] boundary = position.rowBoundary();
        if (lastKey != null && boundary != null) {
            pendingReads.add(startRead(createCommand(lastKey).resumeAt(boundary, Integer.MAX_VALUE)));
        }
        long firstToken = lastKey == null ? position.firstToken() : lastKey.token();
        var listing = new ListCommand(
                position.tableId(),
                firstToken,
                position.lastToken(),
                lastKey,
                MAX_LISTED_ROW_COUNT,
                Integer.MAX_VALUE,
                nowSeconds);
        return RequestFuture.<PartitionPage>startRequest(
                        callback -> data.listPartitions(listing, ConsistencyLevel.QUORUM, callback))
                .thenCompose(page -> {
                    unreadPartitions.addAll(page.partitions());
                    isListingComplete = page.next() == null;
                    return Futures.repeatWhile(loop, this::appendNextRead);
                })
                .thenApply(_ -> new ExportPage(
                        partitions.toByteArray(), rowCount, isListingComplete && !hasUnreadRows() ? null : position));
    }

    private boolean hasUnreadRows() {
        return !pendingReads.isEmpty() || !unreadPartitions.isEmpty();
    }

    private CompletableFuture<Boolean> appendNextRead() {
        if (!hasUnreadRows() || partitions.length() >= TARGET_PAGE_BYTES) {
            return CompletableFuture.completedFuture(false);
        }
        while (pendingReads.size() < MAX_CONCURRENT_READS && !unreadPartitions.isEmpty()) {
            ListedPartition partition = unreadPartitions.remove();
            ReadCommand command = createCommand(partition.key());
            ReadResult result = partition.result();
            pendingReads.add(
                    result == null
                            ? startRead(command)
                            : new PendingRead(command, CompletableFuture.completedFuture(result)));
        }
        PendingRead read = pendingReads.remove();
        return read.result().thenApply(result -> {
            PartitionKey key = read.command().key();
            appendLiveAtoms(key, result.rows());
            byte[] boundary = result.boundary();
            position = new ExportRequest(
                    key.tableId(), position.firstToken(), position.lastToken(), key.bytes(), boundary);
            if (boundary != null) {
                pendingReads.addFirst(startRead(createCommand(key).resumeAt(boundary, Integer.MAX_VALUE)));
            }
            return true;
        });
    }

    private void appendLiveAtoms(PartitionKey key, byte[] rows) {
        var liveRows = new RowListWriter();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            if (liveRows.copyRow(row, atom -> atom.isLive(nowSeconds)) && row.isRegular()) {
                rowCount++;
            }
        }
        if (liveRows.output().length() > 0) {
            new Mutation(key, liveRows.output().toByteArray()).writeTo(partitions);
        }
    }

    private ReadCommand createCommand(PartitionKey key) {
        return new ReadCommand(key, List.of(RowSlice.ALL), false, Integer.MAX_VALUE, nowSeconds);
    }

    private PendingRead startRead(ReadCommand command) {
        return new PendingRead(
                command, RequestFuture.startRequest(callback -> data.read(command, ConsistencyLevel.QUORUM, callback)));
    }
}
