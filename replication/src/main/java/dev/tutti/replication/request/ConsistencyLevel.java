package dev.tutti.replication.request;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import org.jspecify.annotations.Nullable;

/** How many of a range's replicas must answer a request. */
public enum ConsistencyLevel {
    ONE,
    TWO,
    THREE,
    QUORUM,
    ALL,
    /** For internal reads: the fewest replicas among which one has each QUORUM write, such as one of two. */
    INTERSECTION;

    public QuorumPolicy createPolicy(ReplicaSet replicas, int factor) {
        return QuorumPolicy.forRequests(replicas, factor, this::getRequiredCount);
    }

    /** A cluster with fewer nodes than a quorum of the replication factor has no QUORUM, but has a majority of its replicas. */
    public static ConsistencyLevel findMajority(ClusterMetadata metadata, PartitionKey key) {
        KeyspaceMetadata keyspace = findKeyspace(metadata, key);
        if (keyspace == null) {
            return QUORUM;
        }
        ReplicaSet replicas = keyspace.replicaSets().get(Tokens.getRange(key.token(), metadata.getRangeCount()));
        int replicaCount = replicas.current().length;
        if (replicas.isMoving()
                || replicaCount
                        >= QUORUM.getRequiredCount(keyspace.replication().factor())) {
            return QUORUM;
        }
        return switch (QUORUM.getRequiredCount(replicaCount)) {
            case 1 -> ONE;
            case 2 -> TWO;
            case 3 -> THREE;
            default -> QUORUM;
        };
    }

    /** Returns the weakest level whose reads show each write at {@link #findMajority}. */
    public static ConsistencyLevel findIntersection(ClusterMetadata metadata, PartitionKey key) {
        ConsistencyLevel majority = findMajority(metadata, key);
        return majority == QUORUM ? INTERSECTION : majority;
    }

    /** Returns the stronger of this level and {@link #findMajority}. */
    public ConsistencyLevel raiseToMajority(ClusterMetadata metadata, PartitionKey key) {
        KeyspaceMetadata keyspace = findKeyspace(metadata, key);
        if (this == ALL || this == QUORUM || keyspace == null) {
            return this;
        }
        ConsistencyLevel majority = findMajority(metadata, key);
        int factor = keyspace.replication().factor();
        return getRequiredCount(factor) > majority.getRequiredCount(factor) ? this : majority;
    }

    /**
     * Returns whether a write at this level has reached a majority of each group of key's replicas. A fixed count may not
     * while the range moves, as from seven replicas to three.
     */
    public boolean impliesMajority(ClusterMetadata metadata, PartitionKey key) {
        KeyspaceMetadata keyspace = findKeyspace(metadata, key);
        return this == ALL
                || this == QUORUM
                || keyspace == null
                || (getRequiredCount(keyspace.replication().factor())
                                >= findMajority(metadata, key)
                                        .getRequiredCount(keyspace.replication().factor())
                        && !keyspace.replicaSets()
                                .get(Tokens.getRange(key.token(), metadata.getRangeCount()))
                                .isMoving());
    }

    private static @Nullable KeyspaceMetadata findKeyspace(ClusterMetadata metadata, PartitionKey key) {
        TableMetadata table = metadata.getTable(key.tableId());
        return table == null ? null : metadata.getKeyspace(table.keyspaceId());
    }

    public int getRequiredCount(int replicaCount) {
        return switch (this) {
            case ONE -> 1;
            case TWO -> 2;
            case THREE -> 3;
            case QUORUM -> QuorumPolicy.getMajorityCount(replicaCount);
            case ALL -> replicaCount;
            case INTERSECTION -> QuorumPolicy.getIntersectionCount(replicaCount);
        };
    }
}
