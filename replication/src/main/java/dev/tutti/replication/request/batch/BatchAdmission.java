package dev.tutti.replication.request.batch;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.Mutation;
import dev.tutti.replication.ShardContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which timestamps the batches that one shard logs may have, and promises that to {@link PurgeSurvey}. Confined to the
 * shard's event loop.
 */
final class BatchAdmission {
    /**
     * Each entry of the shard has an HLC time and a timestamp up to maxHlcTime, or else only timestamps above the horizons.
     *
     * @param horizonsByTableId has the tables that a replay can write
     */
    record Promise(long maxHlcTime, Map<Integer, Long> horizonsByTableId) {
        /** Returns what holds for the entries of both shards. */
        Promise merge(Promise other) {
            var horizons = new HashMap<>(horizonsByTableId);
            horizons.replaceAll((tableId, horizon) ->
                    Math.min(horizon, other.horizonsByTableId.getOrDefault(tableId, Long.MIN_VALUE)));
            return new Promise(Math.max(maxHlcTime, other.maxHlcTime), horizons);
        }
    }

    record OldMutation(String tableName, long timestamp) {}

    /** How long a write may follow the check that permits it. It covers a queue, the attempts, and a peer's clock. */
    final long writeWindowMicros;

    private final ShardContext shard;
    private Map<Integer, Long> promisedHorizonsByTableId = Map.of();
    private long maxEntryHlcTime = Long.MIN_VALUE;
    private boolean hasPromised;

    BatchAdmission(ShardContext shard, long timeoutNanos, long maxClockOffsetMicros) {
        this.shard = shard;
        writeWindowMicros = 2 * (TimeUnit.NANOSECONDS.toMicros(timeoutNanos) + maxClockOffsetMicros);
    }

    /** Returns a mutation that is too old for a new batch. Call {@link #reserveDeadline} in the same task. */
    @Nullable
    OldMutation findOldMutation(List<Mutation> mutations, long[] minTimestamps) {
        ClusterMetadata metadata = shard.metadata().refresh();
        for (int index = 0; index < minTimestamps.length; index++) {
            TableMetadata table = metadata.getTable(mutations.get(index).key().tableId());
            if (table != null && minTimestamps[index] <= findRefusedTimestamp(table)) {
                return new OldMutation(table.name(), minTimestamps[index]);
            }
        }
        return null;
    }

    /** A promise outlasts a change of the grace period, also one that was decided after the time in its log entry. */
    private long findRefusedTimestamp(TableMetadata table) {
        return Math.max(
                Math.max(
                        table.gracePolicy().getBatchHorizonMicros(getClusterMicros()),
                        shard.convergence().getTimestampFloor(table.id())),
                promisedHorizonsByTableId.getOrDefault(table.id(), Long.MIN_VALUE));
    }

    /** Returns the highest HLC time with which an entry that is admitted now may be written. */
    long reserveDeadline() {
        long deadline = getClusterMicros() + writeWindowMicros;
        maxEntryHlcTime = Math.max(maxEntryHlcTime, deadline);
        return deadline;
    }

    /** The horizons follow the closed timestamp, which is behind the clock of any node that starts later. */
    Promise createPromise() {
        if (!hasPromised) {
            // This covers the entries of the node's previous process.
            var _ = reserveDeadline();
            hasPromised = true;
        }
        long closedTimestamp = Math.min(shard.convergence().getClosedTimestamp(), getClusterMicros());
        var horizons = new HashMap<Integer, Long>();
        for (int tableId : shard.convergence().getPurgeRules().getHeldTableIds()) {
            TableMetadata table = Objects.requireNonNull(shard.metadata().get().getTable(tableId));
            long horizon = InternalTable.findKind(tableId) == null
                    ? table.gracePolicy().getBatchHorizonMicros(closedTimestamp)
                    : closedTimestamp - 1;
            horizons.put(tableId, Math.max(horizon, promisedHorizonsByTableId.getOrDefault(tableId, Long.MIN_VALUE)));
        }
        promisedHorizonsByTableId = horizons;
        return new Promise(maxEntryHlcTime, horizons);
    }

    private long getClusterMicros() {
        return shard.cluster().getTimeService().getClusterClock().getMicros();
    }
}
