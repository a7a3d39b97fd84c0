package dev.tutti.storage.compaction;

import dev.tutti.core.data.Tokens;
import dev.tutti.storage.file.FileSummary.TableDetails;
import dev.tutti.storage.file.FileSummary.TableSummary;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.rows.KeySpan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToDoubleFunction;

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
            for (int range : sampleRanges(file, tableSpan, ranges)) {
                isRepaired = isRepaired
                        && retention.getRepairedHlcTime(tableId, range)
                                >= file.getSummary().maxHlcTime();
            }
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
        return new FileSlice(source, sum(tables, TableCounts::bytes), isRepaired, purgeableBytes, tables);
    }

    /** Goes by the lowest horizon, or one range that lags would make the same rewrite look worthwhile every time. */
    private static double estimatePurgeableShare(TableSummary table, int[] ranges, Retention retention) {
        var horizons = new LongSummaryStatistics();
        for (int range : ranges) {
            horizons.accept(retention.getPurgeHorizon(table.tableId(), range));
        }
        return horizons.getMax() < table.minPurgeTime()
                ? 0
                : Math.max(Float.MIN_NORMAL, table.estimatePurgeableShare(horizons.getMin()));
    }

    private static int[] sampleRanges(SortedFile file, KeySpan tableSpan, BitSet ranges) {
        int firstRange = Tokens.getRange(tableSpan.start().token(), file.getRangeCount());
        int lastRange = Tokens.getRange(tableSpan.getLastToken(), file.getRangeCount());
        int stride = Math.ceilDiv(lastRange + 1 - firstRange, MAX_SAMPLED_RANGE_COUNT);
        var sample = new int[Math.min(lastRange + 1 - firstRange, MAX_SAMPLED_RANGE_COUNT)];
        int count = 0;
        for (int range = ranges.nextSetBit(firstRange);
                range >= 0 && range <= lastRange;
                range = ranges.nextSetBit(range + stride)) {
            sample[count++] = range;
        }
        return Arrays.copyOf(sample, count);
    }

    /** Estimates the bytes of dataSlices that tombstones delete, each slice's weighted by getWeight. */
    static double estimateDeletedBytes(
            List<FileSlice> tombstones, List<FileSlice> dataSlices, ToDoubleFunction<TableCounts> getWeight) {
        if (tombstones.isEmpty() || dataSlices.isEmpty()) {
            return 0;
        }
        Map<Integer, List<TableCounts>> tombstonesByTableId = groupByTableId(tombstones);
        Map<Integer, List<TableCounts>> dataByTableId = groupByTableId(dataSlices);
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

    private static Map<Integer, List<TableCounts>> groupByTableId(List<FileSlice> slices) {
        var countsByTableId = new HashMap<Integer, List<TableCounts>>();
        for (FileSlice slice : slices) {
            for (TableCounts table : slice.tables) {
                countsByTableId
                        .computeIfAbsent(table.tableId(), _ -> new ArrayList<>())
                        .add(table);
            }
        }
        return countsByTableId;
    }

    static <T> double sum(List<T> elements, ToDoubleFunction<T> getValue) {
        var values = new DoubleSummaryStatistics();
        for (T element : elements) {
            values.accept(getValue.applyAsDouble(element));
        }
        return values.getSum();
    }
}
