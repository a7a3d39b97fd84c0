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
 *       the watermark has passed the moment at which each replica adopted the change: its <i>fence</i>.
 *   <li>After a period is raised, a replica that does not know yet still purges by the shorter one, up to the seal
 *       that this shard had when it adopted the change. This shard keeps refusing those timestamps: its <i>floor</i>.
 * </ul>
 */
public final class PurgeRules {
    public record TimestampFloor(int tableId, long timestamp) {}

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final Long2LongHashMap floorsByTableId = new Long2LongHashMap(Long.MIN_VALUE);
    private ClusterMetadata adoptedMetadata;
    private long lastSeal = RetentionPolicy.NONE;
    /** When a grace period was last lowered, or else when the shard started, since one may have been before. */
    private long fenceNanos;

    public PurgeRules(ConvergenceContext context, ReplicaTable table) {
        this.context = context;
        this.table = table;

        adoptedMetadata = context.getMetadata();
        fenceNanos = context.getNowNanos();
    }

    public void onMetadataChanged() {
        ClusterMetadata metadata = context.getMetadata();
        for (TableMetadata previous : adoptedMetadata.getTables()) {
            TableMetadata current = metadata.getTable(previous.id());
            if (current == null) {
                floorsByTableId.remove(previous.id());
            } else if (current.gracePolicy().graceMicros()
                    < previous.gracePolicy().graceMicros()) {
                fenceNanos = context.getNowNanos();
            }
        }
        adoptedMetadata = metadata;
    }

    /** Returns the highest stamp of a write that this shard may have admitted under a longer grace period. */
    public long getFenceStamp() {
        return context.sealClock().getStampBound(fenceNanos);
    }

    public long getTimestampFloor(int tableId) {
        return floorsByTableId.get(tableId);
    }

    public List<TimestampFloor> getTimestampFloors() {
        return adoptedMetadata.getTables().stream()
                .map(definition -> new TimestampFloor(definition.id(), getTimestampFloor(definition.id())))
                .toList();
    }

    /** Adopts stored floors, or those of the source of a snapshot, whose purges the new copy inherits. */
    public void adoptTimestampFloors(List<TimestampFloor> floors) {
        floors.forEach(floor -> raiseTimestampFloor(floor.tableId(), floor.timestamp()));
    }

    /** Raises the floors to what may be purged at seal. */
    public void raiseTimestampFloors(long seal) {
        lastSeal = seal;
        for (TableMetadata definition : adoptedMetadata.getTables()) {
            raiseTimestampFloor(definition.id(), definition.gracePolicy().getPurgeHorizonMicros(seal));
        }
    }

    private void raiseTimestampFloor(int tableId, long timestamp) {
        if (timestamp > getTimestampFloor(tableId)) {
            floorsByTableId.put(tableId, timestamp);
        }
    }

    public RetentionPolicy createRetentionPolicy() {
        long fenceStamp = getFenceStamp();
        // This is lower only if the clock is unconfirmed, or stamps have followed clocks that were corrected later.
        long wallMicros = context.sealClock().getMinWallMicros();
        Map<Integer, KeyspaceWatermarks> watermarksByKeyspaceId = new HashMap<>();
        for (KeyspaceReplicas keyspace : table.getKeyspaces()) {
            var watermarks = new KeyspaceWatermarks(createStamps(), createStamps());
            keyspace.visitWholeRanges((range, durableWatermark, pinnedWatermark, purgeFenceStamp) -> {
                watermarks.repaired()[range] = durableWatermark;
                // A running transfer may deliver any atom above the watermark at which it began.
                if (pinnedWatermark >= Math.max(fenceStamp, purgeFenceStamp)) {
                    watermarks.purgeable()[range] = Math.min(pinnedWatermark, wallMicros);
                }
            });
            watermarksByKeyspaceId.put(keyspace.keyspaceId, watermarks);
        }
        boolean hasIncompleteRanges =
                table.getReplicas().stream().anyMatch(replica -> replica.getPhase() != Phase.WHOLE);
        return new Policy(adoptedMetadata, watermarksByKeyspaceId, Math.min(lastSeal, wallMicros), hasIncompleteRanges);
    }

    private long[] createStamps() {
        var stamps = new long[context.transfer().rangeCount()];
        Arrays.fill(stamps, RetentionPolicy.NONE);
        return stamps;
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
