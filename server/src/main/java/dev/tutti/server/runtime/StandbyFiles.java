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
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Allocated files by which the metadata and the manifests are replaced on a disk without free space. A replacement overwrites
 * one and returns the replaced file to the pool, so it needs no block that another program could take first. Its content is
 * padded, since truncation would free blocks. Methods block; thread-safe.
 */
final class StandbyFiles {
    /** The files in cluster/ and each shard's manifest can each occupy a standby file, and a replacement needs one more. */
    private static final int EXTRA_FILE_COUNT = 7;

    private static final int MIN_FILE_BYTES = 1 << 20;

    /** A target can grow by this factor while the disk is full. */
    private static final int GROWTH_FACTOR = 2;

    private static final int MAX_TARGET_DEPTH = 2;

    private final FileSystem fileSystem;
    private final Path directory;
    private final List<Path> files;
    private volatile boolean isComplete;

    /** A power of two. */
    private volatile int fileBytes = MIN_FILE_BYTES;

    StandbyFiles(FileSystem fileSystem, Path directory, int shardCount) {
        this.fileSystem = fileSystem;
        this.directory = directory;
        files = IntStream.range(0, shardCount + EXTRA_FILE_COUNT)
                .mapToObj(index -> directory.resolve("standby-" + index))
                .toList();
    }

    /** Raises the size that {@link #allocateFiles} gives the files, if target has been replaced by large content. */
    void recordReplacement(Path target, int contentBytes) {
        int requiredBytes = BitUtil.findNextPositivePowerOfTwo(GROWTH_FACTOR * contentBytes);
        if (requiredBytes > fileBytes && isInScope(target)) {
            synchronized (this) {
                fileBytes = Math.max(fileBytes, requiredBytes);
                isComplete = false;
            }
        }
    }

    /** Gives every file its full size, if the disk has the space. */
    void allocateFiles() throws IOException {
        if (isComplete || fileSystem.getUsableBytes(directory) < 2L * files.size() * fileBytes) {
            return;
        }
        synchronized (this) {
            try {
                for (Path file : files) {
                    if (!isUsable(file) || Files.size(file) < fileBytes) {
                        fileSystem.delete(file);
                        overwriteFile(file, new byte[fileBytes]);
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
        return !isComplete
                && fileSystem.exists(target)
                && Files.size(target) >= MIN_FILE_BYTES
                && Long.bitCount(Files.size(target)) == 1;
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
                || !isInScope(target)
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

    private boolean isInScope(Path target) {
        return target.startsWith(directory) && directory.relativize(target).getNameCount() <= MAX_TARGET_DEPTH;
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
