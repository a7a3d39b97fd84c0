package dev.tutti.cql;

import dev.tutti.cluster.schema.SchemaChangeSettings;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The settings of the CQL front end.
 *
 * @param clientPort the CQL port, which all nodes share
 * @param maxRequestBytes the largest frame body, after decompression
 * @param maxUnauthenticatedBytes the most bytes that a connection may send before it is ready
 * @param maxInFlightRequestsPerShard requests beyond this count wait, and get Overloaded after half a second
 * @param maxPageBytes a page ends early once it has this size; an unpaged result fails at 16 times this size
 * @param statementCacheBytes the estimated size of the prepared-statement cache, and of the plan cache
 * @param maxTimestampLead how far a write's timestamp may be ahead of the node's clock; it hides later writes that long
 * @param maxTimestampLag how far a request's default timestamp may be behind the node's clock when the request arrives.
 *     It must exceed the drivers' timeouts: the Node.js driver tries another node after 12 s, with the same timestamp
 * @param statementOrderTolerance statements whose timestamps differ by at most this are applied in either order. It lets a
 *     TRUNCATE or DROP succeed while its table is being written, and absorbs the differences between clients' clocks. Zero,
 *     because a statement that is delayed by less can then delete or undo a later one. Raise it if tables are truncated
 *     under load and their latest writes may be lost; see journal/design/statement-order.md
 * @param allowChangesWithSilentNodes lets TRUNCATE, DROP and other changes that invalidate writes succeed once quorums
 *     know them, so that they work while a node is down. Off, because a node that is only cut off then acknowledges
 *     writes below QUORUM that are lost. Turn it on if all requests use QUORUM or ALL; see
 *     journal/bugs/schema/cut-off-node-old-schema.md
 * @param allowPartialWritesInLargeResults skips the check of a response that needs several reads of one partition, so
 *     that it takes half the time and never fails under writes. Off, because the response can then show part of a write.
 *     Turn it on if every write changes one row; see journal/bugs/cql/torn-large-response.md
 */
public record CqlSettings(
        int clientPort,
        int maxRequestBytes,
        int maxUnauthenticatedBytes,
        int maxInFlightRequestsPerShard,
        int maxPageBytes,
        long statementCacheBytes,
        Duration maxTimestampLead,
        Duration maxTimestampLag,
        Duration statementOrderTolerance,
        boolean allowChangesWithSilentNodes,
        boolean allowPartialWritesInLargeResults) {
    public static final CqlSettings DEFAULTS = new CqlSettings(
            9042,
            16 << 20,
            64 << 10,
            8_192,
            4 << 20,
            32L << 20,
            Duration.ofSeconds(2),
            Duration.ofSeconds(15),
            Duration.ZERO,
            false,
            false);

    public CqlSettings {
        if (!maxTimestampLead.isPositive() || !maxTimestampLag.isPositive()) {
            throw new IllegalArgumentException("maxTimestampLead=" + maxTimestampLead + " and maxTimestampLag="
                    + maxTimestampLag + " must be positive");
        }
        if (statementOrderTolerance.isNegative()) {
            throw new IllegalArgumentException(
                    "statementOrderTolerance=" + statementOrderTolerance + " must not be negative");
        }
    }

    public SchemaChangeSettings toSchemaChangeSettings() {
        return new SchemaChangeSettings(
                TimeUnit.MICROSECONDS.convert(maxTimestampLead),
                TimeUnit.MICROSECONDS.convert(statementOrderTolerance),
                allowChangesWithSilentNodes);
    }
}
