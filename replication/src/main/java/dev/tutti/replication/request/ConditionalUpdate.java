package dev.tutti.replication.request;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowSlice;
import java.util.ArrayList;
import java.util.List;

/**
 * The body of a {@link ForwardedStatement.Kind#CONDITIONAL_UPDATE}.
 *
 * @param read selects the rows that the {@link ConditionEvaluator} needs; the replica sets its time
 * @param overwrittenSlices the other rows that the update writes or deletes, ascending and disjoint
 * @param minTimestamp the update's timestamp, unless an atom of those rows has one as high
 * @param maxLeadMicros the limit of the timestamps that clients may write, relative to the present
 * @param commitConsistency how many replicas must have the update before it is acknowledged; a QUORUM always has
 * @param program the conditions and operations, as the evaluator encodes them
 * @param isDeletion whether the program writes only tombstones; sent only if true
 */
public record ConditionalUpdate(
        ReadCommand read,
        List<RowSlice> overwrittenSlices,
        long minTimestamp,
        long maxLeadMicros,
        ConsistencyLevel commitConsistency,
        byte[] program,
        boolean isDeletion) {
    /**
     * The response to a conditional update.
     *
     * @param readBytes the size of the result of its read
     * @param rows that result at nowSeconds if it was not applied, or else empty
     */
    public record Response(boolean isApplied, long nowSeconds, int readBytes, byte[] rows) {
        public byte[] encode() {
            return new ByteWriter(1 + Long.BYTES + Integer.BYTES + rows.length)
                    .writeBoolean(isApplied)
                    .writeLong(nowSeconds)
                    .writeInt(readBytes)
                    .writeBytes(rows)
                    .array();
        }

        public static Response decode(byte[] encoded) {
            var input = new ByteReader(encoded);
            return new Response(
                    input.readBoolean(), input.readLong(), input.readInt(), input.readBytes(input.remaining()));
        }
    }

    private static final ConsistencyLevel[] LEVELS = ConsistencyLevel.values();

    public ConditionalUpdate withReservedBytes(int reservedBytes) {
        return new ConditionalUpdate(
                read.withReservedBytes(reservedBytes),
                overwrittenSlices,
                minTimestamp,
                maxLeadMicros,
                commitConsistency,
                program,
                isDeletion);
    }

    public void writeTo(ByteWriter output) {
        read.writeTo(output);
        output.writeVarInt(overwrittenSlices.size());
        for (RowSlice slice : overwrittenSlices) {
            slice.writeTo(output);
        }
        output.writeLong(minTimestamp)
                .writeVarLong(maxLeadMicros)
                .writeByte(commitConsistency.ordinal())
                .writeSizedBytes(program);
        if (isDeletion) {
            output.writeBoolean(true);
        }
    }

    public static ConditionalUpdate readFrom(ByteReader input) {
        ReadCommand read = ReadCommand.readFrom(input);
        int sliceCount = input.readVarInt();
        List<RowSlice> slices = sliceCount == 0 ? List.of() : new ArrayList<>();
        while (slices.size() < sliceCount) {
            slices.add(RowSlice.readFrom(input));
        }
        return new ConditionalUpdate(
                read,
                slices,
                input.readLong(),
                input.readVarLong(),
                LEVELS[input.readUnsignedByte()],
                input.readSizedBytes(),
                input.hasRemaining() && input.readBoolean());
    }
}
