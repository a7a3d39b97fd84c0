package dev.tutti.storage.read;

import dev.tutti.core.runtime.EventLoop;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.DamageTracker;
import dev.tutti.storage.catalog.FileCatalog;
import dev.tutti.storage.catalog.View;
import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.memtable.Memtable;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.task.StorageTasks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Opens scanners. Confined to the loop. */
public final class ScanService {
    private record OpenScan(ViewScanner scanner, List<LiveFile> pinnedFiles) {}

    private final StorageTasks tasks;
    private final FileCatalog catalog;
    private final DamageTracker damage;
    private final StorageSettings settings;
    private final Map<Long, OpenScan> scansById = new HashMap<>();
    private long nextScanId;
    private long blockCount;

    public ScanService(StorageTasks tasks, FileCatalog catalog, DamageTracker damage, StorageSettings settings) {
        this.tasks = tasks;
        this.catalog = catalog;
        this.damage = damage;
        this.settings = settings;
    }

    /** @param skippedFiles the scanner keeps these open, but does not read them */
    public PartitionScanner openScanner(ScanRequest request, Set<LiveFile> skippedFiles) {
        return openScanner(request, skippedFiles, catalog.getView().memtables());
    }

    /** @param memtables those of the current view that the scanner reads */
    public PartitionScanner openScanner(ScanRequest request, Set<LiveFile> skippedFiles, List<Memtable> memtables) {
        EventLoop loop = tasks.getLoop();
        View view = catalog.getView();
        var selection = new KeySelection(request, settings.rangeCount());
        List<LiveFile> files = catalog.pin(view.files().select(selection));
        long scanId = nextScanId++;
        var scanner = new ViewScanner(
                memtables,
                new FileSet(files.stream()
                        .filter(source -> !skippedFiles.contains(source))
                        .toList()),
                selection,
                settings.getMinFragmentBytes(),
                tasks.isStopped() ? StorageTasks.createClosedException() : damage.checkRanges(request.ranges()),
                damagedBlock -> loop.execute(() -> damage.reportBlock(damagedBlock)),
                scannedBlockCount -> loop.execute(() -> {
                    blockCount += scannedBlockCount;
                    OpenScan scan = Objects.requireNonNull(scansById.remove(scanId));
                    scan.scanner().releaseMemtables();
                    catalog.unpin(scan.pinnedFiles());
                }));
        scansById.put(scanId, new OpenScan(scanner, new ArrayList<>(files)));
        return scanner;
    }

    /** Lets the open scanners release a memtable whose flush has just been committed. */
    public void replaceMemtable(Memtable memtable, List<SortedFile> files) {
        if (scansById.isEmpty()) {
            return;
        }
        // A later discard must not apply: it would hide tombstones, but not their rows in a scanner's older files.
        var wholeFiles = new FileSet(files.stream()
                .map(file -> new LiveFile(
                        file, file.getId(), List.of(file.getExtent()), file.getRanges(), List.of(), List.of()))
                .toList());
        for (OpenScan scan : scansById.values()) {
            scan.pinnedFiles().addAll(catalog.pin(scan.scanner().replaceMemtable(memtable, wholeFiles)));
        }
    }

    /** Opens a scanner of files that belong to no engine. The caller keeps them open. May be called on any thread. */
    public static PartitionScanner openScanner(FileSet files, KeySelection selection, StorageSettings settings) {
        return new ViewScanner(
                List.of(),
                new FileSet(files.select(selection)),
                selection,
                settings.getMinFragmentBytes(),
                null,
                _ -> {},
                _ -> {});
    }

    /** Returns the ids of the files that open scanners and exports keep on the disk. */
    public Set<Long> collectPinnedIds() {
        return LiveFile.collectIds(scansById.values().stream()
                .flatMap(scan -> scan.pinnedFiles().stream())
                .toList());
    }

    /** Returns the number of data blocks that closed scanners have read. */
    public long getBlockCount() {
        return blockCount;
    }
}
