package dev.tutti.cluster.change;

import dev.tutti.cluster.metadata.BatchRetention;
import java.util.List;

/**
 * Replaces a snapshot's {@link BatchRetention}, and removes those that have expired.
 *
 * @param durationMicros 0 to end it
 */
public record RetainBatches(String snapshotId, long durationMicros) implements MetadataChange {
    private static final int MAX_RETENTION_COUNT = 64;

    void applyTo(MetadataBuilder builder) {

        List<BatchRetention> retentions = builder.batchRetentions;
        retentions.removeIf(retention ->
                retention.snapshotId().equals(snapshotId) || retention.expiryMicros() < builder.confirmedMicros);
        if (durationMicros > 0) {
            retentions.add(new BatchRetention(snapshotId, builder.epoch, builder.latestMicros + durationMicros));
        }
        // A snapshot that loses its retention captures its ranges again.
        if (retentions.size() > MAX_RETENTION_COUNT) {
            retentions.removeFirst();
        }
    }
}
