package dev.tutti.replication.snapshot;

import dev.tutti.cluster.ClusterService;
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
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Writes a snapshot's rows to the table that was created for them.
 * The conversions may run on any thread; writes are confined to the loop of the {@link DataService}.
 */
final class RowRestorer {
    private final EventLoop loop;
    private final BulkWriter writer;
    private final int tableId;
    private final Map<Integer, Integer> columnIdsBySourceId = new HashMap<>();

    /** @param target was created with the columns of source, in their order */
    RowRestorer(EventLoop loop, DataService data, ClusterService cluster, Table source, TableMetadata target) {
        this.loop = loop;
        writer = new BulkWriter(loop, data, cluster);
        tableId = target.id();
        columnIdsBySourceId.put(Atoms.ROW_TOMBSTONE_COLUMN, Atoms.ROW_TOMBSTONE_COLUMN);
        columnIdsBySourceId.put(Atoms.ROW_MARKER_COLUMN, Atoms.ROW_MARKER_COLUMN);
        // By position and not by name, because a column that is dropped and added again must not get the old values.
        for (int index = 0; index < source.columns().size(); index++) {
            int columnId = ColumnMetadata.FIRST_ID + index;
            if (!target.droppedColumnIds().contains(columnId)) {
                columnIdsBySourceId.put(source.columns().get(index).id(), columnId);
            }
        }
    }

    /**
     * Appends the current row's atoms of the snapshot's columns to target, and returns whether any is live at nowSeconds.
     * Tombstones and expired cells are kept, because they delete older writes that have yet to arrive.
     */
    boolean convertRow(RowCursor row, long nowSeconds, RowListWriter target) {
        boolean isLive = false;
        target.beginRow(row);
        for (AtomCursor atom = new AtomCursor().reset(row); atom.next(); ) {
            Integer columnId = columnIdsBySourceId.get(atom.columnId());
            if (columnId != null) {
                BulkWriter.writeAtom(atom, columnId, target);
                isLive |= atom.isLive(nowSeconds);
            }
        }
        target.endRow();
        return isLive;
    }

    Mutation createMutation(PartitionKey sourceKey, byte[] convertedRows) {
        return new Mutation(new PartitionKey(tableId, sourceKey.token(), sourceKey.bytes()), convertedRows);
    }

    /** Writes a page of a snapshot of format version 1. */
    CompletableFuture<Void> writePage(byte[] partitions) {
        var input = new ByteReader(partitions);
        long nowSeconds = TimeUnit.MICROSECONDS.toSeconds(loop.getClock().getWallMicros());
        return Futures.repeatWhile(loop, () -> {
            var batch = new ArrayList<Mutation>();
            for (int start = input.position();
                    input.hasRemaining() && !BulkWriter.isBatchFull(batch.size(), input.position() - start); ) {
                Mutation source = Mutation.readFrom(input);
                var rows = new RowListWriter();
                for (RowCursor row = new RowCursor().reset(source.rows()); row.next(); ) {
                    convertRow(row, nowSeconds, rows);
                }
                if (rows.output().length() > 0) {
                    batch.add(createMutation(source.key(), rows.output().toByteArray()));
                }
            }
            return writeBatch(batch).thenApply(_ -> input.hasRemaining());
        });
    }

    CompletableFuture<List<WriteAcknowledgement>> writeBatch(List<Mutation> batch) {
        return Futures.collect(batch.stream().map(writer::write).toList());
    }
}
