package dev.tutti.core.runtime;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * A node's disk. Thread-safe. Methods block, so call them through {@link EventLoop#submitBlocking} or before the node
 * serves. Creating, renaming and deleting a file is durable only after {@link #syncDirectory}.
 */
public interface FileSystem {
    int MIN_SECTOR_BYTES = 512;
    int MAX_SECTOR_BYTES = 4096;

    enum Mode {
        /** Reads an existing file. */
        READ,
        /** Reads and writes, creating the file if absent. Writes are durable after {@link FileHandle#sync}. */
        WRITE,
        /** Writes whole sectors to an existing file, past the page cache. A write is durable when it returns. */
        SYNCHRONOUS
    }

    FileHandle open(Path file, Mode mode) throws IOException;

    /** Creates the directory and its parents durably. */
    void createDirectories(Path directory) throws IOException;

    /** Returns the names of the directory's entries in ascending order. */
    List<String> list(Path directory) throws IOException;

    boolean exists(Path file) throws IOException;

    /** Renames atomically, replacing target. */
    void rename(Path source, Path target) throws IOException;

    /** Creates link as a further name of the existing file, on the same file system. */
    void createLink(Path link, Path file) throws IOException;

    /** Returns the number of names that the file has, or 0 if it does not exist. */
    int countLinks(Path file) throws IOException;

    /** Deletes the file if it exists. Open handles stay readable. */
    void delete(Path file) throws IOException;

    /** Like {@link #delete}, for a large file beside the log. While space is plentiful, it may be freed over the next seconds. */
    default void deleteGradually(Path file) throws IOException {
        delete(file);
    }

    void syncDirectory(Path directory) throws IOException;

    long getUsableBytes(Path directory) throws IOException;

    /** Returns the least size that the directory's device writes without touching its neighbours. */
    default int getSectorBytes(Path directory) {
        return MAX_SECTOR_BYTES;
    }

    /** Returns a hash of the file's inode number and birth time, which a copy of the file does not share. */
    long getFileIdentity(Path file) throws IOException;

    default byte[] readAllBytes(Path file) throws IOException {
        try (FileHandle handle = open(file, Mode.READ)) {
            var content = new byte[Math.toIntExact(handle.getSize())];
            handle.read(0, content, 0, content.length);
            return content;
        }
    }

    /** Replaces the file durably. After a crash it has either its old content or the new one. */
    default void replaceAtomically(Path file, byte[] content) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        delete(temporaryFile);
        try (FileHandle handle = open(temporaryFile, Mode.WRITE)) {
            handle.write(0, content, 0, content.length);
            handle.sync();
        }
        rename(temporaryFile, file);
        syncDirectory(Objects.requireNonNull(file.getParent(), "file has no parent directory"));
    }
}
