package dev.tutti.replication.convergence;

import dev.tutti.replication.convergence.recovery.ReadinessRules;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaLink;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2IntCounterMap;

/** Sums up the replicas that lag or wait. Not thread-safe. */
final class LagTally {
    private final Map<PeerShard, LongSummaryStatistics> watermarksByPeer = new LinkedHashMap<>();
    private final Int2IntCounterMap backlogCountsByKeyspaceId = new Int2IntCounterMap(0);
    private final Set<Integer> keyspaceIdsWithoutQuorum = new HashSet<>();
    private boolean needsUrgentRounds;

    /** @param needsBootstrap whether a move waits for the replica */
    void addReplica(RangeReplica replica, long lagHlcTime, boolean needsBootstrap) {
        needsUrgentRounds |= needsBootstrap;
        boolean isLagging = replica.getDurableWatermark() < lagHlcTime;
        if (!isLagging && replica.isReady()) {
            return;
        }
        int reachableCount = replica.getLinks().countReachablePeers();
        needsUrgentRounds |= reachableCount == replica.getLinks().size() || !replica.isReady();
        if (reachableCount > 0 && replica.lagsBehindAllPeers(lagHlcTime)) {
            backlogCountsByKeyspaceId.incrementAndGet(replica.keyspace.keyspaceId);
        }
        if (reachableCount < replica.getLinks().size() && ReadinessRules.isNeededForQuorum(replica)) {
            keyspaceIdsWithoutQuorum.add(replica.keyspace.keyspaceId);
        }
        for (ReplicaLink link : replica.getLinks()) {
            if (isLagging && isHoldingBack(link, lagHlcTime)) {
                watermarksByPeer
                        .computeIfAbsent(link.peer, _ -> new LongSummaryStatistics())
                        .accept(replica.getDurableWatermark());
            }
        }
    }

    /** Returns whether a replica is not ready or not bootstrapped, or lags although all its peers are reachable. */
    boolean needsUrgentRounds() {
        return needsUrgentRounds;
    }

    /** Returns how many of the keyspace's replicas have a backlog to pull from a reachable peer. */
    int countBacklogs(KeyspaceReplicas keyspace) {
        return backlogCountsByKeyspaceId.get(keyspace.keyspaceId);
    }

    /** Returns whether a range of the keyspace has no read quorum until an unreachable replica returns. */
    boolean lacksQuorum(KeyspaceReplicas keyspace) {
        return keyspaceIdsWithoutQuorum.contains(keyspace.keyspaceId);
    }

    /** Returns the watermarks that each peer holds back. */
    Map<PeerShard, LongSummaryStatistics> getWatermarksByPeer() {
        return Collections.unmodifiableMap(watermarksByPeer);
    }

    /** A peer whose own progress is stalled counts only while this replica's is not, since both wait for a third. */
    private static boolean isHoldingBack(ReplicaLink link, long lagHlcTime) {
        return link.getProgressHlcTime() < lagHlcTime
                || (link.getReportedCompleteHlcTime() < lagHlcTime && link.replica.getCompleteHlcTime() >= lagHlcTime);
    }
}
