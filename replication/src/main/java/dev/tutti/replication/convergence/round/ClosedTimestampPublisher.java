package dev.tutti.replication.convergence.round;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.replication.convergence.purge.PurgeRules;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.ReshardedState;
import dev.tutti.replication.convergence.state.StateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Holds a shard's closed timestamp: the HLC time at or below which it admits no more writes. Confined to the shard's
 * event loop.
 */
public final class ClosedTimestampPublisher {
    /** @param timestampFloors see {@link PurgeRules} */
    public record ClosedTimestampState(
            @JsonProperty("seal") long closedTimestamp, List<PurgeRules.TimestampFloor> timestampFloors) {}

    private static final StateStore.Key<ClosedTimestampState> CLOSED_TIMESTAMP =
            new StateStore.Key<>("seal", ClosedTimestampState.class);

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final StateStore store;
    private final PurgeRules purgeRules;

    /** The HLC times of the admitted files that are not durable yet. */
    private final List<Long> openHlcTimes = new ArrayList<>();

    private long closedTimestamp;
    private long durableClosedTimestamp;

    public ClosedTimestampPublisher(
            ConvergenceContext context, ReplicaTable table, StateStore store, PurgeRules purgeRules) {
        this.context = context;
        this.table = table;
        this.store = store;
        this.purgeRules = purgeRules;
        ClosedTimestampState stored = store.loadRecord(CLOSED_TIMESTAMP)
                .orElseGet(() -> new ClosedTimestampState(Convergence.NO_WATERMARK, List.of()));
        purgeRules.applyTimestampFloors(stored.timestampFloors());
        closedTimestamp = stored.closedTimestamp();
        durableClosedTimestamp = closedTimestamp;
    }

    /**
     * A new shard takes the highest closed timestamp and floors of the old ones, so it admits no write that any of them
     * refused.
     */
    public static void importClosedTimestamps(ReshardedState state) {
        List<ClosedTimestampState> closedTimestamps = state.listRecords(CLOSED_TIMESTAMP);
        List<PurgeRules.TimestampFloor> floors = closedTimestamps.stream()
                .flatMap(old -> old.timestampFloors().stream())
                .toList();
        closedTimestamps.stream()
                .mapToLong(ClosedTimestampState::closedTimestamp)
                .max()
                .ifPresent(closedTimestamp ->
                        state.putRecord(CLOSED_TIMESTAMP, new ClosedTimestampState(closedTimestamp, floors)));
    }

    /** Returns the floors in the state of a storage checkpoint. */
    public static List<PurgeRules.TimestampFloor> decodeTimestampFloors(Map<String, byte[]> state) {
        return CLOSED_TIMESTAMP
                .findRecord(state)
                .map(ClosedTimestampState::timestampFloors)
                .orElse(List.of());
    }

    public long getClosedTimestamp() {
        return closedTimestamp;
    }

    /** Returns the closed timestamp that peers may rely on: it and every write at or below it are durable. */
    public long getDurableClosedTimestamp() {
        return durableClosedTimestamp;
    }

    /** Returns the HLC time below which a pair's progress counts as a backlog. */
    public long getLagHlcTime() {
        return durableClosedTimestamp - context.settings().getLagThresholdMicros();
    }

    /** Raises the closed timestamp to the margin behind the clock. The future completes when it is durable. */
    public CompletableFuture<Void> advance() {
        // The clock was at most a margin and a tick ahead of the last closed timestamp. Before the first, it was at the
        // founding.
        context.closedTimestampClock()
                .resumeFrom(
                        Math.max(
                                closedTimestamp,
                                context.getMetadata().getIdentity().foundingMicros()),
                        2 * context.settings().getClosedTimestampMarginMicros());
        long tickMicros = context.settings().getTickMicros();
        long dueMicros =
                context.closedTimestampClock().getMicros() - context.settings().getClosedTimestampMarginMicros();
        return raiseTo(Math.floorDiv(dueMicros, tickMicros) * tickMicros);
    }

    /**
     * Raises the closed timestamp to a peer's, unless that is too far ahead of this clock. Returns whether the closed
     * timestamp covers it.
     */
    public boolean acceptPeerClosedTimestamp(long peerClosedTimestamp) {
        ConvergenceSettings settings = context.settings();
        long maxClosedTimestamp = context.closedTimestampClock().getMicros()
                - settings.getClosedTimestampMarginMicros()
                + settings.getMaxClockOffsetMicros();
        if (peerClosedTimestamp <= maxClosedTimestamp) {
            context.requireSuccessUnlessClosed(raiseTo(peerClosedTimestamp));
        }
        return closedTimestamp >= peerClosedTimestamp;
    }

    /**
     * Returns the highest HLC time at which this shard and a peer can compare totals, or else the durable closed
     * timestamp.
     */
    public long chooseCommonHlcTime(long peerClosedTimestamp) {
        long hlcTime = Math.min(peerClosedTimestamp, durableClosedTimestamp);
        return table.getKeyspaces().stream().allMatch(keyspace -> keyspace.sums.hasTotalAt(hlcTime))
                ? hlcTime
                : durableClosedTimestamp;
    }

    /**
     * Keeps the closed timestamp below hlcTime until commit has ended, for admitted files, which the log does not order
     * before it. The result then completes after a further log record, so that a disk that lacks the files has an older log
     * position.
     */
    public CompletableFuture<Void> keepOpenUntil(long hlcTime, CompletableFuture<Void> commit) {
        openHlcTimes.add(hlcTime);
        return commit.whenComplete((_, _) -> openHlcTimes.remove(Long.valueOf(hlcTime)))
                .thenCompose(_ -> saveState());
    }

    private CompletableFuture<Void> saveState() {
        return store.saveRecord(
                CLOSED_TIMESTAMP, new ClosedTimestampState(closedTimestamp, purgeRules.getTimestampFloors()));
    }

    private CompletableFuture<Void> raiseTo(long dueTimestamp) {
        long tickMicros = context.settings().getTickMicros();
        long newClosedTimestamp = openHlcTimes.stream()
                .mapToLong(hlcTime -> Math.floorDiv(hlcTime - 1, tickMicros) * tickMicros)
                .reduce(dueTimestamp, Math::min);
        if (newClosedTimestamp <= closedTimestamp) {
            return CompletableFuture.completedFuture(null);
        }
        closedTimestamp = newClosedTimestamp;
        purgeRules.raiseTimestampFloors(newClosedTimestamp);
        // The log orders this after every write admitted under the old closed timestamp.
        return saveState().thenRun(() -> {
            durableClosedTimestamp = Math.max(durableClosedTimestamp, newClosedTimestamp);
            table.getKeyspaces().forEach(keyspace -> keyspace.sums.closeUpTo(durableClosedTimestamp));
        });
    }
}
