package dev.tutti.replication.convergence.recovery;

import static dev.tutti.replication.convergence.state.StoredWatermarks.NO_WHOLE_REPLICA;

import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.StateStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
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
         * @param pendingRanges the ranges to send. After a failure, it has those that are incomplete
         */
        CompletableFuture<Void> handOverRanges(int keyspaceId, long[] watermarks, BitSet pendingRanges);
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
    private boolean isRunning;
    private int lastKeyspaceId;

    public RestoredWrites(ConvergenceContext context, ReplicaTable table, StateStore store, Sender sender) {
        this.context = context;
        this.table = table;
        this.store = store;
        this.sender = sender;
        store.loadRecord(WATERMARKS).ifPresent(stored -> watermarksByKeyspaceId.putAll(stored.byKeyspaceId()));
    }

    /** Logs the watermarks of whole replicas. Call it in the task that starts their rebuild, before that is logged. */
    void retainWrites(Collection<RangeReplica> replicas) {
        for (RangeReplica replica : replicas) {
            long[] watermarks = watermarksByKeyspaceId.computeIfAbsent(replica.keyspace.keyspaceId, _ -> {
                var empty = new long[context.transfer().rangeCount()];
                Arrays.fill(empty, NO_WHOLE_REPLICA);
                return empty;
            });
            watermarks[replica.range] = replica.getDurableWatermark();
        }
        if (!replicas.isEmpty()) {
            saveWatermarks();
        }
    }

    /** Returns whether the range may be discarded. If not, {@link #startNextHandover} will hand it over. */
    boolean requestDiscard(int keyspaceId, int range) {
        long[] watermarks = watermarksByKeyspaceId.get(keyspaceId);
        if (watermarks == null || watermarks[range] == NO_WHOLE_REPLICA) {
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
        long startNanos = context.getNowNanos();
        var pendingRanges = (BitSet) ranges.clone();
        // A peer that is removed or replaced during this attempt has blocked a part of it.
        var blockedRanges = new BitSet();
        ranges.stream()
                .filter(range -> hasAbsentPeer(keyspaceId, range, startNanos))
                .forEach(blockedRanges::set);
        context.loop()
                .requireSuccess(sender.handOverRanges(keyspaceId, watermarks, pendingRanges)
                        .handle((_, failure) -> {
                            isRunning = false;
                            if (failure != null) {
                                LOGGER.warn(
                                        "Shard {} could not hand over the writes of its rolled-back disk. It discards"
                                                + " those of each range whose peers were all reachable, and retries"
                                                + " the others: {}",
                                        context.rpc().getLocalEndpoint(),
                                        Futures.unwrap(failure).getMessage());
                            }
                            // A peer may be unable to acknowledge a write until it has pulled this replica.
                            releaseRanges((otherKeyspaceId, range) -> otherKeyspaceId == keyspaceId
                                    && ranges.get(range)
                                    && (failure == null
                                            || !pendingRanges.get(range)
                                            || !(blockedRanges.get(range)
                                                    || hasAbsentPeer(keyspaceId, range, startNanos))));
                            return failure == null;
                        }));
    }

    /**
     * Returns whether no peer is reachable, or one that is not being removed has been unreachable at any time since startNanos.
     * A rebooted peer acknowledges nothing until all of those have recorded its start.
     */
    private boolean hasAbsentPeer(int keyspaceId, int range, long startNanos) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return replica != null
                && (replica.getLinks().stream().noneMatch(link -> link.peer.isReachable())
                        || replica.getLinks().stream()
                                .map(link -> link.peer)
                                .filter(peer -> !peer.isDeclaredDead())
                                .anyMatch(peer ->
                                        !peer.isReachable() || peer.getReachabilityChangeNanos() - startNanos > 0));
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
