package dev.tutti.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * The members and the ring. A keyspace with replication factor n takes the first n nodes of each preference list.
 *
 * @param nodes ascending by id
 * @param acceptorIds the nodes that decide the next epoch, ascending
 * @param targetRing the preference lists towards which ranges move
 * @param settledRing per range, the last preference list that every keyspace reached; drivers are told this one
 * @param listPathUpgradeMicros when an upgrade enabled the current paths of list elements; 0 before, and in a cluster that was
 *     founded with them
 */
public record Topology(
        List<NodeInfo> nodes,
        int nextNodeId,
        List<Integer> acceptorIds,
        RangeTable<int[]> targetRing,
        RangeTable<int[]> settledRing,

        @JsonProperty(required = false) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long listPathUpgradeMicros) {}
