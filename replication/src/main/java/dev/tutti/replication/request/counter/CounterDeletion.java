package dev.tutti.replication.request.counter;

import dev.tutti.cluster.metadata.GracePolicy;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionTombstones;
import dev.tutti.core.data.RowCursor;
import dev.tutti.replication.request.RequestFailure;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the tombstones of a {@link CounterUpdate} may be written. They keep the request's timestamp, so a late
 * attempt of a repeated delete adds nothing to the attempt that was acknowledged. A delete is refused if that timestamp
 * is too low to cover the stored cells. It does no I/O.
 */
final class CounterDeletion {
    /** The most time between the speculative attempts of a driver that gives each attempt a timestamp of its own. */
    private static final long MAX_ATTEMPT_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final byte[] updateRows;
    private final long requestTimestamp;

    // The extremes of the stored cells that the tombstones select.
    private long maxCellTimestamp = Long.MIN_VALUE;
    private long maxUpdateMicros = Long.MIN_VALUE;

    /** The least timestamp of the stored tombstones that have the scope of one of the update's, if each has one. */
    private long previousTimestamp = Atoms.NO_DELETION;

    CounterDeletion(byte[] updateRows, long requestTimestamp) {
        this.updateRows = updateRows;
        this.requestTimestamp = requestTimestamp;
    }

    /** Records the cells of storedRows that the update's tombstones select. */
    void addCells(byte[] storedRows) {
        var tombstones = new PartitionTombstones();
        var atom = new AtomCursor();
        RowCursor updateRow = new RowCursor().reset(updateRows);
        boolean hasUpdateRow = updateRow.next();
        for (RowCursor row = new RowCursor().reset(storedRows); row.next(); ) {
            for (; hasUpdateRow && updateRow.compareKey(row) < 0; hasUpdateRow = updateRow.next()) {
                var _ = tombstones.visitRow(updateRow);
            }
            if (!CounterRowBuilder.hasColumns(row)) {
                continue;
            }
            boolean isUpdated = hasUpdateRow && updateRow.compareKey(row) == 0;
            boolean isRowSelected = tombstones.visitRow(row) != Atoms.NO_DELETION
                    || (isUpdated && findTombstone(updateRow, Atoms.ROW_TOMBSTONE_COLUMN) != Atoms.NO_DELETION);
            for (atom.reset(row); atom.next(); ) {
                if (atom.hasPath()
                        && !atom.isTombstone()
                        && (isRowSelected
                                || (isUpdated && findTombstone(updateRow, atom.columnId()) != Atoms.NO_DELETION))) {
                    maxCellTimestamp = Math.max(maxCellTimestamp, atom.timestamp());
                    maxUpdateMicros = Math.max(maxUpdateMicros, CounterCells.getUpdateMicros(atom));
                }
            }
        }
    }

    /** Records the earlier attempts of the delete. storedRows has all tombstones that have the key of one in the update. */
    void addTombstones(byte[] storedRows) {
        previousTimestamp = Long.MAX_VALUE;
        var atom = new AtomCursor();
        RowCursor row = new RowCursor().reset(storedRows);
        boolean hasRow = row.next();
        for (RowCursor updateRow = new RowCursor().reset(updateRows); updateRow.next(); ) {
            while (hasRow && row.compareKey(updateRow) < 0) {
                hasRow = row.next();
            }
            boolean isStored = hasRow && row.compareKey(updateRow) == 0;
            for (atom.reset(updateRow); atom.next(); ) {
                if (atom.isTombstone()) {
                    previousTimestamp = Math.min(
                            previousTimestamp, isStored ? findTombstone(row, atom.columnId()) : Atoms.NO_DELETION);
                }
            }
        }
    }

    /**
     * Returns the timestamp of the tombstones. It exceeds the request's only to cover a cell from a time when all clocks
     * were ahead, which no delete could remove otherwise.
     */
    long chooseTimestamp(long wallMicros) {
        return GracePolicy.isInFuture(maxCellTimestamp, Math.max(wallMicros, requestTimestamp))
                ? maxCellTimestamp
                : requestTimestamp;
    }

    /**
     * Returns why tombstones at timestamp must not be written, or null.
     *
     * @param minTimestamp the least timestamp that can still be sent within the write window
     */
    @Nullable
    RequestFailure checkTimestamp(long timestamp, long minTimestamp) {
        if (timestamp < minTimestamp) {
            return createRefusal("is below the least that the table accepts for a counter, " + minTimestamp);
        }
        if (timestamp == previousTimestamp) {
            return null;
        }
        if (maxCellTimestamp > timestamp) {
            return createRefusal("is below that of a counter that it selects, " + maxCellTimestamp);
        }
        boolean mayBeSpeculative =
                previousTimestamp < timestamp && previousTimestamp > timestamp - MAX_ATTEMPT_INTERVAL_MICROS;
        return mayBeSpeculative && maxUpdateMicros > timestamp
                ? createRefusal("is between those of an equal delete and of an increment, " + maxUpdateMicros)
                : null;
    }

    /** Drivers show the message of this error, and applications repeat the statement, which gives it a new timestamp. */
    private RequestFailure createRefusal(String reason) {
        return new RequestFailure.Overloaded("The delete of counters was not applied: its timestamp " + requestTimestamp
                + " " + reason + ". The request was delayed, or the client's clock is behind."
                + " Repeat the statement with a new timestamp");
    }

    /** Returns the timestamp of the current row's tombstone of columnId, or {@link Atoms#NO_DELETION}. */
    private static long findTombstone(RowCursor row, int columnId) {
        for (AtomCursor atom = new AtomCursor().reset(row); atom.next() && atom.columnId() <= columnId; ) {
            if (atom.columnId() == columnId) {
                return atom.isTombstone() ? atom.timestamp() : Atoms.NO_DELETION;
            }
        }
        return Atoms.NO_DELETION;
    }
}
