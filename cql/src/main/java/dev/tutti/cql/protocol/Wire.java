package dev.tutti.cql.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The native protocol's notations, such as [string] and [bytes]. Readers throw {@link MalformedDataException}. */
public final class Wire {
    public static final int NULL_LENGTH = -1;
    public static final int MAX_SHORT_LENGTH = 0xFFFF;

    private static final int UNSET_LENGTH = -2;
    private static final byte[] UNSET = new byte[0];

    private Wire() {}

    /** Returns whether {@link #readValue} returned value for a variable that the client left unset. */
    @SuppressWarnings("ReferenceEquality") // UNSET is a sentinel that differs from an empty value only by identity.
    public static boolean isUnset(byte @Nullable [] value) {
        return value == UNSET;
    }

    public static byte[] getUnsetValue() {
        return UNSET;
    }

    public static String readString(ByteReader input) {
        return readUtf8(input, input.readUnsignedShort());
    }

    public static String readLongString(ByteReader input) {
        return readUtf8(input, input.readInt());
    }

    private static String readUtf8(ByteReader input, int length) {
        int offset = input.skip(length);
        if (!Utf8.isValid(input.array(), offset, length)) {
            throw new MalformedDataException("string of " + length + " bytes is not valid UTF-8");
        }
        return new String(input.array(), offset, length, UTF_8);
    }

    public static List<String> readStringList(ByteReader input) {
        var strings = new ArrayList<String>();
        for (int count = input.readUnsignedShort(); count > 0; count--) {
            strings.add(readString(input));
        }
        return strings;
    }

    public static Map<String, String> readStringMap(ByteReader input) {
        var map = new LinkedHashMap<String, String>();
        for (int count = input.readUnsignedShort(); count > 0; count--) {
            map.put(readString(input), readString(input));
        }
        return map;
    }

    public static byte[] readShortBytes(ByteReader input) {
        return input.readBytes(input.readUnsignedShort());
    }

    public static byte @Nullable [] readBytes(ByteReader input) {
        int length = input.readInt();
        return length < 0 ? null : input.readBytes(length);
    }

    /** Reads a bound value, which may be null or {@linkplain #isUnset unset}. */
    public static byte @Nullable [] readValue(ByteReader input) {
        int length = input.readInt();
        if (length == NULL_LENGTH) {
            return null;
        }
        return length == UNSET_LENGTH ? UNSET : input.readBytes(length);
    }

    public static void writeString(ByteWriter output, String text) {
        writeShortBytes(output, text.getBytes(UTF_8));
    }

    public static void writeStringList(ByteWriter output, List<String> strings) {
        output.writeShort(strings.size());
        strings.forEach(text -> writeString(output, text));
    }

    public static void writeShortBytes(ByteWriter output, byte[] bytes) {
        if (bytes.length > MAX_SHORT_LENGTH) {
            throw CqlException.limitExceeded("Name or key length", bytes.length, MAX_SHORT_LENGTH);
        }
        output.writeShort(bytes.length).writeBytes(bytes);
    }

    public static void writeBytes(ByteWriter output, byte @Nullable [] bytes) {
        if (bytes == null) {
            output.writeInt(NULL_LENGTH);
        } else {
            output.writeInt(bytes.length).writeBytes(bytes);
        }
    }

    /** Starts a [bytes] field whose length is not known yet, and returns its offset. */
    public static int beginBytes(ByteWriter output) {
        return output.reserve(Integer.BYTES);
    }

    /** Ends the field that {@link #beginBytes} started at fieldOffset. */
    public static void endBytes(ByteWriter output, int fieldOffset) {
        Bytes.putInt(output.array(), fieldOffset, output.length() - fieldOffset - Integer.BYTES);
    }

    public static void writeInet(ByteWriter output, byte[] addressBytes, int port) {
        output.writeByte(addressBytes.length).writeBytes(addressBytes).writeInt(port);
    }
}
