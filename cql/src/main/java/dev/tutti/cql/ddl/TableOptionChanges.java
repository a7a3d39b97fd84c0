package dev.tutti.cql.ddl;

import dev.tutti.cluster.metadata.RestoreState;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.cluster.metadata.TableOptions.TuningValue;
import dev.tutti.cql.parser.CqlParser.PropertyContext;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.schema.TuningOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The WITH clause of CREATE or ALTER TABLE; an option is null if the clause lacks it.
 *
 * @param warnings names the storage-tuning options that have no effect
 */
record TableOptionChanges(
        @Nullable Integer gcGraceSeconds,
        @Nullable Integer defaultTtlSeconds,
        @Nullable String comment,
        @Nullable Boolean isInImportMode,
        Map<String, TuningValue> tuningValues,
        List<String> warnings) {
    private static final int MAX_COMMENT_LENGTH = 10_000;
    private static final int MAX_TUNING_VALUE_LENGTH = 2_000;

    /** As in Cassandra, a statement's extensions are not stored. */
    private static final List<String> TUNING_NAMES = Stream.concat(
                    Stream.of("extensions"), Stream.of(TuningOption.values()).map(TuningOption::getName))
            .toList();

    private static final List<String> KNOWN_NAMES = Stream.concat(
                    Stream.of("gc_grace_seconds", "default_time_to_live", "comment", "import_mode", "cdc", "id"),
                    TUNING_NAMES.stream())
            .toList();

    static TableOptionChanges parse(List<PropertyContext> clause) {
        var properties = new Properties(clause, KNOWN_NAMES);
        if (Boolean.TRUE.equals(properties.findBoolean("cdc"))) {
            throw CqlException.unsupported("change data capture (cdc = true)");
        }
        if (properties.findText("id") != null) {
            throw CqlException.unsupported("choosing a table's id");
        }
        String comment = properties.findText("comment");
        if (comment != null && comment.length() > MAX_COMMENT_LENGTH) {
            throw CqlException.limitExceeded("Comment length", comment.length(), MAX_COMMENT_LENGTH);
        }
        if (comment != null && RestoreState.parseComment(comment).isIncomplete()) {
            throw CqlException.invalid("comment = '" + comment + "' marks an incomplete restore, and only tutti restore"
                    + " may set it. Use another comment, and check gc_grace_seconds, which a restore raises");
        }
        List<String> ignored =
                properties.getNames().stream().filter(TUNING_NAMES::contains).toList();
        return new TableOptionChanges(
                findSeconds(properties, "gc_grace_seconds", Integer.MAX_VALUE),
                findSeconds(properties, "default_time_to_live", Table.MAX_TTL_SECONDS),
                // A statement from DESCRIBE may have the suffix, which applies only to that table.
                comment == null ? null : RestoreState.removeDeletions(comment),
                properties.findBoolean("import_mode"),
                parseTuningValues(properties),
                ignored.isEmpty() ? List.of() : List.of("Tutti ignores the storage-tuning options " + ignored));
    }

    private static Map<String, TuningValue> parseTuningValues(Properties properties) {
        var values = new TreeMap<String, TuningValue>();
        for (TuningOption option : TuningOption.values()) {
            if (properties.getNames().contains(option.getName())) {
                TuningValue value = parseTuningValue(properties, option.getName(), option.getKind());
                int length = Objects.toString(value.constant(), value.entries().toString())
                        .length();
                if (length > MAX_TUNING_VALUE_LENGTH) {
                    throw CqlException.limitExceeded("Length of " + option.getName(), length, MAX_TUNING_VALUE_LENGTH);
                }
                values.put(option.getName(), value);
            }
        }
        return values;
    }

    private static TuningValue parseTuningValue(Properties properties, String name, TuningOption.Kind kind) {
        return switch (kind) {
            case MAP -> new TuningValue(null, Objects.requireNonNull(properties.findMap(name)));
            case TEXT -> createConstant(properties.findText(name));
            case BOOLEAN -> createConstant(properties.findBoolean(name));
            case POSITIVE_INT -> createConstant(checkRange(name, properties.findInteger(name), 1, Integer.MAX_VALUE));
            case NON_NEGATIVE_INT ->
                createConstant(checkRange(name, properties.findInteger(name), 0, Integer.MAX_VALUE));
            case PROBABILITY -> createConstant(checkRange(name, properties.findDouble(name), 0.0, 1.0));
        };
    }

    private static TuningValue createConstant(@Nullable Object constant) {
        return new TuningValue(String.valueOf(constant), Map.of());
    }

    private static @Nullable Integer findSeconds(Properties properties, String name, int maxSeconds) {
        return checkRange(name, properties.findInteger(name), 0, maxSeconds);
    }

    private static <T extends Comparable<T>> @Nullable T checkRange(String name, @Nullable T value, T min, T max) {
        if (value != null && (value.compareTo(min) < 0 || value.compareTo(max) > 0)) {
            throw CqlException.configuration(name + " must be between " + min + " and " + max + ", not " + value);
        }
        return value;
    }

    TableOptions applyToDefaults() {
        TableOptions defaults = TableOptions.DEFAULT;
        return new TableOptions(
                Objects.requireNonNullElse(gcGraceSeconds, defaults.gcGraceSeconds()),
                Objects.requireNonNullElse(defaultTtlSeconds, defaults.defaultTtlSeconds()),
                Objects.requireNonNullElse(comment, defaults.comment()),
                Boolean.TRUE.equals(isInImportMode),
                tuningValues);
    }

    /** Returns the comment to store, which keeps the suffix of a restored table. */
    @Nullable
    String getStoredComment(@Nullable Table table) {
        return comment == null || table == null
                ? comment
                : table.getMetadata().getRestoreState().appendDeletions(comment);
    }

    /** A restore keeps its progress in the comment, needs its own grace period, and sets these options when it completes. */
    void checkNotRestoring(@Nullable Table table) {
        if (table != null
                && table.getMetadata().getRestoreState().isIncomplete()
                && (comment != null || gcGraceSeconds != null || isInImportMode != null)
                && !RestoreState.ABANDONED_COMMENT.equals(comment)) {
            throw CqlException.invalid("Table " + table + " is being restored, so its comment, gc_grace_seconds and"
                    + " import_mode cannot change. Complete the restore, or end it for good with comment = '"
                    + RestoreState.ABANDONED_COMMENT + "'");
        }
    }
}
