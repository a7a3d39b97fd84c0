package dev.tutti.replication.request.counter;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.CounterPolicy;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.memory.Reusable;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import dev.tutti.replication.request.forward.ForwardedHandler;
import dev.tutti.replication.request.read.ReadCoordinator;
import dev.tutti.replication.request.routing.Route;
import dev.tutti.replication.request.write.WriteCoordinator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Executes the counter updates of the partitions that one shard replicates. A partition has one {@link CounterRound} at a
 * time, and the increments that arrive meanwhile share the next. See docs/internals/counters.md. Confined to the shard's
 * event loop.
 */
public final class CounterWriter implements ForwardedHandler {
    /** Bounds the rows that a round adds up and reads, unless one update has more. */
    private static final int MAX_ROUND_BYTES = 64 << 10;

    /** A power of two. Partitions that share a slot only reserve too much, or read twice. */
    private static final int RESULT_SIZE_SLOT_COUNT = 4096;

    /** An update that has had no effect yet. */
    record PendingUpdate(
            ForwardedStatement statement,
            CounterUpdate update,
            CounterUpdate.Summary summary,
            long deadlineMicros,
            RequestCallback<byte[]> callback) {
        boolean hasDeletion() {
            return summary.hasDeletion();
        }
    }

    final CoordinatorContext context;
    final ReadCoordinator reads;
    final WriteCoordinator writes;
    final CounterPolicy policy;
    final CounterTimestamps timestamps;
    final UnconfirmedWrites unconfirmedWrites;
    final Reusable<RowMerger> merger = new Reusable<>(RowMerger::new);
    final CounterRowBuilder builder = new CounterRowBuilder();
    long writeCount;

    private final ShardContext shard;

    /** Has an entry for each partition with a running round. */
    private final Map<PartitionKey, List<PendingUpdate>> waitingUpdates = new HashMap<>();

    private final int[] resultBytesBySlot = new int[RESULT_SIZE_SLOT_COUNT];
    private long writerSeed;
    private long updateCount;
    private int pendingCount;
    private long pendingBytes;

    public CounterWriter(CoordinatorContext context, ReadCoordinator reads, WriteCoordinator writes) {
        this.context = context;
        this.reads = reads;
        this.writes = writes;
        shard = context.shard;
        policy = CounterPolicy.of(shard.metadata().get().getIdentity());
        timestamps = new CounterTimestamps(shard, policy);
        unconfirmedWrites =
                new UnconfirmedWrites(merger, tableId -> shard.metadata().get().isTableDropped(tableId));
        replaceWriterIds();
    }

    public CounterStatistics getStatistics() {
        return new CounterStatistics(
                updateCount, writeCount, builder.getOpenedCellCount(), builder.getFoldedCellCount());
    }

    @Override
    public void execute(ForwardedStatement statement, long deadlineMicros, RequestCallback<byte[]> callback) {
        if (pendingCount >= context.settings.maxInFlightCount()
                || pendingBytes >= context.settings.maxInFlightBytes()) {
            callback.onFailure(new RequestFailure.Overloaded("the replica that adds the increments has " + pendingCount
                    + " counter updates of " + pendingBytes + " bytes waiting"));
            return;
        }
        CounterUpdate update = CounterUpdate.decodeBody(statement.body());
        updateCount++;
        pendingCount++;
        pendingBytes += update.rows().length;
        List<PendingUpdate> waiting = waitingUpdates.get(statement.key());
        boolean isIdle = waiting == null;
        if (waiting == null) {
            waiting = new ArrayList<>(1);
            waitingUpdates.put(statement.key(), waiting);
        }
        waiting.add(new PendingUpdate(statement, update, update.summarizeAtoms(), deadlineMicros, callback));
        if (isIdle) {
            startRound(statement.key(), waiting);
        }
    }

    /** Takes the oldest update and, unless that deletes, the other increments with its consistency level. */
    private void startRound(PartitionKey key, List<PendingUpdate> waiting) {
        PendingUpdate first = waiting.getFirst();
        var taken = new ArrayList<PendingUpdate>(waiting.size());
        int takenBytes = 0;
        int keptCount = 0;
        for (int index = 0; index < waiting.size(); index++) {
            PendingUpdate pending = waiting.get(index);
            if (index == 0
                    || (!first.hasDeletion()
                            && !pending.hasDeletion()
                            && takenBytes < MAX_ROUND_BYTES
                            && pending.update().consistency() == first.update().consistency())) {
                taken.add(pending);
                takenBytes += pending.update().rows().length;
            } else {
                waiting.set(keptCount++, pending);
            }
        }
        waiting.subList(keptCount, waiting.size()).clear();
        new CounterRound(this, key, taken, takenBytes).start();
    }

    /** Call it once per round, when the local replica has its write or never will. */
    void endRound(PartitionKey key, int roundUpdateCount, int roundBytes) {
        pendingCount -= roundUpdateCount;
        pendingBytes -= roundBytes;
        List<PendingUpdate> waiting = requireNonNull(waitingUpdates.get(key));
        if (waiting.isEmpty()) {
            waitingUpdates.remove(key);
        } else {
            // A round can end inside the call that starts it.
            shard.loop().execute(() -> startRound(key, waiting));
        }
    }

    /**
     * Returns the id under which this shard writes to a range. Its storage has the last version of every cell with that
     * id, because the id changes with each event that can lose one: a start, a failed write, a rebuild and a move.
     * {@link UnconfirmedWrites} derives further ids from it.
     */
    long getWriterId(int tableId, Route route) {
        // A restore copies this shard's cells to another table, where their versions arrive in any order.
        long id = Bytes.combineHashes(writerSeed + tableId, shard.convergence().getIncarnation());
        return Bytes.combineHashes(id, route.fence.version()) | 1;
    }

    /**
     * Returns the id for one round. A machine that resumes from a snapshot of its memory keeps writerId, and only a QUORUM read
     * shows it the versions that it has lost. A round without one must not replace those, so it uses other cells.
     */
    static long deriveWriterId(long writerId, boolean hasQuorumRead) {
        return hasQuorumRead ? writerId : Bytes.combineHashes(writerId, -1) | 1;
    }

    /** Returns the size of the largest result that the last round of the partition has read. */
    int getRecentResultBytes(PartitionKey key) {
        return resultBytesBySlot[key.hashCode() & (RESULT_SIZE_SLOT_COUNT - 1)];
    }

    void recordResultBytes(PartitionKey key, int resultBytes) {
        resultBytesBySlot[key.hashCode() & (RESULT_SIZE_SLOT_COUNT - 1)] = resultBytes;
    }

    void replaceWriterIds() {
        writerSeed = shard.loop().getRandom().nextLong();
    }
}
