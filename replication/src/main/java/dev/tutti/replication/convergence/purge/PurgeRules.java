package dev.tutti.replication.convergence.purge;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.storage.RemovalTimes;
import dev.tutti.storage.RemovalTracker;
import dev.tutti.storage.RetentionPolicy;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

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
 *   <li>The replay of a logged batch is exempt from that floor. So a table that such batches can write purges only up to a
 *       {@link PurgeRelease}. The highest timestamp that this shard may have purged is its <i>replay floor</i>.
 * </ul>
 */
public final class PurgeRules {
    private static final int MAX_RELEASE_COUNT = 64;

    /**
     * In a cluster that lacks {@link ClusterFeature#UNLIMITED_BATCH_REPLAYS}, a shard waits this long for it before it purges
     * without releases. The last start of an upgrade enables it, so stored entries survive a restart of all nodes.
     */
    private static final long UPGRADE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** @param replayTimestamp null if it was stored or sent by protocol version 5, which purges up to timestamp */
    public record TimestampFloor(
            int tableId, long timestamp, @Nullable Long replayTimestamp) {
        public long getReplayFloor() {
            return replayTimestamp == null ? timestamp : replayTimestamp;
        }
    }

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final Long2LongHashMap floorsByTableId = new Long2LongHashMap(Long.MIN_VALUE);

    /** The part of each floor that was stored, inherited from a snapshot, or left by an earlier grace period. */
    private final Long2LongHashMap permanentFloorsByTableId = new Long2LongHashMap(Long.MIN_VALUE);

    private final Long2LongHashMap replayFloorsByTableId = new Long2LongHashMap(Long.MIN_VALUE);

    /** The latest is first. A range whose watermark is behind uses an earlier one. */
    private final Deque<PurgeRelease> releases = new ArrayDeque<>();

    private final RemovalTracker removalTracker = new RemovalTracker();
    private final long startNanos;
    private ClusterMetadata appliedMetadata;
    private Set<Integer> batchTableIds;
    private long lastClosedTimestamp = RetentionPolicy.NONE;
    /** When a grace period was last lowered or a late write admitted, or else when the shard started, since either may have been before. */
    private long fenceNanos;

    public PurgeRules(ConvergenceContext context, ReplicaTable table) {
        this.context = context;
        this.table = table;

        appliedMetadata = context.getMetadata();
        batchTableIds = findBatchTableIds(appliedMetadata);
        startNanos = context.getNowNanos();
        fenceNanos = startNanos;
    }

    /** Returns the tables that the replay of a logged batch can write. */
    private static Set<Integer> findBatchTableIds(ClusterMetadata metadata) {
        return metadata.getStoredTables().stream()
                .filter(definition ->
                        !definition.hasCounters() && InternalTable.findKind(definition.id()) != InternalTable.BALLOTS)
                .map(TableMetadata::id)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Returns the tables that purge only up to a {@link PurgeRelease}. */
    public Set<Integer> getHeldTableIds() {
        return appliedMetadata.isEnabled(ClusterFeature.UNLIMITED_BATCH_REPLAYS)
                        || context.getNowNanos() - startNanos < UPGRADE_TIMEOUT_NANOS
                ? batchTableIds
                : Set.of();
    }

    public void onMetadataChanged() {
        ClusterMetadata metadata = context.getMetadata();
        for (TableMetadata previous : appliedMetadata.getStoredTables()) {
            TableMetadata current = metadata.getTable(previous.id());
            if (current == null) {
                floorsByTableId.remove(previous.id());
                permanentFloorsByTableId.remove(previous.id());
                replayFloorsByTableId.remove(previous.id());
            } else if (current.gracePolicy().graceMicros()
                    < previous.gracePolicy().graceMicros()) {
                fenceNanos = context.getNowNanos();
                raisePermanentFloor(previous.id(), getTimestampFloor(previous.id()));
            } else if (current.gracePolicy().graceMicros()
                    > previous.gracePolicy().graceMicros()) {
                settleTimestampFloor(previous);
            }
        }
        appliedMetadata = metadata;
        batchTableIds = findBatchTableIds(metadata);
    }

    /**
     * Lowers the floor to what a replica can have purged by the period of previous. No watermark exceeds this shard's
     * complete HLC time, which stands still while the shard is cut off, whereas its closed timestamp does not.
     */
    private void settleTimestampFloor(TableMetadata previous) {
        List<RangeReplica> replicas = table.getReplicas().stream()
                .filter(replica -> replica.keyspace.keyspaceId == previous.keyspaceId())
                .toList();
        long floor = getTimestampFloor(previous.id());
        if (!replicas.isEmpty()
                && replicas.stream().allMatch(replica -> replica.getPhase() == Phase.WHOLE && replica.isReady())) {
            long maxCompleteHlcTime = replicas.stream()
                    .mapToLong(RangeReplica::getCompleteHlcTime)
                    .max()
                    .orElseThrow();
            long purgeHorizon = previous.gracePolicy().getPurgeHorizonMicros(maxCompleteHlcTime);
            floor = Math.min(floor, Math.max(permanentFloorsByTableId.get(previous.id()), purgeHorizon));
        }
        floorsByTableId.remove(previous.id());
        raisePermanentFloor(previous.id(), floor);
    }

    private void raisePermanentFloor(int tableId, long timestamp) {
        raiseTimestampFloor(tableId, timestamp);
        if (timestamp > permanentFloorsByTableId.get(tableId)) {
            permanentFloorsByTableId.put(tableId, timestamp);
        }
    }

    /** Returns the highest HLC time of a write that this shard may have admitted under a longer grace period. */
    public long getFenceHlcTime() {
        return context.closedTimestampClock().getHlcTimeBound(fenceNanos);
    }

    /**
     * Returns whether no replica of the range can have purged a deletion with minTimestamp or a later one, since no watermark
     * exceeds this copy's complete HLC time. If so, moves the fence, so that none purges before it has a write of this task.
     */
    public boolean tryFenceLateWrite(int tableId, int range, long minTimestamp) {
        TableMetadata definition = appliedMetadata.getTable(tableId);
        RangeReplica replica = definition == null ? null : table.getReplica(definition.keyspaceId(), range);
        if (definition == null
                || replica == null
                || definition.gracePolicy().isBackdated(minTimestamp, replica.getCompleteHlcTime())) {
            return false;
        }
        fenceNanos = context.getNowNanos();
        return true;
    }

    public long getTimestampFloor(int tableId) {
        return floorsByTableId.get(tableId);
    }

    /** Returns the timestamp at or below which even a replay must be refused, because a deletion may have been purged. */
    public long getReplayFloor(int tableId) {
        return replayFloorsByTableId.get(tableId);
    }

    public void raiseReplayFloor(int tableId, long timestamp) {
        if (timestamp > getReplayFloor(tableId)) {
            replayFloorsByTableId.put(tableId, timestamp);
        }
    }

    /** Has no effect if the latest release has the same horizons, or if a range may still need each of the retained ones. */
    public void addRelease(PurgeRelease release) {
        if (!releases.isEmpty() && releases.getFirst().horizonsByTableId().equals(release.horizonsByTableId())) {
            return;
        }
        if (releases.size() == MAX_RELEASE_COUNT) {
            PurgeRelease oldest = releases.removeLast();
            if (releases.getLast().minWatermark() > table.getMinDurableWatermark()) {
                releases.addLast(oldest);
                return;
            }
        }
        releases.addFirst(release);
        raiseTimestampFloors(lastClosedTimestamp);
    }

    public List<TimestampFloor> getTimestampFloors() {
        return appliedMetadata.getStoredTables().stream()
                .map(definition -> new TimestampFloor(
                        definition.id(), getTimestampFloor(definition.id()), getReplayFloor(definition.id())))
                .toList();
    }

    /** Applies stored floors, or those of the source of a snapshot, whose purges the new copy inherits. */
    public void applyTimestampFloors(List<TimestampFloor> floors) {
        for (TimestampFloor floor : floors) {
            raisePermanentFloor(floor.tableId(), floor.timestamp());
            raiseReplayFloor(floor.tableId(), floor.getReplayFloor());
        }
    }

    /** Raises the floors to what may be purged at closed timestamp. */
    public void raiseTimestampFloors(long closedTimestamp) {
        lastClosedTimestamp = closedTimestamp;
        Set<Integer> heldTableIds = getHeldTableIds();
        for (TableMetadata definition : appliedMetadata.getStoredTables()) {
            int tableId = definition.id();
            long horizon = definition.gracePolicy().getPurgeHorizonMicros(closedTimestamp);
            raiseTimestampFloor(tableId, horizon);
            raiseReplayFloor(
                    tableId,
                    heldTableIds.contains(tableId)
                            ? Math.min(horizon, findReleasedHorizon(releases, tableId, Long.MAX_VALUE))
                            : horizon);
        }
    }

    private static long findReleasedHorizon(Iterable<PurgeRelease> releases, int tableId, long watermark) {
        for (PurgeRelease release : releases) {
            if (release.minWatermark() <= watermark) {
                return release.horizonsByTableId().getOrDefault(tableId, RetentionPolicy.NONE);
            }
        }
        return RetentionPolicy.NONE;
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
                getHeldTableIds(),
                List.copyOf(releases),
                Math.min(lastClosedTimestamp, wallMicros),
                hasIncompleteRanges,
                removalTracker);
    }

    public RemovalTracker getRemovalTracker() {
        return removalTracker;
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
            Set<Integer> heldTableIds,
            List<PurgeRelease> releases,
            long nowMicros,
            boolean hasIncompleteRanges,
            RemovalTracker removalTracker)
            implements RetentionPolicy {
        @Override
        public void recordRemoval(PartitionKey key, RemovalTimes times) {
            removalTracker.recordRemoval(key, times);
        }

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
            if (definition == null || watermarks == null) {
                return NONE;
            }
            long watermark = watermarks.purgeable()[range];
            long horizon = definition.gracePolicy().getPurgeHorizonMicros(watermark);
            return heldTableIds.contains(tableId)
                    ? Math.min(horizon, findReleasedHorizon(releases, tableId, watermark))
                    : horizon;
        }
    }
}
