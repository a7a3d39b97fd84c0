package dev.tutti.server.config;

/** Range checks for the constructors of settings records. */
final class Checks {
    private static final int MAX_PORT = 65_535;

    private Checks() {}

    static void requirePort(String key, int port) {
        requireRange(key, port, 1, MAX_PORT);
    }

    static void requirePositive(String key, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException(key + " must be positive: " + value);
        }
    }

    static void requireRange(String key, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(key + " must be from " + minimum + " to " + maximum + ": " + value);
        }
    }
}
