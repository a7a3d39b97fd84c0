package dev.tutti.replication.snapshot;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.replication.snapshot.SnapshotProtocol.ImportProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.PartImportRequest;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes some ranges of one table from one part of a snapshot to a {@link Destination}, up to the first partition boundary
 * at which that is full. It reads each batch off the loop while it writes the previous one. Confined to its loop.
 */
final class PartImport {
    interface Destination {
        /** Is called off the loop, with the size of the snapshot's rows and the time so far. */
        boolean isFull(long rowBytes, long elapsedNanos);

        /** Returns whether one row may come in several mutations. If not, such a row fails the import. */
        boolean mergesFragments();

        CompletableFuture<?> writeMutations(List<Mutation> mutations);
    }

    /** A wide partition, or a large row, is written as mutations of about this size. */
    private static final int MAX_MUTATION_BYTES = 64 << 10;

    /** One batch is being read, and the previous one is also in its messages to the replicas. */
    private static final int BATCH_COPY_COUNT = 3;

    /** Ends a request that reads no block for this long, because repair shares the memory that it has reserved. */
    private static final int READ_TIMEOUT_SECONDS = 30;

    private final EventLoop loop;
    private final PartOpener parts;
    private final RowConverter converter;
    private final PartitionScanner scanner;
    private final Destination destination;
    private final long nowSeconds;
    private final long startNanos;
    private final RowListWriter convertedRows = new RowListWriter();
    private List<Mutation> unwrittenBatch = List.of();
    private boolean isInPartition;
    private boolean isFinished;
    private boolean isRowCounted;
    private byte[] lastRowKey = Bytes.EMPTY;
    private byte @Nullable [] lastKey;
    private long rowCount;
    private long rowBytes;

    private PartImport(
            EventLoop loop,
            PartOpener parts,
            RowConverter converter,
            PartitionScanner scanner,
            Destination destination) {
        this.loop = loop;
        this.parts = parts;
        this.converter = converter;
        this.scanner = scanner;
        this.destination = destination;
        nowSeconds = TimeUnit.MICROSECONDS.toSeconds(loop.getClock().getWallMicros());
        startNanos = loop.getClock().getMonotonicNanos();
    }

    /** The timeout of any of the node's reads also ends the requests that wait for memory meanwhile. */
    static CompletableFuture<ImportProgress> run(
            EventLoop loop,
            PartOpener parts,
            RowConverter converter,
            PartImportRequest request,
            Destination destination) {
        int initialTimeoutCount = parts.getTimeoutCount();
        return parts.callWithPart(loop, request, reader -> {
            PartitionScanner scanner = reader.openScanner(createScan(request));
            return loop.getMemory()
                    .callReserved(
                            MemoryPool.TRANSFER_TARGET,
                            scanner.estimateMemoryBytes() + BATCH_COPY_COUNT * BulkWriter.MAX_BATCH_BYTES,
                            () -> parts.getTimeoutCount() == initialTimeoutCount
                                    ? new PartImport(loop, parts, converter, scanner, destination)
                                            .importBatches(request)
                                    : CompletableFuture.<ImportProgress>failedFuture(PartOpener.createTimeoutError()));
        });
    }

    static ScanRequest createScan(PartImportRequest request) {
        int tableId = request.target().table().id();
        byte[] afterKey = request.afterKey();
        return new ScanRequest(
                List.of(tableId),
                BitSet.valueOf(request.rangeBits()),
                ScanRequest.ALL_HLC_TIMES,
                afterKey == null ? null : PartitionKey.of(tableId, afterKey));
    }

    private CompletableFuture<ImportProgress> importBatches(PartImportRequest request) {
        return Futures.repeatWhile(loop, () -> writeAndReadBatch().thenApply(_ -> !isFinished))
                .thenCompose(_ -> destination.writeMutations(unwrittenBatch))
                .thenApply(_ -> new ImportProgress(rowCount, lastKey, request.rangeBits()));
    }

    /** Ends only after both the write and the read, even if one fails, because the caller then releases their files. */
    private CompletableFuture<Void> writeAndReadBatch() {
        CompletableFuture<?> write = unwrittenBatch.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : destination.writeMutations(unwrittenBatch);
        return write.thenAcceptBoth(readBatchWithTimeout(), (_, batch) -> unwrittenBatch = batch);
    }

    private CompletableFuture<List<Mutation>> readBatchWithTimeout() {
        return parts.applyTimeout(
                loop,
                loop.submitBlocking(WorkClass.BACKUP, this::readBatch),
                READ_TIMEOUT_SECONDS,
                scanner::getReadBytes);
    }

    private List<Mutation> readBatch() throws StorageException {
        var batch = new ArrayList<Mutation>();
        boolean isFull = destination.isFull(rowBytes, loop.getClock().getMonotonicNanos() - startNanos);
        long batchBytes = 0;
        for (int count = 0; !isFinished && !BulkWriter.isBatchFull(count, batchBytes); count++) {
            if (!isInPartition) {
                if (!scanner.nextPartition()) {
                    isFinished = true;
                    lastKey = null;
                    break;
                }
                isInPartition = scanner.nextRow();
                lastRowKey = Bytes.EMPTY;
            }
            batchBytes += readMutation(batch);
            lastKey = scanner.getPartitionKey().bytes();
            isFinished = isFull && !isInPartition;
        }
        rowBytes += batchBytes;
        return batch;
    }

    /** Adds the partition's next rows to batch, and returns the size of those rows. */
    private long readMutation(List<Mutation> batch) throws StorageException {
        ByteWriter output = convertedRows.output().clear();
        long readBytes = 0;
        for (; isInPartition && readBytes < MAX_MUTATION_BYTES; isInPartition = scanner.nextRow()) {
            RowCursor row = scanner.getRow();
            byte[] rowKey = row.copyKey();
            if (!Arrays.equals(rowKey, lastRowKey)) {
                lastRowKey = rowKey;
                isRowCounted = !row.isRegular();
            } else if (!destination.mergesFragments()) {
                throw new SnapshotException("a row of " + scanner.getPartitionKey() + " has several fragments");
            } else if (output.length() > 0) {
                // Each fragment of a row goes into a mutation of its own.
                break;
            }
            readBytes += row.rowLength();
            if (converter.convertRow(row, nowSeconds, convertedRows) && !isRowCounted) {
                isRowCounted = true;
                rowCount++;
            }
        }
        if (output.length() > 0) {
            batch.add(converter.createMutation(scanner.getPartitionKey(), output.toByteArray()));
        }
        return readBytes;
    }
}
