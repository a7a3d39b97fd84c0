package dev.tutti.server.api;

import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A node's summary of itself, small enough to collect from 1,000 nodes.
 *
 * @param requestsPerSecond statements coordinated, averaged over the latest sampling period
 * @param p99Micros of those statements
 * @param minWatermarkMicros every copy of this node's ranges has all writes up to this wall time
 * @param repairLagMillis the age of minWatermarkMicros
 * @param tombstoneCount tombstones on disk that are not purged yet
 * @param unreadyRangeCount ranges for which this node does not answer reads yet
 */
public record NodeReport(
        NodeState state,
        long uptimeSeconds,
        long requestsPerSecond,
        long p99Micros,
        long minWatermarkMicros,
        long repairLagMillis,
        long hintCount,
        long tombstoneCount,
        long dataBytes,
        long compactionDebtBytes,
        long usableDiskBytes,
        long clockOffsetMicros,
        int unreadyRangeCount,
        List<Move> moves,
        List<String> warnings) {

    /** @param remainingSeconds an estimate, or -1 if there is none yet */
    public record Move(
            String keyspace, int completedRangeCount, int totalRangeCount, long receivedBytes, long remainingSeconds) {
        /** Sums the parts of each keyspace's move. They run in parallel, so the slowest gives the remaining time. */
        public static List<Move> combineByKeyspace(Stream<Move> parts) {
            return List.copyOf(
                    parts.collect(Collectors.toMap(Move::keyspace, Function.identity(), Move::combine, TreeMap::new))
                            .values());
        }

        private Move combine(Move other) {
            return new Move(
                    keyspace,
                    completedRangeCount + other.completedRangeCount,
                    totalRangeCount + other.totalRangeCount,
                    receivedBytes + other.receivedBytes,
                    Math.max(remainingSeconds, other.remainingSeconds));
        }
    }
}
