package dev.tutti.replication.convergence;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Collects, per peer, the watermarks that the peer holds back. Not thread-safe. */
final class LagTally {
    private final Map<Peer, LongSummaryStatistics> watermarksByPeer = new LinkedHashMap<>();

    void addReplica(RangeReplica replica, long lagStamp) {
        for (Link link : replica.links) {
            if (replica.durableWatermark < lagStamp && isHoldingBack(link, lagStamp)) {
                watermarksByPeer
                        .computeIfAbsent(link.peer, _ -> new LongSummaryStatistics())
                        .accept(replica.durableWatermark);
            }
        }
    }

    Map<Peer, LongSummaryStatistics> getWatermarksByPeer() {
        return Collections.unmodifiableMap(watermarksByPeer);
    }

    /** A peer whose own progress is stalled counts only while this replica's is not, since both wait for a third. */
    private static boolean isHoldingBack(Link link, long lagStamp) {
        return link.getProgressStamp() < lagStamp
                || (link.reportedCompleteStamp < lagStamp && link.replica.completeStamp >= lagStamp);
    }
}
