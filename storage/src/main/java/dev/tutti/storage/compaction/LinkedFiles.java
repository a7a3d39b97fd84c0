package dev.tutti.storage.compaction;

import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Finds the files that have a hard link outside the node's engines, such as a snapshot's, so that deleting them frees no
 * space. The links that engines share after a change of the shard count do not count. Thread-safe.
 */
final class LinkedFiles {
    /** After several changes of the shard count, one engine can have several links to a file. */
    private final Map<Path, Map<UUID, Long>> linkCountsByDirectory = new ConcurrentHashMap<>();

    /** Returns the ids of such files among all files of the engine in engineDirectory. Blocks. */
    Set<Long> findIds(Path engineDirectory, List<LiveFile> files) throws IOException {
        linkCountsByDirectory.put(
                engineDirectory,
                files.stream()
                        .map(source -> source.file().getUniqueId())
                        .filter(Objects::nonNull)
                        .collect(Collectors.groupingBy(uniqueId -> uniqueId, Collectors.counting())));
        var linkedIds = new HashSet<Long>();
        for (LiveFile source : files) {
            if (isLinked(source.file())) {
                linkedIds.add(source.file().getId());
            }
        }
        return linkedIds;
    }

    /** A file of format version 1 has no unique id by which the engines' links could be counted. */
    private boolean isLinked(SortedFile file) throws IOException {
        UUID uniqueId = file.getUniqueId();
        return uniqueId != null
                && file.countLinks()
                        > linkCountsByDirectory.values().stream()
                                .mapToLong(linkCounts -> linkCounts.getOrDefault(uniqueId, 0L))
                                .sum();
    }
}
