package dev.tutti.storage.log;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.SalvagingReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A position that the log has durably reached, stored outside its segments. A log that ends before it is damaged, and not
 * torn. Writes alternate between two sectors, so a torn one leaves the previous position. Each sector starts with:
 *
 * <pre>
 * position (8), checksum XOR the log's salt (4)
 * </pre>
 *
 * Methods block, and calls must not overlap.
 */
final class SyncedPositionFile implements Closeable {
    private static final int SLOT_BYTES = FileSystem.MAX_SECTOR_BYTES;
    private static final int FILE_BYTES = 2 * SLOT_BYTES;

    private final FileSystem fileSystem;
    private final LogLayout layout;
    private final Path path;
    private @Nullable FileHandle handle;
    private int nextOffset;

    SyncedPositionFile(FileSystem fileSystem, LogLayout layout) {
        this.fileSystem = fileSystem;
        this.layout = layout;
        path = layout.directory().resolve(LogLayout.SYNCED_POSITION_NAME);
    }

    /** Returns the greatest intact position, or 0 if there is none. */
    long readPosition() throws IOException {
        if (!fileSystem.exists(path)) {
            return 0;
        }
        var content = new byte[FILE_BYTES];
        try (FileHandle reader = fileSystem.open(path, FileSystem.Mode.READ)) {
            SalvagingReader.read(reader, 0, content, 0, (int) Math.min(reader.getSize(), FILE_BYTES));
        }
        long position = 0;
        for (int offset = 0; offset < FILE_BYTES; offset += SLOT_BYTES) {
            if (Bytes.getInt(content, offset + Long.BYTES) == computeChecksum(content, offset)) {
                position = Math.max(position, Bytes.getLong(content, offset));
            }
        }
        return position;
    }

    /** Durably stores position. Only the creation of the file needs disk space. */
    void writePosition(long position) throws IOException {
        if (handle == null) {
            if (!fileSystem.exists(path)) {
                fileSystem.replaceAtomically(path, new byte[FILE_BYTES]);
            }
            handle = fileSystem.open(path, FileSystem.Mode.SYNCHRONOUS);
        }
        var slot = new byte[SLOT_BYTES];
        Bytes.putLong(slot, 0, position);
        Bytes.putInt(slot, Long.BYTES, computeChecksum(slot, 0));
        handle.write(nextOffset, slot, 0, SLOT_BYTES);
        nextOffset = (nextOffset + SLOT_BYTES) % FILE_BYTES;
    }

    void deleteFile() throws IOException {
        fileSystem.delete(path);
        fileSystem.syncDirectory(layout.directory());
    }

    private int computeChecksum(byte[] content, int offset) {
        return Bytes.computeChecksum(content, offset, Long.BYTES) ^ layout.salt();
    }

    @Override
    public void close() throws IOException {
        if (handle != null) {
            handle.close();
        }
    }
}
