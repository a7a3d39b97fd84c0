package dev.tutti.server.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a move or a catch-up in one keyspace.
 *
 * @param remainingSeconds an estimate, or -1 if there is none
 * @param obstacle why the transfer has stalled; empty while it advances
 * @param address the receiver of a catch-up in a cluster's status; otherwise null, as from an earlier release
 */
public record Transfer(
        String keyspace,
        int completedRangeCount,
        int totalRangeCount,
        long receivedBytes,
        long remainingSeconds,
        String obstacle,
        @JsonProperty(required = false) @Nullable String address) {
    public Transfer {
        remainingSeconds = obstacle.isEmpty() ? remainingSeconds : -1;
    }

    public Transfer(
            String keyspace,
            int completedRangeCount,
            int totalRangeCount,
            long receivedBytes,
            long remainingSeconds,
            String obstacle) {
        this(keyspace, completedRangeCount, totalRangeCount, receivedBytes, remainingSeconds, obstacle, null);
    }

    public Transfer withAddress(String receiverAddress) {
        return new Transfer(
                keyspace,
                completedRangeCount,
                totalRangeCount,
                receivedBytes,
                remainingSeconds,
                obstacle,
                receiverAddress);
    }

    public int countRemainingRanges() {
        return totalRangeCount - completedRangeCount;
    }

    /** Sums the parts of each keyspace's transfer. They run in parallel, so the slowest gives the remaining time. */
    public static List<Transfer> combineByKeyspace(Stream<Transfer> parts) {
        return List.copyOf(parts.collect(
                        Collectors.toMap(Transfer::keyspace, Function.identity(), Transfer::combine, TreeMap::new))
                .values());
    }

    private Transfer combine(Transfer other) {
        return new Transfer(
                keyspace,
                completedRangeCount + other.completedRangeCount,
                totalRangeCount + other.totalRangeCount,
                receivedBytes + other.receivedBytes,
                Math.max(remainingSeconds, other.remainingSeconds),
                obstacle.isEmpty() ? other.obstacle : obstacle);
    }
}
