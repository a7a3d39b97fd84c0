package dev.tutti.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.protocol.Wire;
import java.util.List;
import java.util.random.RandomGenerator;

/** The type of a marker in a {@link SyntheticStatement}. Equal numbers give equal values. */
enum SyntheticValue {
    INT,
    LONG,
    UUID,
    TIMEUUID,
    TEXT,
    BLOB,
    INT_SET,
    TEXT_TO_LONG_MAP;

    private static final int MAX_TEXT_LENGTH = 160;
    private static final int MAX_ELEMENT_COUNT = 12;

    /** Returns a number below limit, each power of two about as likely as the next. */
    static int drawSkewed(RandomGenerator random, int limit) {
        return (int) Math.pow(limit, random.nextDouble()) - 1;
    }

    byte[] encodeValue(int number) {
        var value = new ByteWriter(2 * Long.BYTES);
        return switch (this) {
            case INT -> value.writeInt(number).toByteArray();
            case LONG -> value.writeLong(number).toByteArray();
            case UUID -> value.writeLong(0x4000).writeLong(number).toByteArray();
            case TIMEUUID ->
                value.writeInt(number).writeInt(0x1000).writeLong(0).toByteArray();
            case TEXT -> (number + (number % 8 == 7 ? "é" : "x").repeat(number * 3 % MAX_TEXT_LENGTH)).getBytes(UTF_8);
            // Up to 16 KiB for the numbers of rows.
            case BLOB -> new byte[4 * number * number];
            case INT_SET -> encodeCollection(List.of(INT), number);
            case TEXT_TO_LONG_MAP -> encodeCollection(List.of(TEXT, LONG), number);
        };
    }

    private static byte[] encodeCollection(List<SyntheticValue> itemTypes, int number) {
        int elementCount = 1 + number % MAX_ELEMENT_COUNT;
        ByteWriter value = new ByteWriter().writeInt(elementCount);
        for (int index = 0; index < elementCount; index++) {
            for (SyntheticValue itemType : itemTypes) {
                Wire.writeBytes(value, itemType.encodeValue(number + index));
            }
        }
        return value.toByteArray();
    }
}
