package dev.tutti.replication.transfer;

import dev.tutti.replication.transfer.TransferProtocol.PageRequest;
import dev.tutti.storage.StorageException;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Compares a source's pages with the receiver's own rows. The comparison only saves traffic: a row that it overlooks
 * is sent and merged again. It therefore stops once the receiver has far more rows in the scope than the source, as
 * when it pulls from a replica that was away. Used by one thread at a time.
 */
final class PageComparator implements AutoCloseable {
    /** Hashing about this many local rows costs as much as receiving one. */
    private static final int MAX_LOCAL_ROWS_PER_SOURCE_ROW = 8;

    /** The limit while the receiver can continue with fewer rows, so that stopping costs only the source's oldest ones. */
    private static final int MAX_REPLACEABLE_ROWS_PER_SOURCE_ROW = 2;

    private static final int FREE_LOCAL_ROW_COUNT = 1024;

    private final @Nullable LostRowCounter lostRows;
    private final LongArrayList rowHashes = new LongArrayList();
    private ScopedScanner scanner;
    private long rowAllowance = FREE_LOCAL_ROW_COUNT;
    private boolean isStarted;
    private boolean hasRow;
    private long scannedBytes;

    PageComparator(ScopedScanner scanner, @Nullable LostRowCounter lostRows) {
        this.lostRows = lostRows;
        this.scanner = scanner;
    }

    /** Returns whether the comparison has stopped. */
    boolean isStopped() {
        return rowAllowance <= 0;
    }

    /** Resumes the comparison with other local rows, from the next {@link #beginPage}. Call it on the loop. */
    void replaceScanner(ScopedScanner newScanner) {
        scanner.close();
        scanner = newScanner;
        isStarted = false;
        rowAllowance = FREE_LOCAL_ROW_COUNT;
    }

    /** Call it on the loop. */
    @Override
    public void close() {
        scanner.close();
    }

    /** Starts the comparison with the next page, which has at least one row. */
    void beginPage(PageSummary summary, boolean canReplaceScanner) {
        long rowsPerSourceRow = canReplaceScanner ? MAX_REPLACEABLE_ROWS_PER_SOURCE_ROW : MAX_LOCAL_ROWS_PER_SOURCE_ROW;
        rowHashes.clear();
        if (rowAllowance > 0) {
            rowAllowance = Math.min(rowAllowance, FREE_LOCAL_ROW_COUNT) + rowsPerSourceRow * summary.rowCount();
        }
    }

    /** Hashes about maxBytes of the local rows that the page spans, and returns whether more remain. */
    boolean hashRows(PageSummary summary, int maxBytes) throws StorageException {
        if (!isStarted) {
            isStarted = true;
            hasRow = scanner.nextRowOrPause();
        }
        long endBytes = scannedBytes + maxBytes;
        for (; hasRow && rowAllowance > 0 && isInPage(summary); hasRow = scanner.nextRowOrPause()) {
            if (scanner.isPaused()) {
                hasRow = scanner.nextRowOrPause();
                return true;
            }
            if (scannedBytes >= endBytes) {
                return true;
            }
            rowHashes.addLong(scanner.computeRowHash());
            if (lostRows != null) {
                lostRows.visitRow(scanner.getPartitionKey(), scanner.getRow());
            }
            scannedBytes += scanner.getRow().rowLength();
            rowAllowance--;
        }
        return false;
    }

    PageRequest createRequest(long sessionId, int pageIndex, PageSummary summary) {
        int leafCount = summary.leafSums().length;
        long[] localSums = Page.sumLeaves(rowHashes, leafCount);
        var differingLeaves = new BitSet();
        for (int leaf = 0; leaf < leafCount; leaf++) {
            differingLeaves.set(leaf, localSums[leaf] != summary.leafSums()[leaf]);
        }
        long[] knownHashes = Arrays.stream(rowHashes.toLongArray())
                .filter(hash -> differingLeaves.get(PageSummary.getLeaf(hash, leafCount)))
                .sorted()
                .toArray();
        return new PageRequest(sessionId, pageIndex, differingLeaves.toByteArray(), knownHashes);
    }

    long getScannedBytes() {
        return scannedBytes;
    }

    private boolean isInPage(PageSummary summary) {
        PageSummary.RowPosition end = summary.end();
        if (end == null) {
            return true;
        }
        int order = scanner.getPartitionKey().compareTo(end.key());
        return order < 0
                || (order == 0
                        && end.isInsidePartition()
                        && scanner.comparePosition(end.rowKey(), end.firstCell()) < 0);
    }
}
