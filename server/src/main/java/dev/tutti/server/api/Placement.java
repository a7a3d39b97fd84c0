package dev.tutti.server.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.Tokens;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The replicas of one keyspace's ranges, in token order. Neighbours with the same replicas are joined.
 *
 * @param replicationFactor may exceed a range's replica count; 0 from protocol version 5
 */
public record Placement(
        long epoch,
        List<Range> ranges,
        @JsonProperty(required = false) int replicationFactor) {
    public record Request(String keyspace) {}

    /** @param targetReplicas differ from replicas while the range moves */
    public record Range(long firstToken, long lastToken, List<String> replicas, List<String> targetReplicas) {}

    /** @throws AdminException if the keyspace does not exist */
    public static Placement compute(ClusterMetadata metadata, String keyspaceName) {
        KeyspaceMetadata keyspace = metadata.getKeyspace(keyspaceName);
        if (keyspace == null) {
            throw new AdminException("keyspace " + keyspaceName + " does not exist");
        }
        var ranges = new ArrayList<Range>();
        for (int index = 0; index < metadata.getRangeCount(); index++) {
            ReplicaSet replicaSet = metadata.getReplicaSet(keyspace.id(), index);
            List<String> replicas = listAddresses(metadata, replicaSet.current());
            List<String> targets = listAddresses(metadata, replicaSet.target());
            boolean continuesPrevious = !ranges.isEmpty()
                    && ranges.getLast().replicas().equals(replicas)
                    && ranges.getLast().targetReplicas().equals(targets);
            long firstToken = continuesPrevious
                    ? ranges.removeLast().firstToken()
                    : Tokens.getFirstToken(index, metadata.getRangeCount());
            ranges.add(new Range(firstToken, Tokens.getLastToken(index, metadata.getRangeCount()), replicas, targets));
        }
        return new Placement(metadata.getEpoch(), ranges, keyspace.replication().factor());
    }

    private static List<String> listAddresses(ClusterMetadata metadata, int[] nodeIds) {
        return Arrays.stream(nodeIds)
                .mapToObj(id -> metadata.requireNode(id).address())
                .sorted()
                .toList();
    }
}
