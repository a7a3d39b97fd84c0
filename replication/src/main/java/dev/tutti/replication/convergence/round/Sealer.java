package dev.tutti.replication.convergence.round;

import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.replication.convergence.purge.PurgeRules;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.ReshardedState;
import dev.tutti.replication.convergence.state.StateStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Holds a shard's seal: the stamp at or below which it admits no more writes. Confined to the shard's event loop. */
public final class Sealer {
    /** @param timestampFloors see {@link PurgeRules} */
    public record SealState(long seal, List<PurgeRules.TimestampFloor> timestampFloors) {}

    private static final StateStore.Key<SealState> SEAL = new StateStore.Key<>("seal", SealState.class);

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final StateStore store;
    private final PurgeRules purgeRules;
    private long seal;
    private long durableSeal;

    public Sealer(ConvergenceContext context, ReplicaTable table, StateStore store, PurgeRules purgeRules) {
        this.context = context;
        this.table = table;
        this.store = store;
        this.purgeRules = purgeRules;
        SealState stored = store.loadRecord(SEAL).orElseGet(() -> new SealState(Convergence.NO_WATERMARK, List.of()));
        purgeRules.adoptTimestampFloors(stored.timestampFloors());
        seal = stored.seal();
        durableSeal = seal;
    }

    /** A new shard takes the highest seal and floors of the old ones, so it admits no write that any of them refused. */
    public static void adoptSeals(ReshardedState state) {
        List<SealState> seals = state.listRecords(SEAL);
        List<PurgeRules.TimestampFloor> floors =
                seals.stream().flatMap(old -> old.timestampFloors().stream()).toList();
        seals.stream()
                .mapToLong(SealState::seal)
                .max()
                .ifPresent(seal -> state.putRecord(SEAL, new SealState(seal, floors)));
    }

    /** Returns the floors in the state of a storage checkpoint. */
    public static List<PurgeRules.TimestampFloor> decodeTimestampFloors(Map<String, byte[]> state) {
        return SEAL.findRecord(state).map(SealState::timestampFloors).orElse(List.of());
    }

    public long getSeal() {
        return seal;
    }

    /** Returns the seal that peers may rely on: it and every write at or below it are durable. */
    public long getDurableSeal() {
        return durableSeal;
    }

    /** Returns the stamp below which a pair's progress counts as a backlog. */
    public long getLagStamp() {
        return durableSeal - context.settings().getLagThresholdMicros();
    }

    /** Raises the seal to the margin behind the clock. The future completes when it is durable. */
    public CompletableFuture<Void> advance() {
        // The clock was at most a margin and a tick ahead of the last seal. Before the first, it was at the founding.
        context.sealClock()
                .resumeFrom(
                        Math.max(seal, context.getMetadata().getIdentity().foundingMicros()),
                        2 * context.settings().getSealMarginMicros());
        long tickMicros = context.settings().getTickMicros();
        long dueMicros = context.sealClock().getMicros() - context.settings().getSealMarginMicros();
        return raiseTo(Math.floorDiv(dueMicros, tickMicros) * tickMicros);
    }

    /** Raises the seal to a peer's, unless that is too far ahead of this clock. Returns whether the seal covers it. */
    public boolean adoptPeerSeal(long peerSeal) {
        ConvergenceSettings settings = context.settings();
        long maxSeal =
                context.sealClock().getMicros() - settings.getSealMarginMicros() + settings.getMaxClockOffsetMicros();
        if (peerSeal <= maxSeal) {
            context.requireSuccessUnlessClosed(raiseTo(peerSeal));
        }
        return seal >= peerSeal;
    }

    /** Returns the highest stamp at which this shard and a peer can compare totals, or else the durable seal. */
    public long chooseCommonStamp(long peerSeal) {
        long stamp = Math.min(peerSeal, durableSeal);
        return table.getKeyspaces().stream().allMatch(keyspace -> keyspace.sums.hasTotalAt(stamp))
                ? stamp
                : durableSeal;
    }

    private CompletableFuture<Void> raiseTo(long newSeal) {
        if (newSeal <= seal) {
            return CompletableFuture.completedFuture(null);
        }
        seal = newSeal;
        purgeRules.raiseTimestampFloors(newSeal);
        // The log orders this after every write admitted under the old seal.
        return store.saveRecord(SEAL, new SealState(newSeal, purgeRules.getTimestampFloors()))
                .thenRun(() -> {
                    durableSeal = Math.max(durableSeal, newSeal);
                    table.getKeyspaces().forEach(keyspace -> keyspace.sums.seal(durableSeal));
                });
    }
}
