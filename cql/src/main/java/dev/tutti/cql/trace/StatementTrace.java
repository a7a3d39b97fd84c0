package dev.tutti.cql.trace;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The record of one answered request. Immutable, and sent between nodes.
 *
 * @param owner null if the client had every right without a role
 * @param request the kind of the request, in Cassandra's words
 * @param startMicros the wall time at which the request was read from its socket
 */
public record StatementTrace(
        UUID id,
        @Nullable Owner owner,
        String clientAddress,
        String coordinatorAddress,
        String request,
        Map<String, String> parameters,
        long startMicros,
        int durationMicros,
        List<Event> events) {
    private static final int OVERHEAD_BYTES = 800;
    private static final int EVENT_OVERHEAD_BYTES = 80;

    /** A role that takes the name of a dropped one has another creationEpoch. */
    public record Owner(String roleName, long creationEpoch) {}

    public record Event(String activity, int elapsedMicros, String threadName) {}

    long estimateBytes() {
        return OVERHEAD_BYTES
                + parameters.values().stream()
                        .mapToLong(value -> (long) Character.BYTES * value.length())
                        .sum()
                + events.stream()
                        .mapToLong(
                                event -> EVENT_OVERHEAD_BYTES + event.activity().length())
                        .sum();
    }
}
