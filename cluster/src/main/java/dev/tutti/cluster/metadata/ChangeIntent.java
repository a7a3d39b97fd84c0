package dev.tutti.cluster.metadata;

import java.util.List;

/**
 * Announces a schema change that invalidates writes. The change is decided only while its intent is in the metadata,
 * and members delay the writes that it would invalidate meanwhile. So it invalidates no write that began after its
 * proposer failed.
 *
 * @param id random
 * @param ownerId the member that proposes the change
 * @param paths as in {@link PendingChange}
 * @param epoch the first epoch that contains the intent
 */
public record ChangeIntent(long id, int ownerId, List<List<String>> paths, long epoch) {
    /** Returns whether one of otherPaths names an object of the change or a part of one. */
    public boolean coversAnyPath(List<List<String>> otherPaths) {
        return paths.stream()
                .anyMatch(path -> otherPaths.stream().anyMatch(otherPath -> PendingChange.isPrefix(path, otherPath)));
    }
}
