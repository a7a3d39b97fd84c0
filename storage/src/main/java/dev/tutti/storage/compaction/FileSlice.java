package dev.tutti.storage.compaction;

import dev.tutti.core.data.Tokens;
import dev.tutti.storage.file.FileSummary.TableDetails;
import dev.tutti.storage.file.FileSummary.TableSummary;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.rows.KeySpan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Estimates, from its summary, of what one file holds within a span. Dropped tables are left out.
 *
 * @param bytes the stored size
 * @param isRepaired whether all atoms are at or below the watermark
 * @param purgeableBytes the part of bytes that purging removes; positive if there may be any
 */
record FileSlice(LiveFile source, double bytes, boolean isRepaired, double purgeableBytes, List<TableCounts> tables) {
    /** Watermarks advance in all ranges, and a rewrite narrows a file's mortal ranges to those that lag. */
    private static final int MAX_SAMPLED_RANGE_COUNT = 16;

    /** @param purgeableShare the share of the deletions that may be purged */
    record TableCounts(
            int tableId,
            double bytes,
            double partitionCount,
            double rowCount,
            double deletedPartitionCount,
            double deletedRowCount,
            double purgeableShare) {}

    static FileSlice estimate(LiveFile source, KeySpan span, Retention retention) {
        SortedFile file = source.file();
        var tables = new ArrayList<TableCounts>();
        boolean isRepaired = true;
        double purgeableBytes = 0;
        for (TableSummary table : file.getSummary().tables()) {
            int tableId = table.tableId();
            if (!table.getExtent().overlaps(span) || retention.policy().isTableDropped(tableId)) {
                continue;
            }
            BitSet ranges = source.getRanges(tableId);
            double share = source.estimateShare(table, span, ranges, file.getRanges());
            if (share == 0) {
                continue;
            }
            KeySpan tableSpan = table.getExtent().intersect(span);
            isRepaired &= sampleRanges(file, tableSpan, ranges)
                    .allMatch(range -> retention.getRepairedHlcTime(tableId, range)
                            >= file.getSummary().maxHlcTime());
            TableDetails details = table.details();
            BitSet allMortalRanges = details == null ? file.getRanges() : BitSet.valueOf(details.mortalRangeBits());
            var mortalRanges = (BitSet) allMortalRanges.clone();
            mortalRanges.and(ranges);
            double mortalShare =
                    table.mortalRowCount() == 0 ? 0 : source.estimateShare(table, span, mortalRanges, allMortalRanges);
            double purgeableShare = mortalShare == 0
                    ? 0
                    : estimatePurgeableShare(table, sampleRanges(file, tableSpan, mortalRanges), retention);
            long expiredValueBytes =
                    table.estimateExpiredValueBytes(retention.policy().getExpiryHorizon(tableId));
            purgeableBytes += mortalShare
                    * Math.max(
                            file.estimateStoredBytes(table.mortalBytes()) * purgeableShare,
                            file.estimateStoredBytes(expiredValueBytes));
            double bytes = file.estimateStoredBytes(table.rowBytes()) * share;
            tables.add(
                    details == null
                            ? new TableCounts(tableId, bytes, 0, 0, 0, 0, 0)
                            : new TableCounts(
                                    tableId,
                                    bytes,
                                    details.partitionCount() * share,
                                    details.rowCount() * share,
                                    details.deletedPartitionCount() * mortalShare,
                                    details.deletedRowCount() * mortalShare,
                                    purgeableShare));
        }
        return new FileSlice(
                source, tables.stream().mapToDouble(TableCounts::bytes).sum(), isRepaired, purgeableBytes, tables);
    }

    /** Goes by the lowest horizon, or one range that lags would make the same rewrite look worthwhile every time. */
    private static double estimatePurgeableShare(TableSummary table, IntStream ranges, Retention retention) {
        LongSummaryStatistics horizons = ranges.mapToLong(range -> retention.getPurgeHorizon(table.tableId(), range))
                .summaryStatistics();
        return horizons.getMax() < table.minPurgeTime()
                ? 0
                : Math.max(Float.MIN_NORMAL, table.estimatePurgeableShare(horizons.getMin()));
    }

    private static IntStream sampleRanges(SortedFile file, KeySpan tableSpan, BitSet ranges) {
        int firstRange = Tokens.getRange(tableSpan.start().token(), file.getRangeCount());
        int lastRange = Tokens.getRange(tableSpan.getLastToken(), file.getRangeCount());
        int stride = Math.ceilDiv(lastRange + 1 - firstRange, MAX_SAMPLED_RANGE_COUNT);
        return IntStream.iterate(
                ranges.nextSetBit(firstRange),
                range -> range >= 0 && range <= lastRange,
                range -> ranges.nextSetBit(range + stride));
    }

    /** Estimates the bytes of dataSlices that tombstones delete, each slice's weighted by getWeight. */
    static double estimateDeletedBytes(
            List<FileSlice> tombstones, List<FileSlice> dataSlices, ToDoubleFunction<TableCounts> getWeight) {
        Map<Integer, List<TableCounts>> tombstonesByTableId = tombstones.stream()
                .flatMap(slice -> slice.tables.stream())
                .collect(Collectors.groupingBy(TableCounts::tableId));
        Map<Integer, List<TableCounts>> dataByTableId = dataSlices.stream()
                .flatMap(slice -> slice.tables.stream())
                .collect(Collectors.groupingBy(TableCounts::tableId));
        double deletedBytes = 0;
        for (Map.Entry<Integer, List<TableCounts>> entry : dataByTableId.entrySet()) {
            double partitionCount = Math.max(1, sum(entry.getValue(), TableCounts::partitionCount));
            double rowCount = Math.max(1, sum(entry.getValue(), TableCounts::rowCount));
            double deletedShare = sum(
                    tombstonesByTableId.getOrDefault(entry.getKey(), List.of()),
                    table -> getWeight.applyAsDouble(table)
                            * (table.deletedPartitionCount() / partitionCount + table.deletedRowCount() / rowCount));
            deletedBytes += Math.min(1, deletedShare) * sum(entry.getValue(), TableCounts::bytes);
        }
        return deletedBytes;
    }

    static <T> double sum(List<T> elements, ToDoubleFunction<T> getValue) {
        return elements.stream().mapToDouble(getValue).sum();
    }
}
