package dev.tutti.replication.request;

import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.ReplicaSet;

/** How many of a range's replicas must answer a request. */
public enum ConsistencyLevel {
    ONE,
    TWO,
    THREE,
    QUORUM,
    ALL;

    public QuorumPolicy createPolicy(ReplicaSet replicas, int factor) {
        return QuorumPolicy.forRequests(replicas, factor, this::getRequiredCount);
    }

    public int getRequiredCount(int replicaCount) {
        return switch (this) {
            case ONE -> 1;
            case TWO -> 2;
            case THREE -> 3;
            case QUORUM -> QuorumPolicy.getMajorityCount(replicaCount);
            case ALL -> replicaCount;
        };
    }
}
