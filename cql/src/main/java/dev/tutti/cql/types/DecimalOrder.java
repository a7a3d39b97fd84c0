package dev.tutti.cql.types;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.protocol.CqlException;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * The ordered encoding of decimals: sign, exponent, significant digits and a terminator, with everything after the sign
 * inverted for negative numbers. Numerically equal values such as 1.5 and 1.50 have one encoding.
 */
final class DecimalOrder {
    /** Bounds the conversion to decimal digits, whose cost is superlinear. */
    private static final int MAX_VALUE_BYTES = 1_024;

    /** A decoded integer with up to this many trailing zeros has scale 0 instead of an exponent. */
    private static final int MAX_RESTORED_ZERO_COUNT = 38;

    private DecimalOrder() {}

    static void encode(byte[] value, ByteWriter output) {
        if (value.length > MAX_VALUE_BYTES) {
            throw CqlException.limitExceeded("Length of a sorted decimal", value.length, MAX_VALUE_BYTES);
        }
        var unscaled = new BigInteger(value, Integer.BYTES, value.length - Integer.BYTES);
        output.writeByte(unscaled.signum() + 1);
        if (unscaled.signum() == 0) {
            return;
        }
        String digits = unscaled.abs().toString();
        long exponent = (long) digits.length() - Bytes.getInt(value, 0);
        int significantCount = digits.length();
        while (digits.charAt(significantCount - 1) == '0') {
            significantCount--;
        }
        int mask = unscaled.signum() < 0 ? -1 : 0;
        output.writeLong(exponent ^ Long.MIN_VALUE ^ mask);
        for (int index = 0; index < significantCount; index++) {
            output.writeByte(digits.charAt(index) ^ mask);
        }
        output.writeByte(mask);
    }

    static void decode(ByteReader input, ByteWriter output) {
        int signum = input.readUnsignedByte() - 1;
        if (signum == 0) {
            output.writeBytes(Values.ofDecimal(BigDecimal.ZERO));
            return;
        }
        int mask = signum < 0 ? -1 : 0;
        long exponent = input.readLong() ^ Long.MIN_VALUE ^ mask;
        var digits = new StringBuilder();
        for (int digit; (digit = (input.readUnsignedByte() ^ mask) & 0xFF) != 0; ) {
            digits.append((char) digit);
        }
        long scale = digits.length() - exponent;
        long restoredScale = scale < 0 && scale >= -MAX_RESTORED_ZERO_COUNT ? 0 : Math.max(scale, Integer.MIN_VALUE);
        digits.repeat('0', (int) (restoredScale - scale));
        var magnitude = new BigDecimal(new BigInteger(digits.toString()), (int) restoredScale);
        output.writeBytes(Values.ofDecimal(signum < 0 ? magnitude.negate() : magnitude));
    }
}
