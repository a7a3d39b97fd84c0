package dev.tutti.storage.snapshot;

import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.file.FileOptions;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.file.SortedFileWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replaces those files of a {@link SavedView} that also hold unselected tables by one new file per scan, which has only
 * what that scan selects in them. Methods block; use it from one thread at a time.
 */
public final class TableFilter implements Closeable {
    private static final int SLICE_BYTES = 1 << 20;

    private final FileSystem fileSystem;
    private final Path directory;
    private final List<ScanRequest> scans;
    private final StorageSettings settings;
    private final FileStore store;
    private final Queue<PartitionScanner> scanners = new ArrayDeque<>();
    private SavedView view;
    private @Nullable SavedViewReader reader;
    private @Nullable SortedFileWriter writer;
    private boolean isInPartition;

    /**
     * Does not block.
     *
     * @param directory holds the files under their {@link SavedView#fileNames}, and gets the new ones
     * @param scans each names its tables
     * @param randomId see {@link FileStore}
     */
    public TableFilter(FileSystem fileSystem, Path directory, SavedView view, List<ScanRequest> scans, long randomId) {
        this.fileSystem = fileSystem;
        this.directory = directory;
        this.view = view;
        this.scans = scans;
        settings = StorageSettings.createDefault(view.manifest().layout().rangeCount(), 0);
        long lastFileId = view.manifest().files().stream()
                .mapToLong(Manifest.FileEntry::id)
                .max()
                .orElse(0);
        store = new FileStore(directory, fileSystem, settings, lastFileId, randomId);
    }

    /** Finds the files to replace, and returns the bytes of memory that {@link #rewriteSlice} needs. */
    public long openFiles() throws IOException {
        Set<Integer> tableIds = scans.stream()
                .flatMap(scan -> Objects.requireNonNull(scan.tableIds()).stream())
                .collect(Collectors.toSet());
        Set<Long> replacedIds;
        try (var allFiles = new SavedViewReader(fileSystem, directory, view)) {
            replacedIds = allFiles.findFilesWithOtherTables(tableIds);
        }
        var replacedFiles = new SavedViewReader(fileSystem, directory, view.selectFiles(replacedIds::contains));
        reader = replacedFiles;
        view = view.selectFiles(id -> !replacedIds.contains(id));
        scans.forEach(scan -> scanners.add(replacedFiles.openScanner(scan)));
        return SLICE_BYTES
                + scanners.stream()
                        .mapToLong(PartitionScanner::estimateMemoryBytes)
                        .max()
                        .orElse(0);
    }

    /** Returns whether more remains. */
    public boolean rewriteSlice() throws IOException {
        PartitionScanner scanner = scanners.element();
        if (writer == null) {
            writer = store.createWriter(new FileOptions(settings.blockBytes(), false));
        }
        for (long byteCount = 0; byteCount < SLICE_BYTES; ) {
            if (!isInPartition && !scanner.nextPartition()) {
                addFile(writer.finish());
                writer = null;
                scanners.remove().close();
                break;
            }
            isInPartition = scanner.nextRow();
            if (isInPartition) {
                writer.addRow(scanner.getPartitionKey(), scanner.getRow());
                byteCount += scanner.getRow().rowLength();
            }
        }
        return !scanners.isEmpty();
    }

    private void addFile(@Nullable SortedFile file) throws IOException {
        if (file != null) {
            file.close();
            String name = file.getUniqueId() + ".sst";
            fileSystem.rename(store.getPath(file.getId()), directory.resolve(name));
            view = view.addFile(file, name);
        }
    }

    /** Returns the filtered view, once {@link #rewriteSlice} has returned false. Does not block. */
    public SavedView getView() {
        return view;
    }

    @Override
    public void close() throws IOException {
        scanners.forEach(PartitionScanner::close);
        if (reader != null) {
            reader.close();
        }
        if (writer != null) {
            writer.abort();
        }
    }
}
