package dev.tutti.cluster.metadata;

import java.util.UUID;

/**
 * A recent TRUNCATE or DROP, by which a driver's repeat of the same request is recognized.
 *
 * @param tableUuid a hash of the truncated or dropped names
 * @param clientTimestamp the request's default timestamp, which a repeat keeps
 * @param wallMicros when it was decided
 */
public record Truncation(UUID tableUuid, long clientTimestamp, long wallMicros) {}
