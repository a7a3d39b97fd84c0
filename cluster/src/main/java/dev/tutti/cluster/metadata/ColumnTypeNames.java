package dev.tutti.cluster.metadata;

import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Classifies the types of columns by their text, which has the form of {@code system_schema.columns}. */
public final class ColumnTypeNames {
    private static final Pattern SIMPLE_NAME = Pattern.compile("\"?(\\w+)\"?");
    private static final Set<String> NATIVE_NAMES = Set.of(
            "ascii",
            "bigint",
            "blob",
            "boolean",
            "counter",
            "date",
            "decimal",
            "double",
            "duration",
            "float",
            "inet",
            "int",
            "smallint",
            "text",
            "time",
            "timestamp",
            "timeuuid",
            "tinyint",
            "uuid",
            "varint");

    private ColumnTypeNames() {}

    /** Returns the name of the user-defined type that cqlType is, unless it is frozen or any other type. */
    public static Optional<String> findNonFrozenUserType(String cqlType) {
        Matcher name = SIMPLE_NAME.matcher(cqlType);
        return name.matches() && !NATIVE_NAMES.contains(cqlType) ? Optional.of(name.group(1)) : Optional.empty();
    }

    public static boolean isCounter(String cqlType) {
        return cqlType.equals("counter");
    }
}
