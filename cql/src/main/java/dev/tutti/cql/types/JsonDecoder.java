package dev.tutti.cql.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads values from the JSON text that Cassandra accepts. It builds no tree, and follows the expected type, which
 * therefore bounds the nesting depth. Methods throw {@link CqlException} for any other text. Not thread-safe.
 */
public final class JsonDecoder {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(Literal.MAX_NUMBER_LENGTH)
                    // The size of the request bounds these.
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();
    private static final Pattern UUID_PATTERN =
            Pattern.compile("(?:\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})?");
    private static final Pattern BLOB_PATTERN = Pattern.compile("0x\\p{XDigit}*+");
    private static final Pattern BOOLEAN_PATTERN = Pattern.compile("(?i)true|false|");

    private interface Content {
        byte @Nullable [] readFrom(JsonParser parser) throws IOException;
    }

    private final LongConsumer memoryLimiter;
    private final LongConsumer workLimiter;

    /**
     * Both limiters end the decoding by throwing. A value can be far longer than its text, as with omitted fields.
     *
     * @param memoryLimiter takes the bytes that each scalar, element count and null adds to the result
     * @param workLimiter takes the cost of each value and of each nested JSON text
     */
    public JsonDecoder(LongConsumer memoryLimiter, LongConsumer workLimiter) {
        this.memoryLimiter = memoryLimiter;
        this.workLimiter = workLimiter;
    }

    public byte @Nullable [] decodeValue(CqlType type, byte[] json) {
        return decode(new String(json, UTF_8), parser -> readValue(parser, type));
    }

    /**
     * Stores the members of an object in values, and leaves the other elements as they are.
     *
     * @param getIndex maps a name to its index in types and values, or throws
     */
    public void decodeRow(
            byte[] json, ToIntFunction<String> getIndex, List<CqlType> types, byte[] @Nullable [] values) {
        var _ = decode(new String(json, UTF_8), parser -> {
            readMembers(parser, getIndex, types, values);
            return null;
        });
    }

    private byte @Nullable [] decode(String json, Content content) {
        workLimiter.accept(json.length());
        try (JsonParser parser = FACTORY.createParser(json)) {
            if (parser.nextToken() == null) {
                throw CqlException.invalid("Invalid JSON: the text is empty");
            }
            byte[] result = content.readFrom(parser);
            if (parser.nextToken() != null) {
                throw CqlException.invalid("Invalid JSON: text follows the value");
            }
            return result;
        } catch (JsonProcessingException exception) {
            throw CqlException.invalid("Invalid JSON: " + exception.getOriginalMessage());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void readMembers(
            JsonParser parser, ToIntFunction<String> getIndex, List<CqlType> types, byte[] @Nullable [] values)
            throws IOException {
        checkToken(parser, JsonToken.START_OBJECT, "an object");
        while (parser.nextToken() != JsonToken.END_OBJECT) {
            String name = parser.currentName();
            boolean isQuoted = name.length() > 1 && name.startsWith("\"") && name.endsWith("\"");
            int index = getIndex.applyAsInt(
                    isQuoted ? name.substring(1, name.length() - 1) : name.toLowerCase(Locale.ROOT));
            parser.nextToken();
            try {
                values[index] = readValue(parser, types.get(index));
            } catch (CqlException exception) {
                throw CqlException.invalid("Invalid JSON value for " + name + ": " + exception.getMessage());
            }
        }
    }

    private byte @Nullable [] readValue(JsonParser parser, CqlType type) throws IOException {
        JsonToken token = parser.currentToken();
        memoryLimiter.accept(Integer.BYTES);
        if (token == JsonToken.VALUE_NULL) {
            return null;
        }
        byte[] value;
        if (type instanceof NativeType scalar) {
            value = readScalar(parser, scalar);
            memoryLimiter.accept(value.length);
        } else if (token == JsonToken.VALUE_STRING || token == JsonToken.FIELD_NAME) {
            value = Objects.requireNonNull(decode(parser.getText(), nested -> readComposite(nested, type)));
        } else {
            value = readComposite(parser, type);
        }
        workLimiter.accept(Numbers.estimateCost(type, value));
        return value;
    }

    private byte[] readComposite(JsonParser parser, CqlType type) throws IOException {
        if (type instanceof CollectionType collection) {
            return readCollection(parser, collection);
        }
        List<CqlType> types =
                (type instanceof UserType userType ? userType.getTuple() : (TupleType) type).componentTypes();
        memoryLimiter.accept((long) Integer.BYTES * types.size());
        byte[] @Nullable [] components = new byte[types.size()][];
        if (type instanceof UserType userType) {
            readMembers(parser, userType::requireFieldIndex, types, components);
        } else {
            checkToken(parser, JsonToken.START_ARRAY, "an array");
            for (int index = 0; index <= components.length; index++) {
                if ((parser.nextToken() == JsonToken.END_ARRAY) != (index == components.length)) {
                    throw CqlException.invalid("A " + type + " needs an array of " + types.size() + " components");
                }
                if (index < components.length) {
                    components[index] = readValue(parser, types.get(index));
                }
            }
        }
        var output = new ByteWriter();
        for (byte[] component : components) {
            Wire.writeBytes(output, component);
        }
        return output.toByteArray();
    }

    private byte[] readCollection(JsonParser parser, CollectionType type) throws IOException {
        boolean isMap = type.kind() == CollectionType.Kind.MAP;
        checkToken(parser, isMap ? JsonToken.START_OBJECT : JsonToken.START_ARRAY, isMap ? "an object" : "an array");
        memoryLimiter.accept(Integer.BYTES);
        var builder = new CollectionBuilder(type);
        while (!parser.nextToken().isStructEnd()) {
            byte[] item = readValue(parser, type.getItemType(builder.getItemCount()));
            if (item == null) {
                throw CqlException.invalid("null is not supported inside collections");
            }
            builder.addItem(item);
        }
        return builder.build();
    }

    /** Every scalar may be a string. A number keeps all its digits. */
    private static byte[] readScalar(JsonParser parser, NativeType type) throws IOException {
        String text = parser.getText();
        boolean isValid = switch (parser.currentToken()) {
            case VALUE_STRING, FIELD_NAME ->
                switch (type) {
                    case UUID, TIMEUUID -> UUID_PATTERN.matcher(text).matches();
                    case BLOB -> BLOB_PATTERN.matcher(text).matches();
                    case BOOLEAN -> BOOLEAN_PATTERN.matcher(text).matches();
                    case VARINT -> !text.isEmpty();
                    // An escape can denote half of a surrogate pair, which UTF-8 would store as a question mark.
                    default -> UTF_8.newEncoder().canEncode(text);
                };
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> Numbers.isNumeric(type) || type == NativeType.TIMESTAMP;
            case VALUE_TRUE, VALUE_FALSE -> type == NativeType.BOOLEAN;
            default -> false;
        };
        if (!isValid) {
            throw createMismatchError(parser, "a value of type " + type);
        }
        String emptyText = switch (type) {
            case DURATION -> "0s";
            case BOOLEAN -> "false";
            default -> "";
        };
        return Literal.ofType(type, text.isEmpty() ? emptyText : text).toValue(type);
    }

    private static void checkToken(JsonParser parser, JsonToken expected, String description) throws IOException {
        if (parser.currentToken() != expected) {
            throw createMismatchError(parser, description);
        }
    }

    private static CqlException createMismatchError(JsonParser parser, String description) throws IOException {
        return CqlException.invalid(
                "Expected " + description + " in JSON, but found " + CqlException.abbreviate(parser.getText()));
    }
}
