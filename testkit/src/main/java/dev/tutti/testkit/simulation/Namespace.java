package dev.tutti.testkit.simulation;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** In no particular order. */
    final Map<Path, Inode> files = new HashMap<>();

    private final NavigableMap<Path, Inode> durableFiles = new TreeMap<>();
    private final List<Change> unsyncedChanges = new ArrayList<>();

    void changeEntry(@Nullable Path removedPath, @Nullable Path addedPath, Inode inode) {
        if (removedPath != null && files.remove(removedPath, inode)) {
            inode.addLinks(-1);
        }
        if (addedPath != null) {
            putFile(addedPath, inode);
        }
        unsyncedChanges.add(new Change(removedPath, addedPath, inode));
    }

    void addDurableFile(Path file, Inode inode) {
        putFile(file, inode);
        durableFiles.put(file, inode);
    }

    private void putFile(Path file, Inode inode) {
        Inode replaced = files.put(file, inode);
        inode.addLinks(1);
        if (replaced != null) {
            replaced.addLinks(-1);
        }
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
        durableFiles.forEach(this::putFile);
    }
}
