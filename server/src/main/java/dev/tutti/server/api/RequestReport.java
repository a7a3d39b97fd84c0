package dev.tutti.server.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests that stand out on one node.
 *
 * @param slowRequests the latest and the slowest ones above {@code client.slow_request_threshold}, newest first
 */
public record RequestReport(List<SlowRequest> slowRequests) {
    /**
     * @param statement the verb and table, without values
     * @param outcome OK or the CQL error code
     * @param token that of the only partition; null for a scan, for several partitions, and from an earlier release
     * @param cause see {@link dev.tutti.server.stall.StallIndex#findCause}; null from an earlier release
     */
    public record SlowRequest(
            long timeMillis,
            String statement,
            long latencyMicros,
            String outcome,
            @JsonProperty(required = false) @Nullable Long token,
            @JsonProperty(required = false) @Nullable String cause) {}
}
