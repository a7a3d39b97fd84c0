package dev.tutti.cli.support;

import java.util.List;
import java.util.Locale;

/** Formats measurements with a unit that suits their size. */
public final class Quantities {
    private static final List<String> BYTE_UNITS = List.of("KiB", "MiB", "GiB", "TiB", "PiB");

    private Quantities() {}

    public static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    /** Appends a noun with a regular plural: {@code 1 row}, {@code 1,024 rows}. */
    public static String formatCount(long count, String noun) {
        return formatCount(count) + " " + noun + (count == 1 ? "" : "s");
    }

    public static String formatPercent(double fraction) {
        return formatDecimal(fraction * 100) + "%";
    }

    public static String formatBytes(long bytes) {
        if (bytes < 1024) {
            return bytes + " B";
        }
        int exponent = Math.min((Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes)) / 10, BYTE_UNITS.size());
        return formatDecimal(bytes / Math.pow(1024, exponent)) + " " + BYTE_UNITS.get(exponent - 1);
    }

    public static String formatMicros(long micros) {
        return micros < 1_000_000 ? formatDecimal(micros / 1e3) + " ms" : formatSeconds(micros / 1e6);
    }

    public static String formatSeconds(double seconds) {
        if (seconds < 120) {
            return formatDecimal(seconds) + " s";
        }
        return seconds < 7200 ? formatDecimal(seconds / 60) + " min" : formatDecimal(seconds / 3600) + " h";
    }

    private static String formatDecimal(double value) {
        return String.format(Locale.ROOT, "%.1f", value);
    }
}
