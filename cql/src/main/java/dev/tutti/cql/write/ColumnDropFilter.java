package dev.tutti.cql.write;

import dev.tutti.cluster.metadata.RestoreState;
import dev.tutti.cluster.metadata.TableMetadata.ColumnDrop;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Applies the drop of a column to a later column of its name: as in Cassandra, it deletes what is timestamped at or
 * before it. The later column has a new id, so every one of its atoms passes here and reads need no filter. Immutable.
 */
final class ColumnDropFilter {
    private static final long MAX_CLOCK_OFFSET_MICROS = TimeUnit.MINUTES.toMicros(1);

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

    /**
     * Returns a row list of at most one row, written at timestamp, without the atoms that a drop deletes.
     *
     * @throws CqlException if a value would be deleted whose statement has no USING TIMESTAMP and whose timestamp is at most a minute before the earliest time of the drop. It was probably sent after the drop, and the clocks of the client and the cluster differ.
     *     Also if any timestamp lies between the drop's times by the cluster clock and by the wall clock, either of which may be the true one.
     */
    byte[] filterRow(byte[] row, long timestamp, boolean isDefaultTimestamp, StatementAttempt attempt) {
        if (timestamp > latestDropMicros || row.length == 0) {
            return row;
        }
        var cursor = new RowCursor().reset(row);
        cursor.next();
        var writer = new RowListWriter();
        long nowMicros = attempt.readWallMicros();
        writer.copyRow(cursor, atom -> isKept(atom, isDefaultTimestamp, nowMicros));
        return writer.output().toByteArray();
    }

    private boolean isKept(AtomCursor atom, boolean isDefaultTimestamp, long nowMicros) {
        Drop drop = dropsByColumnId.get(atom.columnId());
        if (drop == null) {
            return true;
        }
        long dropMicros = drop.times().getMicros(nowMicros);
        if (atom.timestamp() > dropMicros) {
            return true;
        }
        long earliestMicros = drop.times().getEarliestMicros();
        if (atom.timestamp() > earliestMicros
                || (isDefaultTimestamp
                        && !atom.isTombstone()
                        && atom.timestamp() > earliestMicros - MAX_CLOCK_OFFSET_MICROS)) {
            throw CqlException.invalid(
                    "The request's timestamp " + atom.timestamp() + " is not after "
                            + dropMicros + ", when an earlier column " + drop.column()
                            + " was dropped, so nothing was written; check the client's clock and the nodes', and repeat the statement");
        }
        return false;
    }
}
