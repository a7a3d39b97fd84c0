package dev.tutti.server.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.server.api.RequestReport.SlowRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's summary of itself, small enough to collect from 1,000 nodes.
 *
 * @param isCoordinating false while the node refuses all requests, or all writes, because of its clock
 * @param isDiskHung whether a sync has waited for seconds
 * @param minWatermarkMicros every copy of this node's ranges has all writes up to this wall time
 * @param repairLagMillis the age of minWatermarkMicros, among the ranges that are not new to the node
 * @param tombstoneCount tombstones on disk that are not purged yet
 * @param unreadyRangeCount ranges that the node has yet to confirm or rebuild
 * @param uncoveredRangeCount ranges with an excluded peer in which the node may lack a write acknowledged at QUORUM
 * @param epoch the lowest one that a shard has applied. uncoveredRangeCount omits later exclusions
 * @param isAcceptorFenced whether the node is a metadata acceptor that may not vote yet
 * @param moves the bootstraps and rebuilds
 * @param catchUps the pulls of what the node missed during an absence
 * @param topUsage null from an earlier release
 */
public record NodeReport(
        ProcessState state,
        boolean isCoordinating,
        boolean isDiskFull,
        @JsonProperty(required = false) boolean isDiskHung,
        long uptimeSeconds,
        Traffic traffic,
        long minWatermarkMicros,
        long repairLagMillis,
        long hintCount,
        long tombstoneCount,
        long dataBytes,
        long compactionDebtBytes,
        long usableDiskBytes,
        long clockOffsetMicros,
        int unreadyRangeCount,
        @JsonProperty(required = false) int uncoveredRangeCount,
        @JsonProperty(required = false) long epoch,
        @JsonProperty(required = false) boolean isAcceptorFenced,
        List<UnavailableRanges> unavailableRanges,
        List<Transfer> moves,
        List<Transfer> catchUps,
        List<String> warnings,
        @JsonProperty(required = false) @Nullable TopUsage topUsage) {

    /** Returns whether the disk keeps the node from acknowledging writes. */
    public boolean hasUnwritableDisk() {
        return isDiskFull || isDiskHung;
    }

    /**
     * The statements that the node coordinated in the latest sampling period.
     *
     * @param requestsPerSecond the reads and writes that succeeded
     * @param failuresPerSecond those that were refused, timed out or failed, through no fault of the statement
     * @param p99Micros of those that were not refused
     * @param slowRequests the latest and the slowest few, of any period, newest first; null from an earlier release
     */
    public record Traffic(
            long requestsPerSecond,
            long failuresPerSecond,
            long p99Micros,
            List<HotPartition> hotPartitions,
            @JsonProperty(required = false) @Nullable List<SlowRequest> slowRequests) {}

    /**
     * The ranges for which the node does not count toward a quorum, as by {@link java.util.BitSet#toByteArray}.
     *
     * @param readableWithAllPeers those of unreadable for which it answers a read that all replicas answer
     */
    public record UnavailableRanges(
            int keyspaceId, byte[] unreadable, byte[] unwritable, byte[] readableWithAllPeers) {}
}
