package dev.tutti.cql.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import java.math.BigDecimal;
import java.util.UUID;

/** Converts Java values to the native protocol's format. */
public final class Values {
    private Values() {}

    public static byte[] ofText(String text) {
        return text.getBytes(UTF_8);
    }

    public static byte[] ofBoolean(boolean value) {
        return new byte[] {(byte) (value ? 1 : 0)};
    }

    public static byte[] ofInt(int value) {
        var bytes = new byte[Integer.BYTES];
        Bytes.putInt(bytes, 0, value);
        return bytes;
    }

    public static byte[] ofLong(long value) {
        var bytes = new byte[Long.BYTES];
        Bytes.putLong(bytes, 0, value);
        return bytes;
    }

    public static byte[] ofUuid(UUID value) {
        return ofUuid(value.getMostSignificantBits(), value.getLeastSignificantBits());
    }

    public static byte[] ofUuid(long highBits, long lowBits) {
        var bytes = new byte[2 * Long.BYTES];
        Bytes.putLong(bytes, 0, highBits);
        Bytes.putLong(bytes, Long.BYTES, lowBits);
        return bytes;
    }

    static byte[] ofDecimal(BigDecimal value) {
        return new ByteWriter()
                .writeInt(value.scale())
                .writeBytes(value.unscaledValue().toByteArray())
                .toByteArray();
    }
}
