package dev.tutti.storage.file;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.PartitionSize;
import dev.tutti.storage.file.FileSummary.TableSummary;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.KeySpan;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A sorted file without the parts that the manifest hides. Immutable. */
public final class LiveFile {
    /** The run of the bulk of the data, into which all other runs are merged in the end. */
    public static final long BASE_RUN = -1;

    static final long NOTHING_DISCARDED = Long.MIN_VALUE;

    private final SortedFile file;
    private final long runId;
    private final BitSet ownedRanges;
    private final List<Discard> discards;
    private final List<DamagedBlock> damagedBlocks;
    private final BitSet ranges = new BitSet();
    private final List<KeySpan> spans;
    private final long liveBytes;

    /**
     * @param unmergedSpans the parts that no compaction has replaced, in order
     * @param ownedRanges the file's ranges that belong to this engine
     * @param discards those that affect this file
     * @param damagedBlocks those that were reported
     */
    public LiveFile(
            SortedFile file,
            long runId,
            List<KeySpan> unmergedSpans,
            BitSet ownedRanges,
            List<Discard> discards,
            List<DamagedBlock> damagedBlocks) {
        this.file = file;
        this.runId = runId;
        this.ownedRanges = ownedRanges;
        // Every read tests these lists, and the one empty list is always in the processor's cache.
        this.discards = discards.isEmpty() ? List.of() : discards;
        this.damagedBlocks = damagedBlocks.isEmpty() ? List.of() : damagedBlocks;
        double bytes = 0;
        // A file without spans is deleted, so no estimate decides this.
        var visibleIndexes = new BitSet();
        for (TableSummary table : file.getSummary().tables()) {
            BitSet tableRanges = getRanges(table.tableId());
            ranges.or(tableRanges);
            for (int index = 0; index < unmergedSpans.size(); index++) {
                KeySpan span = unmergedSpans.get(index);
                if (TokenShare.overlaps(file, table, span, tableRanges)) {
                    visibleIndexes.set(index);
                    bytes += file.estimateStoredBytes(table.rowBytes())
                            * TokenShare.estimate(file, table, span, tableRanges, file.getRanges());
                }
            }
        }
        spans = visibleIndexes.stream().mapToObj(unmergedSpans::get).toList();
        liveBytes = (long) Math.ceil(bytes);
    }

    public static Set<Long> collectIds(List<LiveFile> files) {
        return files.stream().map(source -> source.file.getId()).collect(Collectors.toCollection(HashSet::new));
    }

    public SortedFile file() {
        return file;
    }

    /** Returns what the files of one sorted run share: {@link #BASE_RUN}, or a value that means nothing else. */
    public long getRunId() {
        return runId;
    }

    /** Returns the spans that may hold a visible atom, in order; none if the file can be deleted. */
    public List<KeySpan> getSpans() {
        return spans;
    }

    /** Returns the ranges that may hold a visible atom. The caller must not modify the result. */
    public BitSet getRanges() {
        return ranges;
    }

    /** Starts to load what any read of the file needs into the processor's cache. The result has no meaning. */
    public int prefetchFile() {
        return (int) file.getId() + file.getSegments().getSegmentCount();
    }

    /** Returns whether {@link #getRanges()} has the range of the partition. */
    boolean hasRangeOf(PartitionKey key) {
        return ranges.get(file.getRange(key.token()));
    }

    /** Returns the ranges that may hold a visible atom of the table. The caller must not modify the result. */
    public BitSet getRanges(int tableId) {
        return subtractDiscards(tableId, file.getSummary().maxHlcTime());
    }

    /** Returns the ranges in which no discard hides any atom of the table. The caller must not modify the result. */
    public BitSet getUndiscardedRanges(int tableId) {
        return subtractDiscards(tableId, Long.MIN_VALUE);
    }

    /** Includes the discarded ranges. The caller must not modify the result. */
    public BitSet getOwnedRanges() {
        return ownedRanges;
    }

    private BitSet subtractDiscards(int tableId, long minHiddenHlcTime) {
        BitSet remaining = discards.isEmpty() ? ownedRanges : (BitSet) ownedRanges.clone();
        for (Discard discard : discards) {
            if (discard.maxHlcTime() >= minHiddenHlcTime && discard.coversTable(tableId)) {
                remaining.andNot(discard.getRanges());
            }
        }
        return remaining;
    }

    /** Returns the visible ones among the file's largest partitions. */
    public Stream<PartitionSize> streamLargestPartitions() {
        return file.getLargestPartitions().stream()
                .filter(partition -> getRanges(partition.tableId()).get(file.getRange(partition.token()))
                        && spans.stream().anyMatch(span -> span.contains(partition.tableId(), partition.token())));
    }

    /** Returns this engine's share of the file's ranges. After a change of the shard count, several engines link one file. */
    public double getOwnedShare() {
        return (double) ownedRanges.cardinality() / Math.max(1, file.getRanges().cardinality());
    }

    /** Returns the estimated stored size of the visible part. */
    public long getLiveBytes() {
        return liveBytes;
    }

    /** Estimates the share of the table's rows in allRanges that lie in span, in someRanges and in {@link #getSpans}. */
    public double estimateShare(TableSummary table, KeySpan span, BitSet someRanges, BitSet allRanges) {
        double share = 0;
        for (KeySpan liveSpan : spans) {
            if (liveSpan.overlaps(span)) {
                share += TokenShare.estimate(file, table, liveSpan.intersect(span), someRanges, allRanges);
            }
        }
        return share;
    }

    /** Estimates the stored size of the visible part within span; 0 only if there is none. */
    public double estimateBytes(KeySpan span) {
        return estimateBytes(span, this::getRanges);
    }

    /** Estimates the stored size of the rows in span, in {@link #getSpans} and in the ranges of each table id. */
    public double estimateBytes(KeySpan span, IntFunction<BitSet> getTableRanges) {
        double bytes = 0;
        for (TableSummary table : file.getSummary().tables()) {
            if (table.getExtent().overlaps(span)) {
                bytes += file.estimateStoredBytes(table.rowBytes())
                        * estimateShare(table, span, getTableRanges.apply(table.tableId()), file.getRanges());
            }
        }
        return bytes;
    }

    /** Returns whether all spans and ranges of the file are this engine's, although discards may hide some. */
    public boolean isWhole() {
        return spans.equals(List.of(file.getExtent())) && ownedRanges.equals(file.getRanges());
    }

    /** Returns whether both files may hold the same partition. */
    public boolean overlaps(LiveFile other) {
        return ranges.intersects(other.ranges)
                && spans.stream().anyMatch(span -> other.spans.stream().anyMatch(span::overlaps));
    }

    /** Returns whether a discard or a damaged block hides atoms within the spans and the owned ranges. */
    public boolean hasHiddenAtoms() {
        return !discards.isEmpty() || !damagedBlocks.isEmpty();
    }

    /** Returns the HLC time at or below which the partition's atoms are hidden, or {@link #NOTHING_DISCARDED}. */
    long getDiscardedHlcTime(PartitionKey key) {
        if (!hasHiddenAtoms()) {
            return NOTHING_DISCARDED;
        }
        if (isHiddenByDamage(key)) {
            return Long.MAX_VALUE;
        }
        long hlcTime = NOTHING_DISCARDED;
        for (Discard discard : discards) {
            if (discard.covers(key.tableId(), file.getRange(key.token()))) {
                hlcTime = Math.max(hlcTime, discard.maxHlcTime());
            }
        }
        return hlcTime;
    }

    /**
     * Returns true only if one discard hides every atom of the entry's block or segment.
     *
     * @param lowerBound see {@link BlockIndex#findSelected}
     */
    boolean isDiscarded(BlockIndex index, int entry, PartitionKey lowerBound) {
        if (discards.isEmpty()) {
            return false;
        }
        PartitionKey start = index.getLowerBound(entry, lowerBound);
        int tableId = index.getTableId(entry);
        int firstRange = file.getRange(start.token());
        int lastRange = file.getRange(index.getToken(entry));
        return start.tableId() == tableId
                && discards.stream()
                        .anyMatch(discard -> discard.maxHlcTime() >= index.getMaxHlcTime(entry)
                                && discard.coversTable(tableId)
                                && discard.getRanges().nextClearBit(firstRange) > lastRange);
    }

    /** Returns whether a damaged block hides all rows of the partition in this file. */
    boolean isHiddenByDamage(PartitionKey key) {
        return !damagedBlocks.isEmpty()
                && damagedBlocks.stream().anyMatch(block -> !block.isSalvaged() && block.spans(key));
    }

    /** Returns whether a damaged block may hold rows of the partition. */
    public boolean isAffectedByDamage(PartitionKey key) {
        return !damagedBlocks.isEmpty() && damagedBlocks.stream().anyMatch(block -> block.spans(key));
    }

    public boolean hasRecoverableBlocks() {
        return !damagedBlocks.isEmpty() && damagedBlocks.stream().anyMatch(DamagedBlock::isRecoverable);
    }

    public List<DamagedBlock> getDamagedBlocks() {
        return damagedBlocks;
    }

    boolean isDamaged(long blockOffset) {
        return !damagedBlocks.isEmpty() && damagedBlocks.stream().anyMatch(block -> block.offset() == blockOffset);
    }

    /** Returns whether the summary admits a selected atom in span, which is one of {@link #getSpans}. */
    boolean overlaps(KeySelection selection, KeySpan span) {
        return selection.includesHlcTime(file.getSummary().maxHlcTime())
                && selection.overlaps(span)
                && selection.getRanges().intersects(ranges)
                && file.getSummary().tables().stream().anyMatch(table -> selection.includesTable(table.tableId()));
    }
}
