package dev.tutti.replication.request.counter;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionTombstones;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import java.util.List;

/**
 * Turns the rows of a {@link CounterUpdate} into the atoms that one writer stores, given the stored rows. It does no I/O.
 * Reusable; not thread-safe.
 */
public final class CounterRowBuilder {
    /** Where no cells may be folded. */
    public static final long NO_FOLD = Long.MIN_VALUE;

    /**
     * @param writerId not {@link CounterCells#FOLD_WRITER_ID}. The stored rows have the last version of each of its cells.
     * @param openTimestamp the least timestamp of a new cell; at least minOpenTimestamp
     * @param minOpenTimestamp the writer adds no more to its cells below this timestamp
     * @param foldTimestamp the stored rows have the final state of the cells below it; or {@link #NO_FOLD}
     * @param deletionTimestamp that of the update's tombstones
     */
    public record Parameters(
            long writerId, long openTimestamp, long minOpenTimestamp, long foldTimestamp, long deletionTimestamp) {}

    private final RowCursor updateRow = new RowCursor();
    private final RowCursor storedRow = new RowCursor();
    private final AtomCursor updateAtom = new AtomCursor();
    private final AtomCursor storedAtom = new AtomCursor();
    private final PartitionTombstones tombstones = new PartitionTombstones();
    private final PartitionTombstones updateTombstones = new PartitionTombstones();
    private final RowListWriter output = new RowListWriter();
    private final RowListWriter keyCells = new RowListWriter();
    private final RowMerger merger = new RowMerger();
    private boolean hasStoredAtom;
    private long minTimestamp;

    /** The extremes of {@link #writeIncrement}'s floor in the last build. */
    private long minFloor;

    private long maxFloor;

    /** The least floor of every increment in the running build. */
    private long sharedFloor;

    private long openedCellCount;
    private long foldedCellCount;

    /** Returns whether the current row is neither a partition tombstone nor a range tombstone. */
    static boolean hasColumns(RowCursor row) {
        return row.isRegular() || row.keyKind() == RowKeys.STATIC;
    }

    /** @param storedRows the partition's header and the rows of updateRows, with their tombstones */
    public byte[] buildRows(byte[] updateRows, byte[] storedRows, Parameters parameters) {
        return buildRows(updateRows, storedRows, parameters, parameters.openTimestamp());
    }

    /**
     * Like {@link #buildRows}, for rows that are the sum of statements. If stored tombstones would put the cells of one of those at
     * different timestamps, all cells get the highest. A concurrent delete could otherwise lie between them.
     */
    byte[] buildWholeStatements(byte[] updateRows, List<byte[]> statements, byte[] storedRows, Parameters parameters) {
        long previousOpenedCount = openedCellCount;
        long previousFoldedCount = foldedCellCount;
        byte[] rows = buildRows(updateRows, storedRows, parameters);
        if (minFloor >= maxFloor) {
            return rows;
        }
        long highestFloor = maxFloor;
        boolean hasUnevenStatement = false;
        for (int index = 0; index < statements.size() && !hasUnevenStatement; index++) {
            var _ = buildRows(statements.get(index), storedRows, parameters);
            hasUnevenStatement = minFloor < maxFloor;
        }
        openedCellCount = previousOpenedCount;
        foldedCellCount = previousFoldedCount;
        return buildRows(
                updateRows, storedRows, parameters, hasUnevenStatement ? highestFloor : parameters.openTimestamp());
    }

    private byte[] buildRows(byte[] updateRows, byte[] storedRows, Parameters parameters, long newSharedFloor) {
        sharedFloor = newSharedFloor;
        minFloor = Long.MAX_VALUE;
        maxFloor = Long.MIN_VALUE;
        output.output().clear();
        keyCells.output().clear();
        tombstones.clear();
        updateTombstones.clear();
        minTimestamp = Long.MAX_VALUE;
        boolean hasStoredRow = storedRow.reset(storedRows).next();
        for (updateRow.reset(updateRows); updateRow.next(); ) {
            for (; hasStoredRow && storedRow.compareKey(updateRow) < 0; hasStoredRow = storedRow.next()) {
                if (!storedRow.isRegular()) {
                    tombstones.visitRow(storedRow);
                }
            }
            hasStoredAtom = hasStoredRow
                    && storedRow.compareKey(updateRow) == 0
                    && storedAtom.reset(storedRow).next();
            writeRow(parameters);
        }
        byte[] rows = output.output().toByteArray();
        return keyCells.output().length() == 0
                ? rows
                : merger.mergeRowLists(rows, keyCells.output().toByteArray());
    }

    /** Returns the least timestamp of the last result's increments and deletes. */
    long getMinTimestamp() {
        return minTimestamp;
    }

    long getOpenedCellCount() {
        return openedCellCount;
    }

    long getFoldedCellCount() {
        return foldedCellCount;
    }

    private void writeRow(Parameters parameters) {
        long rowDeletionTimestamp = hasColumns(updateRow) ? tombstones.visitRow(updateRow) : Atoms.NO_DELETION;
        // The update's tombstones delete the increments beside them, which are therefore left out.
        boolean deletesRow = updateTombstones.visitRow(updateRow) != Atoms.NO_DELETION;
        int deletedColumnId = Atoms.ROW_TOMBSTONE_COLUMN;
        if (hasStoredAtom && storedAtom.columnId() == Atoms.ROW_TOMBSTONE_COLUMN) {
            rowDeletionTimestamp = Math.max(rowDeletionTimestamp, storedAtom.timestamp());
        }
        long maxCellTimestamp = Long.MIN_VALUE;
        boolean hasKeyCell = false;
        output.beginRow(updateRow);
        for (updateAtom.reset(updateRow); updateAtom.next(); ) {
            if (updateAtom.isTombstone()) {
                output.writeTombstone(updateAtom.columnId(), null, parameters.deletionTimestamp());
                minTimestamp = Math.min(minTimestamp, parameters.deletionTimestamp());
                deletedColumnId = updateAtom.columnId();
                deletesRow |= deletedColumnId == Atoms.ROW_TOMBSTONE_COLUMN;
            } else if (!updateAtom.hasPath()) {
                hasKeyCell = true;
            } else if (!deletesRow && updateAtom.columnId() != deletedColumnId) {
                long timestamp = writeIncrement(rowDeletionTimestamp, parameters);
                minTimestamp = Math.min(minTimestamp, timestamp);
                maxCellTimestamp = Math.max(maxCellTimestamp, timestamp);
            }
        }
        output.endRow();
        if (hasKeyCell && maxCellTimestamp != Long.MIN_VALUE) {
            writeKeyCells(maxCellTimestamp);
        }
    }

    /** A restated clustering value must be live for as long as any of the row's counters is. */
    private void writeKeyCells(long timestamp) {
        keyCells.beginRow(updateRow);
        for (AtomCursor atom = updateAtom.reset(updateRow); atom.next(); ) {
            if (!atom.isTombstone() && !atom.hasPath()) {
                keyCells.writeCell(
                        atom.columnId(),
                        null,
                        timestamp,
                        Atoms.NO_EXPIRY,
                        atom.array(),
                        atom.valueOffset(),
                        atom.valueLength());
            }
        }
        keyCells.endRow();
    }

    /**
     * Writes the cell that takes the current increment, after a fold if one is due, and returns its timestamp. The <i>floor</i> is
     * the timestamp that a new cell would get. No delete in flight is below openTimestamp, so up to there any own cell serves as well.
     */
    private long writeIncrement(long rowDeletionTimestamp, Parameters parameters) {
        int columnId = updateAtom.columnId();
        long deletionTimestamp = rowDeletionTimestamp;
        long timestamp = Long.MIN_VALUE;
        long updateMicros = 0;
        long sum = 0;
        long firstUpdateMicros = CounterCells.NO_FIRST_UPDATE;
        int oldCellCount = 0;
        long oldUpdateMicros = 0;
        long oldSum = 0;
        for (; hasStoredAtom && storedAtom.columnId() <= columnId; hasStoredAtom = storedAtom.next()) {
            if (storedAtom.columnId() < columnId || storedAtom.timestamp() <= deletionTimestamp) {
                continue;
            }
            if (storedAtom.isTombstone()) {
                deletionTimestamp = storedAtom.timestamp();
            } else if (storedAtom.timestamp() < parameters.foldTimestamp()) {
                oldCellCount++;
                oldUpdateMicros = Math.max(oldUpdateMicros, CounterCells.getUpdateMicros(storedAtom));
                oldSum += CounterCells.getSum(storedAtom);
            } else if (CounterCells.getWriterId(storedAtom) == parameters.writerId()
                    && storedAtom.timestamp() >= parameters.minOpenTimestamp()
                    && Math.max(storedAtom.timestamp(), parameters.openTimestamp())
                            == Math.max(sharedFloor, deletionTimestamp + 1)) {
                timestamp = storedAtom.timestamp();
                updateMicros = CounterCells.getUpdateMicros(storedAtom);
                sum = CounterCells.getSum(storedAtom);
                firstUpdateMicros = CounterCells.getFirstUpdateMicros(storedAtom);
            }
        }
        if (oldCellCount > 1) {
            foldedCellCount += oldCellCount;
            output.writeTombstone(columnId, null, parameters.foldTimestamp() - 1);
            CounterCells.writeCell(
                    output,
                    columnId,
                    CounterCells.FOLD_WRITER_ID,
                    parameters.foldTimestamp(),
                    oldUpdateMicros,
                    oldSum,
                    CounterCells.NO_FIRST_UPDATE);
        }
        long floor = Math.max(sharedFloor, deletionTimestamp + 1);
        minFloor = Math.min(minFloor, floor);
        maxFloor = Math.max(maxFloor, floor);
        if (timestamp == Long.MIN_VALUE) {
            openedCellCount++;
            timestamp = floor;
            if (CounterDeletion.mayHaveSpeculativeAttempt(deletionTimestamp, updateAtom.timestamp())) {
                firstUpdateMicros = updateAtom.timestamp();
            }
        }
        CounterCells.writeCell(
                output,
                columnId,
                parameters.writerId(),
                timestamp,
                Math.max(updateAtom.timestamp(), updateMicros + 1),
                sum + CounterUpdate.getDelta(updateAtom),
                firstUpdateMicros);
        return timestamp;
    }
}
