package dev.tutti.server.runtime;

import dev.tutti.core.bytes.MirroredFormat;
import dev.tutti.core.runtime.DiskFullException;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Allocated files by which the metadata and the manifests are replaced on a disk without free space. A replacement overwrites
 * one and returns the replaced file to the pool, so it needs no block that another program could take first. Its content is
 * padded, since truncation would free blocks. Methods block; thread-safe.
 */
final class StandbyFiles {
    /** The files in cluster/ and each shard's manifest can each occupy a standby file, and a replacement needs one more. */
    private static final int EXTRA_FILE_COUNT = 7;

    private static final int FILE_BYTES = 1 << 20;
    private static final int MAX_TARGET_DEPTH = 2;

    private final FileSystem fileSystem;
    private final Path directory;
    private final List<Path> files;
    private volatile boolean isComplete;

    StandbyFiles(FileSystem fileSystem, Path directory, int shardCount) {
        this.fileSystem = fileSystem;
        this.directory = directory;
        files = IntStream.range(0, shardCount + EXTRA_FILE_COUNT)
                .mapToObj(index -> directory.resolve("standby-" + index))
                .toList();
    }

    /** Gives every file its full size, if the disk has the space. */
    void allocateFiles() throws IOException {
        if (isComplete || fileSystem.getUsableBytes(directory) < 2L * files.size() * FILE_BYTES) {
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

    /** Returns whether target occupies a standby file that the pool lacks, which only {@link #tryReplace} would return to it. */
    boolean isOccupiedBy(Path target) throws IOException {
        return !isComplete && fileSystem.exists(target) && Files.size(target) == FILE_BYTES;
    }

    /**
     * Like {@link FileSystem#replaceAtomically}. Returns false if target is new, too large, outside directory or in a
     * snapshot's links, whose deletion would free the standby file.
     *
     * @param content in {@link MirroredFormat}
     */
    synchronized boolean tryReplace(Path target, byte[] content) throws IOException {
        Path standby = findSmallestFile(content.length);
        if (standby == null
                || !target.startsWith(directory)
                || directory.relativize(target).getNameCount() > MAX_TARGET_DEPTH
                || !fileSystem.exists(target)
                || !Files.getFileStore(target).equals(Files.getFileStore(standby))) {
            return false;
        }
        isComplete = false;
        overwriteFile(standby, MirroredFormat.padToSize(content, Math.toIntExact(Files.size(standby))));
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
                    && Files.size(file) >= minBytes
                    && Files.size(file) % 2 == 0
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
        try (FileHandle handle = fileSystem.open(file, FileSystem.Mode.WRITE)) {
            handle.write(0, content, 0, content.length);
            handle.sync();
        }
    }
}
