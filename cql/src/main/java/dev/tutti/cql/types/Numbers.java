package dev.tutti.cql.types;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.protocol.CqlException;
import java.math.BigDecimal;
import java.math.BigInteger;

/** Converts between the values of the numeric types and Java's numbers. */
public final class Numbers {
    /** Bounds the bytes of a varint or decimal and the scale of a decimal, since arithmetic is superlinear in both. */
    private static final int MAX_MAGNITUDE = 10_000;

    /** What converting a digit costs, in units of one copied byte. */
    private static final long COST_PER_DIGIT = 64;

    private Numbers() {}

    public static boolean isNumeric(CqlType type) {
        return type instanceof NativeType nativeType
                && switch (nativeType) {
                    case TINYINT, SMALLINT, INT, BIGINT, COUNTER, VARINT, FLOAT, DOUBLE, DECIMAL -> true;
                    default -> false;
                };
    }

    /** Returns the work of computing with value or of casting it, in units of one copied byte. */
    public static long estimateCost(CqlType type, byte[] value) {
        if (type != NativeType.VARINT && (type != NativeType.DECIMAL || value.length == 0)) {
            return value.length;
        }
        long scale = type == NativeType.DECIMAL ? Math.abs((long) Bytes.getInt(value, 0)) : 0;
        return COST_PER_DIGIT * Math.min(value.length + scale, MAX_MAGNITUDE);
    }

    /** Like {@link #estimateCost}, for formatting. The scale of a decimal only becomes an exponent. */
    static long estimateFormatCost(CqlType type, byte[] value) {
        return estimateCost(type == NativeType.DECIMAL ? NativeType.VARINT : type, value);
    }

    /** Decodes a value that is not empty, for arithmetic. */
    public static Number decodeOperand(NativeType type, byte[] value) {
        Number number = decode(type, value);
        if (number instanceof BigDecimal decimal && Math.abs((long) decimal.scale()) > MAX_MAGNITUDE) {
            throw CqlException.limitExceeded(
                    "Scale of a decimal in a computation", Math.abs((long) decimal.scale()), MAX_MAGNITUDE);
        }
        return number;
    }

    static Number decode(NativeType type, byte[] value) {
        if (value.length > MAX_MAGNITUDE) {
            throw CqlException.limitExceeded("Length of a " + type + " in a computation", value.length, MAX_MAGNITUDE);
        }
        return switch (type) {
            case INT -> Integer.valueOf(Bytes.getInt(value, 0));
            case BIGINT, COUNTER -> Long.valueOf(Bytes.getLong(value, 0));
            case FLOAT -> Float.valueOf(Float.intBitsToFloat(Bytes.getInt(value, 0)));
            case DOUBLE -> Double.valueOf(Double.longBitsToDouble(Bytes.getLong(value, 0)));
            case DECIMAL ->
                new BigDecimal(
                        new BigInteger(value, Integer.BYTES, value.length - Integer.BYTES), Bytes.getInt(value, 0));
            default -> new BigInteger(value);
        };
    }

    /** Converts number to a value of a numeric type, by Java's narrowing conversions. */
    public static byte[] encode(NativeType type, Number number) {
        return switch (type) {
            case TINYINT -> new byte[] {number.byteValue()};
            case SMALLINT ->
                new ByteWriter(Short.BYTES).writeShort(number.shortValue()).toByteArray();
            case INT -> Values.ofInt(number.intValue());
            case BIGINT, COUNTER -> Values.ofLong(number.longValue());
            case FLOAT -> Values.ofInt(Float.floatToRawIntBits(number.floatValue()));
            case DOUBLE -> Values.ofLong(Double.doubleToRawLongBits(number.doubleValue()));
            case DECIMAL -> Values.ofDecimal(toDecimal(number));
            default -> toDecimal(number).toBigInteger().toByteArray();
        };
    }

    public static BigDecimal toDecimal(Number number) {
        return switch (number) {
            case BigDecimal decimal -> decimal;
            case BigInteger integer -> new BigDecimal(integer);
            case Integer _, Long _ -> BigDecimal.valueOf(number.longValue());
            default -> {
                if (!Double.isFinite(number.doubleValue())) {
                    throw CqlException.invalid("Cannot convert " + number + " to a decimal or a varint");
                }
                yield new BigDecimal(number.toString());
            }
        };
    }
}
