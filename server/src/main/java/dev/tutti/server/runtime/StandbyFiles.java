package dev.tutti.server.runtime;

import dev.tutti.core.runtime.DiskFullException;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Allocated files by which the metadata and the manifests are replaced on a disk without free space. A replacement overwrites
 * one and returns the replaced file to the pool, so it needs no block that another program could take first. Methods block;
 * thread-safe.
 */
final class StandbyFiles {
    private static final int FILE_COUNT = 8;
    private static final int FILE_BYTES = 1 << 20;
    private static final int BLOCK_BYTES = 4096;

    private final FileSystem fileSystem;
    private final Path directory;
    private final List<Path> files;
    private volatile boolean isComplete;

    StandbyFiles(FileSystem fileSystem, Path directory) {
        this.fileSystem = fileSystem;
        this.directory = directory;
        files = IntStream.range(0, FILE_COUNT)
                .mapToObj(index -> directory.resolve("standby-" + index))
                .toList();
    }

    /** Gives every file its full size, if the disk has the space. */
    void allocateFiles() throws IOException {
        if (isComplete || fileSystem.getUsableBytes(directory) < 2L * FILE_COUNT * FILE_BYTES) {
            return;
        }
        synchronized (this) {
            try {
                for (Path file : files) {
                    if (!isUsable(file) || Files.size(file) < FILE_BYTES) {
                        fileSystem.delete(file);
                        overwriteFile(file, new byte[FILE_BYTES]);
                    }
                }
                isComplete = true;
            } catch (DiskFullException _) {
                // The next call continues.
            }
        }
    }

    /** Like {@link FileSystem#replaceAtomically}. Returns false if target is new, outside directory or too large. */
    synchronized boolean tryReplace(Path target, byte[] content) throws IOException {
        Path standby = findSmallestFile(content.length);
        if (standby == null
                || !target.startsWith(directory)
                || !fileSystem.exists(target)
                || !Files.getFileStore(target).equals(Files.getFileStore(standby))) {
            return false;
        }
        isComplete = false;
        overwriteFile(standby, content);
        // The old file gets a standby name only once no crash can leave it under target's.
        Path replacedFile = directory.resolve("standby-replaced");
        fileSystem.delete(replacedFile);
        fileSystem.createLink(replacedFile, target);
        fileSystem.rename(standby, target);
        fileSystem.syncDirectory(Objects.requireNonNull(target.getParent(), "target has no parent directory"));
        fileSystem.rename(replacedFile, standby);
        return true;
    }

    private @Nullable Path findSmallestFile(int minBytes) throws IOException {
        Path smallest = null;
        for (Path file : files) {
            if (isUsable(file)
                    && Math.ceilDiv(Files.size(file), BLOCK_BYTES) * BLOCK_BYTES >= minBytes
                    && (smallest == null || Files.size(file) < Files.size(smallest))) {
                smallest = file;
            }
        }
        return smallest;
    }

    /** A file with a second name, as in a backup of hard links, must not be overwritten. */
    private boolean isUsable(Path file) throws IOException {
        return fileSystem.countLinks(file) == 1;
    }

    private void overwriteFile(Path file, byte[] content) throws IOException {
        try (FileHandle handle = fileSystem.open(file, FileSystem.Mode.WRITE);
                FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            handle.write(0, content, 0, content.length);
            channel.truncate(content.length);
            handle.sync();
        }
    }
}
