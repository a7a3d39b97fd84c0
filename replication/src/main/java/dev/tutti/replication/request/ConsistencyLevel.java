package dev.tutti.replication.request;

/** How many of a range's replicas must answer a request. */
public enum ConsistencyLevel {
    ONE,
    TWO,
    THREE,
    QUORUM,
    ALL;

    public int getRequiredCount(int replicaCount) {
        return switch (this) {
            case ONE -> 1;
            case TWO -> 2;
            case THREE -> 3;
            case QUORUM -> replicaCount / 2 + 1;
            case ALL -> replicaCount;
        };
    }
}
