package dev.tutti.replication.snapshot;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.replication.snapshot.SnapshotProtocol.ImportProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.PartImportRequest;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.snapshot.SavedViewReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Restores some ranges of one table from one part of a snapshot, up to the first partition boundary after {@link
 * SnapshotProtocol#STEP_NANOS}. It reads a batch off the loop and then writes it, in turns. Confined to its loop.
 */
final class PartImport {
    /** A wide partition, or a large row, is written as mutations of about this size. */
    private static final int MAX_MUTATION_BYTES = 64 << 10;

    /** A batch is also in its messages to the replicas. */
    private static final int BATCH_COPY_COUNT = 2;

    /** Ends a request that reads no block for this long, because repair shares the memory that it has reserved. */
    private static final int READ_TIMEOUT_SECONDS = 30;

    /** A part can have thousands of files. */
    private static final int OPEN_TIMEOUT_SECONDS = 300;

    private final EventLoop loop;
    private final RowRestorer restorer;
    private final PartitionScanner scanner;
    private final AtomicInteger timeoutCount;
    private final long nowSeconds;
    private final long startNanos;
    private final RowListWriter convertedRows = new RowListWriter();
    private boolean isInPartition;
    private boolean isFinished;
    private boolean isRowCounted;
    private byte[] lastRowKey = Bytes.EMPTY;
    private byte @Nullable [] lastKey;
    private long rowCount;

    private PartImport(EventLoop loop, RowRestorer restorer, PartitionScanner scanner, AtomicInteger timeoutCount) {
        this.timeoutCount = timeoutCount;
        this.loop = loop;
        this.restorer = restorer;
        this.scanner = scanner;
        nowSeconds = TimeUnit.MICROSECONDS.toSeconds(loop.getClock().getWallMicros());
        startNanos = loop.getClock().getMonotonicNanos();
    }

    /** @param timeoutCount of the node's reads. One timeout also ends the requests that wait for memory meanwhile */
    static CompletableFuture<ImportProgress> run(
            EventLoop loop,
            FileSystem fileSystem,
            RowRestorer restorer,
            PartImportRequest request,
            AtomicInteger timeoutCount) {
        int initialTimeoutCount = timeoutCount.get();
        var opening = loop.submitBlocking(WorkClass.BACKUP, () -> openPart(fileSystem, request));
        CompletableFuture<ImportProgress> progress = applyTimeout(
                        loop, opening, OPEN_TIMEOUT_SECONDS, () -> 0, timeoutCount)
                .thenCompose(reader -> {
                    int tableId = request.target().table().id();
                    byte[] afterKey = request.afterKey();
                    PartitionScanner scanner = reader.openScanner(new ScanRequest(
                            List.of(tableId),
                            BitSet.valueOf(request.rangeBits()),
                            ScanRequest.ALL_HLC_TIMES,
                            afterKey == null ? null : PartitionKey.of(tableId, afterKey)));
                    return loop.getMemory()
                            .callReserved(
                                    MemoryPool.TRANSFER_TARGET,
                                    scanner.estimateMemoryBytes() + BATCH_COPY_COUNT * BulkWriter.MAX_BATCH_BYTES,
                                    () -> timeoutCount.get() == initialTimeoutCount
                                            ? new PartImport(loop, restorer, scanner, timeoutCount).importBatches()
                                            : CompletableFuture.<ImportProgress>failedFuture(createTimeoutError()));
                });
        // The result does not wait for the close, which blocks if the mount hangs.
        return progress.whenComplete((_, _) -> {
            var _ = opening.thenCompose(reader -> loop.submitBlocking(WorkClass.BACKUP, () -> {
                reader.close();
                return reader;
            }));
        });
    }

    private static SavedViewReader openPart(FileSystem fileSystem, PartImportRequest request) throws IOException {
        BucketLocation bucket = request.bucket();
        var directory = bucket == null ? new SnapshotDirectory(Path.of(request.directory())) : bucket.getDirectory();
        Path partFile = directory.getPart(request.partName());
        if (bucket == null && !fileSystem.exists(partFile)) {
            throw directory.createNotMountedError(partFile);
        }
        return new SavedViewReader(
                fileSystem, directory.getFileDirectory(), directory.readPart(fileSystem, request.partName()));
    }

    private CompletableFuture<ImportProgress> importBatches() {
        return Futures.repeatWhile(
                        loop,
                        () -> readBatchWithTimeout()
                                .thenCompose(restorer::writeBatch)
                                .thenApply(_ -> !isFinished))
                .thenApply(_ -> new ImportProgress(rowCount, lastKey));
    }

    private CompletableFuture<List<Mutation>> readBatchWithTimeout() {
        return applyTimeout(
                loop,
                loop.submitBlocking(WorkClass.BACKUP, this::readBatch),
                READ_TIMEOUT_SECONDS,
                scanner::getReadBytes,
                timeoutCount);
    }

    private static <T> CompletableFuture<T> applyTimeout(
            EventLoop loop,
            CompletableFuture<T> read,
            int timeoutSeconds,
            LongSupplier readBytes,
            AtomicInteger timeoutCount) {
        return ProgressTimeout.applyTo(read, loop, TimeUnit.SECONDS.toNanos(timeoutSeconds), readBytes, () -> {
            timeoutCount.incrementAndGet();
            return createTimeoutError();
        });
    }

    private static SnapshotException createTimeoutError() {
        return new SnapshotException(
                "a read of a snapshot's files has timed out; check this node's mount or its connection to the bucket");
    }

    private List<Mutation> readBatch() throws StorageException {
        var batch = new ArrayList<Mutation>();
        boolean isOverdue = loop.getClock().getMonotonicNanos() - startNanos >= SnapshotProtocol.STEP_NANOS;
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
            isFinished = isOverdue && !isInPartition;
        }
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
            } else if (output.length() > 0) {
                // Each fragment of a row goes into a mutation of its own.
                break;
            }
            readBytes += row.rowLength();
            if (restorer.convertRow(row, nowSeconds, convertedRows) && !isRowCounted) {
                isRowCounted = true;
                rowCount++;
            }
        }
        if (output.length() > 0) {
            batch.add(restorer.createMutation(scanner.getPartitionKey(), output.toByteArray()));
        }
        return readBytes;
    }
}
