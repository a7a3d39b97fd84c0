package dev.tutti.server.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one node sees it, with what each member reported within the status timeout.
 *
 * @param reportingAddress the node that assembled this status
 * @param epoch the reporting node's metadata epoch
 * @param protocolVersion the version of the messages and file formats in use
 * @param acceptors the addresses of the nodes that decide schema and ring changes
 * @param movingRangeCount the (keyspace, range) pairs whose move is decided and has not cut over
 * @param moves the bootstraps and rebuilds, summed by keyspace
 * @param catchUps the pulls of nodes that were away, by node and keyspace, with the most remaining ranges first
 * @param hotPartitions summed over all coordinators, busiest first
 * @param warnings what needs an operator's attention, each with its remedy
 * @param topUsage combined over the nodes; null from an earlier release
 */
public record ClusterStatus(
        String reportingAddress,
        long epoch,
        int protocolVersion,
        Verdict verdict,
        List<Availability> keyspaces,
        Summary total,
        List<Summary> racks,
        List<MemberStatus> nodes,
        List<String> acceptors,
        int movingRangeCount,
        List<Transfer> moves,
        List<Transfer> catchUps,
        List<HotPartition> hotPartitions,
        List<String> warnings,
        @JsonProperty(required = false) @Nullable TopUsage topUsage) {

    public enum Severity {
        HEALTHY,
        /** Clients are served, but something needs attention. */
        DEGRADED,
        /** Clients get errors. */
        OUTAGE
    }

    /**
     * @param headline says first whether QUORUM is served
     * @param agreement says up to when the copies agree; null without a keyspace, and from an earlier release
     */
    public record Verdict(
            Severity severity,
            String headline,
            @JsonProperty(required = false) @Nullable String agreement) {}

    /**
     * Whether a keyspace's ranges have enough replicas for QUORUM. A node that did not report counts as absent.
     *
     * @param unreadableShare the share of the ranges that lack a quorum for reads, from 0 to 1
     * @param spareReplicaCount how many more replicas the worst range can lose; negative if it has no quorum
     */
    public record Availability(
            String keyspace,
            double unreadableShare,
            double unwritableShare,
            @JsonProperty("spareCopyCount") int spareReplicaCount) {}

    /**
     * The totals and worst values of a rack or of the cluster, over the nodes that reported.
     *
     * @param reportingCount the nodes that reported; if it is zero, the measurements mean nothing
     * @param servingCount the nodes that accept clients
     */
    public record Summary(
            String name,
            int nodeCount,
            int upCount,
            int reportingCount,
            int servingCount,
            long requestsPerSecond,
            long failuresPerSecond,
            long maxP99Micros,
            long maxRepairLagMillis,
            long hintCount,
            long tombstoneCount,
            long dataBytes) {}
}
