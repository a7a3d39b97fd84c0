package dev.tutti.storage.compaction;

import dev.tutti.storage.RetentionPolicy;
import dev.tutti.storage.file.FileSummary.TableSummary;
import dev.tutti.storage.file.LiveFile;
import java.util.List;

/** Estimates from file summaries what a full compaction would reclaim. Does no I/O, but is too slow for the loop. */
final class GarbageEstimator {
    /** A file with more pending discards is worth rewriting so that the manifest can forget them. */
    private static final int MAX_PENDING_DISCARD_COUNT = 64;

    private GarbageEstimator() {}

    /** Returns the bytes of purgeable, dropped and discarded rows; positive if there may be any. */
    static double estimateGarbageBytes(List<LiveFile> files, RetentionPolicy policy) {
        double garbageBytes = 0;
        for (LiveFile source : files) {
            double rowBytes = 0;
            double garbageRowBytes = source.discards().size() > MAX_PENDING_DISCARD_COUNT ? 1 : 0;
            for (TableSummary table : source.file().getSummary().tables()) {
                rowBytes += table.rowBytes();
                garbageRowBytes += estimateTableGarbage(source, table, policy);
            }
            garbageBytes += source.file().getSizeBytes() * Math.min(1, garbageRowBytes / rowBytes);
        }
        return garbageBytes;
    }

    private static double estimateTableGarbage(LiveFile source, TableSummary table, RetentionPolicy policy) {
        if (policy.isTableDropped(table.tableId())) {
            return table.rowBytes();
        }
        if (table.mortalRowCount() == 0 && source.discards().isEmpty()) {
            return 0;
        }
        return source.file().getRanges().stream()
                .mapToDouble(range -> source.hasDiscardedAtoms(table.tableId(), range)
                        ? table.rowBytes()
                        : table.mortalBytes()
                                * estimatePurgeableShare(table, policy.getPurgeHorizon(table.tableId(), range)))
                .average()
                .orElse(0);
    }

    /** Assumes that purge times are spread evenly. */
    private static double estimatePurgeableShare(TableSummary table, long purgeHorizon) {
        if (purgeHorizon < table.minPurgeTime()) {
            return 0;
        }
        return purgeHorizon >= table.maxPurgeTime()
                ? 1
                : (1.0 + purgeHorizon - table.minPurgeTime()) / (1.0 + table.maxPurgeTime() - table.minPurgeTime());
    }
}
