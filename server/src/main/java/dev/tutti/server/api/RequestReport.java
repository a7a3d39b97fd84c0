package dev.tutti.server.api;

import java.util.List;

/**
 * The requests that stand out on one node.
 *
 * @param slowRequests the latest ones above {@code client.slow_request_threshold}, newest first
 * @param hotPartitions the busiest partitions of the latest sampling period, busiest first
 */
public record RequestReport(List<SlowRequest> slowRequests, List<HotPartition> hotPartitions) {
    /**
     * @param statement the verb and table, without values
     * @param outcome OK or the CQL error code
     */
    public record SlowRequest(long timeMillis, String statement, long latencyMicros, String outcome) {}

    /**
     * @param token the partition's Murmur3 token; keys are user data and are not reported
     * @param share the estimated share of the node's requests, from 0 to 1
     */
    public record HotPartition(String table, long token, double share) {}
}
