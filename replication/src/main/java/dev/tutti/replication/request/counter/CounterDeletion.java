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
    /**
     * The time from the write of a delete until its client has the response. A driver that gives each attempt a timestamp of
     * its own starts none after that. A busy counter cannot be deleted again for this long.
     */
    private static final long MAX_RESPONSE_DELAY_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** Above the request timeout of every driver, plus the default of cql.max_timestamp_lag. */
    private static final long MAX_SPECULATION_MICROS = TimeUnit.SECONDS.toMicros(30);

    /** Only a cluster that ignores its clients' clocks accepts an older default timestamp, which then orders nothing. */
    private static final long MAX_REQUEST_AGE_MICROS = TimeUnit.HOURS.toMicros(1);

    /** The default of cql.max_timestamp_lag, with room for the clock offset and a request's timeout. */
    private static final long MAX_DEFAULT_LAG_MICROS = TimeUnit.SECONDS.toMicros(20);

    private final byte[] updateRows;
    private final long requestTimestamp;
    private final boolean attemptsShareTimestamp;

    // The extremes of the stored cells that the tombstones select.
    private long maxCellTimestamp = Long.MIN_VALUE;
    private long maxUpdateMicros = Long.MIN_VALUE;
    private long minFirstUpdateMicros = Long.MAX_VALUE;

    /** The latest of the stored tombstones that overlap the update's. */
    private long maxTombstone = Atoms.NO_DELETION;

    /** The timestamp up to which the stored tombstones already cover everything that the update's select. */
    private long coveredTimestamp = Atoms.NO_DELETION;

    /** The least timestamp of the stored tombstones that have the scope of one of the update's, if each has one. */
    private long previousTimestamp = Atoms.NO_DELETION;

    /** The wall time at which those tombstones were last written. */
    private long previousWriteMicros = Long.MIN_VALUE;

    /** @param attemptsShareTimestamp see {@link CounterUpdate} */
    CounterDeletion(byte[] updateRows, long requestTimestamp, boolean attemptsShareTimestamp) {
        this.attemptsShareTimestamp = attemptsShareTimestamp;
        this.updateRows = updateRows;
        this.requestTimestamp = requestTimestamp;
    }

    /** Returns whether a further attempt of the delete at deletionTimestamp may still arrive at timestamp. */
    static boolean mayHaveSpeculativeAttempt(long deletionTimestamp, long timestamp) {
        return deletionTimestamp != Atoms.NO_DELETION && timestamp < deletionTimestamp + MAX_SPECULATION_MICROS;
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
            minFirstUpdateMicros = Math.min(minFirstUpdateMicros, CounterCells.getFirstUpdateMicros(atom));
        }
    }

    /**
     * Records the earlier attempts of the delete.
     *
     * @param storedRows has all tombstones that have the key of one in the update
     * @param clockLagMicros the wall time minus the cluster clock's
     */
    void addTombstones(byte[] storedRows, long clockLagMicros) {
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
                    AtomCursor equalAtom = isStored ? seekTombstone(row, atom.columnId()) : null;
                    long equalTombstone = equalAtom == null ? Atoms.NO_DELETION : equalAtom.timestamp();
                    if (equalAtom != null) {
                        previousWriteMicros = Math.max(previousWriteMicros, equalAtom.hlcTime() + clockLagMicros);
                    }
                    previousTimestamp = Math.min(previousTimestamp, equalTombstone);
                    coveredTimestamp = Math.min(coveredTimestamp, Math.max(equalTombstone, enclosingTombstone));
                }
            }
        }
    }

    /**
     * Returns the timestamp of the tombstones. It exceeds the request's only where no repetition could succeed otherwise:
     * for a cell from a time when all clocks were ahead, and for a client that lags by more than cells are backdated.
     * It is that of an equal delete if the request may be a speculative attempt of that, and finds nothing more to remove.
     *
     * @param minTimestamp the least timestamp that can still be sent within the write window
     */
    long chooseTimestamp(long wallMicros, long minTimestamp, CounterPolicy policy) {
        if (GracePolicy.isInFuture(maxCellTimestamp, Math.max(wallMicros, requestTimestamp))) {
            return maxCellTimestamp;
        }
        if (repeatsPreviousDelete() && previousTimestamp >= minTimestamp) {
            return previousTimestamp;
        }
        if (requestTimestamp < wallMicros - MAX_REQUEST_AGE_MICROS) {
            // The tombstone of a fold is older than the write window.
            return maxTombstone >= wallMicros - policy.writeWindowMicros()
                    ? chooseLateTimestamp(minTimestamp)
                    : wallMicros;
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
            return chooseLateTimestamp(minTimestamp);
        }
        // Whole multiples give concurrent attempts the same timestamp, unless the lag passes one between them.
        return requestTimestamp + lagMicros / maxLagMicros * maxLagMicros;
    }

    /**
     * Returns whether the request began before an equal delete was written, which has left no cell. A request whose attempts share
     * their timestamp must store it, so that later cells are opened above its late attempts.
     */
    private boolean repeatsPreviousDelete() {
        return !attemptsShareTimestamp
                && previousTimestamp < requestTimestamp
                && requestTimestamp <= previousWriteMicros
                && mayHaveSpeculativeAttempt(previousTimestamp, requestTimestamp)
                && Math.max(maxCellTimestamp, maxTombstone) <= previousTimestamp;
    }

    /** Returns a timestamp that is refused if a selected cell is above the request's, and that covers no future cell. */
    private long chooseLateTimestamp(long minTimestamp) {
        return maxCellTimestamp > requestTimestamp ? requestTimestamp : Math.max(requestTimestamp, minTimestamp);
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
        // During an upgrade, an earlier attempt may have lacked attemptsShareTimestamp and repeated the previous
        // delete.
        boolean mayBeSpeculative = (!attemptsShareTimestamp || timestamp <= previousWriteMicros)
                && previousTimestamp != Atoms.NO_DELETION
                && previousTimestamp < timestamp
                && (timestamp < Math.max(previousTimestamp, previousWriteMicros) + MAX_RESPONSE_DELAY_MICROS
                        || timestamp < minFirstUpdateMicros);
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
        AtomCursor tombstone = seekTombstone(row, columnId);
        return tombstone == null ? Atoms.NO_DELETION : tombstone.timestamp();
    }

    private static @Nullable AtomCursor seekTombstone(RowCursor row, int columnId) {
        for (AtomCursor atom = new AtomCursor().reset(row); atom.next() && atom.columnId() <= columnId; ) {
            if (atom.columnId() == columnId) {
                return atom.isTombstone() ? atom : null;
            }
        }
        return null;
    }
}
