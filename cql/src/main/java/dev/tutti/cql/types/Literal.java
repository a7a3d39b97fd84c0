package dev.tutti.cql.types;

import static dev.tutti.cql.types.NativeType.ASCII;
import static dev.tutti.cql.types.NativeType.BIGINT;
import static dev.tutti.cql.types.NativeType.BLOB;
import static dev.tutti.cql.types.NativeType.DATE;
import static dev.tutti.cql.types.NativeType.DECIMAL;
import static dev.tutti.cql.types.NativeType.DOUBLE;
import static dev.tutti.cql.types.NativeType.INET;
import static dev.tutti.cql.types.NativeType.INT;
import static dev.tutti.cql.types.NativeType.SMALLINT;
import static dev.tutti.cql.types.NativeType.TEXT;
import static dev.tutti.cql.types.NativeType.TIME;
import static dev.tutti.cql.types.NativeType.TIMESTAMP;
import static dev.tutti.cql.types.NativeType.TIMEUUID;
import static dev.tutti.cql.types.NativeType.TINYINT;
import static dev.tutti.cql.types.NativeType.VARINT;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.protocol.CqlException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.InetAddress;
import java.time.DateTimeException;
import java.util.HexFormat;
import java.util.UUID;

/**
 * A scalar constant in a statement's text.
 *
 * @param text the constant as written; for a string, its content without quotes and escapes
 */
public record Literal(Kind kind, String text) {
    /** Bounds the conversion of decimal digits, whose cost is superlinear. */
    static final int MAX_NUMBER_LENGTH = 10_000;

    /** The lexical forms, each with the types to which it can be assigned. */
    public enum Kind {
        STRING(ASCII, TEXT, INET, DATE, TIME, TIMESTAMP),
        INTEGER(
                TINYINT,
                SMALLINT,
                INT,
                BIGINT,
                NativeType.COUNTER,
                VARINT,
                NativeType.FLOAT,
                DOUBLE,
                DECIMAL,
                DATE,
                TIME,
                TIMESTAMP),
        FLOAT(NativeType.FLOAT, DOUBLE, DECIMAL),
        BOOLEAN(NativeType.BOOLEAN),
        UUID(NativeType.UUID, TIMEUUID),
        HEX(BLOB),
        DURATION(NativeType.DURATION);

        private final int assignableTypeBits;

        Kind(NativeType... assignableTypes) {
            int bits = 0;
            for (NativeType type : assignableTypes) {
                bits |= 1 << type.ordinal();
            }
            assignableTypeBits = bits;
        }

        boolean isAssignableTo(NativeType type) {
            return (assignableTypeBits & 1 << type.ordinal()) != 0;
        }
    }

    /** Returns text as a constant of a kind that can be assigned to type. */
    static Literal ofType(NativeType type, String text) {
        for (Kind kind : Kind.values()) {
            if (kind.isAssignableTo(type)) {
                return new Literal(kind, text);
            }
        }
        throw new IllegalArgumentException("no kind of constant has type " + type);
    }

    /**
     * Returns the constant as a value of type.
     *
     * @throws CqlException if the constant does not denote such a value
     */
    public byte[] toValue(CqlType type) {
        if (!(type instanceof NativeType nativeType) || !kind.isAssignableTo(nativeType)) {
            throw CqlException.invalid("Invalid " + kind + " constant (" + text + ") for type " + type);
        }
        if ((kind == Kind.INTEGER || kind == Kind.FLOAT) && text.length() > MAX_NUMBER_LENGTH) {
            throw CqlException.limitExceeded("Number length", text.length(), MAX_NUMBER_LENGTH);
        }
        try {
            return type.validate(parse(nativeType));
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException exception) {
            throw CqlException.invalid("Unable to make " + type + " from '" + text + "': " + exception.getMessage());
        }
    }

    private byte[] parse(NativeType type) {
        if (text.isEmpty()) {
            return Bytes.EMPTY;
        }
        return switch (type) {
            case ASCII, TEXT -> Values.ofText(text);
            case BLOB -> HexFormat.of().parseHex(text, "0x".length(), text.length());
            case BOOLEAN -> Values.ofBoolean(Boolean.parseBoolean(text));
            case TINYINT -> new byte[] {Byte.parseByte(text)};
            case SMALLINT ->
                new ByteWriter(Short.BYTES).writeShort(Short.parseShort(text)).toByteArray();
            case INT -> Values.ofInt(Integer.parseInt(text));
            case BIGINT, COUNTER -> Values.ofLong(Long.parseLong(text));
            case VARINT -> new BigInteger(text).toByteArray();
            case DECIMAL -> Values.ofDecimal(new BigDecimal(text));
            case FLOAT -> Values.ofInt(Float.floatToIntBits(Float.parseFloat(text)));
            case DOUBLE -> Values.ofLong(Double.doubleToLongBits(Double.parseDouble(text)));
            case UUID, TIMEUUID -> Values.ofUuid(java.util.UUID.fromString(text));
            case INET -> InetAddress.ofLiteral(text).getAddress();
            case TIMESTAMP -> Values.ofLong(Temporals.parseTimestampMillis(text));
            case DATE -> Values.ofInt(Temporals.parseDate(text));
            case TIME -> Values.ofLong(Temporals.parseTimeNanos(text));
            case DURATION -> Durations.parse(text);
        };
    }
}
