package dev.tutti.cluster.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/**
 * What is fixed when a cluster is founded.
 *
 * @param id random, so that two clusters with equal names and addresses never mix
 * @param rangeCount a power of two
 * @param minGraceSeconds the lower limit of every table's effective grace period
 */
public record ClusterIdentity(
        UUID id, String name, String dataCenter, int rangeCount, int minGraceSeconds, long foundingMicros) {
    /** Returns the uuid of the table that is created as tableId. TRUNCATE changes its id, and keeps this. */
    public UUID computeTableUuid(int tableId) {
        return UUID.nameUUIDFromBytes((id + "/table/" + tableId).getBytes(UTF_8));
    }
}
