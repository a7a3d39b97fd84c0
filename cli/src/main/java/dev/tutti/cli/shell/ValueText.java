package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.protocol.internal.util.Bytes;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts stored values to and from text: ISO 8601 for times, unquoted for other scalars, CQL literals for the rest. A
 * scalar that has no such text is written as CQL's conversion of its bytes, such as {@code blobAsInt(0x)}.
 */
final class ValueText {
    static final String ZERO_DURATION = "0s";
    static final Pattern BLOB_CONVERSION = Pattern.compile("(?i)\\s*+(blobAs(\\w++)\\(0x(\\p{XDigit}*+)\\))");

    private ValueText() {}

    static boolean isText(CqlType type) {
        return type == NativeType.TEXT || type == NativeType.ASCII;
    }

    static @Nullable String formatCell(Row row, int index, CqlType type, boolean isExact) {
        ByteBuffer value = row.getBytesUnsafe(index);
        return value == null ? null : formatValue(type, Bytes.getArray(value), isExact);
    }

    /** @param isExact true if parsing the text has to return the same bytes, and not only an equal value */
    static String formatValue(CqlType type, byte[] value, boolean isExact) {
        return type instanceof NativeType scalarType
                ? ScalarText.formatScalar(scalarType, value, isExact)
                        .orElseGet(() -> formatBlobConversion(scalarType, value))
                : CompositeText.formatLiteral(type, value, isExact);
    }

    static String formatBlobConversion(NativeType type, byte[] value) {
        return "blobAs" + type.name().charAt(0) + type.name().substring(1).toLowerCase(Locale.ROOT) + "(0x"
                + HexFormat.of().formatHex(value) + ")";
    }

    /**
     * Returns null if {@code type} is not a text type and {@code text} is blank or {@code NULL}, except for the empty
     * text that stands for a zero duration in {@code dialect}.
     *
     * @throws IllegalArgumentException with the expected form, if {@code text} is not a value of {@code type}
     */
    static byte @Nullable [] parseValue(CqlType type, String text, CsvDialect dialect) {
        String literal = isText(type) ? text : text.strip();
        if (type == NativeType.DURATION && text.isEmpty() && dialect.hasEmptyZeroDuration()) {
            literal = ZERO_DURATION;
        } else if (type == NativeType.BOOLEAN && dialect.hasNumericBooleans() && literal.matches("[01]")) {
            literal = Boolean.toString(literal.equals("1"));
        } else if (!isText(type) && (literal.isEmpty() || literal.equalsIgnoreCase("null"))) {
            return null;
        }
        try {
            return parseLiteral(type, literal, dialect);
        } catch (IllegalArgumentException | CqlException e) {
            throw new IllegalArgumentException(
                    "'" + CqlException.abbreviate(text) + "' is not a valid " + describeType(type), e);
        }
    }

    private static byte[] parseLiteral(CqlType type, String literal, CsvDialect dialect) {
        if (!(type instanceof NativeType scalarType)) {
            return CompositeText.parseLiteral(type, literal, dialect);
        }
        Matcher conversion = BLOB_CONVERSION.matcher(literal);
        return !isText(type) && conversion.matches() && conversion.group(2).equalsIgnoreCase(type.toString())
                ? type.validate(HexFormat.of().parseHex(conversion.group(3)))
                : ScalarText.parseScalar(scalarType, literal);
    }

    private static String describeType(CqlType type) {
        return type
                + switch (type.toString()) {
                    case "timestamp" -> "; write it like 2024-12-31T23:59:59Z, in whole milliseconds";
                    case "date" -> "; write it like 2024-12-31";
                    case "time" -> "; write it like 23:59:59";
                    case "duration" -> "; write it like 1h30m";
                    case "boolean" -> "; write true or false";
                    case "ascii" -> "; it has a character outside US-ASCII";
                    case "uuid" -> "; write it like 123e4567-e89b-42d3-a456-426614174000";
                    case "timeuuid" -> "; write a UUID of version 1, like 123e4567-e89b-12d3-a456-426614174000";
                    case "inet" -> "; write it like 192.0.2.1 or 2001:db8::1";
                    case "float", "double", "decimal" -> "; write it like -1234.5, within its range";
                    case "tinyint", "smallint", "int", "bigint", "varint" -> "; write it like -1234, within its range";
                    case "blob" -> "; write it like 0xcafe, or add WITH DIALECT = 'dsbulk' if it is Base64";
                    default -> "; write it as a CQL literal";
                };
    }
}
