package dev.tutti.storage.compaction;

import dev.tutti.storage.RetentionPolicy;
import dev.tutti.storage.file.FileSummary.TableSummary;
import dev.tutti.storage.file.LiveFile;
import java.util.List;
import java.util.stream.IntStream;

/** Estimates from file summaries what a full compaction would reclaim. Does no I/O, but is too slow for the loop. */
final class GarbageEstimator {
    /** A file with more pending discards is worth rewriting so that the manifest can forget them. */
    private static final int MAX_PENDING_DISCARD_COUNT = 64;

    private static final int MAX_SAMPLED_RANGE_COUNT = 64;

    private GarbageEstimator() {}

    /** Returns the bytes of purgeable, dropped and discarded rows; positive if there may be any. */
    static double estimateGarbageBytes(List<LiveFile> files, RetentionPolicy policy) {
        double garbageBytes = 0;
        for (LiveFile source : files) {
            int[] fileRanges = source.file().getRanges().stream().toArray();
            double rowBytes = 0;
            double garbageRowBytes = source.discards().size() > MAX_PENDING_DISCARD_COUNT ? 1 : 0;
            for (TableSummary table : source.file().getSummary().tables()) {
                rowBytes += table.rowBytes();
                garbageRowBytes += estimateTableGarbage(source, fileRanges, table, policy);
            }
            garbageBytes += source.file().getSizeBytes() * Math.min(1, garbageRowBytes / rowBytes);
        }
        return garbageBytes;
    }

    private static double estimateTableGarbage(
            LiveFile source, int[] fileRanges, TableSummary table, RetentionPolicy policy) {
        if (policy.isTableDropped(table.tableId())) {
            return table.rowBytes();
        }
        if (table.mortalRowCount() == 0 && source.discards().isEmpty()) {
            return 0;
        }
        // A discard may cover a single range. Purge horizons advance in all ranges, so a sample is enough for them.

        int stride = source.discards().isEmpty() ? Math.ceilDiv(fileRanges.length, MAX_SAMPLED_RANGE_COUNT) : 1;

        return IntStream.iterate(0, index -> index < fileRanges.length, index -> index + stride)
                .map(index -> fileRanges[index])
                .mapToDouble(range -> source.hasDiscardedAtoms(table.tableId(), range)
                        ? table.rowBytes()
                        : table.mortalBytes()
                                * table.estimatePurgeableShare(policy.getPurgeHorizon(table.tableId(), range)))
                .average()
                .orElse(0);
    }
}
