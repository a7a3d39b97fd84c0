package dev.tutti.storage.compaction;

import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's files that cannot be opened, or that a lost manifest described. They are kept for salvage until their space is needed. Thread-safe. */
public final class QuarantinedFiles {
    public static final String NAME_PREFIX = "quarantined-";

    private static final Logger LOGGER = LoggerFactory.getLogger(QuarantinedFiles.class);

    private final FileSystem fileSystem;
    private final Path logDirectory;
    private final Map<Path, Long> sizesByDirectory = new ConcurrentSkipListMap<>();
    private final Set<Path> unreleasedDirectories = ConcurrentHashMap.newKeySet();

    /** Finds the files. Blocks. */
    public QuarantinedFiles(FileSystem fileSystem, Path logDirectory, List<Path> shardDirectories) throws IOException {
        this.fileSystem = fileSystem;
        this.logDirectory = logDirectory;
        unreleasedDirectories.addAll(shardDirectories);
        measureFiles(logDirectory);
        for (Path directory : shardDirectories) {
            measureFiles(directory);
        }
    }

    /** Returns a quarantine name for file. File ids are reused, and an earlier file must not be replaced. Blocks. */
    public static Path findUnusedPath(FileSystem fileSystem, Path file) throws IOException {
        Path target = file.resolveSibling(NAME_PREFIX + file.getFileName());
        for (int index = 1; fileSystem.exists(target); index++) {
            target = file.resolveSibling(NAME_PREFIX + index + "-" + file.getFileName());
        }
        return target;
    }

    /** Durably links a file of shardDirectory into the quarantine. Blocks. */
    public void addFile(Path shardDirectory, Path file) throws IOException {
        Path link = findUnusedPath(fileSystem, file);
        fileSystem.createLink(link, file);
        fileSystem.syncDirectory(shardDirectory);
        LOGGER.warn("{} is unreadable and no longer used. It is kept as {}", file, link);
        measureFile(shardDirectory, link);
        unreleasedDirectories.add(shardDirectory);
    }

    public boolean isRetainedBy(Path shardDirectory) {
        return unreleasedDirectories.contains(shardDirectory)
                && (sizesByDirectory.containsKey(shardDirectory) || sizesByDirectory.containsKey(logDirectory));
    }

    /** Deletes the files of shardDirectory, and those of the log once no shard retains them. Blocks. */
    public void releaseFiles(Path shardDirectory) throws IOException {
        unreleasedDirectories.remove(shardDirectory);
        deleteFiles(shardDirectory);
        if (unreleasedDirectories.isEmpty()) {
            deleteFiles(logDirectory);
        }
    }

    void logSizes() {
        sizesByDirectory.forEach((directory, sizeBytes) -> LOGGER.warn(
                "The files {}* in {} held {} bytes at the start. They are deleted from a full disk once every range has a whole copy on a reachable node; otherwise move them to another volume",
                NAME_PREFIX,
                directory,
                sizeBytes));
    }

    private void measureFiles(Path directory) throws IOException {
        for (Path file : listFiles(directory)) {
            measureFile(directory, file);
        }
    }

    private void measureFile(Path directory, Path file) throws IOException {
        try (FileHandle handle = fileSystem.open(file, FileSystem.Mode.READ)) {
            sizesByDirectory.merge(directory, handle.getSize(), Long::sum);
        }
    }

    private void deleteFiles(Path directory) throws IOException {
        if (sizesByDirectory.remove(directory) != null) {
            LOGGER.warn(
                    "Deleting the files {}* in {}: the disk is full, and other nodes have their ranges",
                    NAME_PREFIX,
                    directory);
            for (Path file : listFiles(directory)) {
                fileSystem.delete(file);
            }
        }
    }

    private List<Path> listFiles(Path directory) throws IOException {
        return fileSystem.list(directory).stream()
                .filter(name -> name.startsWith(NAME_PREFIX))
                .map(directory::resolve)
                .toList();
    }
}
