package dev.tutti.replication.replica;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.RowSubtractor;
import org.jspecify.annotations.Nullable;

/**
 * The last writes that a replica admitted. They show that it has applied a write whose atoms were overwritten since,
 * which spares reads of a hot partition a repair; see journal/read-repair.md. Confined to the shard's event loop.
 */
final class RecentWrites {
    /** A power of two. It must outlast the queues of an overloaded node, or repairs would add to the overload. */
    private static final int CAPACITY = 8192;

    private static final int MAX_KEPT_BYTES = 2 << 20;

    private final long[] tokens = new long[CAPACITY];
    private final @Nullable Mutation[] durableWrites = new Mutation[CAPACITY];
    private final RowSubtractor subtractor = new RowSubtractor();
    private final RowMerger merger = new RowMerger();
    private final ReadResultBuilder builder = new ReadResultBuilder();
    private long admittedCount;

    /** The log completes writes in the order of their admission, so all later ones are pending. */
    private long completedCount;

    private long evictedCount;
    private long keptBytes;

    void recordAdmission(PartitionKey key) {
        while (admittedCount - evictedCount >= CAPACITY || keptBytes > MAX_KEPT_BYTES) {
            int index = getIndex(evictedCount++);
            keptBytes -= getSizeBytes(durableWrites[index]);
            durableWrites[index] = null;
        }
        tokens[getIndex(admittedCount++)] = key.token();
    }

    /** Completes the oldest pending write. durableWrite is that write, or null if it failed. */
    void recordCompletion(@Nullable Mutation durableWrite) {
        if (completedCount >= evictedCount) {
            durableWrites[getIndex(completedCount)] = durableWrite;
            keptBytes += getSizeBytes(durableWrite);
        }
        completedCount++;
    }

    /** Returns false only if every admitted write to the partition is visible or has failed. */
    boolean mayHavePendingWrite(PartitionKey key) {
        boolean isPending = completedCount < evictedCount;
        for (long sequence = completedCount; sequence < admittedCount && !isPending; sequence++) {
            isPending = tokens[getIndex(sequence)] == key.token();
        }
        return isPending;
    }

    /**
     * Returns whether this replica has applied the whole of each write that expectedRows has an atom of. An atom that
     * supersedes one proves too little by itself: the replica may lack that write's other rows.
     *
     * @param answer the replica's present answer to command
     */
    boolean hasApplied(byte[] expectedRows, ReadCommand command, ReadResult answer) {
        byte[] missingRows = subtractor.subtract(expectedRows, answer.rows());
        if (missingRows.length > 0 && !isSuperseded(missingRows, command, answer)) {
            return false;
        }
        long token = command.key().token();
        for (long sequence = completedCount - 1; sequence >= evictedCount && missingRows.length > 0; sequence--) {
            int index = getIndex(sequence);
            Mutation write = tokens[index] == token ? durableWrites[index] : null;
            if (write != null && write.key().equals(command.key())) {
                missingRows = subtractor.subtract(missingRows, omitValues(write.rows(), command));
            }
        }
        return missingRows.length == 0;
    }

    /** Returns rows as an answer to command shows them, if that may differ in more than which atoms it has. */
    private byte[] omitValues(byte[] rows, ReadCommand command) {
        return command.unselectedColumnMask() == 0 || rows.length < ReadCommand.MIN_OMITTED_VALUE_BYTES
                ? rows
                : builder.build(command.selectPartition(command.key(), Integer.MAX_VALUE), rows)
                        .rows();
    }

    /** A write that was applied may have been discarded since, for a move or a rebuild. */
    private boolean isSuperseded(byte[] rows, ReadCommand command, ReadResult answer) {
        byte[] mergedRows = builder.build(command, merger.mergeRowLists(answer.rows(), rows))
                .rows();
        return answer.boundary() == null && subtractor.subtract(mergedRows, answer.rows()).length == 0;
    }

    private static int getSizeBytes(@Nullable Mutation write) {
        return write == null ? 0 : write.rows().length + write.key().bytes().length;
    }

    private static int getIndex(long sequence) {
        return (int) sequence & (CAPACITY - 1);
    }
}
