package dev.tutti.replication.convergence.recovery;

import static dev.tutti.replication.convergence.state.StoredWatermarks.NO_WHOLE_REPLICA;

import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.ReshardedState;
import dev.tutti.replication.convergence.state.StateStore;
import dev.tutti.replication.convergence.state.StoredWatermarks;
import dev.tutti.storage.StorageEngine;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the discard of a rolled-back range until its unrepaired atoms have been handed over. A disk that was restored with
 * its marker acknowledges writes until the rollback is detected, and their HLC times can be below the peers' watermark.
 * Confined to the shard's event loop.
 */
public final class RestoredWrites {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestoredWrites.class);

    /** Writes stored atoms to other replicas. */
    public interface Sender {
        /**
         * Sends the atoms of ranges above their watermarks, and fails after a long time without progress.
         *
         * @param watermarks by range. One that becomes NO_WHOLE_REPLICA meanwhile ends the retries of its range
         * @param pendingRanges the ranges to send. Afterwards it has those that are incomplete
         * @param shouldYield whether to end before a retry, although ranges are incomplete
         */
        CompletableFuture<Void> handOverRanges(
                int keyspaceId, long[] watermarks, BitSet pendingRanges, BooleanSupplier shouldYield);
    }

    /** @param byKeyspaceId the disk's own watermark by range, or NO_WHOLE_REPLICA if nothing is to be handed over */
    record Watermarks(Map<Integer, long[]> byKeyspaceId) {}

    private static final StateStore.Key<Watermarks> WATERMARKS =
            new StateStore.Key<>("restoredWatermarks", Watermarks.class);

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final StateStore store;
    private final Sender sender;
    private final TreeMap<Integer, long[]> watermarksByKeyspaceId = new TreeMap<>();
    private final TreeMap<Integer, BitSet> requestedRangesByKeyspaceId = new TreeMap<>();
    private final Map<Integer, BitSet> attemptedRangesByKeyspaceId = new HashMap<>();
    private boolean isRunning;
    private int lastKeyspaceId;

    public RestoredWrites(ConvergenceContext context, ReplicaTable table, StateStore store, Sender sender) {
        this.context = context;
        this.table = table;
        this.store = store;
        this.sender = sender;
        store.loadRecord(WATERMARKS).ifPresent(stored -> watermarksByKeyspaceId.putAll(stored.byKeyspaceId()));
        table.setUnpulledRetirementListener(this::retainRetiredRanges);
    }

    /** A restored node can learn that its ranges have moved before any peer reveals the rollback, or instead of that. */
    private void retainRetiredRanges(int keyspaceId, Map<Integer, Long> watermarksByRange) {
        watermarksByRange.forEach((range, watermark) -> retainRange(keyspaceId, range, watermark));
        saveWatermarks();
    }

    private void retainRange(int keyspaceId, int range, long watermark) {
        long[] watermarks = watermarksByKeyspaceId.computeIfAbsent(
                keyspaceId, _ -> createEmptyWatermarks(context.transfer().rangeCount()));
        watermarks[range] = watermark;
    }

    /**
     * Like {@link StoredWatermarks#load}, for a node that has left the cluster. A range whose handover is pending counts as
     * whole, with the disk's own watermark.
     */
    public static Map<Integer, StoredWatermarks> loadWatermarks(StorageEngine storage, int rangeCount) {
        var states = new TreeMap<>(StoredWatermarks.load(storage, rangeCount));
        new StateStore(storage)
                .loadRecord(WATERMARKS)
                .ifPresent(stored -> stored.byKeyspaceId().forEach((keyspaceId, pending) -> {
                    long[] watermarks = states.computeIfAbsent(
                                    keyspaceId,
                                    _ -> new StoredWatermarks(createEmptyWatermarks(rangeCount), new BitSet()))
                            .watermarks();
                    Arrays.setAll(watermarks, range -> Math.min(watermarks[range], pending[range]));
                }));
        return states;
    }

    /** Gives a new shard the watermarks of its ranges. */
    public static void importWatermarks(ReshardedState state, BitSet ranges) {
        var imported = new TreeMap<Integer, long[]>();
        for (Watermarks stored : state.listRecords(WATERMARKS)) {
            stored.byKeyspaceId()
                    .forEach((keyspaceId, watermarks) -> ranges.stream()
                            .filter(range -> watermarks[range] != NO_WHOLE_REPLICA)
                            .forEach(range -> imported.computeIfAbsent(
                                                    keyspaceId, _ -> createEmptyWatermarks(watermarks.length))[range] =
                                    watermarks[range]));
        }
        if (!imported.isEmpty()) {
            state.putRecord(WATERMARKS, new Watermarks(imported));
        }
    }

    private static long[] createEmptyWatermarks(int rangeCount) {
        var watermarks = new long[rangeCount];
        Arrays.fill(watermarks, NO_WHOLE_REPLICA);
        return watermarks;
    }

    /** Logs the watermarks of whole replicas. Call it in the task that starts their rebuild, before that is logged. */
    void retainWrites(Collection<RangeReplica> replicas) {
        replicas.forEach(
                replica -> retainRange(replica.keyspace.keyspaceId, replica.range, replica.getDurableWatermark()));
        if (!replicas.isEmpty()) {
            saveWatermarks();
        }
    }

    /** Returns whether the range has atoms that are yet to be handed over. */
    boolean isPending(int keyspaceId, int range) {
        long[] watermarks = watermarksByKeyspaceId.get(keyspaceId);
        return watermarks != null && watermarks[range] != NO_WHOLE_REPLICA;
    }

    /** Completes once no range has atoms that are yet to be handed over. */
    public CompletableFuture<Void> waitUntilHandedOver() {
        return Futures.repeatWhile(
                context.loop(),
                () -> watermarksByKeyspaceId.isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : context.loop()
                                .delay(context.settings().getTickNanos())
                                .thenApply(_ -> true));
    }

    /** Returns whether the range may be discarded. If not, {@link #startNextHandover} will hand it over. */
    boolean requestDiscard(int keyspaceId, int range) {
        if (!isPending(keyspaceId, range)) {
            return true;
        }
        requestedRangesByKeyspaceId
                .computeIfAbsent(keyspaceId, _ -> new BitSet())
                .set(range);
        return false;
    }

    /** Hands over the requested ranges of the next keyspace in round-robin order, unless a handover is running. */
    void startNextHandover() {
        if (isRunning || watermarksByKeyspaceId.isEmpty()) {
            return;
        }
        releaseRanges((keyspaceId, range) -> {
            RangeReplica replica = table.getReplica(keyspaceId, range);
            return table.getKeyspace(keyspaceId) == null || (replica != null && !replica.isDiscarding());
        });
        if (!requestedRangesByKeyspaceId.isEmpty()) {
            Integer nextKeyspaceId = requestedRangesByKeyspaceId.higherKey(lastKeyspaceId);
            lastKeyspaceId = nextKeyspaceId == null ? requestedRangesByKeyspaceId.firstKey() : nextKeyspaceId;
            startHandover(lastKeyspaceId, Objects.requireNonNull(requestedRangesByKeyspaceId.remove(lastKeyspaceId)));
        }
    }

    private void startHandover(int keyspaceId, BitSet ranges) {
        long[] watermarks = watermarksByKeyspaceId.get(keyspaceId);
        if (watermarks == null) {
            return;
        }
        isRunning = true;
        var pendingRanges = (BitSet) ranges.clone();
        attemptedRangesByKeyspaceId
                .computeIfAbsent(keyspaceId, _ -> new BitSet())
                .or(ranges);
        // The retries of one range must delay neither the ranges that are complete nor those that were requested later.
        BooleanSupplier shouldYield = () -> !pendingRanges.equals(ranges) || hasUnattemptedRequest();
        context.loop()
                .requireSuccess(sender.handOverRanges(keyspaceId, watermarks, pendingRanges, shouldYield)
                        .handle((_, failure) -> {
                            isRunning = false;
                            if (failure != null) {
                                LOGGER.warn(
                                        "Shard {} has yet to hand over the writes of its rolled-back disk, and rebuilds {} ranges"
                                                + " only after that. To give up those writes, replace the node: {}",
                                        context.rpc().getLocalEndpoint(),
                                        pendingRanges.cardinality(),
                                        Futures.unwrap(failure).getMessage());
                            }
                            releaseRanges((otherKeyspaceId, range) ->
                                    otherKeyspaceId == keyspaceId && ranges.get(range) && !pendingRanges.get(range));
                            return failure == null;
                        }));
    }

    private boolean hasUnattemptedRequest() {
        return requestedRangesByKeyspaceId.entrySet().stream().anyMatch(entry -> {
            BitSet attempted = attemptedRangesByKeyspaceId.get(entry.getKey());
            return attempted == null || !entry.getValue().stream().allMatch(attempted::get);
        });
    }

    /** Permits the discard of the ranges that isSelected accepts, by keyspace id and range. */
    void releaseRanges(BiPredicate<Integer, Integer> isSelected) {
        boolean hasChanged = false;
        for (Map.Entry<Integer, long[]> entry : watermarksByKeyspaceId.entrySet()) {
            long[] watermarks = entry.getValue();
            for (int range = 0; range < watermarks.length; range++) {
                if (watermarks[range] != NO_WHOLE_REPLICA && isSelected.test(entry.getKey(), range)) {
                    watermarks[range] = NO_WHOLE_REPLICA;
                    hasChanged = true;
                }
            }
        }
        if (hasChanged) {
            watermarksByKeyspaceId
                    .values()
                    .removeIf(watermarks -> Arrays.stream(watermarks).allMatch(value -> value == NO_WHOLE_REPLICA));
            saveWatermarks();
        }
    }

    private void saveWatermarks() {
        context.requireSuccessUnlessClosed(store.saveRecord(WATERMARKS, new Watermarks(watermarksByKeyspaceId)));
    }
}
