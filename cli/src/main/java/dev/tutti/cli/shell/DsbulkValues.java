package dev.tutti.cli.shell;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.TupleType;
import dev.tutti.cql.types.UserType;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the values that DSBulk writes differently from CQL: blobs, collections, tuples and user-defined types. */
final class DsbulkValues {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();
    private static final int BASE64_GROUP_LENGTH = 4;

    private final CsvDialect dialect;

    DsbulkValues(CsvDialect dialect) {
        this.dialect = dialect;
    }

    /** @throws IllegalArgumentException if {@code text} is not a value of {@code type} */
    byte @Nullable [] parseValue(CqlType type, String text) {
        if (type == NativeType.BLOB && (text.isEmpty() || dialect == CsvDialect.DSBULK_BASE64)) {
            return parseBase64(text);
        } else if (type instanceof NativeType || text.isBlank()) {
            return ValueText.parseValue(type, text, dialect);
        }
        try (JsonParser parser = JSON.createParser(text)) {
            parser.nextToken();
            byte[] value = parseJson(type, parser);
            checkToken(parser.nextToken(), null);
            return value;
        } catch (IOException | CqlException e) {
            throw new IllegalArgumentException(
                    "'" + CqlException.abbreviate(text) + "' is not the JSON of a " + type, e);
        }
    }

    /** DSBulk pads Base64. Without that check, every hexadecimal blob would be valid Base64 too. */
    private static byte[] parseBase64(String text) {
        if (text.length() % BASE64_GROUP_LENGTH != 0) {
            throw new IllegalArgumentException("'" + CqlException.abbreviate(text) + "' is not padded Base64");
        }
        return Base64.getDecoder().decode(text);
    }

    private byte @Nullable [] parseJson(CqlType type, JsonParser parser) throws IOException {
        if (parser.currentToken() == JsonToken.VALUE_NULL) {
            return null;
        }
        return switch (type) {
            case CollectionType collection -> parseCollection(collection, parser);
            case TupleType tuple -> parseTuple(tuple, parser);
            case UserType userType -> parseFields(userType, parser);
            case NativeType _ -> {
                if (parser.currentToken() == null || !parser.currentToken().isScalarValue()) {
                    throw new IOException("expected a scalar, but found " + parser.currentToken());
                }
                yield parseValue(type, getText(parser));
            }
        };
    }

    private byte[] parseCollection(CollectionType type, JsonParser parser) throws IOException {
        boolean isMap = type.kind() == CollectionType.Kind.MAP;
        checkToken(parser.currentToken(), isMap ? JsonToken.START_OBJECT : JsonToken.START_ARRAY);
        var items = new ArrayList<byte[]>();
        while (parser.nextToken() != (isMap ? JsonToken.END_OBJECT : JsonToken.END_ARRAY)) {
            CqlType itemType = type.getItemType(items.size());
            byte[] item = parser.currentToken() == JsonToken.FIELD_NAME
                    ? parseValue(itemType, getText(parser))
                    : parseJson(itemType, parser);
            if (item == null) {
                throw new IOException("a collection cannot hold null");
            }
            items.add(item);
        }
        return type.join(items);
    }

    private byte[] parseTuple(TupleType type, JsonParser parser) throws IOException {
        checkToken(parser.currentToken(), JsonToken.START_ARRAY);
        var components = new ArrayList<byte @Nullable []>();
        for (CqlType componentType : type.componentTypes()) {
            parser.nextToken();
            components.add(parseJson(componentType, parser));
        }
        checkToken(parser.nextToken(), JsonToken.END_ARRAY);
        return ColumnTypes.joinComponents(components);
    }

    private byte[] parseFields(UserType type, JsonParser parser) throws IOException {
        checkToken(parser.currentToken(), JsonToken.START_OBJECT);
        List<String> names = ColumnTypes.getFieldNames(type);
        var fields = new ArrayList<byte @Nullable []>(Collections.nCopies(names.size(), null));
        while (parser.nextToken() != JsonToken.END_OBJECT) {
            int index = names.indexOf(parser.currentName());
            if (index < 0) {
                throw new IOException("unknown field " + parser.currentName());
            }
            parser.nextToken();
            fields.set(index, parseJson(type.getTuple().componentTypes().get(index), parser));
        }
        return ColumnTypes.joinComponents(fields);
    }

    /** A JSON escape can denote half of a surrogate pair, which UTF-8 would store as a question mark. */
    private static String getText(JsonParser parser) throws IOException {
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(parser.getText())) {
            throw new IOException("a string has an unpaired surrogate");
        }
        return parser.getText();
    }

    private static void checkToken(@Nullable JsonToken actual, @Nullable JsonToken expected) throws IOException {
        if (actual != expected) {
            throw new IOException("expected " + expected + ", but found " + actual);
        }
    }
}
