package dev.tutti.cluster.metadata;

import java.util.Arrays;
import java.util.List;

/**
 * A keyspace and the replicas of its ranges.
 *
 * @param id positive and never reused
 * @param creationEpoch members admitted at this epoch started with an empty range and had nothing to bootstrap
 */
public record KeyspaceMetadata(
        int id, String name, Replication replication, long creationEpoch, RangeTable<ReplicaSet> replicaSets) {

    /** Returns the distinct sets of node ids within which a request needs its consistency level. */
    public List<List<Integer>> listReplicaGroups() {
        return replicaSets
                .streamValues()
                .flatMap(ReplicaSet::streamGroups)
                .map(nodeIds -> Arrays.stream(nodeIds).boxed().toList())
                .distinct()
                .toList();
    }

    public KeyspaceMetadata withReplication(Replication newReplication) {
        return new KeyspaceMetadata(id, name, newReplication, creationEpoch, replicaSets);
    }

    public KeyspaceMetadata withReplicaSets(RangeTable<ReplicaSet> newReplicaSets) {
        return new KeyspaceMetadata(id, name, replication, creationEpoch, newReplicaSets);
    }
}
