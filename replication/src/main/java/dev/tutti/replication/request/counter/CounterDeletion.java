package dev.tutti.replication.request.counter;

import dev.tutti.cluster.metadata.CounterPolicy;
import dev.tutti.cluster.metadata.GracePolicy;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionTombstones;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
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

    /** The default of cql.max_timestamp_lag, with room for the clock offset and a request's timeout. */
    private static final long MAX_DEFAULT_LAG_MICROS = TimeUnit.SECONDS.toMicros(20);

    private final byte[] updateRows;
    private final long requestTimestamp;

    // The extremes of the stored cells that the tombstones select.
    private long maxCellTimestamp = Long.MIN_VALUE;
    private long maxUpdateMicros = Long.MIN_VALUE;

    /** The latest of the stored tombstones that overlap the update's. */
    private long maxTombstone = Atoms.NO_DELETION;

    /** The timestamp up to which the stored tombstones already cover everything that the update's select. */
    private long coveredTimestamp = Atoms.NO_DELETION;

    /** The least timestamp of the stored tombstones that have the scope of one of the update's, if each has one. */
    private long previousTimestamp = Atoms.NO_DELETION;

    CounterDeletion(byte[] updateRows, long requestTimestamp) {
        this.updateRows = updateRows;
        this.requestTimestamp = requestTimestamp;
    }

    /** Records the cells and tombstones of storedRows that the update's tombstones select. */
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
                maxTombstone = Math.max(maxTombstone, findTombstone(row, Atoms.ROW_TOMBSTONE_COLUMN));
                continue;
            }
            boolean isUpdated = hasUpdateRow && updateRow.compareKey(row) == 0;
            boolean isRowSelected = tombstones.visitRow(row) != Atoms.NO_DELETION
                    || (isUpdated && findTombstone(updateRow, Atoms.ROW_TOMBSTONE_COLUMN) != Atoms.NO_DELETION);
            for (atom.reset(row); atom.next(); ) {
                if (atom.columnId() == Atoms.ROW_TOMBSTONE_COLUMN) {
                    if (isRowSelected || isUpdated) {
                        maxTombstone = Math.max(maxTombstone, atom.timestamp());
                    }
                } else if (isRowSelected
                        || (isUpdated && findTombstone(updateRow, atom.columnId()) != Atoms.NO_DELETION)) {
                    addSelectedAtom(atom);
                }
            }
        }
    }

    private void addSelectedAtom(AtomCursor atom) {
        if (atom.isTombstone()) {
            maxTombstone = Math.max(maxTombstone, atom.timestamp());
        } else if (atom.hasPath()) {
            maxCellTimestamp = Math.max(maxCellTimestamp, atom.timestamp());
            maxUpdateMicros = Math.max(maxUpdateMicros, CounterCells.getUpdateMicros(atom));
        }
    }

    /** Records the earlier attempts of the delete. storedRows has all tombstones that have the key of one in the update. */
    void addTombstones(byte[] storedRows) {
        previousTimestamp = Long.MAX_VALUE;
        coveredTimestamp = Long.MAX_VALUE;
        var tombstones = new PartitionTombstones();
        long partitionTombstone = Atoms.NO_DELETION;
        var atom = new AtomCursor();
        RowCursor row = new RowCursor().reset(storedRows);
        boolean hasRow = row.next();
        if (hasRow && row.keyKind() == RowKeys.PARTITION_TOMBSTONE) {
            partitionTombstone = findTombstone(row, Atoms.ROW_TOMBSTONE_COLUMN);
        }
        for (RowCursor updateRow = new RowCursor().reset(updateRows); updateRow.next(); ) {
            for (; hasRow && row.compareKey(updateRow) < 0; hasRow = row.next()) {
                var _ = tombstones.visitRow(row);
            }
            boolean isStored = hasRow && row.compareKey(updateRow) == 0;
            long enclosingTombstone = Math.max(
                    updateRow.isRegular() ? tombstones.visitRow(updateRow) : partitionTombstone,
                    isStored ? findTombstone(row, Atoms.ROW_TOMBSTONE_COLUMN) : Atoms.NO_DELETION);
            for (atom.reset(updateRow); atom.next(); ) {
                if (atom.isTombstone()) {
                    long equalTombstone = isStored ? findTombstone(row, atom.columnId()) : Atoms.NO_DELETION;
                    previousTimestamp = Math.min(previousTimestamp, equalTombstone);
                    coveredTimestamp = Math.min(coveredTimestamp, Math.max(equalTombstone, enclosingTombstone));
                }
            }
        }
    }

    /**
     * Returns the timestamp of the tombstones. It exceeds the request's only where no repetition could succeed otherwise:
     * for a cell from a time when all clocks were ahead, and for a client that lags by more than cells are backdated.
     *
     * @param minTimestamp the least timestamp that can still be sent within the write window
     */
    long chooseTimestamp(long wallMicros, long minTimestamp, CounterPolicy policy) {
        if (GracePolicy.isInFuture(maxCellTimestamp, Math.max(wallMicros, requestTimestamp))) {
            return maxCellTimestamp;
        }
        // The rest of the backdating is for the cells that are opened while the tombstones are in flight.
        long maxLagMicros = policy.getBackdatingMicros() * 4 / 5;
        long lagMicros = wallMicros - requestTimestamp;
        if (lagMicros <= Math.max(maxLagMicros, MAX_DEFAULT_LAG_MICROS)) {
            return requestTimestamp;
        }
        // That tombstone may be an earlier attempt of this request, or have superseded one.
        boolean mayBeLateAttempt = maxTombstone >= requestTimestamp;
        if (mayBeLateAttempt) {
            return maxCellTimestamp > requestTimestamp ? requestTimestamp : Math.max(requestTimestamp, minTimestamp);
        }
        // Whole multiples give concurrent attempts the same timestamp, unless the lag passes one between them.
        return requestTimestamp + lagMicros / maxLagMicros * maxLagMicros;
    }

    /** Returns why tombstones at timestamp must not be written, or null. */
    @Nullable
    RequestFailure checkTimestamp(long timestamp, long minTimestamp, long wallMicros) {
        if (maxCellTimestamp > timestamp) {
            return timestamp == previousTimestamp
                    ? createUnknownOutcome()
                    : createRefusal("is below that of a counter that it selects, " + maxCellTimestamp);
        }
        if (timestamp < minTimestamp) {
            return createRefusal("is below the least that the table accepts for a counter, " + minTimestamp);
        }
        // A concurrent statement would open some cells above that tombstone, and others below this one.
        if (maxTombstone >= timestamp
                && coveredTimestamp < timestamp
                && !GracePolicy.isInFuture(maxTombstone, Math.max(wallMicros, requestTimestamp))) {
            return createRefusal("is not above that of a delete of some of its counters, " + maxTombstone);
        }
        boolean mayBeSpeculative =
                previousTimestamp < timestamp && previousTimestamp > timestamp - MAX_ATTEMPT_INTERVAL_MICROS;
        return mayBeSpeculative && maxUpdateMicros > timestamp
                ? createRefusal("is between those of an equal delete and of an increment, " + maxUpdateMicros)
                : null;
    }

    /** The stored delete is either an earlier attempt of the request or that of another client. */
    private RequestFailure createUnknownOutcome() {
        return new RequestFailure.Failed(
                1,
                0,
                1,
                "An equal delete of counters with the timestamp " + requestTimestamp + " was applied, and an increment"
                        + " has followed it. Unless that was an attempt of this request, repeat the statement with a new"
                        + " timestamp");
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
