package dev.tutti.cql.types;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Duration values: months, days and nanoseconds of one sign, each a zigzag [vint]. */
final class Durations {
    private static final int MONTHS = 0;
    private static final int DAYS = 1;
    private static final int NANOS = 2;

    /** The units in descending order; each adds its multiplier to one of the three fields. */
    private enum Unit {
        Y(MONTHS, 12),
        MO(MONTHS, 1),
        W(DAYS, 7),
        D(DAYS, 1),
        H(NANOS, 3_600_000_000_000L),
        M(NANOS, 60_000_000_000L),
        S(NANOS, 1_000_000_000),
        MS(NANOS, 1_000_000),
        US(NANOS, 1_000),
        NS(NANOS, 1);

        private final int fieldIndex;
        private final long multiplier;

        Unit(int fieldIndex, long multiplier) {
            this.fieldIndex = fieldIndex;
            this.multiplier = multiplier;
        }
    }

    /** One way to write a duration: group i of pattern counts the unit at index i - 1. */
    private record Format(Pattern pattern, List<Unit> units) {
        Format(String pattern, Unit... units) {
            this(Pattern.compile(pattern.replace("#", "(\\d++)")), List.of(units));
        }
    }

    private static final Unit[] ISO_UNITS = {Unit.Y, Unit.MO, Unit.D, Unit.H, Unit.M, Unit.S};
    private static final List<Format> FORMATS = List.of(
            new Format(
                    "(?:#y)?(?:#mo)?(?:#w)?(?:#d)?(?:#h)?(?:#m)?(?:#s)?(?:#ms)?(?:#[u\u00B5]s)?(?:#ns)?",
                    Unit.values()),
            new Format("p(?:#y)?(?:#m)?(?:#d)?(?:t(?:#h)?(?:#m)?(?:#s)?)?", ISO_UNITS),
            new Format("p#-#-#t#:#:#", ISO_UNITS),
            new Format("p#w", Unit.W));

    private Durations() {}

    static byte[] parse(String text) {
        boolean isNegative = text.startsWith("-");
        String magnitude = text.substring(isNegative ? 1 : 0).toLowerCase(Locale.ROOT);
        for (Format format : FORMATS) {
            Matcher matcher = format.pattern().matcher(magnitude);
            if (matcher.matches()) {
                var output = new ByteWriter();
                for (long field : sumFields(matcher, format.units())) {
                    writeVint(output, isNegative ? -field : field);
                }
                return output.toByteArray();
            }
        }
        throw new IllegalArgumentException("units must be unique and in descending order");
    }

    private static long[] sumFields(Matcher matcher, List<Unit> units) {
        var fields = new long[NANOS + 1];
        for (int index = 0; index < units.size(); index++) {
            String count = matcher.group(index + 1);
            if (count != null) {
                Unit unit = units.get(index);
                fields[unit.fieldIndex] = Math.addExact(
                        fields[unit.fieldIndex], Math.multiplyExact(Long.parseLong(count), unit.multiplier));
            }
        }
        return fields;
    }

    /** Returns a valid value in the largest units other than weeks. As in Cassandra, zero is the empty string. */
    static String format(byte[] value) {
        var input = new ByteReader(value);
        long[] fields = {readVint(input), readVint(input), readVint(input)};
        var text = new StringBuilder(fields[MONTHS] < 0 || fields[DAYS] < 0 || fields[NANOS] < 0 ? "-" : "");
        for (Unit unit : Unit.values()) {
            long count = fields[unit.fieldIndex] / unit.multiplier;
            if (count != 0 && unit != Unit.W) {
                text.append(Math.abs(count)).append(unit.name().toLowerCase(Locale.ROOT));
                fields[unit.fieldIndex] %= unit.multiplier;
            }
        }
        return text.toString();
    }

    static boolean isValid(byte[] value) {
        var input = new ByteReader(value);
        try {
            long months = readVint(input);
            long days = readVint(input);
            long nanos = readVint(input);
            boolean hasOneSign = (months >= 0 && days >= 0 && nanos >= 0) || (months <= 0 && days <= 0 && nanos <= 0);
            return hasOneSign && months == (int) months && days == (int) days;
        } catch (MalformedDataException _) {
            return false;
        }
    }

    /** The count of leading one bits in the first byte is the count of further bytes. */
    private static void writeVint(ByteWriter output, long value) {
        long zigzag = (value << 1) ^ (value >> 63);
        int extraByteCount = Math.min(Long.BYTES, (63 - Long.numberOfLeadingZeros(zigzag | 1)) / 7);
        int firstBits = extraByteCount == Long.BYTES ? 0 : (int) (zigzag >>> (Byte.SIZE * extraByteCount));
        output.writeByte(~(0xFF >> extraByteCount) | firstBits);
        for (int index = extraByteCount - 1; index >= 0; index--) {
            output.writeByte((int) (zigzag >>> (Byte.SIZE * index)));
        }
    }

    private static long readVint(ByteReader input) {
        int firstByte = input.readUnsignedByte();
        int extraByteCount = Integer.numberOfLeadingZeros(~(firstByte << 24));
        long zigzag = firstByte & (0xFF >> extraByteCount);
        for (int index = 0; index < extraByteCount; index++) {
            zigzag = (zigzag << Byte.SIZE) | input.readUnsignedByte();
        }
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }
}
