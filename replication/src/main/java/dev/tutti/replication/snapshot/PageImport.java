package dev.tutti.replication.snapshot;

import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.snapshot.SnapshotProtocol.ImportRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Writes one page of a snapshot at QUORUM, with its original timestamps and expiry times. Confined to the loop of its
 * {@link DataService}.
 */
final class PageImport {
    private static final int MAX_CONCURRENT_WRITES = 128;
    private static final int MAX_CONCURRENT_BYTES = 512 << 10;

    private final DataService data;
    private final int tableId;
    private final ByteReader partitions;
    private final Map<Integer, Integer> columnIdsBySourceId = new HashMap<>();

    /** @throws SnapshotException unless {@code target} has the snapshot's columns in the same order */
    PageImport(DataService data, ImportRequest request, TableMetadata target) {
        this.data = data;
        tableId = target.id();
        partitions = new ByteReader(request.partitions());
        columnIdsBySourceId.put(Atoms.ROW_MARKER_COLUMN, Atoms.ROW_MARKER_COLUMN);
        int previousId = Atoms.ROW_MARKER_COLUMN;
        for (ColumnMetadata source : request.table().columns()) {
            ColumnMetadata column = target.getColumn(source.name());
            // Atoms are sorted by column id, so the mapping has to preserve the order.
            if (column == null || column.id() <= previousId || !column.type().equals(source.type())) {
                throw new SnapshotException(
                        "column " + source.name() + " of table " + target.name() + " changed during the restore");
            }
            previousId = column.id();
            columnIdsBySourceId.put(source.id(), column.id());
        }
    }

    CompletableFuture<Void> importPage(EventLoop loop) {
        return Futures.repeatWhile(loop, this::writeNextBatch);
    }

    private CompletableFuture<Boolean> writeNextBatch() {
        var writes = new ArrayList<CompletableFuture<WriteAcknowledgement>>();
        int endPosition = partitions.position() + MAX_CONCURRENT_BYTES;
        while (partitions.hasRemaining()
                && writes.size() < MAX_CONCURRENT_WRITES
                && partitions.position() < endPosition) {
            Mutation mutation = convertMutation(Mutation.readFrom(partitions));
            if (mutation.rows().length > 0) {
                writes.add(RequestFuture.startRequest(
                        callback -> data.write(mutation, ConsistencyLevel.QUORUM, callback)));
            }
        }
        return Futures.collect(writes).thenApply(_ -> partitions.hasRemaining());
    }

    /** Omits the atoms of columns that were added while the snapshot was being taken. */
    private Mutation convertMutation(Mutation source) {
        var rows = new RowListWriter();
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(source.rows()); row.next(); ) {
            rows.beginRow(row);
            for (atom.reset(row); atom.next(); ) {
                Integer columnId = columnIdsBySourceId.get(atom.columnId());
                if (columnId != null) {
                    byte[] path = atom.hasPath()
                            ? Arrays.copyOfRange(atom.array(), atom.pathOffset(), atom.pathOffset() + atom.pathLength())
                            : null;
                    rows.writeCell(
                            columnId,
                            path,
                            atom.timestamp(),
                            atom.expirySeconds(),
                            atom.array(),
                            atom.valueOffset(),
                            atom.valueLength());
                }
            }
            rows.endRow();
        }
        return new Mutation(
                PartitionKey.of(tableId, source.key().bytes()), rows.output().toByteArray());
    }
}
