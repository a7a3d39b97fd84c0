package dev.tutti.cql.write;

import dev.tutti.cluster.metadata.RestoreState;
import dev.tutti.cluster.metadata.TableMetadata.ColumnDrop;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.RowCursor;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Refuses a write to a column that is timestamped at or before the drop of an earlier column of its name. Such a write
 * may be meant for either column, so it can be neither stored nor discarded. The later column has a new id, so every one
 * of its atoms passes here and reads need no filter. Immutable.
 */
final class ColumnDropFilter {
    private record Drop(Column column, ColumnDrop times) {}

    private final Map<Integer, Drop> dropsByColumnId;
    private final long latestDropMicros;

    ColumnDropFilter(Table table, List<CellOperation> operations) {
        RestoreState restoreState = table.getMetadata().getRestoreState();
        dropsByColumnId = operations.stream()
                .map(CellOperation::column)
                .distinct()
                .flatMap(column -> table
                        .getMetadata()
                        .findDrop(column.name())
                        .or(() -> restoreState.findDrop(column.name()))
                        .map(times -> new Drop(column, times))
                        .stream())
                .collect(Collectors.toMap(drop -> drop.column().id(), drop -> drop));
        latestDropMicros = dropsByColumnId.values().stream()
                .mapToLong(drop -> drop.times().wallMicros())
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** Throws if row, a row list of at most one row written at timestamp, has an atom that does not follow its drop. */
    void checkRow(byte[] row, long timestamp, RequestTime time) {
        if (timestamp > latestDropMicros || row.length == 0) {
            return;
        }
        var cursor = new RowCursor().reset(row);
        cursor.next();
        for (AtomCursor atom = new AtomCursor().reset(cursor); atom.next(); ) {
            Drop drop = dropsByColumnId.get(atom.columnId());
            if (drop != null && timestamp <= drop.times().getMicros(time.wallMicros())) {
                throw CqlException.invalid("Timestamp " + timestamp + " is not after "
                        + drop.times().getMicros(time.wallMicros()) + ", when an earlier column " + drop.column()
                        + " was dropped, so nothing was written. Check the client's clock and the nodes', and repeat"
                        + " the statement with a later timestamp or without that column");
            }
        }
    }
}
