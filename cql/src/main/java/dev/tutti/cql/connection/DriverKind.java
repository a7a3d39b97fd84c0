package dev.tutti.cql.connection;

import java.util.Locale;
import java.util.Map;

/** The drivers whose behaviour the server has to allow for. */
enum DriverKind {
    /** Version 4 or later. */
    JAVA,
    PYTHON,
    GOCQL,
    OTHER;

    static DriverKind fromStartupOptions(Map<String, String> options) {
        String name = options.getOrDefault("DRIVER_NAME", "").toLowerCase(Locale.ROOT);
        if (name.contains("java driver")) {
            return options.getOrDefault("DRIVER_VERSION", "").matches("[1-3]\\..*") ? OTHER : JAVA;
        }
        if (name.contains("python driver")) {
            return PYTHON;
        }
        return name.contains("gocql") ? GOCQL : OTHER;
    }
}
