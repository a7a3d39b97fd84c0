package dev.tutti.simulator.model;

import dev.tutti.core.data.Atoms;
import dev.tutti.testkit.simulation.SimulatedClock;
import java.util.Comparator;

/**
 * The reference model's unit of writing: a value for one cell, or a tombstone for a block of cells. A cell's state is
 * the greatest atom that covers it, by {@link #PRECEDENCE}. The model shares no logic with the production merge, and
 * never purges.
 *
 * @param column a column, or {@link #ALL_COLUMNS}
 * @param path a collection element, or {@link Cell#NO_PATH} for the whole column
 * @param value zero for a tombstone or a row marker; otherwise it identifies the write
 */
public record Atom(
        int firstRow,
        int lastRow,
        int column,
        int path,
        long timestamp,
        boolean isTombstone,
        long expirySeconds,
        int value) {
    public static final int ALL_COLUMNS = Atoms.ROW_TOMBSTONE_COLUMN;

    /** Timestamp; then tombstone, expiring, plain; then later expiry; then the greater unsigned value. */
    public static final Comparator<Atom> PRECEDENCE = Atom::comparePrecedence;

    private static int comparePrecedence(Atom first, Atom second) {
        if (first.timestamp != second.timestamp) {
            return Long.compare(first.timestamp, second.timestamp);
        }
        if (first.isTombstone != second.isTombstone) {
            return Boolean.compare(first.isTombstone, second.isTombstone);
        }
        return first.expirySeconds != second.expirySeconds
                ? Long.compare(first.expirySeconds, second.expirySeconds)
                : Integer.compareUnsigned(first.value, second.value);
    }

    /** @param expirySeconds seconds since the Unix epoch, or {@link Atoms#NO_EXPIRY} */
    public static Atom ofValue(Cell cell, long timestamp, long expirySeconds, int value) {
        return new Atom(cell.row(), cell.row(), cell.column(), cell.path(), timestamp, false, expirySeconds, value);
    }

    /** Returns the tombstone of a cell, or of a whole collection if the cell has no path. */
    public static Atom ofCellTombstone(Cell cell, long timestamp) {
        return new Atom(cell.row(), cell.row(), cell.column(), cell.path(), timestamp, true, Atoms.NO_EXPIRY, 0);
    }

    /** Returns the tombstone of the regular rows from firstRow to lastRow inclusive. */
    public static Atom ofRowTombstone(int firstRow, int lastRow, long timestamp) {
        return new Atom(firstRow, lastRow, ALL_COLUMNS, Cell.NO_PATH, timestamp, true, Atoms.NO_EXPIRY, 0);
    }

    public static Atom ofPartitionTombstone(long timestamp) {
        return ofRowTombstone(Cell.STATIC_ROW, Cell.ROW_COUNT - 1, timestamp);
    }

    public boolean covers(Cell cell) {
        return firstRow <= cell.row()
                && cell.row() <= lastRow
                && (column == ALL_COLUMNS || column == cell.column())
                && (path == Cell.NO_PATH || path == cell.path());
    }

    boolean isAbove(Atom other) {
        return comparePrecedence(this, other) > 0;
    }

    public boolean isLive(long nowSeconds) {
        return !isTombstone && (expirySeconds == Atoms.NO_EXPIRY || nowSeconds < expirySeconds);
    }

    /** Shows times relative to the start of the simulation. */
    @Override
    public String toString() {
        String target = column == ALL_COLUMNS ? "r" + firstRow + ".." + lastRow : "" + new Cell(firstRow, column, path);
        long startMicros = SimulatedClock.START_WALL_MICROS;
        return (isTombstone ? "delete " + target : target + "=" + Integer.toHexString(value))
                + "@" + (timestamp - startMicros)
                + (expirySeconds == Atoms.NO_EXPIRY ? "" : " until " + (expirySeconds - startMicros / 1_000_000) + "s");
    }
}
