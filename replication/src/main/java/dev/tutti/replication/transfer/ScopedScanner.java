package dev.tutti.replication.transfer;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.PurgeTime;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.rows.AtomFilter;
import dev.tutti.storage.rows.MergedRows;
import dev.tutti.storage.rows.RowIterator;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the rows of a {@link TransferScope}, with a hash of each. The fragments of a large row count as rows,
 * and their boundaries depend only on the selected atoms. Create and close it on the shard's loop;
 * advance it off the loop, from one thread at a time.
 */
final class ScopedScanner implements AutoCloseable {
    private static final int FRAGMENTS_PER_PAGE = 16;
    private static final int SKIPPED_PAGES_PER_PAUSE = 8;

    private final TransferScope scope;
    private final int rangeCount;
    private final long lowestMinHlcTime;
    private final PartitionScanner scanner;
    private final AtomFilter filter = new AtomFilter();
    private final Predicate<AtomCursor> atomFilter = this::isSelected;
    private final SelectedRows selectedRows = new SelectedRows();
    private final MergedRows rows;
    private final long maxSkippedBytes;
    private long skippedBytes;
    private long measuredReadBytes;
    private boolean isPaused;
    private boolean isInPartition;
    private boolean isFirstRow;
    private boolean isExhausted;
    private long partitionHash;
    private long minHlcTime;
    private HlcIntervals skippedTimes = HlcIntervals.EMPTY;

    ScopedScanner(TransferContext context, TransferScope scope) {
        this(context, scope, context.transferStore().openScanner(scope.toScanRequest()));
    }

    /** @param scanner returns what {@link TransferScope#toScanRequest} selects, or a part of it */
    ScopedScanner(TransferContext context, TransferScope scope, PartitionScanner scanner) {
        this.scope = scope;
        this.scanner = scanner;
        rangeCount = context.rangeCount();
        rows = new MergedRows(Math.ceilDiv(context.settings().pageBytes(), FRAGMENTS_PER_PAGE)).enablePauses();
        lowestMinHlcTime = scope.getLowestMinHlcTime();
        maxSkippedBytes = (long) SKIPPED_PAGES_PER_PAUSE * context.settings().pageBytes();
        scanner.includeSkippedRows();
    }

    /** See {@link PartitionScanner#getMaxEntryBytes}. */
    long getMaxEntryBytes() {
        return scanner.getMaxEntryBytes();
    }

    /**
     * Moves to the next row, and returns whether there is one. Pauses on a skipped row after maxSkippedBytes of them, or
     * twice that inside a partition.
     */
    boolean nextRowOrPause() throws StorageException {
        if (isPaused) {
            isPaused = false;
            if (!rows.isPaused()) {
                beginRows();
            }
        } else {
            isFirstRow = false;
        }
        while (!isExhausted) {
            if (!isInPartition) {
                enterNextPartition();
            } else if (nextRow()) {
                isPaused = rows.isPaused();
                return true;
            } else if (selectedRows.isPauseDue) {
                isPaused = true;
                return true;
            } else {
                isInPartition = false;
            }
        }
        return false;
    }

    /** Returns whether the current row is outside the scope. Only its key and {@link #copyFirstCell} may then be used. */
    boolean isPaused() {
        return isPaused;
    }

    private void beginRows() {
        selectedRows.isPauseDue = false;
        selectedRows.fragmentedRowKey = null;
        rows.begin(false);
        rows.addSource(selectedRows);
    }

    private boolean nextRow() throws StorageException {
        try {
            return rows.nextRow();
        } catch (UncheckedIOException e) {
            throw (StorageException) Objects.requireNonNull(e.getCause());
        }
    }

    PartitionKey getPartitionKey() {
        return scanner.getPartitionKey();
    }

    RowCursor getRow() {
        return isPaused ? scanner.getRow() : rows.getRow();
    }

    /** Returns the position within the current row. That of a pause separates the returned fragments from the remaining ones. */
    byte[] copyFirstCell() {
        if (!isPaused) {
            return rows.getRow().copyFirstCell();
        }
        return rows.isPaused() ? rows.getPendingCell() : Bytes.EMPTY;
    }

    /** Compares the current row's key, and then {@link #copyFirstCell}. */
    int comparePosition(byte[] rowKey, byte[] cell) {
        int order = getRow().compareKey(rowKey);
        return order != 0 ? order : Arrays.compareUnsigned(copyFirstCell(), cell);
    }

    /** Returns whether the current row is the first selected one of its partition. */
    boolean isFirstRow() {
        return isFirstRow;
    }

    long computeRowHash() {
        RowCursor row = rows.getRow();
        return Bytes.combineHashes(partitionHash, Bytes.computeHash(row.array(), row.rowOffset(), row.rowLength()));
    }

    @Override
    public void close() {
        scanner.close();
    }

    private void enterNextPartition() throws StorageException {
        if (!scanner.nextPartition()) {
            isExhausted = true;
            return;
        }
        PartitionKey key = scanner.getPartitionKey();
        PartitionKey partition = scope.partition();
        int order = partition == null ? 0 : key.compareTo(partition);
        isExhausted = order > 0;
        isInPartition = order == 0;
        isFirstRow = true;
        beginRows();
        partitionHash = Bytes.computeHash(key.bytes()) + key.tableId();
        int rangeIndex = scope.findRangeIndex(key, rangeCount);
        minHlcTime = scope.minHlcTimes()[rangeIndex];
        skippedTimes = scope.getSkippedTimes(rangeIndex);
    }

    /** The selected atoms of the scanner's partition, up to the next pause between rows. */
    private final class SelectedRows implements RowIterator {
        private RowCursor row = new RowCursor();
        private boolean isPauseDue;
        private boolean isPausedWithinRow;

        /** The key of the last selected fragment. Ending within that row would change its fragments. */
        private byte @Nullable [] fragmentedRowKey;

        @Override
        public boolean nextRow() {
            isPausedWithinRow = false;
            try {
                while (scanner.nextRow()) {
                    RowCursor storedRow = scanner.getRow();
                    if (!scanner.isRowSkipped() && selectAtoms(storedRow)) {
                        fragmentedRowKey = storedRow.isFragment() ? storedRow.copyKey() : null;
                        return true;
                    }
                    skippedBytes += measureSkippedRow(storedRow);
                    if (skippedBytes >= (isFirstRow ? 1 : 2) * maxSkippedBytes) {
                        skippedBytes = 0;
                        row = storedRow;
                        isPausedWithinRow = fragmentedRowKey != null && storedRow.compareKey(fragmentedRowKey) == 0;
                        isPauseDue = !isPausedWithinRow;
                        return isPausedWithinRow;
                    }
                }
                return false;
            } catch (StorageException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public RowCursor getRow() {
            return row;
        }

        @Override
        public boolean isPaused() {
            return isPausedWithinRow;
        }

        private boolean selectAtoms(RowCursor storedRow) {
            RowCursor selected = minHlcTime == lowestMinHlcTime && scope.garbage() == null && skippedTimes.isEmpty()
                    ? storedRow
                    : filter.filterRow(storedRow, atomFilter);
            row = selected == null ? row : selected;
            return selected != null;
        }
    }

    /** A fragment may come without its large value, whose block was read all the same. */
    private long measureSkippedRow(RowCursor row) {
        long previousReadBytes = measuredReadBytes;
        if (row.isFragment()) {
            measuredReadBytes = scanner.getReadBytes();
        }
        return Math.max(row.rowLength(), measuredReadBytes - previousReadBytes);
    }

    private boolean isSelected(AtomCursor atom) {
        TransferScope.Garbage garbage = scope.garbage();
        return atom.hlcTime() > minHlcTime
                && !skippedTimes.contains(atom.hlcTime())
                && (garbage == null || !isGarbage(atom, garbage));
    }

    private static boolean isGarbage(AtomCursor atom, TransferScope.Garbage garbage) {
        return PurgeTime.compute(atom) <= garbage.horizonMicros()
                || (atom.hlcTime() <= garbage.watermark() && PurgeTime.isExpiredAt(atom, garbage.maxExpiryMicros()))
                || garbage.droppedColumnIds().contains(atom.columnId());
    }
}
