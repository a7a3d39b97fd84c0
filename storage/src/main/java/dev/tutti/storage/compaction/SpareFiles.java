package dev.tutti.storage.compaction;

import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Files of zeros that are deleted when the disk runs out of space. If another program fills the disk, the node can then
 * still write manifests, memtables, tombstones and a compaction step, and so free space. Methods block; use it from one thread at a time.
 */
final class SpareFiles {
    private static final String NAME_PREFIX = "spare-";
    private static final int WRITE_BYTES = 1 << 20;
    private static final int MAX_ADDED_FILE_COUNT = 3;

    private final FileSystem fileSystem;
    private final Path directory;
    private final int fileBytes;
    private volatile long sizeBytes;

    SpareFiles(FileSystem fileSystem, Path directory, int fileBytes) {
        this.fileSystem = fileSystem;
        this.directory = directory;
        this.fileBytes = fileBytes;
    }

    /** Thread-safe; does not block. */
    long getSizeBytes() {
        return sizeBytes;
    }

    /** Deletes the files beyond targetBytes, and adds a few if they are fewer, within about maxGrowthBytes. */
    void resize(long targetBytes, long maxGrowthBytes) throws IOException {
        List<String> names = fileSystem.list(directory).stream()
                .filter(name -> name.startsWith(NAME_PREFIX))
                .toList();
        long targetCount = Math.ceilDiv(targetBytes, fileBytes);
        for (int index = names.size() - 1; index >= targetCount; index--) {
            fileSystem.delete(directory.resolve(names.get(index)));
        }
        int maxAddedCount = Math.clamp(Math.ceilDiv(maxGrowthBytes, fileBytes), 0, MAX_ADDED_FILE_COUNT);
        long fileCount = Math.min(targetCount, names.size() + maxAddedCount);
        List<String> addedNames = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> NAME_PREFIX + index)
                .filter(name -> !names.contains(name))
                .limit(Math.max(0, fileCount - names.size()))
                .toList();
        for (String name : addedNames) {
            writeFile(directory.resolve(name));
        }
        sizeBytes = fileCount * fileBytes;
    }

    private void writeFile(Path file) throws IOException {
        var zeros = new byte[Math.min(WRITE_BYTES, fileBytes)];
        try (FileHandle handle = fileSystem.open(file, FileSystem.Mode.WRITE)) {
            for (int offset = 0; offset < fileBytes; offset += zeros.length) {
                handle.write(offset, zeros, 0, zeros.length);
                handle.sync();
            }
        } catch (IOException e) {
            fileSystem.delete(file);
            throw e;
        }
    }
}
