package dev.tutti.cql.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.util.MinimalPrettyPrinter;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.cql.protocol.Wire;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes values as the JSON text that Cassandra returns. Not thread-safe. */
public final class JsonEncoder {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
            .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .build();
    private static final int BLOB_PART_BYTES = 4096;

    /** Puts a space after each comma and colon. */
    @SuppressWarnings("serial")
    private static final class SpacingPrinter extends MinimalPrettyPrinter {
        @Override
        public void writeObjectFieldValueSeparator(JsonGenerator generator) throws IOException {
            generator.writeRaw(": ");
        }

        @Override
        public void writeObjectEntrySeparator(JsonGenerator generator) throws IOException {
            generator.writeRaw(", ");
        }

        @Override
        public void writeArrayValueSeparator(JsonGenerator generator) throws IOException {
            generator.writeRaw(", ");
        }
    }

    private interface Content {
        void writeTo(JsonGenerator generator) throws IOException;
    }

    private final LongConsumer memoryLimiter;
    private final LongConsumer workLimiter;
    private final LongConsumer schemaCounter;

    /**
     * Both limiters end the encoding by throwing. The text can be far longer than its value, as for nested map keys.
     *
     * @param memoryLimiter takes the length of each part of the text before it is buffered
     * @param workLimiter takes the cost of each scalar
     * @param schemaCounter takes the length of what the text has and the value does not store: a name, or an omitted
     *     component
     */
    public JsonEncoder(LongConsumer memoryLimiter, LongConsumer workLimiter, LongConsumer schemaCounter) {
        this.memoryLimiter = memoryLimiter;
        this.workLimiter = workLimiter;
        this.schemaCounter = schemaCounter;
    }

    public byte[] encodeValue(CqlType type, byte @Nullable [] value) {
        return encode(generator -> writeValue(generator, type, value));
    }

    /** Returns an object with one member per name, whose value getValue returns by index. */
    public byte[] encodeRow(List<String> names, List<CqlType> types, IntFunction<byte @Nullable []> getValue) {
        return encode(generator -> writeObject(generator, names, types, getValue));
    }

    private byte[] encode(Content content) {
        var output = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                memoryLimiter.accept(length);
                super.write(bytes, offset, length);
            }
        };
        try (JsonGenerator generator = FACTORY.createGenerator(output)) {
            content.writeTo(generator.setPrettyPrinter(new SpacingPrinter()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toByteArray();
    }

    private void writeValue(JsonGenerator generator, CqlType type, byte @Nullable [] value) throws IOException {
        workLimiter.accept(value == null ? 0 : Numbers.estimateFormatCost(type, value));
        if (value == null) {
            generator.writeNull();
            return;
        }
        switch (type) {
            case NativeType.ASCII, NativeType.TEXT -> generator.writeUTF8String(value, 0, value.length);
            case NativeType.BLOB -> writeBlob(generator, value);
            case NativeType scalar -> writeScalar(generator, scalar, value);
            case CollectionType collection -> writeCollection(generator, collection, value);
            case TupleType tuple -> {
                IntFunction<byte @Nullable []> getComponent = splitComponents(tuple, value);
                generator.writeStartArray();
                for (int index = 0; index < tuple.componentTypes().size(); index++) {
                    writeValue(generator, tuple.componentTypes().get(index), getComponent.apply(index));
                }
                generator.writeEndArray();
            }
            case UserType userType -> {
                TupleType tuple = userType.getTuple();
                writeObject(generator, userType.getFieldNames(), tuple.componentTypes(), splitComponents(tuple, value));
            }
        }
    }

    private IntFunction<byte @Nullable []> splitComponents(TupleType type, byte[] value) {
        List<byte @Nullable []> components = type.split(value);
        schemaCounter.accept((long) Integer.BYTES * (type.componentTypes().size() - components.size()));
        return index -> index < components.size() ? components.get(index) : null;
    }

    /** Writes the digits in parts, so that memoryLimiter can end a large blob before its text exists. */
    private static void writeBlob(JsonGenerator generator, byte[] value) throws IOException {
        generator.writeRawValue("\"0x");
        for (int offset = 0; offset < value.length; offset += BLOB_PART_BYTES) {
            generator.writeRaw(
                    HexFormat.of().formatHex(value, offset, Math.min(offset + BLOB_PART_BYTES, value.length)));
        }
        generator.writeRaw('"');
    }

    private static void writeScalar(JsonGenerator generator, NativeType type, byte[] value) throws IOException {
        String text = formatScalar(type, value);
        if (value.length == 0 || (type != NativeType.BOOLEAN && !Numbers.isNumeric(type))) {
            generator.writeString(text);
        } else {
            generator.writeRawValue(text.equals("NaN") || text.endsWith("Infinity") ? "null" : text);
        }
    }

    private static String formatScalar(NativeType type, byte[] value) {
        String text = ScalarFormat.formatValue(type, value);
        return type == NativeType.TIMESTAMP ? text.replace('T', ' ') : text;
    }

    private void writeObject(
            JsonGenerator generator, List<String> names, List<CqlType> types, IntFunction<byte @Nullable []> getValue)
            throws IOException {
        generator.writeStartObject();
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index);
            schemaCounter.accept(name.length());
            generator.writeFieldName(name.equals(name.toLowerCase(Locale.ROOT)) ? name : '"' + name + '"');
            writeValue(generator, types.get(index), getValue.apply(index));
        }
        generator.writeEndObject();
    }

    private void writeCollection(JsonGenerator generator, CollectionType type, byte[] value) throws IOException {
        var items = new ByteReader(value);
        int entryCount = items.readInt();
        boolean isMap = type.kind() == CollectionType.Kind.MAP;
        if (isMap) {
            generator.writeStartObject();
        } else {
            generator.writeStartArray();
        }
        for (int index = 0; index < entryCount; index++) {
            if (isMap) {
                generator.writeFieldName(formatKey(type.getKeyType(), Objects.requireNonNull(Wire.readBytes(items))));
            }
            writeValue(generator, type.itemTypes().getLast(), Wire.readBytes(items));
        }
        if (isMap) {
            generator.writeEndObject();
        } else {
            generator.writeEndArray();
        }
    }

    /** A key that is not a JSON string becomes the string of its JSON text. */
    private String formatKey(CqlType type, byte[] key) {
        return type instanceof NativeType scalar && (key.length == 0 || !Numbers.isNumeric(scalar))
                ? formatScalar(scalar, key)
                : new String(encodeValue(type, key), UTF_8);
    }
}
