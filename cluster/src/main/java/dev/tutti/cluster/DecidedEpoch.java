package dev.tutti.cluster;

import dev.tutti.cluster.metadata.ClusterMetadata;

/**
 * The latest epoch that a node knows to be decided. It may not be durable there, so no replica or acceptor acts by it.
 *
 * @param unchangedSinceEpoch every epoch that the node has known since this one plans and routes requests as metadata does
 */
public record DecidedEpoch(ClusterMetadata metadata, long unchangedSinceEpoch) {
    /** Returns the latest epoch by which a request that is planned and routed by applied would be the same. */
    public long getEquivalentEpoch(ClusterMetadata applied) {
        return applied.getEpoch() >= unchangedSinceEpoch
                ? Math.max(applied.getEpoch(), metadata.getEpoch())
                : applied.getEpoch();
    }
}
