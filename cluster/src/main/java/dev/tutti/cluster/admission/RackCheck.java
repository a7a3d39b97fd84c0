package dev.tutti.cluster.admission;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.MembershipException;
import dev.tutti.cluster.log.EpochFetcher;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Compares a starting member's configured rack with the recorded one, which may have changed while it was down. */
public final class RackCheck {
    private RackCheck() {}

    /**
     * Fails with {@link MembershipException} if the racks differ in the latest epoch of the seeds and acceptors too. Call it
     * on the control loop.
     *
     * @param stored the member in the epoch on its disk
     */
    public static CompletableFuture<Void> requireRack(
            MemberContext context, EpochFetcher fetcher, NodeInfo stored, ClusterSettings settings) {
        if (stored.rack().equals(settings.rack())) {
            return CompletableFuture.completedFuture(null);
        }
        ClusterMetadata metadata = context.getMetadata();
        Stream<String> acceptors = metadata.getAcceptorIds().stream()
                .map(nodeId -> metadata.requireNode(nodeId).address());
        return Futures.collect(Stream.concat(settings.seeds().stream(), acceptors)
                        .distinct()
                        .map(address -> fetcher.fetchLatest(address).handle((_, failure) -> failure == null))
                        .toList())
                .thenCompose(_ -> context.log().waitUntilPublished())
                .thenRun(() -> requireRecordedRack(context.getMetadata(), stored.diskId(), settings.rack()));
    }

    private static void requireRecordedRack(ClusterMetadata metadata, long diskId, String rack) {
        NodeInfo node = NodeStartup.requireDisk(metadata, diskId);
        if (!node.rack().equals(rack)) {
            throw new MembershipException("the data directory belongs to a node with rack=" + node.rack()
                    + ", but the node was started with rack=" + rack
                    + "; start it with the former, and change that with `tutti set-rack`");
        }
    }
}
