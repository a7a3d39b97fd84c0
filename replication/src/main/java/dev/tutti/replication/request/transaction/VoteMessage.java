package dev.tutti.replication.request.transaction;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowSlice;
import java.util.ArrayList;
import java.util.List;

/**
 * A proposer's request to a {@link PartitionAcceptor}.
 *
 * @param key of the base table
 * @param hlcTime of the atoms that record the vote. All votes of one quorum share it.
 * @param ballot {@link BallotRow#NO_BALLOT} in a MARK, and in a PREPARE that only reads
 * @param committedBallot a commit marker that the acceptor may lack, or {@link BallotRow#NO_BALLOT}
 * @param proposal empty unless the step is ACCEPT
 * @param judgedSeconds see {@link BallotRow#judgedSeconds}; {@link BallotRow#NO_TIME} unless the step is ACCEPT
 * @param reads empty unless the step is PREPARE
 * @param servesDeletion whether the round's updates only delete, so that a full disk stores the vote; sent only if true
 */
record VoteMessage(
        Step step,
        PartitionKey key,
        long hlcTime,
        long ballot,
        long committedBallot,
        byte[] proposal,
        long judgedSeconds,
        List<RowRead> reads,
        boolean servesDeletion) {
    /** The ordinal is the wire code. */
    enum Step {
        PREPARE,
        ACCEPT,
        MARK
    }

    /** @param returnsRows if false, the acceptor reports only the highest timestamp, of any number of rows */
    record RowRead(ReadCommand command, boolean returnsRows) {}

    private static final Step[] STEPS = Step.values();
    private static final long OBJECT_OVERHEAD_BYTES = 96;

    VoteMessage withoutProposal() {
        return new VoteMessage(
                step, key, hlcTime, ballot, committedBallot, Bytes.EMPTY, judgedSeconds, reads, servesDeletion);
    }

    /** Returns about the heap that the key and the reads take. */
    long estimateReadBytes() {
        long byteCount = key.bytes().length;
        for (int index = 0; index < reads.size(); index++) {
            byteCount += OBJECT_OVERHEAD_BYTES + key.bytes().length;
            for (RowSlice slice : reads.get(index).command.slices()) {
                byteCount += OBJECT_OVERHEAD_BYTES + slice.start().length + slice.end().length;
            }
        }
        return byteCount;
    }

    void writeTo(ByteWriter output) {
        key.writeTo(output.writeByte(step.ordinal()));
        output.writeLong(hlcTime)
                .writeVarLong(ballot)
                .writeVarLong(committedBallot)
                .writeSizedBytes(proposal)
                .writeVarLong(judgedSeconds)
                .writeVarInt(reads.size());
        for (int index = 0; index < reads.size(); index++) {
            reads.get(index).command.writeTo(output);
            output.writeBoolean(reads.get(index).returnsRows);
        }
        if (servesDeletion) {
            output.writeBoolean(true);
        }
    }

    static VoteMessage readFrom(ByteReader input) {
        int code = input.readUnsignedByte();
        if (code >= STEPS.length) {
            throw new MalformedDataException("unknown step of a vote " + code);
        }
        return new VoteMessage(
                STEPS[code],
                PartitionKey.readFrom(input),
                input.readLong(),
                input.readVarLong(),
                input.readVarLong(),
                input.readSizedBytes(),
                input.readVarLong(),
                readRowReads(input),
                input.hasRemaining() && input.readBoolean());
    }

    private static List<RowRead> readRowReads(ByteReader input) {
        int count = input.readVarInt();
        List<RowRead> reads = count == 0 ? List.of() : new ArrayList<>(1);
        while (reads.size() < count) {
            reads.add(new RowRead(ReadCommand.readFrom(input), input.readBoolean()));
        }
        return reads;
    }
}
