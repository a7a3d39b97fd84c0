package dev.tutti.replication.transfer;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.StorageException;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** A source's buffer of consecutive rows, refilled from its scanner. Used by one thread at a time. */
final class Page {
    private final ScopedScanner scanner;
    private final int pageBytes;
    private final int rowsPerLeaf;

    /** The rows, in the form of {@link RowBatch}. */
    private final ByteWriter partitions = new ByteWriter();

    private final LongArrayList rowHashes = new LongArrayList();
    private boolean isStarted;
    private boolean hasRow;
    private int leafCount;
    private boolean startsInsidePartition;
    private boolean endsInsidePartition;

    Page(ScopedScanner scanner, int pageBytes, Purpose purpose) {
        this.scanner = scanner;
        this.pageBytes = pageBytes;
        rowsPerLeaf = purpose.getRowsPerLeaf();
    }

    /**
     * Replaces the rows by the following ones. A page ends where the scanner pauses, even without a row. Otherwise it
     * ends inside a partition only at twice its usual size.
     */
    PageSummary readNext() throws StorageException {
        if (!isStarted || scanner.isPaused()) {
            isStarted = true;
            hasRow = scanner.nextRowOrPause();
        }
        startsInsidePartition = isInsidePartition();
        partitions.clear();
        rowHashes.clear();
        while (isOnSelectedRow() && partitions.length() < pageBytes) {
            scanner.getPartitionKey().writeTo(partitions);
            int rowsFieldOffset = partitions.beginSizedBytes();
            do {
                RowCursor row = scanner.getRow();
                partitions.writeBytes(row.array(), row.rowOffset(), row.rowLength());
                rowHashes.addLong(scanner.computeRowHash());
                hasRow = scanner.nextRowOrPause();
            } while (isOnSelectedRow() && !scanner.isFirstRow() && partitions.length() < 2 * pageBytes);
            partitions.endSizedBytes(rowsFieldOffset);
        }
        endsInsidePartition = isInsidePartition();
        leafCount = Math.ceilDiv(rowHashes.size(), rowsPerLeaf);
        return new PageSummary(rowHashes.size(), sumLeaves(rowHashes, leafCount), getEnd());
    }

    private boolean isInsidePartition() {
        return hasRow && !scanner.isFirstRow();
    }

    private boolean isOnSelectedRow() {
        return hasRow && !scanner.isPaused();
    }

    int getSizeBytes() {
        return partitions.length();
    }

    /**
     * Returns the rows of differingLeaves whose hashes are not among knownHashes, which are ascending.
     *
     * @param sendsWholePartitions whether to add the other rows of their partitions, and of partitions that span pages
     */
    RowBatch selectRows(BitSet differingLeaves, long[] knownHashes, boolean sendsWholePartitions) {
        if (knownHashes.length == 0 && differingLeaves.cardinality() == leafCount) {
            return RowBatch.compress(partitions, rowHashes.size());
        }
        var selected = new ByteWriter();
        var row = new RowCursor();
        int rowIndex = 0;
        int selectedCount = 0;
        var input = new ByteReader(
                partitions.array(), 0, differingLeaves.isEmpty() && !sendsWholePartitions ? 0 : partitions.length());
        while (input.hasRemaining()) {
            int partitionOffset = selected.length();
            PartitionKey.readFrom(input).writeTo(selected);
            int rowsFieldOffset = selected.beginSizedBytes();
            int rowsLength = input.readVarInt();
            int rowsOffset = input.skip(rowsLength);
            boolean isWhole = false;
            if (sendsWholePartitions) {
                isWhole = (rowIndex == 0 && startsInsidePartition) || (!input.hasRemaining() && endsInsidePartition);
                row.reset(input.array(), rowsOffset, rowsLength);
                for (int index = rowIndex; !isWhole && row.next(); index++) {
                    isWhole = isRowMissing(index, differingLeaves, knownHashes);
                }
            }
            for (row.reset(input.array(), rowsOffset, rowsLength); row.next(); rowIndex++) {
                if (isWhole || isRowMissing(rowIndex, differingLeaves, knownHashes)) {
                    selected.writeBytes(row.array(), row.rowOffset(), row.rowLength());
                    selectedCount++;
                }
            }
            if (selected.endSizedBytes(rowsFieldOffset) == 0) {
                selected.truncate(partitionOffset);
            }
        }
        return RowBatch.compress(selected, selectedCount);
    }

    private boolean isRowMissing(int rowIndex, BitSet differingLeaves, long[] knownHashes) {
        long hash = rowHashes.getLong(rowIndex);
        return differingLeaves.get(PageSummary.getLeaf(hash, leafCount)) && Arrays.binarySearch(knownHashes, hash) < 0;
    }

    static long[] sumLeaves(LongArrayList hashes, int leafCount) {
        var sums = new long[leafCount];
        for (int index = 0; index < hashes.size(); index++) {
            long hash = hashes.getLong(index);
            sums[PageSummary.getLeaf(hash, leafCount)] += hash;
        }
        return sums;
    }

    private PageSummary.@Nullable RowPosition getEnd() {
        return hasRow
                ? new PageSummary.RowPosition(
                        scanner.getPartitionKey(),
                        scanner.getRow().copyKey(),
                        scanner.copyFirstCell(),
                        !scanner.isFirstRow())
                : null;
    }
}
