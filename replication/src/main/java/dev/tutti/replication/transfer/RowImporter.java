package dev.tutti.replication.transfer;

import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowFragments;
import dev.tutti.core.runtime.Futures;
import dev.tutti.storage.Ingest;
import dev.tutti.storage.ShippedFile;
import dev.tutti.storage.WriteAdmission;
import dev.tutti.storage.WriteCallback;
import dev.tutti.storage.file.IncomingFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rows of one transfer, each partition atomically: small batches through the log, and large ones, or a
 * partition that spans batches, as files. Confined to the shard's event loop; one call may be outstanding at a time.
 */
final class RowImporter implements WriteCallback {
    private static final int MAX_WRITES_PER_SLICE = 64;
    private static final long OVERLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final TransferContext context;
    private final TransferScope scope;
    private final ImportGuard guard;
    private final boolean commitsAtOnce;
    private @Nullable Ingest ingest;

    /** The last partition in ingest. Written by the slice that appends it. */
    private @Nullable PartitionKey stagedKey;

    /** Written like stagedKey. */
    private boolean mayHaveInternalRows;

    /** Per range of scope, the HLC times that were staged. Written like stagedKey. */
    private final ImportedTimes[] stagedTimes;

    private long ingestBytes;
    private long receivedBytes;
    private long sourcePosition;
    private @Nullable Mutation refusedWrite;
    private @Nullable IOException writeFailure;

    RowImporter(TransferContext context, TransferScope scope, ImportGuard guard) {
        this(context, scope, guard, false);
    }

    /** @param commitsAtOnce whether nothing may become visible before {@link #finish}, as with shipped files */
    RowImporter(TransferContext context, TransferScope scope, ImportGuard guard, boolean commitsAtOnce) {
        this.commitsAtOnce = commitsAtOnce;
        this.context = context;
        this.scope = scope;
        this.guard = guard;
        stagedTimes = new ImportedTimes[scope.ranges().length];
        // The rows of a snapshot are not parsed, and its shipped files not even opened.
        Arrays.setAll(stagedTimes, _ -> new ImportedTimes(!commitsAtOnce && scope.purpose() != Purpose.BOOTSTRAP));
    }

    /**
     * @param batchPosition the source's durable log position after it read batch
     * @param endsInsidePartition whether the next batch may continue this one's last partition
     */
    CompletableFuture<Void> apply(RowBatch batch, long batchPosition, boolean endsInsidePartition) {
        if (batch.rowCount() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        sourcePosition = batchPosition;
        context.counters().receivedRowCount += batch.rowCount();
        receivedBytes += batch.sizeBytes();
        if (ingest == null && !commitsAtOnce && !endsInsidePartition && fitsLog(batch)) {
            return writeToLog(batch.decompress(), mayUseDiskReserve(receivedBytes));
        }
        checkDiskSpace();
        Ingest file = getIngest();
        ingestBytes += batch.sizeBytes();
        boolean isFull = !commitsAtOnce
                && !endsInsidePartition
                && ingestBytes >= context.settings().maxIngestBytes();
        return context.runBlocking(scope.purpose(), () -> appendPartitions(file, batch.decompress()))
                .thenCompose(_ -> isFull ? commitFile() : CompletableFuture.completedFuture(null));
    }

    /** Returns whether the disk has no space for batch, but the transfer may bring deletions that free some. */
    boolean isLimitedToDeletions(RowBatch batch) {
        return context.storageHealth().isDiskFull()
                && !commitsAtOnce
                && scope.purpose() != Purpose.BOOTSTRAP
                && !mayUseDiskReserve(receivedBytes + batch.sizeBytes());
    }

    /** Logs whole partitions, in the disk's reserve if necessary. */
    CompletableFuture<Void> logPartitions(List<Mutation> partitions, long batchPosition) {
        sourcePosition = batchPosition;
        return partitions.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : writeToLog(encodePartitions(partitions), true);
    }

    /** Stages rows for {@link #commitFile}, in the disk's reserve if necessary. */
    CompletableFuture<?> stageRows(Mutation rows, long batchPosition) {
        sourcePosition = batchPosition;
        Ingest file = getIngest();
        return context.runBlocking(scope.purpose(), () -> appendPartitions(file, encodePartitions(List.of(rows))));
    }

    /** Returns the last partition that is staged, or null. */
    @Nullable
    PartitionKey getStagedKey() {
        return ingest == null ? null : stagedKey;
    }

    void abortFile() {
        if (ingest != null) {
            ingest.abort();
            ingest = null;
        }
    }

    private static ByteReader encodePartitions(List<Mutation> partitions) {
        var output = new ByteWriter();
        partitions.forEach(partition -> partition.writeTo(output));
        return new ByteReader(output.array(), 0, output.length());
    }

    IncomingFile receiveFile(ShippedFile description) {
        mayHaveInternalRows = true;
        return getIngest().receiveFile(description);
    }

    /** Call this before each write to a shipped file. */
    void checkFileImport(long filePosition) {
        checkDiskSpace();
        sourcePosition = Math.max(sourcePosition, filePosition);
    }

    private Ingest getIngest() {
        if (ingest == null) {
            ingest = context.transferStore().beginIngest(scope.getRangeSet());
        }
        return ingest;
    }

    private void checkDiskSpace() {
        if (context.storageHealth().isDiskFull() && (commitsAtOnce || !mayUseDiskReserve(receivedBytes))) {
            throw new ReceiverFullException();
        }
    }

    /** Reads must not fail on a full disk, but the second half of its reserve is for deletions and their compaction. */
    private boolean mayUseDiskReserve(long transferBytes) {
        return context.storageHealth().admitsRepairedDeletions(true)
                && (scope.purpose() == Purpose.READ_REPAIR
                        || (scope.purpose().isUrgent()
                                && transferBytes <= context.settings().maxLoggedBytes()));
    }

    /** Completes once every applied row is durable and visible. */
    CompletableFuture<Void> finish() {
        return commitFile().thenCompose(_ -> awaitImports());
    }

    /** Like {@link #finish}, but the rows become visible in the commit that runs discard. */
    CompletableFuture<Void> finishAfter(DeferredDiscard discard) {
        var rangesByMaxHlcTime = new TreeMap<Long, BitSet>();
        for (int index = 0; index < scope.ranges().length; index++) {
            rangesByMaxHlcTime
                    .computeIfAbsent(discard.maxHlcTimes()[index], _ -> new BitSet())
                    .set(scope.ranges()[index]);
        }
        Function<Ingest, CompletableFuture<Void>> replace = file -> {
            discard.check().run();
            return file.commitReplacing(scope.tableIds(), rangesByMaxHlcTime);
        };
        CompletableFuture<Void> commit =
                ingest == null ? replace.apply(getIngest()) : ingest.prepare().thenCompose(_ -> commitFile(replace));
        return commit.thenCompose(_ -> awaitImports());
    }

    private CompletableFuture<Void> awaitImports() {
        return context.storage().awaitDurable().thenRun(() -> {
            countImport();
            if (writeFailure != null) {
                throw new TransferException("a received row did not become durable: " + writeFailure);
            }
        });
    }

    /** Drops what is staged. The future completes once no row of this transfer can still become visible. */
    CompletableFuture<Void> close() {
        abortFile();
        return context.storage().awaitDurable().thenRun(this::countImport);
    }

    private void countImport() {
        context.counters().internalImportCount += mayHaveInternalRows ? 1 : 0;
    }

    private void recordKey(PartitionKey key) {
        mayHaveInternalRows |= InternalTable.findKind(key.tableId()) != null;
    }

    @Override
    public void onDurable() {}

    @Override
    public void onFailure(IOException failure) {
        writeFailure = failure;
    }

    private boolean fitsLog(RowBatch batch) {
        return batch.sizeBytes() < context.settings().minIngestBytes()
                || (!scope.purpose().prefersFiles()
                        && receivedBytes <= context.settings().maxLoggedBytes());
    }

    CompletableFuture<Void> commitFile() {
        return commitFile(Ingest::commit);
    }

    private CompletableFuture<Void> commitFile(Function<Ingest, CompletableFuture<Void>> committer) {
        Ingest file = ingest;
        if (file == null) {
            return CompletableFuture.completedFuture(null);
        }
        guard.checkImport(sourcePosition);
        for (int index = 0; index < stagedTimes.length; index++) {
            guard.recordAtoms(index, stagedTimes[index]);
        }
        // A file bypasses the log, and must not become durable before what the guard has logged.
        return context.storage().awaitDurable().thenCompose(_ -> {
            CompletableFuture<Void> commit = committer.apply(file);
            ingest = null;
            ingestBytes = 0;
            return commit;
        });
    }

    private Ingest appendPartitions(Ingest file, ByteReader input) throws IOException {
        while (input.hasRemaining()) {
            PartitionKey key = PartitionKey.readFrom(input);
            stagedKey = key;
            recordKey(key);
            int rowsLength = input.readVarInt();
            int rowsOffset = input.skip(rowsLength);
            file.append(key, input.array(), rowsOffset, rowsLength);
            stagedTimes[scope.findRangeIndex(key, context.rangeCount())].addRows(input.array(), rowsOffset, rowsLength);
        }
        return file;
    }

    private CompletableFuture<Void> writeToLog(ByteReader input, boolean usesReserve) {
        long deadlineNanos = getNowNanos() + context.settings().timeout().toNanos();
        return Futures.repeatWhile(
                context.loop(),
                () -> context.runOnLoop(scope.purpose(), () -> writeSlice(input, usesReserve, deadlineNanos))
                        .thenCompose(isOverloaded -> isOverloaded
                                ? context.loop().delay(OVERLOAD_DELAY_NANOS).thenApply(_ -> true)
                                : CompletableFuture.completedFuture(input.hasRemaining())));
    }

    /** Returns whether storage refused a write, which is then retried until deadlineNanos. */
    private boolean writeSlice(ByteReader input, boolean usesReserve, long deadlineNanos) {
        guard.checkImport(sourcePosition);
        for (int count = 0; count < MAX_WRITES_PER_SLICE && (refusedWrite != null || input.hasRemaining()); count++) {
            Mutation mutation = refusedWrite != null ? refusedWrite : readMutation(input);
            recordKey(mutation.key());
            var times = new ImportedTimes(/* areAtomsParsed= */ true);
            times.addRows(mutation.rows(), 0, mutation.rows().length);
            guard.recordAtoms(scope.findRangeIndex(mutation.key(), context.rangeCount()), times);
            WriteAdmission admission = usesReserve
                    ? context.storage().writeUrgently(mutation, this)
                    : context.storage().write(mutation, this);
            if (admission == WriteAdmission.OVERLOADED && getNowNanos() - deadlineNanos < 0) {
                refusedWrite = mutation;
                return true;
            }
            if (admission != WriteAdmission.ACCEPTED) {
                throw new TransferException("storage refused a received row: " + admission);
            }
            refusedWrite = null;
        }
        return false;
    }

    private static Mutation readMutation(ByteReader input) {
        return new Mutation(PartitionKey.readFrom(input), RowFragments.join(input.readSizedBytes()));
    }

    private long getNowNanos() {
        return context.loop().getClock().getMonotonicNanos();
    }
}
