package dev.tutti.cluster.metadata;

/**
 * A keyspace and the replicas of its ranges.
 *
 * @param id positive and never reused
 * @param creationEpoch members admitted at this epoch started with an empty range and had nothing to fill
 */
public record KeyspaceMetadata(
        int id, String name, Replication replication, long creationEpoch, RangeTable<ReplicaSet> replicaSets) {

    public KeyspaceMetadata withReplication(Replication newReplication) {
        return new KeyspaceMetadata(id, name, newReplication, creationEpoch, replicaSets);
    }

    public KeyspaceMetadata withReplicaSets(RangeTable<ReplicaSet> newReplicaSets) {
        return new KeyspaceMetadata(id, name, replication, creationEpoch, newReplicaSets);
    }
}
