package dev.tutti.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The options of a table.
 *
 * @param isInImportMode whether the grace period is endless for now, so that nothing is purged and old timestamps are
 *     accepted. Off, because deleted and expired data then stays on disk; turn it on while old data is imported. See
 *     journal/design/imports.md
 * @param tuningValues Cassandra's storage-tuning options that statements have set, by name; they are only reported back
 */
public record TableOptions(
        int gcGraceSeconds,
        int defaultTtlSeconds,
        String comment,
        boolean isInImportMode,

        @JsonProperty(required = false) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        Map<String, TuningValue> tuningValues) {
    public static final TableOptions DEFAULT = new TableOptions(864_000, 0, "");

    /** @param entries those of a map; empty if the value is a constant */
    public record TuningValue(@Nullable String constant, Map<String, String> entries) {
        public TuningValue {
            entries = copySorted(entries);
        }
    }

    public TableOptions {
        tuningValues = copySorted(tuningValues);
    }

    public TableOptions(int gcGraceSeconds, int defaultTtlSeconds, String comment, boolean isInImportMode) {
        this(gcGraceSeconds, defaultTtlSeconds, comment, isInImportMode, Map.of());
    }

    public TableOptions(int gcGraceSeconds, int defaultTtlSeconds, String comment) {
        this(gcGraceSeconds, defaultTtlSeconds, comment, false);
    }

    public TableOptions withTuningValues(Map<String, TuningValue> values) {
        return new TableOptions(gcGraceSeconds, defaultTtlSeconds, comment, isInImportMode, values);
    }

    /** The order makes the encoding equal on all nodes. An empty map is not encoded, and so is decoded as null. */
    private static <V> Map<String, V> copySorted(@Nullable Map<String, V> map) {
        return Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(map, Map.<String, V>of())));
    }
}
