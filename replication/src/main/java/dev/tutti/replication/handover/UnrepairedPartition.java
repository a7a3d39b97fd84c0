package dev.tutti.replication.handover;

import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.PartitionKey;

/**
 * A partition with atoms to hand over.
 *
 * @param hlcTimeBound those atoms are the ones above it
 * @param watermark the range's. The node has every delete up to it
 * @param unmarkedHlcTime a write up to this time may have mixed timestamps without a reserved HLC time
 */
record UnrepairedPartition(
        PartitionKey key, TableMetadata table, long hlcTimeBound, long watermark, long unmarkedHlcTime) {
    /** Returns false for counters, whose cells each contain parts of many writes. */
    boolean isDivisible() {
        return !table.hasCounters();
    }
}
