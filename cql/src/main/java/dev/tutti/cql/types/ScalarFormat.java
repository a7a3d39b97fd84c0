package dev.tutti.cql.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.protocol.CqlException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;

/** The text of scalars in CAST and JSON. */
public final class ScalarFormat {
    private static final DateTimeFormatter TIMESTAMP_FORMAT = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSSX", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private ScalarFormat() {}

    /** Returns the text of a valid value, without quotes. */
    public static String formatValue(NativeType type, byte[] value) {
        if (value.length == 0 && type != NativeType.BLOB) {
            return "";
        }
        return switch (type) {
            case ASCII, TEXT -> new String(value, UTF_8);
            case BLOB -> "0x" + HexFormat.of().formatHex(value);
            case BOOLEAN -> Boolean.toString(value[0] != 0);
            case TINYINT, SMALLINT, INT, BIGINT, COUNTER, VARINT, FLOAT, DOUBLE, DECIMAL ->
                Numbers.decode(type, value).toString();
            case UUID, TIMEUUID -> new UUID(Bytes.getLong(value, 0), Bytes.getLong(value, Long.BYTES)).toString();
            case INET -> formatAddress(value);
            case TIMESTAMP -> TIMESTAMP_FORMAT.format(Instant.ofEpochMilli(Bytes.getLong(value, 0)));
            case DATE ->
                LocalDate.ofEpochDay(Bytes.getInt(value, 0) ^ Integer.MIN_VALUE).toString();
            case TIME -> formatTime(Duration.ofNanos(Bytes.getLong(value, 0)));
            case DURATION -> Durations.format(value);
        };
    }

    /** A bound time value is not checked, so it may lie outside a day. */
    private static String formatTime(Duration time) {
        return String.format(
                Locale.ROOT,
                "%02d:%02d:%02d.%09d",
                time.toHours(),
                time.toMinutesPart(),
                time.toSecondsPart(),
                time.toNanosPart());
    }

    private static String formatAddress(byte[] value) {
        try {
            return InetAddress.getByAddress(value).getHostAddress();
        } catch (UnknownHostException _) {
            throw CqlException.invalid("The value of " + value.length + " bytes is not a valid inet");
        }
    }
}
