package dev.tutti.storage.read;

import dev.tutti.core.data.Tokens;
import dev.tutti.storage.Export;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.ShippedFile;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.DamageTracker;
import dev.tutti.storage.catalog.FileCatalog;
import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.file.FileSummary.TableSummary;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.rows.KeyPosition;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.KeySpan;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Opens exports. Confined to the loop. */
public final class ExportService {
    /** A file is shipped if this share of it is exported. The rest stays hidden at the receiver until it is merged. */
    private static final double MIN_EXPORTED_SHARE = 2.0 / 3;

    /** Smaller files are scanned, which leaves one file at the receiver for all of them. */
    private static final int MIN_SHIPPED_BLOCK_COUNT = 8;

    private final FileCatalog catalog;
    private final DamageTracker damage;
    private final ScanService scans;
    private final StorageSettings settings;
    private final Set<Long> rejectedFileIds = new HashSet<>();

    public ExportService(FileCatalog catalog, DamageTracker damage, ScanService scans, StorageSettings settings) {
        this.catalog = catalog;
        this.damage = damage;
        this.scans = scans;
        this.settings = settings;
    }

    /** See {@link dev.tutti.storage.TransferStore#openExport}. */
    public Export openExport(ScanRequest request, long minShippedBytes) {
        var selection = new KeySelection(request, settings.rangeCount());
        boolean mayShip = selection.includesAllHlcTimes()
                && request.afterKey() == null
                && damage.checkRanges(request.ranges()) == null;
        List<LiveFile> eligibleFiles = catalog.getView().files().select(selection).stream()
                .filter(source -> mayShip && isEligible(source, selection))
                .toList();
        List<LiveFile> files = eligibleFiles.stream()
                                .mapToLong(source -> source.file().getSizeBytes())
                                .sum()
                        >= minShippedBytes
                ? eligibleFiles
                : List.of();
        List<ShippedFile> descriptions = files.stream()
                .map(source -> describeFile(source, selection.getRanges()))
                .toList();
        PartitionScanner scanner = scans.openScanner(request, Set.copyOf(files));
        return new Export() {
            @Override
            public List<ShippedFile> getFiles() {
                return descriptions;
            }

            @Override
            public PartitionScanner getScanner() {
                return scanner;
            }

            @Override
            public byte[] readFile(int fileIndex, long offset, int length) throws IOException {
                return files.get(fileIndex).file().readBytes(offset, length);
            }

            @Override
            public void rejectFile(int fileIndex) {
                rejectedFileIds.add(files.get(fileIndex).file().getId());
            }
        };
    }

    /** Estimates the stored size of the tables and ranges of request. */
    public long estimateBytes(ScanRequest request) {
        return estimateBytes(catalog.getView().files(), new KeySelection(request, settings.rangeCount()));
    }

    public static long estimateBytes(FileSet files, KeySelection selection) {
        return (long) files.select(selection).stream()
                .mapToDouble(source -> estimateSelectedBytes(source, selection))
                .sum();
    }

    private boolean isEligible(LiveFile source, KeySelection selection) {
        SortedFile file = source.file();
        return file.getUniqueId() != null
                && !source.hasHiddenAtoms()
                && !rejectedFileIds.contains(file.getId())
                && file.getSizeBytes() >= (long) MIN_SHIPPED_BLOCK_COUNT * settings.blockBytes()
                && file.getSummary().tables().stream().allMatch(table -> selection.includesTable(table.tableId()))
                && estimateSelectedBytes(source, selection) >= MIN_EXPORTED_SHARE * file.getSizeBytes();
    }

    private static double estimateSelectedBytes(LiveFile source, KeySelection selection) {
        return source.estimateBytes(
                KeySpan.ALL,
                tableId -> selection.includesTable(tableId)
                        ? intersect(source.getRanges(tableId), selection.getRanges())
                        : new BitSet());
    }

    /** Trims the spans to the exported ranges, so that the files of neighbouring exports do not overlap. */
    private ShippedFile describeFile(LiveFile source, BitSet exportedRanges) {
        BitSet ranges = intersect(source.getRanges(), exportedRanges);
        List<TableSummary> tables = source.file().getSummary().tables();
        var bounds = new KeySpan(
                new KeyPosition(
                        tables.getFirst().tableId(), Tokens.getFirstToken(ranges.nextSetBit(0), settings.rangeCount())),
                KeyPosition.after(
                        tables.getLast().tableId(), Tokens.getLastToken(ranges.length() - 1, settings.rangeCount())));
        List<KeySpan> spans = source.getSpans().stream()
                .filter(bounds::overlaps)
                .map(bounds::intersect)
                .toList();
        return new ShippedFile(source.file().getSizeBytes(), source.getRunId(), spans, ranges.toByteArray());
    }

    private static BitSet intersect(BitSet first, BitSet second) {
        var common = (BitSet) first.clone();
        common.and(second);
        return common;
    }
}
