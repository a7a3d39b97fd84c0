package dev.tutti.testkit.simulation;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A disk's directory entries. Until its directory is synced, each change may be lost independently of the others. */
final class Namespace {
    /** An atomic creation, deletion or rename. */
    private record Change(
            @Nullable Path removedPath, @Nullable Path addedPath, Inode inode) {
        void applyTo(NavigableMap<Path, Inode> entries) {
            if (removedPath != null) {
                entries.remove(removedPath, inode);
            }
            if (addedPath != null) {
                entries.put(addedPath, inode);
            }
        }

        boolean affects(Path directory) {
            return (removedPath != null && directory.equals(removedPath.getParent()))
                    || (addedPath != null && directory.equals(addedPath.getParent()));
        }
    }

    final NavigableSet<Path> directories = new TreeSet<>();
    final NavigableMap<Path, Inode> files = new TreeMap<>();
    private final NavigableMap<Path, Inode> durableFiles = new TreeMap<>();
    private final List<Change> unsyncedChanges = new ArrayList<>();

    void changeEntry(@Nullable Path removedPath, @Nullable Path addedPath, Inode inode) {
        var change = new Change(removedPath, addedPath, inode);
        change.applyTo(files);
        unsyncedChanges.add(change);
    }

    void addDurableFile(Path file, Inode inode) {
        files.put(file, inode);
        durableFiles.put(file, inode);
    }

    List<String> list(Path directory) {
        return Stream.concat(directories.stream(), files.keySet().stream())
                .filter(path -> directory.equals(path.getParent()))
                .map(path -> path.getFileName().toString())
                .sorted()
                .toList();
    }

    void syncDirectory(Path directory) {
        for (Change change : unsyncedChanges) {
            if (change.affects(directory)) {
                change.applyTo(durableFiles);
            }
        }
        unsyncedChanges.removeIf(change -> change.affects(directory));
    }

    void losePower(RandomGenerator random, double survivalProbability) {
        for (Change change : unsyncedChanges) {
            if (random.nextDouble() < survivalProbability) {
                change.applyTo(durableFiles);
            }
        }
        unsyncedChanges.clear();
        files.clear();
        durableFiles.forEach((file, inode) -> inode.losePower(random, survivalProbability));
        // A creation that survived beside its rename must not leave two names for one inode.
        durableFiles.replaceAll((_, inode) -> new Inode(inode.copyContent()));
        files.putAll(durableFiles);
    }
}
