package dev.tutti.replication.convergence;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.convergence.state.Link;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.SourceFlags;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A replica of a range.
 *
 * @param syncedStamp the local replica has every write that this one admitted up to it
 */
public record SyncedReplica(Endpoint endpoint, long syncedStamp) {
    private static final Comparator<Link> PREFERENCE_ORDER = Comparator.comparing(
                    (Link link) -> link.peer.isReachable())
            .thenComparing(link -> link.isReportedAs(SourceFlags.READABLE))
            .thenComparingLong(Link::getProgressStamp)
            .reversed();

    /** See {@link Convergence#selectReadQuorum}. */
    static List<SyncedReplica> selectReadQuorum(RangeReplica replica, SyncedReplica local) {
        Stream<SyncedReplica> peers = replica.getLinks().stream()
                .filter(link -> replica.getReplicaSet().isCurrent(link.peer.nodeId))
                .sorted(PREFERENCE_ORDER)
                .map(link -> new SyncedReplica(link.peer.endpoint, link.getProgressStamp()));
        return Stream.concat(Stream.of(local), peers)
                .limit(replica.getReplicaSet().getIntersectionCount())
                .toList();
    }
}
