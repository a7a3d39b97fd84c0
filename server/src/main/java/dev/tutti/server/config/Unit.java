package dev.tutti.server.config;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The unit that the suffix of a setting's Java name declares, and the symbols that its values may carry. */
enum Unit {
    NANOS("Nanos", "", Multiple.DURATIONS, 1),
    MICROS("Micros", "", Multiple.DURATIONS, 1_000),
    MILLIS("Millis", "", Multiple.DURATIONS, 1_000_000),
    SECONDS("Seconds", "", Multiple.DURATIONS, 1_000_000_000),
    BYTES("Bytes", "Size", Multiple.SIZES, 1);

    private record Multiple(String symbol, long factor) {
        static final List<Multiple> DURATIONS = List.of(
                new Multiple("ns", 1),
                new Multiple("us", 1_000),
                new Multiple("ms", 1_000_000),
                new Multiple("s", 1_000_000_000),
                new Multiple("m", 60_000_000_000L),
                new Multiple("h", 3_600_000_000_000L),
                new Multiple("d", 86_400_000_000_000L));
        static final List<Multiple> SIZES = List.of(
                new Multiple("B", 1),
                new Multiple("KiB", 1L << 10),
                new Multiple("MiB", 1L << 20),
                new Multiple("GiB", 1L << 30),
                new Multiple("TiB", 1L << 40));
    }

    private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?) ?([A-Za-z]+)");

    private final String javaWord;
    private final String keyWord;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<Multiple> multiples;

    private final long baseFactor;

    Unit(String javaWord, String keyWord, List<Multiple> multiples, long baseFactor) {
        this.javaWord = javaWord;
        this.keyWord = keyWord;
        this.multiples = multiples;
        this.baseFactor = baseFactor;
    }

    static Optional<Unit> findInName(String javaName) {
        return Stream.of(values())
                .filter(unit -> javaName.contains(unit.javaWord))
                .findFirst();
    }

    /** Removes the unit from a name, since the value carries it: {@code maxPageBytes} becomes {@code maxPageSize}. */
    String removeFromName(String javaName) {
        return javaName.replace(javaWord, keyWord);
    }

    /** @throws IllegalArgumentException unless text is a number and a symbol that denote a whole count of this unit */
    long parse(String text) {
        Matcher matcher = QUANTITY.matcher(text);
        String symbol = matcher.matches() ? matcher.group(2) : "";
        Multiple multiple = multiples.stream()
                .filter(candidate -> candidate.symbol().equals(symbol))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("expected a non-negative number with one of the units "
                        + multiples.stream().map(Multiple::symbol).collect(Collectors.joining(", "))));
        try {
            return new BigDecimal(matcher.group(1))
                    .multiply(BigDecimal.valueOf(multiple.factor()))
                    .divide(BigDecimal.valueOf(baseFactor))
                    .longValueExact();
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException("expected a multiple of " + format(1) + " that fits 63 bits", e);
        }
    }

    /** Returns value with the largest symbol that keeps it whole. */
    String format(long value) {
        Multiple largest = multiples.reversed().stream()
                .filter(multiple -> multiple.factor() >= baseFactor)
                .filter(multiple -> multiple.factor() == baseFactor
                        || (value != 0 && value % (multiple.factor() / baseFactor) == 0))
                .findFirst()
                .orElseThrow();
        return value / (largest.factor() / baseFactor) + largest.symbol();
    }
}
