package dev.tutti.cluster.metadata;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A change that invalidates writes or removes a permission, and that some member may not have applied. It stays in the
 * metadata until all have, so that any node can hold back a later statement about the same object.
 *
 * @param path names what was changed, from the outermost object inward
 * @param replicaGroups of a dropped keyspace, as by {@link KeyspaceMetadata#listReplicaGroups}; otherwise empty
 */
public record PendingChange(List<String> path, long epoch, List<List<Integer>> replicaGroups) {
    /** Returns whether otherPath names the changed object or a part of it. */
    public boolean coversPath(List<String> otherPath) {
        return isPrefix(path, otherPath);
    }

    static boolean isPrefix(List<String> prefix, List<String> otherPath) {
        return prefix.size() <= otherPath.size() && prefix.equals(otherPath.subList(0, prefix.size()));
    }

    /** Returns a change that holds back every statement that this one or other does, for at least as long. */
    public PendingChange mergeWith(PendingChange other) {
        return new PendingChange(
                List.copyOf(path.subList(0, getCommonLength(other.path))),
                Math.max(epoch, other.epoch),
                Stream.concat(replicaGroups.stream(), other.replicaGroups.stream())
                        .distinct()
                        .toList());
    }

    private int getCommonLength(List<String> otherPath) {
        return (int) IntStream.range(0, Math.min(path.size(), otherPath.size()))
                .takeWhile(index -> path.get(index).equals(otherPath.get(index)))
                .count();
    }
}
