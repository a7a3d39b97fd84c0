package dev.tutti.replication.transfer;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.WriteAdmission;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rest of a transfer once the disk is full: the partitions that delete something, since only they can free
 * space. A partition is applied whole or not at all, or a part of a write would be visible. Confined to the shard's event
 * loop; one call may be outstanding at a time.
 */
final class DeletionImporter {
    private final TransferContext context;
    private final RowImporter importer;
    private boolean isStarted;
    private long refusedPartitionCount;

    /** The partition that the next batch may continue. It is staged until all of its content is known. */
    private @Nullable PartitionContent openPartition;

    DeletionImporter(TransferContext context, RowImporter importer) {
        this.context = context;
        this.importer = importer;
    }

    /** Returns whether all further batches of the transfer, empty ones too, must be passed to {@link #apply}. */
    boolean isStarted() {
        return isStarted;
    }

    boolean hasRefusedRows() {
        return refusedPartitionCount > 0;
    }

    /** Fails an incomplete transfer, so that it advances no watermark. */
    void checkNoRowRefused() {
        if (hasRefusedRows()) {
            throw new TransferException(
                    "storage refused " + refusedPartitionCount + " received partitions: " + WriteAdmission.DISK_FULL);
        }
    }

    /** See {@link RowImporter#apply}. */
    CompletableFuture<Void> apply(RowBatch batch, long batchPosition, boolean endsInsidePartition) {
        if (!isStarted) {
            isStarted = true;
            takeStagedRows();
        }
        context.counters().receivedRowCount += batch.rowCount();
        var partitions = new ArrayList<Mutation>();
        for (ByteReader input = batch.decompress(); input.hasRemaining(); ) {
            partitions.add(Mutation.readFrom(input));
        }
        Mutation head = openPartition != null
                        && !partitions.isEmpty()
                        && partitions.getFirst().key().equals(openPartition.key)
                ? partitions.removeFirst()
                : null;
        if (endsInsidePartition && partitions.isEmpty()) {
            return stageRows(head, batchPosition);
        }
        Mutation tail = endsInsidePartition ? partitions.removeLast() : null;
        return stageRows(head, batchPosition)
                .thenCompose(_ -> closePartition())
                .thenCompose(_ -> logAdmittedPartitions(partitions, batchPosition))
                .thenCompose(_ -> stageRows(tail, batchPosition));
    }

    /** The rows that were staged before the disk became full may include deletions, and already have their space. */
    private void takeStagedRows() {
        PartitionKey stagedKey = importer.getStagedKey();
        if (stagedKey != null) {
            openPartition = new PartitionContent(stagedKey);
            openPartition.deletesRows = true;
        }
    }

    private CompletableFuture<Void> logAdmittedPartitions(List<Mutation> partitions, long batchPosition) {
        List<Mutation> admitted = partitions.stream()
                .filter(partition ->
                        new PartitionContent(partition.key()).addRows(partition).isAdmitted())
                .toList();
        refusedPartitionCount += partitions.size() - admitted.size();
        return importer.logPartitions(admitted, batchPosition);
    }

    private CompletableFuture<Void> stageRows(@Nullable Mutation rows, long batchPosition) {
        if (rows == null) {
            return CompletableFuture.completedFuture(null);
        }
        if (openPartition == null) {
            openPartition = new PartitionContent(rows.key());
        }
        openPartition.isRefused |= !openPartition.addRows(rows).hasSpace();
        if (openPartition.isRefused) {
            importer.abortFile();
            return CompletableFuture.completedFuture(null);
        }
        return importer.stageRows(rows, batchPosition).thenRun(() -> {});
    }

    private CompletableFuture<Void> closePartition() {
        if (openPartition != null && !openPartition.isAdmitted()) {
            refusedPartitionCount++;
            importer.abortFile();
        }
        openPartition = null;
        return importer.commitFile();
    }

    /** The kinds of atoms that were received of one partition. */
    private final class PartitionContent {
        private final PartitionKey key;
        private boolean deletesRows;
        private boolean hasData;
        private boolean isRefused;

        PartitionContent(PartitionKey key) {
            this.key = key;
        }

        PartitionContent addRows(Mutation rows) {
            long nowSeconds =
                    TimeUnit.MICROSECONDS.toSeconds(context.loop().getClock().getWallMicros());
            var atom = new AtomCursor();
            for (RowCursor row = new RowCursor().reset(rows.rows()); row.next(); ) {
                for (atom.reset(row); atom.next(); ) {
                    deletesRows |= atom.columnId() == Atoms.ROW_TOMBSTONE_COLUMN;
                    hasData |= atom.isLive(nowSeconds) || atom.valueLength() > 0;
                }
            }
            return this;
        }

        boolean hasSpace() {
            return !context.storageHealth().isDiskFull()
                    || context.storageHealth().admitsRepairedDeletions(hasData);
        }

        /** Tombstones of cells do not justify data, since an insert of a null or a collection writes them. */
        boolean isAdmitted() {
            return !isRefused
                    && hasSpace()
                    && (deletesRows || !hasData || !context.storageHealth().isDiskFull());
        }
    }
}
