package dev.tutti.core.bytes;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Serializes the records of control messages and metadata. Only a record's components are written. Unknown fields are
 * ignored, so a later version can add some. Thread-safe.
 */
public final class Cbor {
    private static final ObjectMapper MAPPER = CBORMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .build();

    private static final ObjectMapper MESSAGE_MAPPER =
            MAPPER.copy().registerModule(new SimpleModule().setDeserializerModifier(new RequiredComponents()));

    private Cbor() {}

    /**
     * Builds the type's serializer and deserializer now, which would otherwise delay its first message by milliseconds.
     */
    public static void prepare(Class<?> type) {
        var _ = MAPPER.writerFor(type);
        var _ = MESSAGE_MAPPER.readerFor(type);
    }

    public static byte[] encode(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot serialize " + value.getClass().getName(), e);
        }
    }

    public static <T> T decode(byte[] array, Class<T> type) {
        return readValue(MAPPER, array, 0, array.length, type);
    }

    /**
     * Decodes a message of another node.
     *
     * @throws MalformedDataException if the bytes do not encode a value of the type with all its {@link RequiredComponents}
     */
    public static <T> T decode(byte[] array, int offset, int length, Class<T> type) {
        return readValue(MESSAGE_MAPPER, array, offset, length, type);
    }

    private static <T> T readValue(ObjectMapper mapper, byte[] array, int offset, int length, Class<T> type) {
        T value;
        try {
            value = mapper.readValue(array, offset, length, type);
        } catch (IOException e) {
            throw new MalformedDataException("invalid " + type.getSimpleName() + ": " + e.getMessage(), e);
        }
        if (value == null) {
            throw new MalformedDataException("invalid " + type.getSimpleName() + ": null");
        }
        return value;
    }
}
