package dev.tutti.replication.convergence;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.SourceFlags;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A replica of a range.
 *
 * @param syncedHlcTime the local replica has every write that this one admitted up to it
 */
public record SyncedReplica(Endpoint endpoint, long syncedHlcTime, ImportCheck importCheck) {
    /**
     * An import from a third replica can add atoms below syncedHlcTime, which may supersede later ones. So only
     * completeHlcTime bounds what the local replica lacks, unless this one's link to linkNodeId still has importToken.
     * The local replica has no such link if it is the only participant. Its linkNodeId is then {@link #ANY_PEER}.
     */
    public record ImportCheck(
            int linkNodeId,
            long importToken,
            @JsonProperty("completeStamp") long completeHlcTime) {
        private static final int ANY_PEER = -1;

        boolean isPassedBy(RangeReplica replica) {
            if (importToken == ReplicaLink.NO_TOKEN) {
                return false;
            }
            return linkNodeId == ANY_PEER
                    ? replica.imports.getToken() == importToken
                    : replica.getLinks().stream()
                            .anyMatch(link -> link.peer.nodeId == linkNodeId && link.getImportToken() == importToken);
        }
    }

    private static Comparator<ReplicaLink> createPreferenceOrder(Set<Endpoint> avoidedPeers) {
        return Comparator.comparing((ReplicaLink link) -> link.peer.isReachable())
                .thenComparing(link -> link.isReportedAs(SourceFlags.READABLE))
                .thenComparing(link -> !avoidedPeers.contains(link.peer.endpoint))
                .thenComparingLong(ReplicaLink::getProgressHlcTime)
                .reversed();
    }

    /** See {@link Convergence#selectReadQuorum}. */
    static List<SyncedReplica> selectReadQuorum(
            RangeReplica replica,
            Set<Endpoint> avoidedPeers,
            Endpoint localEndpoint,
            int localNodeId,
            long closedTimestamp) {
        List<ReplicaLink> links = replica.getLinks().stream()
                .filter(link -> replica.getReplicaSet().isCurrent(link.peer.nodeId))
                .sorted(createPreferenceOrder(avoidedPeers))
                .limit(replica.getReplicaSet().getIntersectionCount() - 1L)
                .toList();
        long completeHlcTime = replica.getCompleteHlcTime();
        ImportCheck localCheck = links.isEmpty()
                ? new ImportCheck(ImportCheck.ANY_PEER, replica.imports.getToken(), completeHlcTime)
                : new ImportCheck(links.getFirst().peer.nodeId, links.getFirst().getImportToken(), completeHlcTime);
        Stream<SyncedReplica> peers = links.stream()
                .map(link -> new SyncedReplica(
                        link.peer.endpoint,
                        link.getProgressHlcTime(),
                        new ImportCheck(localNodeId, link.getPulledImportToken(), completeHlcTime)));
        return Stream.concat(Stream.of(new SyncedReplica(localEndpoint, closedTimestamp, localCheck)), peers)
                .toList();
    }
}
