package dev.tutti.replication.request.transaction;

import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowSlice;
import java.util.Arrays;
import java.util.List;

/**
 * A partition's Paxos state in {@link InternalTable#BALLOTS}. Each atom's timestamp is its ballot, so
 * the ordinary merge keeps the highest of each, and the ordinary purge removes the row.
 *
 * <pre>
 * row tombstone    the commit marker: a QUORUM has every update that was decided up to this ballot
 * promise cell     no lower ballot is accepted
 * proposal cell    the accepted {@link Proposal}
 * static row       an atom that expires at judgedSeconds; the commit marker does not cover it
 * further rows     recovery records: a tombstone under the id of each proposal that a later round has committed
 * </pre>
 *
 * @param promisedBallot the highest of all three ballots
 * @param acceptedBallot {@link #NO_BALLOT} unless it is above committedBallot
 * @param judgedSeconds the time at which an accepted round has judged expiries, or {@link #NO_TIME}
 */
record BallotRow(long promisedBallot, long committedBallot, long acceptedBallot, byte[] proposal, long judgedSeconds) {
    static final long NO_BALLOT = 0;
    static final long NO_TIME = 0;

    private static final int PROMISE_COLUMN = Atoms.FIRST_USER_COLUMN;
    private static final int PROPOSAL_COLUMN = PROMISE_COLUMN + 1;
    private static final byte[] ROW_KEY = RowKeys.createRegularKey(Bytes.EMPTY);
    private static final List<RowSlice> SLICES = List.of(RowSlice.ofRow(ROW_KEY));

    static PartitionKey toBallotKey(PartitionKey key) {
        return new PartitionKey(InternalTable.BALLOTS.getTableId(key.tableId()), key.token(), key.bytes());
    }

    static PartitionKey toBaseKey(PartitionKey ballotKey) {
        return new PartitionKey(InternalTable.getOwnerId(ballotKey.tableId()), ballotKey.token(), ballotKey.bytes());
    }

    /** The command omits no tombstone, whatever the watermark. */
    static ReadCommand createRead(PartitionKey ballotKey) {
        return new ReadCommand(ballotKey, SLICES, false, 1, 0);
    }

    /** Returns the recovery record of a proposal that the round of ballot has committed. */
    static byte[] encodeRecoveryRecord(long proposalId, long ballot) {
        var writer = new RowListWriter();
        writer.beginRow(createRecoveryKey(proposalId));
        writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, ballot);
        writer.endRow();
        return writer.output().takeBytes();
    }

    static ReadCommand createRecoveryRead(PartitionKey key, long proposalId) {
        return new ReadCommand(toBallotKey(key), List.of(RowSlice.ofRow(createRecoveryKey(proposalId))), false, 1, 0);
    }

    /** @param result answers {@link #createRecoveryRead} */
    static boolean hasRecoveryRecord(ReadResult result) {
        for (RowCursor row = new RowCursor().reset(result.rows()); row.next(); ) {
            if (row.isRegular()) {
                return true;
            }
        }
        return false;
    }

    private static byte[] createRecoveryKey(long proposalId) {
        return RowKeys.createRegularKey(
                new ByteWriter(Long.BYTES).writeLong(proposalId).array());
    }

    /** Returns the row that records a vote. */
    static byte[] encodeVote(VoteMessage vote, RowListWriter writer) {
        writer.output().clear();
        if (vote.judgedSeconds() != NO_TIME) {
            writer.beginRow(RowKeys.getStaticKey());
            writer.writeCell(Atoms.ROW_MARKER_COLUMN, null, vote.ballot(), vote.judgedSeconds(), Bytes.EMPTY, 0, 0);
            writer.endRow();
        }
        writer.beginRow(ROW_KEY);
        if (vote.committedBallot() != NO_BALLOT) {
            writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, vote.committedBallot());
        }
        if (vote.ballot() != NO_BALLOT) {
            int columnId = vote.step() == VoteMessage.Step.ACCEPT ? PROPOSAL_COLUMN : PROMISE_COLUMN;
            writer.writeCell(
                    columnId, null, vote.ballot(), Atoms.NO_EXPIRY, vote.proposal(), 0, vote.proposal().length);
        }
        writer.endRow();
        return writer.output().takeBytes();
    }

    /** Decodes a stored row list, together with a commit marker that the caller knows of. */
    static BallotRow decode(byte[] rows, long knownCommittedBallot) {
        long promisedBallot = knownCommittedBallot;
        long committedBallot = knownCommittedBallot;
        long acceptedBallot = NO_BALLOT;
        byte[] proposal = Bytes.EMPTY;
        long judgedSeconds = NO_TIME;
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (atom.reset(row); atom.next(); ) {
                if (!row.isRegular()) {
                    judgedSeconds = atom.expirySeconds();
                    continue;
                }
                promisedBallot = Math.max(promisedBallot, atom.timestamp());
                if (atom.isTombstone()) {
                    committedBallot = Math.max(committedBallot, atom.timestamp());
                } else if (atom.columnId() == PROPOSAL_COLUMN && atom.timestamp() > committedBallot) {
                    acceptedBallot = atom.timestamp();
                    proposal = Arrays.copyOfRange(rows, atom.valueOffset(), atom.valueOffset() + atom.valueLength());
                }
            }
        }
        return new BallotRow(promisedBallot, committedBallot, acceptedBallot, proposal, judgedSeconds);
    }

    void writeTo(ByteWriter output) {
        output.writeLong(promisedBallot)
                .writeLong(committedBallot)
                .writeVarLong(acceptedBallot)
                .writeSizedBytes(proposal)
                .writeVarLong(judgedSeconds);
    }

    static BallotRow readFrom(ByteReader input) {
        return new BallotRow(
                input.readLong(), input.readLong(), input.readVarLong(), input.readSizedBytes(), input.readVarLong());
    }
}
