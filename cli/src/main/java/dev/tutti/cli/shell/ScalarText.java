package dev.tutti.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.type.codec.TypeCodec;
import com.datastax.oss.driver.api.core.type.codec.TypeCodecs;
import com.datastax.oss.protocol.internal.util.Bytes;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.types.Literal;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/** The unquoted text of scalars. Parsing refuses text that the JDK would pad, truncate or flush to zero. */
final class ScalarText {
    private static final DateTimeFormatter TIMESTAMP = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .optionalStart()
            .appendPattern("['T'][ ]")
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[ ][XXX][X]")
            .optionalEnd()
            .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
            .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);
    private static final Pattern UUID_TEXT = Pattern.compile("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern BLOB = Pattern.compile("0[xX]\\p{XDigit}*+");
    private static final Pattern BOOLEAN = Pattern.compile("(?i)true|false");
    private static final Pattern FLOATING_POINT =
            Pattern.compile("[+-]?(?:NaN|Infinity|(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?)");
    private static final Pattern ZERO = Pattern.compile("[+-]?[0.]++(?:[eE].+)?");
    private static final Pattern DURATION = Pattern.compile("\\D*+\\d.*");

    /** An IPv4 address has four parts, and an IPv6 address has no zone, which the value could not store. */
    private static final Pattern ADDRESS =
            Pattern.compile("\\d{1,3}(?:\\.\\d{1,3}){3}|\\[?\\p{XDigit}*+:[\\p{XDigit}:.]++]?");

    private static final int IPV4_LENGTH = 4;
    private static final int IPV6_LENGTH = 16;
    private static final byte[] IPV4_MAPPED_PREFIX = HexFormat.of().parseHex("00000000000000000000ffff");

    private ScalarText() {}

    /**
     * Returns empty if {@code value} has no such text, like a zero-length number or a time beyond midnight.
     *
     * @param isExact also return empty if the text would be parsed to other bytes, as for a NaN with a payload
     */
    static Optional<String> formatScalar(NativeType type, byte[] value, boolean isExact) {
        if (value.length == 0 && type != NativeType.BLOB && !ValueText.isText(type)) {
            return Optional.empty();
        }
        try {
            // The driver's text of a duration overflows at the least value of a field.
            boolean isVerified = isExact || type == NativeType.DURATION;
            return Optional.of(formatValidScalar(type, value))
                    .filter(text -> !isVerified || Arrays.equals(parseScalar(type, text), value));
        } catch (IllegalArgumentException | DateTimeException _) {
            return Optional.empty();
        }
    }

    private static String formatValidScalar(NativeType type, byte[] value) {
        var buffer = ByteBuffer.wrap(value);
        return switch (type) {
            case ASCII, TEXT -> new String(value, UTF_8);
            case BLOB -> "0x" + HexFormat.of().formatHex(value);
            case BOOLEAN -> Boolean.toString(value[0] != 0);
            case TINYINT, SMALLINT, INT, BIGINT, COUNTER, VARINT -> new BigInteger(value).toString();
            case DECIMAL -> decodeValue(TypeCodecs.DECIMAL, buffer).toString();
            case FLOAT -> Float.toString(buffer.getFloat());
            case DOUBLE -> Double.toString(buffer.getDouble());
            case UUID, TIMEUUID -> decodeValue(TypeCodecs.UUID, buffer).toString();
            case INET -> formatAddress(value);
            case TIMESTAMP -> Instant.ofEpochMilli(buffer.getLong()).toString();
            case DATE -> decodeValue(TypeCodecs.DATE, buffer).toString();
            case TIME -> DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.ofNanoOfDay(buffer.getLong()));
            case DURATION -> {
                String text = decodeValue(TypeCodecs.DURATION, buffer).toString();
                yield text.isEmpty() ? ValueText.ZERO_DURATION : text;
            }
        };
    }

    private static String formatAddress(byte[] value) {
        InetAddress address = decodeValue(TypeCodecs.INET, ByteBuffer.wrap(value));
        return (address.getAddress().length < value.length ? "::ffff:" : "") + address.getHostAddress();
    }

    /** @throws IllegalArgumentException if {@code text} is not a value of {@code type} */
    static byte[] parseScalar(NativeType type, String text) {
        try {
            return type.validate(encodeText(type, text));
        } catch (CqlException | DateTimeException | ArithmeticException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    private static byte[] encodeText(NativeType type, String text) {
        return switch (type) {
            case ASCII, TEXT -> Values.ofText(text);
            case BLOB -> new Literal(Literal.Kind.HEX, requireMatch(BLOB, text)).toValue(type);
            case BOOLEAN -> Values.ofBoolean(Boolean.parseBoolean(requireMatch(BOOLEAN, text)));
            case TINYINT -> encodeValue(TypeCodecs.TINYINT, Byte.valueOf(text));
            case SMALLINT -> encodeValue(TypeCodecs.SMALLINT, Short.valueOf(text));
            case INT -> Values.ofInt(Integer.parseInt(text));
            case BIGINT, COUNTER -> Values.ofLong(Long.parseLong(text));
            case VARINT -> new BigInteger(text).toByteArray();
            case DECIMAL -> encodeValue(TypeCodecs.DECIMAL, new BigDecimal(text));
            case FLOAT -> encodeValue(TypeCodecs.FLOAT, requireRange(Float.valueOf(text), text));
            case DOUBLE -> encodeValue(TypeCodecs.DOUBLE, requireRange(Double.valueOf(text), text));
            case UUID, TIMEUUID -> Values.ofUuid(UUID.fromString(requireMatch(UUID_TEXT, text)));
            case INET -> parseAddress(text);
            case TIMESTAMP -> Values.ofLong(parseTimestampMillis(text));
            // The driver would wrap a date beyond the range around.
            case DATE -> Values.ofInt(Math.toIntExact(LocalDate.parse(text).toEpochDay()) ^ Integer.MIN_VALUE);
            case TIME -> Values.ofLong(LocalTime.parse(text).toNanoOfDay());
            case DURATION -> new Literal(Literal.Kind.DURATION, requireMatch(DURATION, text)).toValue(type);
        };
    }

    private static byte[] parseAddress(String text) {
        byte[] address = InetAddress.ofLiteral(requireMatch(ADDRESS, text)).getAddress();
        boolean isMapped = address.length == IPV4_LENGTH && text.contains(":");
        return isMapped
                ? ByteBuffer.allocate(IPV6_LENGTH)
                        .put(IPV4_MAPPED_PREFIX)
                        .put(address)
                        .array()
                : address;
    }

    private static long parseTimestampMillis(String text) {
        Instant instant = OffsetDateTime.parse(text, TIMESTAMP).toInstant();
        if (!instant.equals(instant.truncatedTo(ChronoUnit.MILLIS))) {
            throw new IllegalArgumentException(text + " has a fraction of a millisecond");
        }
        return instant.toEpochMilli();
    }

    private static <T extends Number> T requireRange(T number, String text) {
        requireMatch(FLOATING_POINT, text);
        if (Double.isInfinite(number.doubleValue())
                ? !text.endsWith("Infinity")
                : number.doubleValue() == 0 && !ZERO.matcher(text).matches()) {
            throw new IllegalArgumentException(text + " is out of range");
        }
        return number;
    }

    private static String requireMatch(Pattern pattern, String text) {
        if (!pattern.matcher(text).matches()) {
            throw new IllegalArgumentException("the text does not match " + pattern);
        }
        return text;
    }

    private static <T> T decodeValue(TypeCodec<T> codec, ByteBuffer value) {
        return Objects.requireNonNull(codec.decode(value, ProtocolVersion.V4));
    }

    private static <T> byte[] encodeValue(TypeCodec<T> codec, T value) {
        return Bytes.getArray(codec.encode(value, ProtocolVersion.V4));
    }
}
