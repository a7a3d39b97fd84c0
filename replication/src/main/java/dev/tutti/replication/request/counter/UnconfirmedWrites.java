package dev.tutti.replication.request.counter;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.memory.Reusable;
import dev.tutti.replication.request.routing.Route;
import dev.tutti.replication.request.write.DeliveryTracker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps statements that change several counters of a partition atomic on every replica. A version of a cell contains its
 * earlier increments, so a replica may get it only with the other cells of those statements, or after them.
 *
 * <p>Such a write is therefore sent again with the partition's later writes, until the live replicas have acknowledged it.
 * A replica for which it is not kept is <i>lagging</i>: it gets no more writes of the range until the next generation of
 * the writer's id, whose cells have no earlier increments. Confined to the shard's event loop.
 */
final class UnconfirmedWrites {
    /** Bounds what one write sends again. */
    private static final int MAX_PARTITION_BYTES = 32 << 10;

    private static final int MAX_TOTAL_BYTES = 4 << 20;
    private static final int PARTITION_OVERHEAD_BYTES = 256;

    /** Older writes of a partition are merged, so that the versions of a busy counter replace each other. */
    private static final int MAX_PARTITION_WRITE_COUNT = 4;

    /** Each generation adds a cell to every busy counter, so a live replica that keeps missing writes starts few. */
    private static final long MIN_GENERATION_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record RangeKey(int tableId, int range) {}

    /** Its masks are of the slots of route, which stay the same for as long as baseWriterId does. */
    private static final class RangeState {
        final long baseWriterId;
        final Route route;
        int generation;
        int laggingMask;

        /** Whether the last increase of laggingMask was for a live replica, and no write has failed since. */
        boolean delaysGeneration;

        long generationStartNanos;

        RangeState(long baseWriterId, Route route) {
            this.baseWriterId = baseWriterId;
            this.route = route;
        }

        int findSlotMask(int nodeId) {
            for (int slot = 0; slot < route.peers.length; slot++) {
                if (route.peers[slot].nodeId == nodeId) {
                    return 1 << slot;
                }
            }
            return 0;
        }
    }

    /** One or more writes of a partition. rows have no HLC time. */
    private static final class Entry {
        final long sequence;
        final byte[] rows;
        final long maxHlcTime;
        int missingMask;

        Entry(long sequence, byte[] rows, long maxHlcTime, int missingMask) {
            this.sequence = sequence;
            this.rows = rows;
            this.maxHlcTime = maxHlcTime;
            this.missingMask = missingMask;
        }
    }

    /** The unconfirmed writes of one partition, oldest first. They are obsolete in a later generation. */
    private static final class Backlog {
        final RangeState state;
        final int generation;
        final long tableEpoch;
        final List<Entry> entries = new ArrayList<>(1);
        int byteCount;

        Backlog(RangeState state, long tableEpoch) {
            this.state = state;
            this.tableEpoch = tableEpoch;
            generation = state.generation;
        }
    }

    private final Reusable<RowMerger> merger;
    private final IntPredicate isTableDropped;

    /** An entry lasts as long as its base id, because a generation must not be used again. */
    private final Map<RangeKey, RangeState> states = new HashMap<>();

    private final LinkedHashMap<PartitionKey, Backlog> backlogs = new LinkedHashMap<>();
    private long totalBytes;
    private long nextSequence;

    /** TRUNCATE and CREATE give a table a higher id than any before. */
    private int maxTableId;

    UnconfirmedWrites(Reusable<RowMerger> merger, IntPredicate isTableDropped) {
        this.merger = merger;
        this.isTableDropped = isTableDropped;
    }

    /** Returns the delivery of a write to key, or null if this writer has no statement of its range to keep atomic. */
    @Nullable
    Delivery createDelivery(PartitionKey key, int range, Route route, long baseWriterId, boolean hasMultiCellUpdate) {
        if (states.isEmpty() && !hasMultiCellUpdate) {
            return null;
        }
        var rangeKey = new RangeKey(key.tableId(), range);
        RangeState state = states.get(rangeKey);
        if (state == null || state.baseWriterId != baseWriterId) {
            if (!hasMultiCellUpdate) {
                return null;
            }
            if (key.tableId() > maxTableId) {
                maxTableId = key.tableId();
                states.keySet().removeIf(other -> isTableDropped.test(other.tableId()));
            }
            state = new RangeState(baseWriterId, route);
            states.put(rangeKey, state);
        }
        return new Delivery(key, state, hasMultiCellUpdate);
    }

    /** Stops keeping the partition's writes, so that the replicas that lack one are lagging. */
    private void evictBacklog(PartitionKey key) {
        Backlog backlog = requireNonNull(backlogs.remove(key));
        totalBytes -= backlog.byteCount;
        if (backlog.generation == backlog.state.generation) {
            backlog.entries.forEach(entry -> backlog.state.laggingMask |= entry.missingMask);
            backlog.state.delaysGeneration = true;
        }
    }

    /** Removes the confirmed entries of backlog, and backlog itself if none remains. */
    private void trimBacklog(PartitionKey key, Backlog backlog) {
        backlog.entries.removeIf(entry -> entry.missingMask == 0);
        int byteCount = 0;
        if (backlog.entries.isEmpty()) {
            backlogs.remove(key);
        } else {
            byteCount = PARTITION_OVERHEAD_BYTES + key.bytes().length;
            for (Entry entry : backlog.entries) {
                byteCount += entry.rows.length;
            }
        }
        totalBytes += byteCount - backlog.byteCount;
        backlog.byteCount = byteCount;
    }

    /** One write. Call {@link #chooseWriterId} and {@link #addUnconfirmedRows} in one task. */
    final class Delivery implements DeliveryTracker {
        private final PartitionKey key;
        private final RangeState state;
        private final boolean hasMultiCellUpdate;
        private final long sequence = nextSequence++;
        private int generation;
        private int withheldMask;
        private int missingMask;
        private long tableEpoch;
        private @Nullable Entry ownEntry;
        private long maxHlcTime;

        private Delivery(PartitionKey key, RangeState state, boolean hasMultiCellUpdate) {
            this.key = key;
            this.state = state;
            this.hasMultiCellUpdate = hasMultiCellUpdate;
        }

        /**
         * Returns the id under which the write must be built.
         *
         * @param isQuorum tells whether the replicas of a mask suffice for the write
         * @param newTableEpoch the table's modification epoch. The rows of an earlier one may no longer be accepted
         * @param minHlcDeadline a write whose maxHlcTime is below this is too old to be sent again
         */
        long chooseWriterId(
                int aliveMask, IntPredicate isQuorum, long newTableEpoch, long minHlcDeadline, long nowNanos) {
            tableEpoch = newTableEpoch;
            Backlog backlog = backlogs.get(key);
            if (backlog != null && !canResend(backlog, minHlcDeadline)) {
                evictBacklog(key);
            }
            if ((state.laggingMask & aliveMask) != 0
                    && (!isGenerationDelayed(nowNanos) || !isQuorum.test(aliveMask & ~state.laggingMask))) {
                state.generation++;
                state.generationStartNanos = nowNanos;
                state.laggingMask = 0;
                if (backlogs.containsKey(key)) {
                    evictBacklog(key);
                }
            }
            int deadMask = state.route.remoteMask & ~aliveMask & ~state.laggingMask;
            backlog = backlogs.get(key);
            if (deadMask != 0 && (hasMultiCellUpdate || backlog != null)) {
                state.delaysGeneration &= state.laggingMask != 0;
                state.laggingMask |= deadMask;
            }
            if (backlog != null) {
                backlog.entries.forEach(entry -> entry.missingMask &= ~state.laggingMask);
                trimBacklog(key, backlog);
            }
            generation = state.generation;
            withheldMask = state.laggingMask;
            missingMask = state.route.remoteMask & ~withheldMask;
            return generation == 0 ? state.baseWriterId : Bytes.combineHashes(state.baseWriterId, generation) | 1;
        }

        private boolean canResend(Backlog backlog, long minHlcDeadline) {
            return backlog.state.equals(state)
                    && backlog.generation == state.generation
                    && backlog.tableEpoch == tableEpoch
                    && backlog.byteCount <= MAX_PARTITION_BYTES
                    && backlog.entries.stream().allMatch(entry -> entry.maxHlcTime >= minHlcDeadline);
        }

        private boolean isGenerationDelayed(long nowNanos) {
            return state.delaysGeneration
                    && state.generation > 0
                    && nowNanos - state.generationStartNanos < MIN_GENERATION_NANOS;
        }

        /** Returns the rows to send in place of rows, which may be sent up to ownMaxHlcTime. */
        byte[] addUnconfirmedRows(byte[] rows, long ownMaxHlcTime) {
            maxHlcTime = ownMaxHlcTime;
            if (hasMultiCellUpdate && missingMask != 0) {
                // The write assigns its HLC time in place.
                ownEntry = new Entry(sequence, rows.clone(), ownMaxHlcTime, missingMask);
            }
            Backlog backlog = backlogs.get(key);
            byte[] sentRows = rows;
            if (backlog != null) {
                for (Entry entry : backlog.entries) {
                    sentRows = merger.get().mergeRowLists(sentRows, entry.rows);
                    maxHlcTime = Math.min(maxHlcTime, entry.maxHlcTime);
                }
            }
            return sentRows;
        }

        /** Returns the latest HLC time at which the result of {@link #addUnconfirmedRows} may be sent. */
        long getMaxHlcTime() {
            return maxHlcTime;
        }

        /** Call it if the local replica has stored the write, before the partition's next one is built. */
        void recordLocalWrite() {
            if (ownEntry == null || generation != state.generation) {
                return;
            }
            Backlog backlog = backlogs.computeIfAbsent(key, _ -> new Backlog(state, tableEpoch));
            List<Entry> entries = backlog.entries;
            entries.add(ownEntry);
            if (entries.size() > MAX_PARTITION_WRITE_COUNT) {
                Entry older = entries.removeFirst();
                Entry newer = entries.getFirst();
                entries.set(
                        0,
                        new Entry(
                                newer.sequence,
                                merger.get().mergeRowLists(older.rows, newer.rows),
                                Math.min(older.maxHlcTime, newer.maxHlcTime),
                                older.missingMask | newer.missingMask));
            }
            trimBacklog(key, backlog);
            while (totalBytes > MAX_TOTAL_BYTES) {
                evictBacklog(backlogs.firstEntry().getKey());
            }
        }

        /** The write may have needed a replica from which it was withheld. */
        void recordFailure() {
            state.delaysGeneration = false;
        }

        @Override
        public boolean isWithheldFrom(int nodeId) {
            return withheldMask != 0 && (withheldMask & state.findSlotMask(nodeId)) != 0;
        }

        @Override
        public void recordAcknowledgement(int nodeId) {
            int slotMask = state.findSlotMask(nodeId);
            if (ownEntry != null) {
                ownEntry.missingMask &= ~slotMask;
            }
            Backlog backlog = backlogs.get(key);
            if (backlog != null && backlog.state.equals(state) && backlog.generation == generation) {
                for (Entry entry : backlog.entries) {
                    entry.missingMask &= entry.sequence <= sequence ? ~slotMask : ~0;
                }
                trimBacklog(key, backlog);
            }
        }
    }
}
