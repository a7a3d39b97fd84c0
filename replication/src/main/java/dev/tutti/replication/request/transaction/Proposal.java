package dev.tutti.replication.request.transaction;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;

/**
 * The value on which a ballot decides. Acceptors store it without decoding it.
 *
 * <pre>
 * without an id  the row list, which may be empty
 * with an id     0 (1 byte), with which no row list starts; id (8); the row list
 * </pre>
 *
 * @param id the ballot at which the rows were first proposed, or {@link #NO_ID}. Two proposals can have equal rows.
 */
record Proposal(long id, byte[] rows) {
    static final long NO_ID = BallotRow.NO_BALLOT;
    static final Proposal EMPTY = new Proposal(NO_ID, Bytes.EMPTY);

    byte[] encode() {
        return id == NO_ID
                ? rows
                : new ByteWriter(1 + Long.BYTES + rows.length)
                        .writeByte(0)
                        .writeLong(id)
                        .writeBytes(rows)
                        .array();
    }

    static Proposal decode(byte[] encoded) {
        if (encoded.length == 0 || encoded[0] != 0) {
            return new Proposal(NO_ID, encoded);
        }
        var input = new ByteReader(encoded, 1, encoded.length - 1);
        return new Proposal(input.readLong(), input.readBytes(input.remaining()));
    }
}
