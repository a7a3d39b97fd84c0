package dev.tutti.cql.types;

import dev.tutti.cql.protocol.CqlException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the constants of timestamp, date and time. Methods throw the JDK's exceptions for invalid text. */
public final class Temporals {
    private static final String DATE = "(?<year>[+-]?\\d{4,9})-(?<month>\\d{1,2})-(?<day>\\d{1,2})";
    private static final String TIME =
            "(?<hour>\\d{1,2}):(?<minute>\\d{1,2})(?::(?<second>\\d{1,2})(?:\\.(?<fraction>\\d{1,9}))?)?";
    private static final Pattern INTEGER_PATTERN = Pattern.compile("-?\\d++");
    private static final Pattern DATE_PATTERN =
            Pattern.compile("(?<year>[+-]?\\d{4,9})-(?<month>\\d\\d)-(?<day>\\d\\d)");
    private static final Pattern TIME_PATTERN = Pattern.compile(TIME);
    private static final Pattern TIMESTAMP_PATTERN =
            Pattern.compile(DATE + "(?:[ T]" + TIME + ")? ?(?<zone>[A-Za-z+-].{0,40})?");
    private static final Pattern OFFSET_PATTERN = Pattern.compile("Z|(?:UTC?|GMT)?(?:[+-].+)?");
    private static final int NANOSECOND_DIGIT_COUNT = 9;

    private Temporals() {}

    /** Parses milliseconds since 1970, or a date with an optional time and zone. The default zone is UTC. */
    static long parseTimestampMillis(String text) {
        if (INTEGER_PATTERN.matcher(text).matches()) {
            return Long.parseLong(text);
        }
        Matcher fields = match(TIMESTAMP_PATTERN, text, "yyyy-mm-dd[ hh:mm[:ss[.fff]]][zone]");
        String zone = fields.group("zone");
        return LocalDateTime.of(toDate(fields), toTime(fields))
                .atZone(zone == null ? ZoneOffset.UTC : parseZone(zone))
                .toInstant()
                .toEpochMilli();
    }

    /** Refuses abbreviations: IST and BST each denote several zones, and EST may or may not follow summer time. */
    private static ZoneId parseZone(String zone) {
        if (!zone.contains("/") && !OFFSET_PATTERN.matcher(zone).matches()) {
            throw new IllegalArgumentException("the time zone abbreviation " + zone
                    + " is ambiguous; use an offset such as -0500 or a region such as America/New_York");
        }
        return ZoneId.of(zone);
    }

    /** Returns a date value: unsigned days, with 1970-01-01 at 2^31. */
    static int parseDate(String text) {
        if (INTEGER_PATTERN.matcher(text).matches()) {
            return Integer.parseUnsignedInt(text);
        }
        return Math.toIntExact(toDate(match(DATE_PATTERN, text, "yyyy-mm-dd")).toEpochDay()) ^ Integer.MIN_VALUE;
    }

    /** Returns the start of a date value's day, in milliseconds since 1970. */
    public static long convertDateToMillis(int date) {
        return TimeUnit.DAYS.toMillis(date ^ Integer.MIN_VALUE);
    }

    /** Returns the date value of the UTC day that holds an instant in milliseconds since 1970. */
    public static int convertMillisToDate(long millis) {
        long days = Math.floorDiv(millis, TimeUnit.DAYS.toMillis(1));
        if (days != (int) days) {
            throw CqlException.invalid("Timestamp " + millis + " is outside the range of a date");
        }
        return (int) days ^ Integer.MIN_VALUE;
    }

    /** Returns the UTC time of day, in nanoseconds, of an instant in milliseconds since 1970. */
    public static long convertMillisToTime(long millis) {
        return TimeUnit.MILLISECONDS.toNanos(Math.floorMod(millis, TimeUnit.DAYS.toMillis(1)));
    }

    static long parseTimeNanos(String text) {
        if (INTEGER_PATTERN.matcher(text).matches()) {
            return LocalTime.ofNanoOfDay(Long.parseLong(text)).toNanoOfDay();
        }
        Matcher fields = match(TIME_PATTERN, text.trim(), "hh:mm:ss[.fffffffff]");
        if (fields.group("second") == null) {
            throw new IllegalArgumentException("the seconds are missing");
        }
        return toTime(fields).toNanoOfDay();
    }

    private static Matcher match(Pattern pattern, String text, String format) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected an integer or " + format);
        }
        return matcher;
    }

    private static LocalDate toDate(Matcher fields) {
        return LocalDate.of(toInt(fields.group("year")), toInt(fields.group("month")), toInt(fields.group("day")));
    }

    private static LocalTime toTime(Matcher fields) {
        String fraction = fields.group("fraction");
        return LocalTime.of(
                toInt(fields.group("hour")),
                toInt(fields.group("minute")),
                toInt(fields.group("second")),
                fraction == null ? 0 : toInt(fraction + "0".repeat(NANOSECOND_DIGIT_COUNT - fraction.length())));
    }

    private static int toInt(@Nullable String digits) {
        return digits == null ? 0 : Integer.parseInt(digits);
    }
}
