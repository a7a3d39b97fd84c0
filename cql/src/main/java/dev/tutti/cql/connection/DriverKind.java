package dev.tutti.cql.connection;

import java.util.Locale;
import java.util.Map;

/** The drivers whose behaviour the server has to allow for. */
enum DriverKind {
    /** The Java driver from version 4.15, which reads all nodes when an unknown one is UP. */
    JAVA,
    /** The Java driver from 4.0 to 4.14, which reads all nodes only on a new control connection. */
    EARLY_JAVA_4,
    /** The Java driver before version 4. */
    LEGACY_JAVA,
    PYTHON,
    NODE_JS,
    /** Any other client, with or without a name; gocql 1.3 sends none. */
    OTHER;

    static DriverKind fromStartupOptions(Map<String, String> options) {
        String name = options.getOrDefault("DRIVER_NAME", "").toLowerCase(Locale.ROOT);
        if (name.contains("java driver")) {
            String version = options.getOrDefault("DRIVER_VERSION", "");
            if (version.matches("[1-3]\\..*")) {
                return LEGACY_JAVA;
            }
            return version.matches("4\\.(\\d|1[0-4])\\..*") ? EARLY_JAVA_4 : JAVA;
        }
        if (name.contains("node.js driver")) {
            return NODE_JS;
        }
        return name.contains("python driver") ? PYTHON : OTHER;
    }

    boolean isJava() {
        return this == JAVA || this == EARLY_JAVA_4 || this == LEGACY_JAVA;
    }

    boolean isJava4() {
        return this == JAVA || this == EARLY_JAVA_4;
    }

    /** Returns whether the driver needs its control connection 1 s after a schema event or a schema change result. */
    boolean defersSchemaRefresh() {
        return isJava4();
    }

    /** Returns whether the driver is known to decode a result with its columns even if it asked to omit them. */
    boolean prefersResultColumns() {
        return this != OTHER;
    }

    /** Returns whether a user-defined value is encoded by its own fields, and not by those of the prepared variable. */
    boolean encodesAllFields() {
        return isJava4();
    }

    /** Returns whether the driver answers Unprepared with a PREPARE and the same id, whatever id that yields. */
    boolean retriesWithOldId(boolean isInBatch) {
        return this == NODE_JS || this == LEGACY_JAVA || (this == PYTHON && isInBatch);
    }

    /** Returns whether the driver is known to name the values of each page by that page's columns. */
    boolean readsColumnsOfEachPage() {
        return this == JAVA || this == EARLY_JAVA_4 || this == NODE_JS;
    }
}
