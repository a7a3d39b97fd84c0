package dev.tutti.storage.file;

import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The bytes of a new sorted file, which the first append creates. Methods block; use it from one thread at a time. */
final class UnfinishedFile {
    private final FileStore store;
    private final long fileId;
    private @Nullable FileHandle handle;
    private long sizeBytes;

    UnfinishedFile(FileStore store, long fileId) {
        this.store = store;
        this.fileId = fileId;
    }

    void append(byte[] source, int offset, int length) throws IOException {
        openHandle().write(sizeBytes, source, offset, length);
        sizeBytes += length;
    }

    void sync() throws IOException {
        openHandle().sync();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Makes the name durable, and opens the file as {@link SortedFile#open} does. All content must be synced. */
    SortedFile finish() throws IOException {
        closeHandle();
        store.getFileSystem().syncDirectory(store.getDirectory());
        return SortedFile.open(store, fileId, sizeBytes, fileId);
    }

    void delete() throws IOException {
        try {
            closeHandle();
        } finally {
            store.getFileSystem().delete(store.getPath(fileId));
        }
    }

    FileHandle openHandle() throws IOException {
        if (handle == null) {
            handle = store.getFileSystem().open(store.getPath(fileId), FileSystem.Mode.WRITE);
        }
        return handle;
    }

    private void closeHandle() throws IOException {
        FileHandle openHandle = handle;
        handle = null;
        if (openHandle != null) {
            openHandle.close();
        }
    }
}
