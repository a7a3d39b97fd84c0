package dev.tutti.replication.snapshot;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/**
 * A linearizable read of the metadata. A proposal's precondition runs only once a majority of the acceptors has confirmed
 * this node's epoch as the latest, so a proposal that its precondition rejects brings the node up to date and changes nothing.
 */
final class LatestMetadata {
    private LatestMetadata() {}

    /** Returns metadata that has every change decided before the call, or fails with {@link SnapshotException}. */
    static CompletableFuture<ClusterMetadata> fetchLatest(ClusterService cluster) {
        // The first proposal may join a round whose confirmation preceded this call.
        return proposeRejectedChange(cluster).thenCompose(_ -> proposeRejectedChange(cluster));
    }

    private static CompletableFuture<ClusterMetadata> proposeRejectedChange(ClusterService cluster) {
        var rejection = new ChangeFailedException(ChangeFailedException.Reason.INVALID, "the epoch is confirmed");
        return cluster.propose(new RingChange.RefreshAcceptors(), _ -> {
                    throw rejection;
                })
                .exceptionally(failure -> {
                    Throwable cause = Futures.unwrap(failure);
                    if (!cause.equals(rejection)) {
                        throw new SnapshotException("this node cannot confirm that it has the latest schema and ring: "
                                + cause.getMessage());
                    }
                    return cluster.getMetadata();
                });
    }
}
