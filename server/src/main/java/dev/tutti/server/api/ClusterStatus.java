package dev.tutti.server.api;

import java.util.List;

/**
 * The cluster as one node sees it, with what each member reported within the status timeout.
 *
 * @param reportingAddress the node that assembled this status
 * @param epoch the reporting node's metadata epoch
 * @param acceptors the addresses of the nodes that decide schema and ring changes
 * @param movingRangeCount the (keyspace, range) pairs whose move is decided and has not cut over
 * @param moves the progress that receiving nodes report, summed by keyspace
 * @param warnings what needs an operator's attention, each with its remedy
 */
public record ClusterStatus(
        String reportingAddress,
        long epoch,
        Summary total,
        List<Summary> racks,
        List<MemberStatus> nodes,
        List<String> acceptors,
        int movingRangeCount,
        List<NodeReport.Move> moves,
        List<String> warnings) {

    /**
     * The totals and worst values of a rack or of the cluster, over the nodes that reported.
     *
     * @param servingCount the nodes that accept clients
     */
    public record Summary(
            String name,
            int nodeCount,
            int upCount,
            int servingCount,
            long requestsPerSecond,
            long maxP99Micros,
            long maxRepairLagMillis,
            long hintCount,
            long tombstoneCount,
            long dataBytes) {}
}
