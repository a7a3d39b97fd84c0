package dev.tutti.cql.read;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.cql.execution.ResultMetadata;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Table;
import org.jspecify.annotations.Nullable;

/**
 * Where the next page of a SELECT starts. A forged state can only skip rows of the statement that it is sent with.
 *
 * @param boundary where to resume within the partition, as for {@link ReadCommand#resumeAt}; empty if it is exhausted
 * @param partitionRowCount the rows that earlier pages returned from the partition
 * @param remainingRowCount what is left of the LIMIT
 */
record PagingState(PartitionKey key, byte[] boundary, int partitionRowCount, int remainingRowCount) {
    boolean isPartitionExhausted() {
        return boundary.length == 0;
    }

    /** The checksum of the result's columns follows the first checksum, where earlier releases stop reading. */
    byte[] encode(Table table, ResultMetadata result) {
        var output = new ByteWriter()
                .writeLong(table.getUuidHash())
                .writeSizedBytes(key.bytes())
                .writeSizedBytes(boundary)
                .writeVarInt(partitionRowCount)
                .writeVarInt(remainingRowCount);
        appendChecksum(output);
        appendChecksum(output.writeInt(result.getColumnChecksum()));
        return output.toByteArray();
    }

    private static void appendChecksum(ByteWriter output) {
        output.writeInt(Bytes.computeChecksum(output.array(), 0, output.length()));
    }

    /** Throws unless encoded is from table and, if requiredResult is not null, from a page with the same columns. */
    static PagingState decode(byte[] encoded, Table table, @Nullable ResultMetadata requiredResult) {
        try {
            var input = new ByteReader(encoded);
            long tableTag = input.readLong();
            var state = new PagingState(
                    PartitionKey.of(table.getId(), input.readSizedBytes()),
                    input.readSizedBytes(),
                    input.readVarInt(),
                    input.readVarInt());
            verifyChecksum(encoded, input);
            if (tableTag != table.getUuidHash()) {
                throw CqlException.invalid("The paging state belongs to another table, or " + table
                        + " was created again; repeat the query from its first page");
            }
            if (input.remaining() > 0) {
                int columnChecksum = input.readInt();
                verifyChecksum(encoded, input);
                if (requiredResult != null && columnChecksum != requiredResult.getColumnChecksum()) {
                    throw CqlException.invalid("The selected columns of " + table
                            + " have changed since the previous page; repeat the query from its first page");
                }
            }
            return state;
        } catch (MalformedDataException exception) {
            throw createInvalidError(String.valueOf(exception.getMessage()));
        }
    }

    private static void verifyChecksum(byte[] encoded, ByteReader input) {
        if (Bytes.computeChecksum(encoded, 0, input.position()) != input.readInt()) {
            throw createInvalidError("its checksum does not match");
        }
    }

    /** After a ProtocolError, the Python driver would close its connection and repeat the other requests on it. */
    static CqlException createInvalidError(String cause) {
        return CqlException.invalid("Invalid value for the paging state: " + cause);
    }
}
