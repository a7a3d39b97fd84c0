package dev.tutti.storage.read;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import dev.tutti.storage.file.FilePartition;
import dev.tutti.storage.file.MergeMemory;
import dev.tutti.storage.file.PartitionLocation;
import dev.tutti.storage.file.ReadPlan;
import dev.tutti.storage.read.DeletionSummary.OmittedRanges;
import dev.tutti.storage.read.DeletionSummary.OmittedRows;
import dev.tutti.storage.rows.MergedRows;
import dev.tutti.storage.rows.RowChunks;
import dev.tutti.storage.rows.SingleChunk;
import dev.tutti.storage.rows.SliceIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Answers a read by merging memtables and files. Throws {@link dev.tutti.storage.file.DamagedBlockException}.
 * Reusable; not thread-safe.
 */
final class PartitionReader {
    /** A read that merges more rows, such as one through many tombstones, starts over on a read thread. */
    private static final int MAX_LOOP_ROW_COUNT = 1024;

    /** This much of a large row counts as one row. */
    static final int FRAGMENT_BYTES_PER_ROW = 256;

    /** A summary takes about this many times the stored size of its range tombstones. */
    private static final int MAX_SUMMARY_EXPANSION = 5;

    /** With their deletions, these take less than the range tombstones that any read may keep. */
    private static final int MAX_COLLECTED_KEY_BYTES = 12 << 20;

    private static final int COLLECTED_KEY_OVERHEAD_BYTES = 96;
    private static final int ALL_ROWS = Integer.MAX_VALUE;

    private final @Nullable ReadPlan plan;
    private final ReadLimits limits;
    private final List<FilePartition.Opener> openers = new ArrayList<>();
    private final List<FilePartition> filePartitions = new ArrayList<>();
    private final AtomCursor atom = new AtomCursor();
    private final MergedRows rows;
    private final MergeMemory memory;
    private final ReadResultBuilder builder = new ReadResultBuilder();
    private final ByteWriter lastOmittedKey = new ByteWriter();
    private final ByteWriter wholePartition = new ByteWriter();
    private List<RowChunks> memtablePartitions = List.of();
    private int usedOpenerCount;
    private long openerBufferBytes;
    private boolean hasTriedWholePartition;
    private boolean hasWholePartition;
    private boolean hasBegunSlices;
    private boolean hasSummarizedSources;
    private @Nullable DeletionSummary newSummary;

    private int mergedRowCount;

    /** @param plan null off the loop, where reads may block */
    PartitionReader(@Nullable ReadPlan plan, ReadLimits limits) {
        this.plan = plan;
        this.limits = limits;
        memory = new MergeMemory(limits.minFragmentBytes(), 0);
        rows = new MergedRows(byteCount -> countMergedRows(Math.ceilDiv(byteCount, FRAGMENT_BYTES_PER_ROW)));
    }

    /**
     * @param skipsWholePartition whether to read only the command's slices, without trying to load all rows for the cache
     * @param summary applies to command, and describes the same state as memtables and locations
     * @return null if the plan is incomplete
     */
    @Nullable
    ReadResult read(
            ReadCommand command,
            List<RowChunks> memtables,
            PartitionLocation[] locations,
            boolean skipsWholePartition,
            @Nullable DeletionSummary summary) {
        newSummary = null;
        hasBegunSlices = false;
        hasSummarizedSources = false;
        mergedRowCount = 0;

        try {
            memtablePartitions = memtables;
            openFiles(command.key(), locations);
            memory.reset(filePartitions.size());
            hasTriedWholePartition = !skipsWholePartition;
            hasWholePartition = hasTriedWholePartition && loadWholePartition();
            if (hasWholePartition) {
                return isComplete() ? builder.build(command, wholePartition.array(), 0, wholePartition.length()) : null;
            }
            ReadResult result = readSlices(command, summary);
            return isComplete() ? result : null;
        } finally {
            while (usedOpenerCount > 0) {
                openerBufferBytes += openers.get(--usedOpenerCount).closePartition();
            }
            memtablePartitions = List.of();
            filePartitions.clear();
            memory.reset(0);
            // An idle reader must not retain the memtables.
            rows.begin(false);
        }
    }

    /** Returns whether {@link #fillCache} would store anything. */
    boolean hasCacheUpdate() {
        return hasTriedWholePartition || newSummary != null;
    }

    /** Stores what the last read learned about its partition, which must not have changed since. */
    void fillCache(PartitionCache cache, PartitionKey key) {
        if (hasTriedWholePartition) {
            cache.put(key, wholePartition.array(), wholePartition.length(), !hasWholePartition);
        }
        DeletionSummary summary = takeSummary();
        if (summary != null) {
            cache.getSummaries().add(summary);
        }
    }

    /** Returns whether the last read found a summary whose header comes from its sources, and not from an earlier one. */
    boolean hasSummarizedSources() {
        return hasSummarizedSources;
    }

    /** Returns, once, the summary that the last read found. */
    @Nullable
    DeletionSummary takeSummary() {
        DeletionSummary summary = newSummary;
        newSummary = null;
        return summary;
    }

    /** Returns whether the last read, whose plan was incomplete, had met only deletions, and enough for a summary. */
    boolean wasPassingDeletions() {
        return hasBegunSlices
                && builder.getLiveRowCount() == 0
                && builder.getHeaderRowCount() + builder.getOmittedRowCount() >= limits.minSummarizedRowCount();
    }

    /** Returns the number of rows that the last read visited in its slices and header. */
    int getMergedRowCount() {
        return mergedRowCount;
    }

    /** Returns the number of data blocks read so far. */
    long getBlockCount() {
        return openers.stream().mapToLong(FilePartition.Opener::getBlockCount).sum();
    }

    /** Returns the memory that this reader keeps for blocks and for its result. */
    long getBufferBytes() {
        return openerBufferBytes
                + builder.getBufferBytes()
                + rows.getBufferBytes()
                + (newSummary == null ? 0 : newSummary.getSizeBytes());
    }

    private void openFiles(PartitionKey key, PartitionLocation[] locations) {
        for (PartitionLocation location : locations) {
            if (openers.size() == filePartitions.size()) {
                openers.add(new FilePartition.Opener(plan, memory));
            }
            usedOpenerCount = filePartitions.size() + 1;
            FilePartition partition = openers.get(filePartitions.size()).open(location, key);
            if (partition != null) {
                filePartitions.add(partition);
            }
        }
    }

    private boolean loadWholePartition() {
        for (int index = 0; index < filePartitions.size(); index++) {
            if (filePartitions.get(index).spansMoreThan(ReadLimits.MAX_WHOLE_PARTITION_BLOCK_COUNT)) {
                return false;
            }
        }
        wholePartition.clear();
        int headerRowCount = 0;
        for (beginMerge(SliceIterator.WHOLE_PARTITION, false, ALL_ROWS); rows.nextRow() && isComplete(); ) {
            RowCursor row = rows.getRow();
            if (row.isFragment()
                    || wholePartition.length() + row.rowLength() > limits.maxWholePartitionBytes()
                    || (!row.isRegular() && ++headerRowCount > limits.maxWholeHeaderRowCount())) {
                return false;
            }
            wholePartition.writeBytes(row.array(), row.rowOffset(), row.rowLength());
        }
        return true;
    }

    private ReadResult readSlices(ReadCommand command, @Nullable DeletionSummary summary) {
        OmittedRanges knownRanges = summary == null ? OmittedRanges.NONE : summary.omittedRanges();
        OmittedRows knownRows = summary == null ? OmittedRows.NONE : summary.omittedRows();
        builder.begin(command, summary == null ? null : knownRanges.deletions(), rows);
        builder.addOmittedHash(knownRanges.hash());
        hasBegunSlices = true;
        mergedRowCount = 0;
        int omittedRangeCount = 0;
        long omittedRangeBytes = 0;
        long headerBytes = 0;
        for (beginHeader(summary); nextRow(); ) {
            RowCursor row = rows.getRow();
            // A summary holds no fragments.
            headerBytes += row.isFragment() ? DeletionSummary.MAX_HEADER_BYTES + 1 : row.rowLength();
            boolean isWithinLimit = builder.addHeaderRow(row);
            if (!isWithinLimit && row.keyKind() != RowKeys.RANGE_TOMBSTONE) {
                return builder.finish();
            }
            if (!isWithinLimit || builder.getRangeTombstoneBytes() > limits.maxRangeTombstoneBytes()) {
                // This releases them.
                builder.begin(command);
                return readWithoutKeepingOmittedRanges(command);
            }
            if (DeletionSummary.isOmittedRangeTombstone(row, atom, command)) {
                omittedRangeCount++;
                omittedRangeBytes += row.rowLength();
            }
        }
        OmittedRows leadingRows = addRegularRows(command, knownRows);

        boolean shouldAddRanges = omittedRangeCount >= limits.minSummarizedRowCount();
        if ((shouldAddRanges || leadingRows != null)
                && isComplete()
                && headerBytes - (shouldAddRanges ? omittedRangeBytes : 0) <= DeletionSummary.MAX_HEADER_BYTES
                && headerBytes * MAX_SUMMARY_EXPANSION < limits.cacheBudget().getMaxSummaryBytes()) {
            beginHeader(summary);
            hasSummarizedSources = summary == null;
            newSummary = DeletionSummary.create(
                    command, knownRanges, rows, shouldAddRanges, Objects.requireNonNullElse(leadingRows, knownRows));
        }
        return builder.finish();
    }

    /** Reads the first rows of a partition whose range tombstones do not fit the memory, by passing its header several times. */
    private ReadResult readWithoutKeepingOmittedRanges(ReadCommand command) {
        var keys = new ArrayList<byte[]>();
        var window = new TombstoneWindow(command, collectRowKeys(command, keys));
        var deletions = new RowDeletions(command.isReversed() ? keys.reversed() : keys);
        for (beginHeader(null); nextRow(); ) {
            if (DeletionSummary.isOmittedRangeTombstone(rows.getRow(), atom, command)) {
                deletions.addTombstone(RowKeys.decodeRangeTombstone(rows.getRow()), atom.timestamp());
            } else if (isRangeTombstoneInSlices(rows.getRow(), command)) {
                window.addTombstone(RowKeys.decodeRangeTombstone(rows.getRow()), atom.timestamp());
            }
        }
        if (window.needsTombstoneEnds()) {
            for (beginHeader(null); nextRow(); ) {
                if (!DeletionSummary.isOmittedRangeTombstone(rows.getRow(), atom, command)
                        && isRangeTombstoneInSlices(rows.getRow(), command)) {
                    window.addTombstoneEnd(RowKeys.decodeRangeTombstone(rows.getRow()), atom.timestamp());
                }
            }
        }
        byte[] boundary = window.getBoundary();
        ReadCommand part = boundary == null ? command : command.stopAt(boundary, command.liveRowLimit());
        builder.begin(part, deletions.build(), rows);
        for (beginHeader(null); nextRow(); ) {
            if (DeletionSummary.isOmittedRangeTombstone(rows.getRow(), atom, command)) {
                builder.addOmittedRangeTombstone(rows.getRow());
            } else if (!isSuperseded(rows.getRow(), window)
                    && (!builder.addHeaderRow(rows.getRow())
                            || builder.getRangeTombstoneBytes() > limits.maxRangeTombstoneBytes())) {
                builder.begin(command);
                return ReadResult.TOO_LARGE;
            }
        }
        addRegularRows(part, OmittedRows.NONE);
        ReadResult result = builder.finish();
        return boundary == null || result.boundary() != null || result.oversizeBytes() > 0
                ? result
                : new ReadResult(
                        result.rows(),
                        boundary,
                        builder.getLiveRowCount() < command.liveRowLimit(),
                        result.omittedHash(),
                        0);
    }

    private static boolean isRangeTombstoneInSlices(RowCursor row, ReadCommand command) {
        return row.keyKind() == RowKeys.RANGE_TOMBSTONE
                && command.slices().stream().anyMatch(slice -> RowKeys.overlapsRangeTombstone(row, slice));
    }

    private boolean isSuperseded(RowCursor row, TombstoneWindow window) {
        return row.keyKind() == RowKeys.RANGE_TOMBSTONE
                && atom.reset(row).next()
                && window.isSuperseded(RowKeys.decodeRangeTombstone(row), atom.timestamp());
    }

    /** Adds the keys of the command's first rows to keys, and returns the {@link ReadResult#boundary} behind them. */
    private byte @Nullable [] collectRowKeys(ReadCommand command, List<byte[]> keys) {
        long keyBytes = 0;
        for (RowSlice slice : command.isReversed() ? command.slices().reversed() : command.slices()) {
            for (beginMerge(slice, command.isReversed(), ALL_ROWS); nextRow(); ) {
                RowCursor row = rows.getRow();
                if (keys.isEmpty() || row.compareKey(keys.getLast()) != 0) {
                    if (keyBytes >= MAX_COLLECTED_KEY_BYTES) {
                        return command.isReversed() ? RowKeys.computeSuccessor(row.copyKey()) : row.copyKey();
                    }
                    keys.add(row.copyKey());
                    keyBytes += row.keyLength() + COLLECTED_KEY_OVERHEAD_BYTES;
                }
            }
        }
        return null;
    }

    private void beginHeader(@Nullable DeletionSummary summary) {
        if (summary == null) {
            beginMerge(SliceIterator.HEADER, false, ALL_ROWS);
        } else {
            rows.begin(false);
            rows.addSource(new SliceIterator(new SingleChunk(summary.headerRows(), 0), SliceIterator.HEADER, false));
        }
    }

    /** Returns the omitted rows with which the read began, if they are worth a summary. */
    private @Nullable OmittedRows addRegularRows(ReadCommand command, OmittedRows known) {
        boolean isReversed = command.isReversed();
        OmittedRows leadingRows = null;
        List<RowSlice> slices = command.slices();
        for (int index = 0; index < slices.size(); index++) {
            RowSlice slice = slices.get(isReversed ? slices.size() - 1 - index : index);
            boolean isFirstSlice = index == 0;
            boolean skipsKnown = (isFirstSlice || known.hash() == 0) && known.maySkip(slice, isReversed);
            beginMerge(skipsKnown ? known.skip(slice, isReversed) : slice, isReversed, command.liveRowLimit());
            if (isFirstSlice) {

                leadingRows = addLeadingRows(command, skipsKnown ? known : new OmittedRows(slice, 0));
            }
            while (!builder.isFull() && nextRow()) {
                builder.addRegularRow(rows.getRow());
            }
            if (builder.isFull()) {
                break;
            }
        }
        return leadingRows;
    }

    /**
     * Adds rows up to and including the first that is not omitted.
     *
     * @param earlier its slice starts where the run of omitted rows does, and its hash is that of the skipped ones
     * @return that run, if it is worth a summary
     */
    private @Nullable OmittedRows addLeadingRows(ReadCommand command, OmittedRows earlier) {
        long headerHash = builder.getOmittedHash();
        builder.addOmittedHash(earlier.hash());
        long hash = earlier.hash();
        for (int rowCount = 0; nextRow(); rowCount++) {
            builder.addRegularRow(rows.getRow());
            if (builder.getOmittedRowCount() == rowCount) {
                break;
            }
            hash = builder.getOmittedHash() - headerHash;
            RowCursor row = rows.getRow();
            lastOmittedKey.clear().writeBytes(row.array(), row.keyOffset(), row.keyLength());
        }
        if (builder.getOmittedRowCount() < limits.minSummarizedRowCount()) {
            return null;
        }
        // The slice ends with the last omitted row, so that a write behind that leaves it whole.
        byte[] lastKey = lastOmittedKey.toByteArray();
        RowSlice slice = command.isReversed()
                ? new RowSlice(lastKey, earlier.slice().end())
                : new RowSlice(earlier.slice().start(), RowKeys.computeSuccessor(lastKey));
        return new OmittedRows(slice, hash);
    }

    /** Even if the plan is incomplete, this positions the sources, so that each slice adds its blocks to the same round. */
    private boolean nextRow() {
        return countMergedRows(1) && rows.nextRow() && isComplete();
    }

    private boolean isComplete() {
        return plan == null || plan.isComplete();
    }

    /** Returns false if the read has left the loop. */
    private boolean countMergedRows(int rowCount) {
        mergedRowCount += rowCount;
        if (plan != null && mergedRowCount > MAX_LOOP_ROW_COUNT) {
            plan.abandon();
        }
        return plan == null || !plan.isAbandoned();
    }

    private void beginMerge(RowSlice slice, boolean isReversed, int rowLimit) {
        rows.begin(isReversed);
        if (slice.isEmpty() || !countMergedRows(0)) {
            return;
        }
        for (int index = 0; index < memtablePartitions.size(); index++) {
            rows.addSource(new SliceIterator(memtablePartitions.get(index), slice, isReversed));
        }
        boolean isHeader = slice.equals(SliceIterator.HEADER);
        boolean isSingleRow = slice.isSingleRow();
        for (int index = 0; index < filePartitions.size(); index++) {
            FilePartition partition = filePartitions.get(index);
            if (isHeader ? partition.mightHaveHeader() : !isSingleRow || partition.mightHaveRow(slice.start())) {
                rows.addSource(partition.openSlice(slice, isReversed, rowLimit));
            }
        }
    }
}
