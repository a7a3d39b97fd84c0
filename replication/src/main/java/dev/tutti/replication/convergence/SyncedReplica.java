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
public record SyncedReplica(Endpoint endpoint, long syncedStamp, ImportCheck importCheck) {
    /**
     * An import from a third replica can add atoms below syncedStamp, which may supersede later ones. So only completeStamp
     * bounds what the local replica lacks, unless this one's link to linkNodeId still has importToken.
     */
    public record ImportCheck(int linkNodeId, long importToken, long completeStamp) {
        boolean isPassedBy(RangeReplica replica) {
            return importToken != Link.NO_TOKEN
                    && replica.getLinks().stream()
                            .anyMatch(link -> link.peer.nodeId == linkNodeId && link.getImportToken() == importToken);
        }
    }

    private static final Comparator<Link> PREFERENCE_ORDER = Comparator.comparing(
                    (Link link) -> link.peer.isReachable())
            .thenComparing(link -> link.isReportedAs(SourceFlags.READABLE))
            .thenComparingLong(Link::getProgressStamp)
            .reversed();

    /** See {@link Convergence#selectReadQuorum}. */
    static List<SyncedReplica> selectReadQuorum(
            RangeReplica replica, Endpoint localEndpoint, int localNodeId, long seal) {
        List<Link> links = replica.getLinks().stream()
                .filter(link -> replica.getReplicaSet().isCurrent(link.peer.nodeId))
                .sorted(PREFERENCE_ORDER)
                .limit(replica.getReplicaSet().getIntersectionCount() - 1L)
                .toList();
        long completeStamp = replica.getCompleteStamp();
        // No token records the imports from an only peer, so they are assumed while it is reachable.
        boolean isPeerReachable = replica.getLinks().stream().anyMatch(link -> link.peer.isReachable());
        ImportCheck localCheck = links.isEmpty()
                ? new ImportCheck(localNodeId, Link.NO_TOKEN, isPeerReachable ? completeStamp : seal)
                : new ImportCheck(links.getFirst().peer.nodeId, links.getFirst().getImportToken(), completeStamp);
        Stream<SyncedReplica> peers = links.stream()
                .map(link -> new SyncedReplica(
                        link.peer.endpoint,
                        link.getProgressStamp(),
                        new ImportCheck(localNodeId, link.getPulledImportToken(), completeStamp)));
        return Stream.concat(Stream.of(new SyncedReplica(localEndpoint, seal, localCheck)), peers)
                .toList();
    }
}
