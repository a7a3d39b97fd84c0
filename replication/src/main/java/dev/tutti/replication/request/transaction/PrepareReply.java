package dev.tutti.replication.request.transaction;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;

/**
 * An acceptor's answer to a PREPARE. It travels in place of the rows of a {@link ReadResult}.
 *
 * @param ballots the state before the promise, read before any of the rows
 * @param refusalHorizon the highest timestamp that the replica refuses as backdated at the request's HLC time
 * @param answers one per {@link VoteMessage#reads}
 */
record PrepareReply(BallotRow ballots, long refusalHorizon, Answer[] answers) {
    /**
     * @param maxTimestamp of the atoms in the rows, tombstones included
     * @param oversizeBytes if not 0, the size of a result that exceeds its reservation and is left out
     */
    record Answer(ReadResult result, long maxTimestamp, int oversizeBytes) {
        boolean hasSameRows(Answer other) {
            return oversizeBytes == other.oversizeBytes && result.hasSameContent(other.result);
        }
    }

    static long findMaxTimestamp(byte[] rows) {
        long maxTimestamp = Atoms.NO_DELETION;
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (boolean hasAtom = atom.reset(row).next(); hasAtom; hasAtom = atom.nextDistinct()) {
                maxTimestamp = Math.max(maxTimestamp, atom.timestamp());
            }
        }
        return maxTimestamp;
    }

    ReadResult encode(ByteWriter buffer) {
        ballots.writeTo(buffer.clear());
        buffer.writeLong(refusalHorizon);
        for (Answer answer : answers) {
            answer.result.writeTo(buffer);
            buffer.writeLong(answer.maxTimestamp).writeVarInt(answer.oversizeBytes);
        }
        return new ReadResult(buffer.takeBytes(), null);
    }

    static PrepareReply decode(ReadResult encoded, int answerCount) {
        var input = new ByteReader(encoded.rows());
        var reply = new PrepareReply(BallotRow.readFrom(input), input.readLong(), new Answer[answerCount]);
        for (int index = 0; index < answerCount; index++) {
            reply.answers[index] = new Answer(ReadResult.readFrom(input), input.readLong(), input.readVarInt());
        }
        return reply;
    }
}
