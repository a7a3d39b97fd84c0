package dev.tutti.replication.request;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.PartitionKey;

/**
 * A statement that one replica of its partition executes.
 *
 * @param plannedEpoch the epoch of the schema and roles by which it was compiled and authorized
 * @param body what the handler of kind decodes
 * @param needsCommonReplica whether all coordinators should choose the same replica. Otherwise each prefers its own, unless
 *     the partition is busy. It is not sent
 */
public record ForwardedStatement(
        Kind kind, PartitionKey key, long plannedEpoch, byte[] body, boolean needsCommonReplica) {
    /** The ordinal is the wire code, so constants are only appended. */
    public enum Kind {
        CONDITIONAL_UPDATE,
        SERIAL_READ,
        COUNTER_UPDATE;

        public boolean isWrite() {
            return this != SERIAL_READ;
        }
    }

    private static final Kind[] KINDS = Kind.values();

    public ForwardedStatement(Kind kind, PartitionKey key, long plannedEpoch, byte[] body) {
        this(kind, key, plannedEpoch, body, true);
    }

    public void writeTo(ByteWriter output) {
        key.writeTo(output.writeByte(kind.ordinal()));
        output.writeVarLong(plannedEpoch).writeSizedBytes(body);
    }

    public static ForwardedStatement readFrom(ByteReader input) {
        int code = input.readUnsignedByte();
        if (code >= KINDS.length) {
            throw new MalformedDataException("unknown kind of forwarded statement " + code);
        }
        return new ForwardedStatement(
                KINDS[code], PartitionKey.readFrom(input), input.readVarLong(), input.readSizedBytes());
    }
}
