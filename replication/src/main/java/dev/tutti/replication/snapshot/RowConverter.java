package dev.tutti.replication.snapshot;

import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import org.agrona.collections.Int2IntHashMap;

/** Converts a snapshot's rows for the table that was created for them. Use it from one thread at a time. */
final class RowConverter {
    private static final int NO_COLUMN = -1;

    private final int tableId;
    private final Int2IntHashMap columnIdsBySourceId = new Int2IntHashMap(NO_COLUMN);
    private final AtomCursor atom = new AtomCursor();

    /** @param target was created with the columns of source, in their order */
    RowConverter(Table source, TableMetadata target) {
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
        for (atom.reset(row); atom.next(); ) {
            int columnId = columnIdsBySourceId.get(atom.columnId());
            if (columnId != NO_COLUMN) {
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
}
