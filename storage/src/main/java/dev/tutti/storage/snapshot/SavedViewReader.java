package dev.tutti.storage.snapshot;

import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.read.ExportService;
import dev.tutti.storage.read.ScanService;
import dev.tutti.storage.rows.KeySelection;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** The open files of a {@link SavedView}. Methods block; use it from one thread at a time. */
public final class SavedViewReader implements Closeable {
    private final StorageSettings settings;
    private final List<LiveFile> files = new ArrayList<>();

    /** @param directory holds the files under their {@link SavedView#fileNames} */
    public SavedViewReader(FileSystem fileSystem, Path directory, SavedView view) throws IOException {
        Manifest manifest = view.manifest();
        settings = StorageSettings.createDefault(manifest.layout().rangeCount(), 0);
        var pathsById = new HashMap<Long, Path>();
        var store = FileStore.createReadOnly(
                directory, fileSystem, settings, id -> Objects.requireNonNull(pathsById.get(id)));
        for (int index = 0; index < manifest.files().size(); index++) {
            Manifest.FileEntry entry = manifest.files().get(index);
            pathsById.put(entry.id(), directory.resolve(view.fileNames().get(index)));
            try {
                files.add(manifest.describeFile(entry, view.openFile(store, index)));
            } catch (IOException | MalformedDataException e) {
                close();
                throw new IOException("snapshot file " + store.getPath(entry.id()) + " is unusable: " + e, e);
            }
        }
    }

    public int getRangeCount() {
        return settings.rangeCount();
    }

    /** Returns the ids of the files that hold a table outside tableIds. Does not block. */
    Set<Long> findFilesWithOtherTables(Set<Integer> tableIds) {
        return files.stream()
                .map(LiveFile::file)
                .filter(file ->
                        file.getSummary().tables().stream().anyMatch(table -> !tableIds.contains(table.tableId())))
                .map(SortedFile::getId)
                .collect(Collectors.toSet());
    }

    /** Estimates the size in files of the tables and ranges of request. Does not block. */
    public long estimateBytes(ScanRequest request) {
        return ExportService.estimateBytes(new FileSet(files), new KeySelection(request, settings.rangeCount()));
    }

    /** The scanner is valid until this reader is closed. Does not block. */
    public PartitionScanner openScanner(ScanRequest request) {
        return ScanService.openScanner(new FileSet(files), new KeySelection(request, settings.rangeCount()), settings);
    }

    @Override
    public void close() throws IOException {
        for (LiveFile source : files) {
            source.file().close();
        }
    }
}
