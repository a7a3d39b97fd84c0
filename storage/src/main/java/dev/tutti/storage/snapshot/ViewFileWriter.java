package dev.tutti.storage.snapshot;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.file.FileOptions;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.file.SortedFileWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Writes further files of a {@link SavedView}, one after another. Methods block; use it from one thread at a time. */
public final class ViewFileWriter implements Closeable {
    private final FileSystem fileSystem;
    private final Path directory;
    private final StorageSettings settings;
    private final FileStore store;
    private @Nullable SortedFileWriter writer;

    /**
     * Does not block.
     *
     * @param directory holds the files under their {@link SavedView#fileNames}, and gets the new ones
     * @param randomId see {@link FileStore}
     */
    public ViewFileWriter(FileSystem fileSystem, Path directory, SavedView view, long randomId) {
        this.fileSystem = fileSystem;
        this.directory = directory;
        settings = StorageSettings.createDefault(view.manifest().layout().rangeCount(), 0);
        long lastFileId = view.manifest().files().stream()
                .mapToLong(Manifest.FileEntry::id)
                .max()
                .orElse(0);
        store = new FileStore(directory, fileSystem, settings, lastFileId, randomId);
    }

    /** The rows of one file must ascend. */
    public void addRow(PartitionKey key, RowCursor row) throws IOException {
        if (writer == null) {
            writer = store.createWriter(FileOptions.of(settings.blockBytes(), false));
        }
        writer.addRow(key, row);
    }

    /** Returns view with a file of the rows that were added since the previous call, if there are any. */
    public SavedView finishFile(SavedView view) throws IOException {
        SortedFile file = writer == null ? null : writer.finish();
        writer = null;
        if (file == null) {
            return view;
        }
        file.close();
        String name = file.getUniqueId() + ".sst";
        fileSystem.rename(store.getPath(file.getId()), directory.resolve(name));
        return view.addFile(file, name);
    }

    /** Deletes the unfinished file. */
    @Override
    public void close() throws IOException {
        if (writer != null) {
            writer.abort();
        }
    }
}
