package dev.tutti.cluster.metadata;

/**
 * A keyspace's replication option. Both strategies get the same rack-aware placement.
 *
 * @param factor may exceed the node count, in which case every node is a replica
 */
public record Replication(Strategy strategy, int factor) {
    public static final int MAX_FACTOR = 16;

    public enum Strategy {
        SIMPLE,
        NETWORK_TOPOLOGY
    }
}
