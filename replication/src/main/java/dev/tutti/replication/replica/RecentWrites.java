package dev.tutti.replication.replica;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.RowSubtractor;
import dev.tutti.core.memory.Reusable;
import org.jspecify.annotations.Nullable;

/**
 * The last writes that a replica admitted. They show that it has applied a write whose atoms were overwritten since,
 * which spares reads of a hot partition a repair; see journal/design/read-repair.md. Confined to the shard's event loop.
 */
final class RecentWrites {
    /** A power of two. It must outlast the queues of an overloaded node, or repairs would add to the overload. */
    private static final int CAPACITY = 8192;

    private static final int MAX_KEPT_BYTES = 2 << 20;

    /** Chains the writes by the hash of their partition. Sequence numbers start at 1, so 0 ends a chain. */
    private final long[] latestSequences = new long[CAPACITY];

    private final long[] previousSequences = new long[CAPACITY];
    private final long[] minHlcTimes = new long[CAPACITY];
    private final long[] maxHlcTimes = new long[CAPACITY];
    private final int[] keyHashes = new int[CAPACITY];
    private final @Nullable Mutation[] durableWrites = new Mutation[CAPACITY];

    /** Spares an eviction from loading its write, which has left the processor's cache. */
    private final int[] writeSizes = new int[CAPACITY];

    private final Reusable<RowSubtractor> subtractor = new Reusable<>(RowSubtractor::new);
    private final Reusable<RowMerger> merger = new Reusable<>(RowMerger::new);
    private final Reusable<ReadResultBuilder> builder = new Reusable<>(ReadResultBuilder::new);
    private long nextSequence = 1;

    /** The log completes writes in the order of their admission, so all later ones are pending too. */
    private long firstPendingSequence = 1;

    private long firstKeptSequence = 1;
    private long keptBytes;

    void recordAdmission(PartitionKey key, Mutation.Times times) {
        while (nextSequence - firstKeptSequence >= CAPACITY || keptBytes > MAX_KEPT_BYTES) {
            int index = getIndex(firstKeptSequence++);
            keptBytes -= writeSizes[index];
            writeSizes[index] = 0;
            durableWrites[index] = null;
        }
        int keyHash = key.hashCode();
        keyHashes[getIndex(nextSequence)] = keyHash;
        minHlcTimes[getIndex(nextSequence)] = times.minHlcTime();
        maxHlcTimes[getIndex(nextSequence)] = times.maxHlcTime();
        previousSequences[getIndex(nextSequence)] = latestSequences[getIndex(keyHash)];
        latestSequences[getIndex(keyHash)] = nextSequence++;
    }

    /** Completes the oldest pending write. durableWrite is that write, or null if it failed. */
    void recordCompletion(@Nullable Mutation durableWrite) {
        if (durableWrite != null && firstPendingSequence >= firstKeptSequence) {
            int index = getIndex(firstPendingSequence);
            durableWrites[index] = durableWrite;
            writeSizes[index] = durableWrite.rows().length + durableWrite.key().bytes().length;
            keptBytes += writeSizes[index];
        }
        firstPendingSequence++;
    }

    /** Returns false only if every admitted write that may have an atom of expectedRows is visible or has failed. */
    boolean mayHavePendingWrite(PartitionKey key, byte[] expectedRows) {
        if (firstPendingSequence < firstKeptSequence) {
            return true;
        }
        long sequence = findLatestWrite(key);
        if (sequence < firstPendingSequence) {
            return false;
        }
        Mutation.Times expectedTimes = new Mutation(key, expectedRows).computeTimes();
        while (sequence >= firstPendingSequence && !mayHaveAtom(getIndex(sequence), expectedTimes)) {
            sequence = findWrite(key, previousSequences[getIndex(sequence)]);
        }
        return sequence >= firstPendingSequence;
    }

    private boolean mayHaveAtom(int index, Mutation.Times times) {
        return maxHlcTimes[index] >= times.minHlcTime() && minHlcTimes[index] <= times.maxHlcTime();
    }

    private long findLatestWrite(PartitionKey key) {
        return findWrite(key, latestSequences[getIndex(key.hashCode())]);
    }

    /**
     * Follows a chain from sequence to the first write with key's hash. Returns less than firstKeptSequence if none is
     * kept.
     */
    private long findWrite(PartitionKey key, long firstSequence) {
        long sequence = firstSequence;
        while (sequence >= firstKeptSequence && keyHashes[getIndex(sequence)] != key.hashCode()) {
            sequence = previousSequences[getIndex(sequence)];
        }
        return sequence;
    }

    /**
     * Returns whether this replica has applied the whole of each write that expectedRows has an atom of. An atom that
     * supersedes one proves too little by itself: the replica may lack that write's other rows.
     *
     * @param answer the replica's present answer to command
     */
    boolean hasApplied(byte[] expectedRows, ReadCommand command, ReadResult answer) {
        byte[] missingRows = subtractor.get().subtract(expectedRows, answer.rows());
        if (missingRows.length > MAX_KEPT_BYTES
                || (missingRows.length > 0 && !isSuperseded(missingRows, command, answer))) {
            return false;
        }
        PartitionKey key = command.key();
        Mutation.Times missingTimes = new Mutation(key, missingRows).computeTimes();
        for (long sequence = findLatestWrite(key);
                sequence >= firstKeptSequence && missingRows.length > 0;
                sequence = findWrite(key, previousSequences[getIndex(sequence)])) {
            int index = getIndex(sequence);
            Mutation write = durableWrites[index];
            if (mayHaveAtom(index, missingTimes) && write != null && write.key().equals(key)) {
                missingRows = subtractor.get().subtract(missingRows, omitValues(write.rows(), command));
            }
        }
        return missingRows.length == 0;
    }

    /** Returns rows as an answer to command shows them, if that may differ in more than which atoms it has. */
    private byte[] omitValues(byte[] rows, ReadCommand command) {
        return command.selectsAllAtoms() || rows.length < ReadCommand.MIN_OMITTED_VALUE_BYTES
                ? rows
                : builder.get()
                        .build(command.selectPartition(command.key(), Integer.MAX_VALUE), rows)
                        .rows();
    }

    /** A write that was applied may have been discarded since, for a move or a rebuild. */
    private boolean isSuperseded(byte[] rows, ReadCommand command, ReadResult answer) {
        byte[] mergedRows = builder.get()
                .build(command, merger.get().mergeRowLists(answer.rows(), rows))
                .rows();
        return answer.boundary() == null && subtractor.get().subtract(mergedRows, answer.rows()).length == 0;
    }

    private static int getIndex(long sequence) {
        return (int) sequence & (CAPACITY - 1);
    }
}
