package dev.tutti.replication.snapshot;

import dev.tutti.core.runtime.Clock;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.snapshot.CapturedView;
import dev.tutti.storage.snapshot.SavedView;
import dev.tutti.storage.snapshot.TableFilter;
import dev.tutti.storage.snapshot.ViewFileWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The hard links that keep a node's captured files until they are copied, in one directory per part. They survive a
 * restart. Thread-safe; methods block.
 */
final class LinkStore {
    /** The links of an abandoned snapshot keep compacted files on the disk for this long. */
    static final long EXPIRY_NANOS = TimeUnit.HOURS.toNanos(1);

    private static final String VIEW_NAME = "view";

    private final FileSystem fileSystem;
    private final Path directory;
    private final Clock clock;
    private final Map<String, Long> lastUseNanosByPart = new ConcurrentHashMap<>();

    LinkStore(FileSystem fileSystem, Path directory, Clock clock) {
        this.fileSystem = fileSystem;
        this.directory = directory;
        this.clock = clock;
    }

    /** @throws java.nio.file.NoSuchFileException if a compaction has deleted one of the files */
    void linkPart(String partName, CapturedView captured) throws IOException {
        fileSystem.createDirectories(directory.resolve(partName));
        try {
            List<String> names = captured.view().fileNames();
            var linkedNames = new HashSet<String>();
            for (int index = 0; index < names.size(); index++) {
                // After changes of the shard count, an engine can hold one file under several ids.
                if (linkedNames.add(names.get(index))) {
                    fileSystem.createLink(
                            getPath(partName, names.get(index)),
                            captured.paths().get(index));
                }
            }
            captured.view().write(fileSystem, getPath(partName, VIEW_NAME));
        } catch (IOException e) {
            deletePart(partName);
            throw e;
        }
    }

    TableFilter createFilter(String partName, SavedView view, List<ScanRequest> scans, ViewFileWriter writer) {
        return new TableFilter(fileSystem, directory.resolve(partName), view, scans, writer);
    }

    ViewFileWriter createWriter(String partName, SavedView view, long randomId) {
        return new ViewFileWriter(fileSystem, directory.resolve(partName), view, randomId);
    }

    void replaceView(String partName, SavedView view) throws IOException {
        view.write(fileSystem, getPath(partName, VIEW_NAME));
    }

    /** Returns the part's view, and postpones its expiry. */
    SavedView usePart(String partName) throws IOException {
        Path file = getPath(partName, VIEW_NAME);
        if (!fileSystem.exists(file)) {
            throw new SnapshotException("this node no longer has the files of part " + partName);
        }
        lastUseNanosByPart.put(partName, clock.getMonotonicNanos());
        return SavedView.read(fileSystem, file);
    }

    Path getPath(String partName, String fileName) {
        return directory.resolve(partName).resolve(fileName);
    }

    synchronized void deletePart(String partName) throws IOException {
        Path partDirectory = directory.resolve(partName);
        if (fileSystem.exists(partDirectory)) {
            fileSystem.delete(getPath(partName, VIEW_NAME));
            for (String name : fileSystem.list(partDirectory)) {
                fileSystem.deleteGradually(getPath(partName, name));
            }
            fileSystem.delete(partDirectory);
        }
        lastUseNanosByPart.remove(partName);
    }

    /** Deletes those of partNames that exist, and returns them. A request's name is never resolved as a path. */
    List<String> deleteParts(List<String> partNames) throws IOException {
        List<String> existing = listParts().stream().filter(partNames::contains).toList();
        for (String name : existing) {
            deletePart(name);
        }
        return existing;
    }

    private List<String> listParts() throws IOException {
        return fileSystem.exists(directory) ? fileSystem.list(directory) : List.of();
    }

    /** Deletes the parts that were neither used nor first seen within the expiry, and returns their names. */
    List<String> deleteExpiredParts() throws IOException {
        long nowNanos = clock.getMonotonicNanos();
        return deleteParts(listParts().stream()
                .filter(name -> nowNanos - lastUseNanosByPart.computeIfAbsent(name, _ -> nowNanos) >= EXPIRY_NANOS)
                .toList());
    }
}
