package dev.tutti.cql.write;

import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.AtomKind;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.Values;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores a clustering value that its row key cannot reproduce, such as 1.50, in cells of its own column. Immutable.
 *
 * <p>One such cell must be live while any other cell of the row is, must expire if they all do, and must have their
 * timestamp. Cells therefore share one only if the later write also lasts longer, or supersedes the earlier one: all
 * plain cells; the expiring values of one column; and added elements whose expiry is rounded up to the same time.
 *
 * <p>The path of a plain cell is a hash of its value, so its value never changes, and a large response need not treat a
 * rewrite as a change; see journal/bugs/cql/exact-clustering-reports-change.md. A read shows the newest live cell.
 */
final class ExactClustering {
    /** Expiry is rounded up by at most this fraction of the TTL, which leaves 32 live cells for TTLs within a factor of two. */
    private static final int EXPIRY_STEP_DIVISOR = 16;

    /** Bounds the expired cells that a row with short TTLs gathers within the grace period. */
    private static final long MIN_EXPIRY_STEP_SECONDS = 64;

    private final Table table;
    private final List<Column> lossyColumns;

    ExactClustering(Table table) {
        this.table = table;
        lossyColumns = table.getClustering().stream()
                .filter(column -> column.type().hasInexactOrder())
                .toList();
    }

    /**
     * Returns row with the cells that its clustering values need.
     *
     * @param row a row list of at most one row, whose live cells share a timestamp and an expiry
     * @param values by clustering position; empty unless the row is a regular one
     */
    byte[] addCells(byte[] row, byte[][] values, StatementAttempt attempt) {
        if (lossyColumns.isEmpty() || values.length == 0 || row.length == 0) {
            return row;
        }
        var rows = new ArrayList<>(List.of(row));
        var cursor = new RowCursor().reset(row);
        cursor.next();
        // In a table of counters, a cell with a path is an increment.
        boolean usesValuePaths =
                !table.hasCounters() && attempt.getPlannedMetadata().isEnabled(ClusterFeature.CLUSTERING_VALUE_PATHS);
        for (Column column : lossyColumns) {
            byte[] value = values[column.position()];
            if (column.type().isReproducible(value)) {
                continue;
            }
            long byteCount = 0;
            int deletedColumnId = Atoms.ROW_TOMBSTONE_COLUMN;
            int coveredColumnId = Atoms.ROW_TOMBSTONE_COLUMN;
            for (AtomCursor atom = new AtomCursor().reset(cursor); atom.next(); ) {
                if (atom.isTombstone() && !atom.hasPath()) {
                    deletedColumnId = atom.columnId();
                }
                if (atom.isTombstone() || atom.columnId() == coveredColumnId) {
                    continue;
                }
                coveredColumnId = atom.columnId();
                byte[] path = null;
                long expirySeconds = atom.expirySeconds();
                if (atom.kind() == AtomKind.EXPIRING && atom.hasPath() && atom.columnId() != deletedColumnId) {
                    expirySeconds = roundExpiry(expirySeconds, attempt.getNowSeconds());
                    path = beginPath("").writeLong(expirySeconds).toByteArray();
                } else if (atom.kind() == AtomKind.EXPIRING) {
                    path = beginPath(findColumnName(atom.columnId())).toByteArray();
                } else if (usesValuePaths) {
                    // The extra byte separates it from the paths of expiring elements.
                    path = beginPath("")
                            .writeByte(0)
                            .writeLong(Bytes.computeHash(value, 0, value.length))
                            .toByteArray();
                }
                var writer = new RowListWriter();
                writer.beginRow(cursor);
                writer.writeCell(column.id(), path, atom.timestamp(), expirySeconds, value, 0, value.length);
                writer.endRow();
                rows.add(writer.output().toByteArray());
                byteCount += rows.getLast().length;
                WriteExecution.checkByteCount(attempt, byteCount);
                if (atom.kind() != AtomKind.EXPIRING) {
                    break;
                }
            }
        }
        return attempt.getShard().getRowMerger().mergeRowLists(rows);
    }

    private static long roundExpiry(long expirySeconds, long nowSeconds) {
        long stepSeconds =
                Math.max(MIN_EXPIRY_STEP_SECONDS, Long.highestOneBit(expirySeconds - nowSeconds) / EXPIRY_STEP_DIVISOR);
        return Math.ceilDiv(expirySeconds, stepSeconds) * stepSeconds;
    }

    private static ByteWriter beginPath(String columnName) {
        return new ByteWriter().writeSizedBytes(Values.ofText(columnName));
    }

    /** Returns the name, which unlike the id survives a restore; it is empty for the row marker. */
    private String findColumnName(int columnId) {
        return table.getColumns().stream()
                .filter(column -> column.id() == columnId)
                .map(Column::name)
                .findFirst()
                .orElse("");
    }
}
