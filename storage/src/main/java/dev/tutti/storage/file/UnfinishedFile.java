package dev.tutti.storage.file;

import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The bytes of a new sorted file, which the first append creates. Methods block; use it from one thread at a time. */
final class UnfinishedFile {
    /** Even without live traffic, the metadata's syncs and rare requests wait behind each sync of this size. */
    private static final int BUFFERED_SYNC_INTERVAL_BYTES = 4 << 20;

    private final FileStore store;
    private final long fileId;
    private @Nullable FileHandle handle;
    private long sizeBytes;
    private long syncedBytes;
    private boolean isBuffered;

    UnfinishedFile(FileStore store, long fileId) {
        this.store = store;
        this.fileId = fileId;
    }

    void setBuffered(boolean isBuffered) {
        this.isBuffered = isBuffered;
    }

    void append(byte[] source, int offset, int length) throws IOException {
        if (isBuffered) {
            openHandle().writeBuffered(sizeBytes, source, offset, length);
        } else {
            openHandle().write(sizeBytes, source, offset, length);
        }
        sizeBytes += length;
    }

    void sync() throws IOException {
        openHandle().sync();
        syncedBytes = sizeBytes;
    }

    /** Keeps the next sync short. Guarantees no durability. */
    void limitUnsyncedBytes() throws IOException {
        if (!isBuffered || sizeBytes - syncedBytes >= BUFFERED_SYNC_INTERVAL_BYTES) {
            sync();
        }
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
