package dev.tutti.replication.request.counter;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.CounterPolicy;
import dev.tutti.cluster.metadata.HandoverPeriod;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.RestoreState;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.time.ClusterClock;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.request.routing.Route;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses the timestamps at which one shard opens and folds the cells of counters. Confined to the shard's event loop. */
final class CounterTimestamps {
    /**
     * @param epoch the table's modification epoch
     * @param firstUseNanos when this writer first saw that epoch
     */
    private record TableState(long epoch, long firstUseNanos, RestoreState restoreState) {}

    private final ShardContext shard;
    private final CounterPolicy policy;
    private final Map<Integer, TableState> tableStates = new HashMap<>();

    CounterTimestamps(ShardContext shard, CounterPolicy policy) {
        this.shard = shard;
        this.policy = policy;
    }

    /** Returns a timestamp below which the local replica now has the last version of every cell, and every delete. */
    long chooseFoldTimestamp(TableMetadata table, Route route, int range) {
        TableState state = getTableState(table);
        long watermark = shard.convergence().getRangeWatermark(route.keyspaceId, range);
        long windowMicros = policy.writeWindowMicros();
        long timestamp = watermark - windowMicros;
        // A restore writes old cells with new HLC times, until the change of the table that ends it.
        boolean mayLackRestoredCells =
                state.restoreState().isIncomplete() || watermark < getClock().getHlcTimeBound(state.firstUseNanos());
        long maxHlcTime = getClock().getMicros() + windowMicros;
        return route.isMoving
                        || mayLackRestoredCells
                        || timestamp - 1 <= getRefusedTimestamp(table, maxHlcTime)
                        || findOpenPeriod(range, watermark) != null
                        || mayBeReplaced()
                        || shard.eligibility().isUnmerged(route.keyspaceId, range)
                ? CounterRowBuilder.NO_FOLD
                : timestamp;
    }

    /**
     * Returns the least timestamp of a new cell.
     *
     * @param hasQuorumRead whether the writer has seen every completed delete
     * @param wallMicros the later of the node's wall time and the requests' timestamps
     */
    long chooseOpenTimestamp(TableMetadata table, int range, boolean hasQuorumRead, long wallMicros) {
        long clockMicros = getClock().getMicros();
        if (!hasQuorumRead || getTableState(table).restoreState().isIncomplete()) {
            // The stored rows may lack tombstones, whose timestamps are wall times. The cluster clock can lag those.
            return Math.max(clockMicros, wallMicros + 1);
        }
        // The handover of a range's last replica brings the deletes and folds from before its replacement.
        HandoverPeriod period = findOpenPeriod(range, clockMicros);
        long timestamp = clockMicros - policy.getBackdatingMicros();
        return period == null ? timestamp : Math.max(timestamp, period.startMicros());
    }

    /** Returns the highest timestamp that a write at hlcTime must not have. */
    long getRefusedTimestamp(TableMetadata table, long hlcTime) {
        return Math.max(
                Math.max(
                        table.gracePolicy().getRefusalHorizonMicros(hlcTime),
                        shard.convergence().getTimestampFloor(table.id())),
                getTableState(table).restoreState().timestampFloorMicros());
    }

    /** Returns the latest period of range in which a handover can have an HLC time above hlcTime, or null. */
    private @Nullable HandoverPeriod findOpenPeriod(int range, long hlcTime) {
        List<HandoverPeriod> periods = MemberHistory.of(shard.metadata().get()).handoverPeriods();
        for (int index = periods.size() - 1; index >= 0; index--) {
            HandoverPeriod period = periods.get(index);
            if (policy.getHandoverEndMicros(period) > hlcTime && period.containsRange(range)) {
                return period;
            }
        }
        return null;
    }

    /**
     * Returns whether the acceptors could have replaced this node without its knowledge. If all replicas of a range are cut
     * off together, their watermark advances, and a fold would cover the cells of their successors.
     */
    private boolean mayBeReplaced() {
        ClusterMetadata metadata = shard.metadata().get();
        List<Integer> acceptorIds = metadata.getAcceptorIds();
        int aliveCount = 0;
        for (int index = 0; index < acceptorIds.size(); index++) {
            aliveCount += shard.cluster().getLiveness().isAlive(acceptorIds.get(index)) ? 1 : 0;
        }
        return !QuorumPolicy.isMajority(aliveCount, acceptorIds.size());
    }

    private ClusterClock getClock() {
        return shard.cluster().getTimeService().getClusterClock();
    }

    private TableState getTableState(TableMetadata table) {
        TableState state = tableStates.get(table.id());
        if (state == null || state.epoch() != table.modificationEpoch()) {
            tableStates.keySet().removeIf(shard.metadata().get()::isTableDropped);
            state = new TableState(table.modificationEpoch(), shard.getMonotonicNanos(), table.getRestoreState());
            tableStates.put(table.id(), state);
        }
        return state;
    }
}
