package dev.tutti.replication.convergence.purge;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.storage.RetentionPolicy;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;

/**
 * Decides what compaction may purge, and keeps that safe while replicas disagree about a grace period. Confined to the
 * shard's event loop.
 *
 * <ul>
 *   <li>After a period is lowered, writes that the longer one admitted may still be spreading. Purging pauses until
 *       the watermark has passed the moment at which each replica applied the change: its <i>fence</i>.
 *   <li>After a period is raised, a replica that does not know yet still purges by the shorter one, up to the closed
 *   timestamp
 *       that this shard had when it applied the change. This shard keeps refusing those timestamps: its <i>floor</i>.
 * </ul>
 */
public final class PurgeRules {
    public record TimestampFloor(int tableId, long timestamp) {}

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final Long2LongHashMap floorsByTableId = new Long2LongHashMap(Long.MIN_VALUE);
    private ClusterMetadata appliedMetadata;
    private long lastClosedTimestamp = RetentionPolicy.NONE;
    /** When a grace period was last lowered, or else when the shard started, since one may have been before. */
    private long fenceNanos;

    public PurgeRules(ConvergenceContext context, ReplicaTable table) {
        this.context = context;
        this.table = table;

        appliedMetadata = context.getMetadata();
        fenceNanos = context.getNowNanos();
    }

    public void onMetadataChanged() {
        ClusterMetadata metadata = context.getMetadata();
        for (TableMetadata previous : appliedMetadata.getStoredTables()) {
            TableMetadata current = metadata.getTable(previous.id());
            if (current == null) {
                floorsByTableId.remove(previous.id());
            } else if (current.gracePolicy().graceMicros()
                    < previous.gracePolicy().graceMicros()) {
                fenceNanos = context.getNowNanos();
            }
        }
        appliedMetadata = metadata;
    }

    /** Returns the highest HLC time of a write that this shard may have admitted under a longer grace period. */
    public long getFenceHlcTime() {
        return context.closedTimestampClock().getHlcTimeBound(fenceNanos);
    }

    public long getTimestampFloor(int tableId) {
        return floorsByTableId.get(tableId);
    }

    public List<TimestampFloor> getTimestampFloors() {
        return appliedMetadata.getStoredTables().stream()
                .map(definition -> new TimestampFloor(definition.id(), getTimestampFloor(definition.id())))
                .toList();
    }

    /** Applies stored floors, or those of the source of a snapshot, whose purges the new copy inherits. */
    public void applyTimestampFloors(List<TimestampFloor> floors) {
        floors.forEach(floor -> raiseTimestampFloor(floor.tableId(), floor.timestamp()));
    }

    /** Raises the floors to what may be purged at closed timestamp. */
    public void raiseTimestampFloors(long closedTimestamp) {
        lastClosedTimestamp = closedTimestamp;
        for (TableMetadata definition : appliedMetadata.getStoredTables()) {
            raiseTimestampFloor(definition.id(), definition.gracePolicy().getPurgeHorizonMicros(closedTimestamp));
        }
    }

    private void raiseTimestampFloor(int tableId, long timestamp) {
        if (timestamp > getTimestampFloor(tableId)) {
            floorsByTableId.put(tableId, timestamp);
        }
    }

    public RetentionPolicy createRetentionPolicy() {
        long fenceHlcTime = getFenceHlcTime();
        // This is lower only if the clock is unconfirmed, or HLC times have followed clocks that were corrected later.
        long wallMicros = context.closedTimestampClock().getMinWallMicros();
        Map<Integer, KeyspaceWatermarks> watermarksByKeyspaceId = new HashMap<>();
        for (KeyspaceReplicas keyspace : table.getKeyspaces()) {
            var watermarks = new KeyspaceWatermarks(createHlcTimes(), createHlcTimes());
            keyspace.visitWholeRanges((range, durableWatermark, pinnedWatermark, purgeFenceHlcTime) -> {
                watermarks.repaired()[range] = durableWatermark;
                // A running transfer may deliver any atom above the watermark at which it began.
                if (pinnedWatermark >= Math.max(fenceHlcTime, purgeFenceHlcTime)) {
                    watermarks.purgeable()[range] = Math.min(pinnedWatermark, wallMicros);
                }
            });
            watermarksByKeyspaceId.put(keyspace.keyspaceId, watermarks);
        }
        boolean hasIncompleteRanges =
                table.getReplicas().stream().anyMatch(replica -> replica.getPhase() != Phase.WHOLE);
        return new Policy(
                appliedMetadata,
                watermarksByKeyspaceId,
                Math.min(lastClosedTimestamp, wallMicros),
                hasIncompleteRanges);
    }

    private long[] createHlcTimes() {
        var hlcTimes = new long[context.transfer().rangeCount()];
        Arrays.fill(hlcTimes, RetentionPolicy.NONE);
        return hlcTimes;
    }

    /** Both arrays are indexed by range. */
    private record KeyspaceWatermarks(long[] repaired, long[] purgeable) {}

    private record Policy(
            ClusterMetadata metadata,
            Map<Integer, KeyspaceWatermarks> watermarksByKeyspaceId,
            long nowMicros,
            boolean hasIncompleteRanges)
            implements RetentionPolicy {
        @Override
        public long getExpiryHorizon(int tableId) {
            TableMetadata definition = metadata.getTable(tableId);
            return definition == null ? NONE : definition.gracePolicy().getPurgeHorizonMicros(nowMicros);
        }

        @Override
        public boolean isTableDropped(int tableId) {
            return metadata.isTableDropped(tableId);
        }

        @Override
        public boolean isColumnDropped(int tableId, int columnId) {
            TableMetadata definition = metadata.getTable(tableId);
            return definition != null && definition.droppedColumnIds().contains(columnId);
        }

        @Override
        public long getWatermark(int tableId, int range) {
            TableMetadata definition = metadata.getTable(tableId);
            KeyspaceWatermarks watermarks =
                    definition == null ? null : watermarksByKeyspaceId.get(definition.keyspaceId());
            return watermarks == null ? NONE : watermarks.repaired()[range];
        }

        @Override
        public long getPurgeHorizon(int tableId, int range) {
            TableMetadata definition = metadata.getTable(tableId);
            KeyspaceWatermarks watermarks =
                    definition == null ? null : watermarksByKeyspaceId.get(definition.keyspaceId());
            return definition == null || watermarks == null
                    ? NONE
                    : definition.gracePolicy().getPurgeHorizonMicros(watermarks.purgeable()[range]);
        }
    }
}
