package dev.tutti.cql.read;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Table;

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

    byte[] encode(Table table) {
        var output = new ByteWriter()
                .writeLong(table.getUuidHash())
                .writeSizedBytes(key.bytes())
                .writeSizedBytes(boundary)
                .writeVarInt(partitionRowCount)
                .writeVarInt(remainingRowCount);
        return output.writeInt(Bytes.computeChecksum(output.array(), 0, output.length()))
                .toByteArray();
    }

    static PagingState decode(byte[] encoded, Table table) {
        try {
            var input = new ByteReader(encoded);
            long tableTag = input.readLong();
            var state = new PagingState(
                    PartitionKey.of(table.getId(), input.readSizedBytes()),
                    input.readSizedBytes(),
                    input.readVarInt(),
                    input.readVarInt());
            if (Bytes.computeChecksum(encoded, 0, input.position()) != input.readInt()) {
                throw createInvalidError("its checksum does not match");
            }
            if (tableTag != table.getUuidHash()) {
                throw createInvalidError("it belongs to another table");
            }
            return state;
        } catch (MalformedDataException exception) {
            throw createInvalidError(String.valueOf(exception.getMessage()));
        }
    }

    static CqlException createInvalidError(String cause) {
        return CqlException.protocol("Invalid value for the paging state: " + cause);
    }
}
