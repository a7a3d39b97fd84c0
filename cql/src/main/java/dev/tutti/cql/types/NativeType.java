package dev.tutti.cql.types;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Utf8;
import dev.tutti.cql.protocol.Wire;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;

/** The scalar types. As in Cassandra, most of them also have an empty value, which sorts first. */
public enum NativeType implements CqlType {
    ASCII(0x01, -1, ScalarOrder.BYTES),
    BIGINT(0x02, 8, ScalarOrder.SIGNED),
    BLOB(0x03, -1, ScalarOrder.BYTES),
    BOOLEAN(0x04, 1, ScalarOrder.BOOLEAN),
    COUNTER(0x05, 8, ScalarOrder.SIGNED),
    DECIMAL(0x06, -1, ScalarOrder.DECIMAL),
    DOUBLE(0x07, 8, ScalarOrder.FLOATING_POINT),
    FLOAT(0x08, 4, ScalarOrder.FLOATING_POINT),
    INT(0x09, 4, ScalarOrder.SIGNED),
    TIMESTAMP(0x0B, 8, ScalarOrder.SIGNED),
    UUID(0x0C, 16, ScalarOrder.UUID),
    TEXT(0x0D, -1, ScalarOrder.BYTES),
    VARINT(0x0E, -1, ScalarOrder.VARINT),
    TIMEUUID(0x0F, 16, ScalarOrder.TIME_UUID),
    INET(0x10, -1, ScalarOrder.BYTES),
    DATE(0x11, 4, ScalarOrder.UNSIGNED),
    TIME(0x12, 8, ScalarOrder.UNSIGNED),
    SMALLINT(0x13, 2, ScalarOrder.SIGNED),
    TINYINT(0x14, 1, ScalarOrder.SIGNED),
    /** Protocol v4 has no id for durations; drivers recognize the custom type with Cassandra's class name. */
    DURATION(0x00, -1, ScalarOrder.BYTES);

    private static final int EMPTY_TAG = 0;
    private static final int VALUE_TAG = 1;

    private final int optionId;
    private final int fixedLength;
    private final ScalarOrder order;

    NativeType(int optionId, int fixedLength, ScalarOrder order) {
        this.optionId = optionId;
        this.fixedLength = fixedLength;
        this.order = order;
    }

    /** Looks up a lower-case type name. */
    public static Optional<NativeType> findByName(String name) {
        for (NativeType type : values()) {
            if (type.toString().equals(name)) {
                return Optional.of(type);
            }
        }
        return name.equals("varchar") ? Optional.of(TEXT) : Optional.empty();
    }

    @Override
    public byte[] validate(byte[] value) {
        if (!isValid(value)) {
            throw CqlException.invalid("The value of " + value.length + " bytes is not a valid " + this);
        }
        return value;
    }

    private boolean isValid(byte[] value) {
        int length = value.length;
        return switch (this) {
            case BLOB, VARINT -> true;
            case TEXT -> Utf8.isValid(value, 0, length);
            case ASCII -> Utf8.skipAscii(value, 0, length) == length;
            case DECIMAL -> length == 0 || length > Integer.BYTES;
            case INET -> length == 0 || length == 4 || length == 16;
            case DURATION -> Durations.isValid(value);
            case TIMEUUID -> length == 0 || (length == fixedLength && TimeUuids.isTimeBased(Bytes.getLong(value, 0)));
            case DATE, TIME, SMALLINT, TINYINT -> length == fixedLength;
            case BIGINT, COUNTER, BOOLEAN, DOUBLE, FLOAT, INT, TIMESTAMP, UUID -> length == fixedLength || length == 0;
        };
    }

    @Override
    public void encodeOrdered(byte[] value, ByteWriter output) {
        if (order == ScalarOrder.BYTES) {
            order.encode(value, output);
        } else if (value.length == 0) {
            output.writeByte(EMPTY_TAG);
        } else {
            order.encode(value, output.writeByte(VALUE_TAG));
        }
    }

    @Override
    public void decodeOrdered(ByteReader input, ByteWriter output) {
        if (order == ScalarOrder.BYTES || input.readUnsignedByte() == VALUE_TAG) {
            order.decode(input, fixedLength, output);
        }
    }

    @Override
    public void writeOption(ByteWriter output) {
        output.writeShort(optionId);
        if (this == DURATION) {
            Wire.writeString(output, "org.apache.cassandra.db.marshal.DurationType");
        }
    }

    @Override
    public boolean contains(NativeType leafType) {
        return this == leafType;
    }

    /** A counter has a cell for each writer. */
    @Override
    public boolean isMultiCell() {
        return this == COUNTER;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
