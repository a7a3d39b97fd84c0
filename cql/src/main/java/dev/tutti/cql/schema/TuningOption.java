package dev.tutti.cql.schema;

import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.cluster.metadata.TableOptions.TuningValue;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Cassandra's storage-tuning options. They have no effect here, and are reported back as a statement has set them. */
public enum TuningOption {
    ADDITIONAL_WRITE_POLICY(Kind.TEXT, "99p"),
    ALLOW_AUTO_SNAPSHOT(Kind.BOOLEAN, null),
    BLOOM_FILTER_FP_CHANCE(Kind.PROBABILITY, "0.01"),
    CACHING(Map.of("keys", "ALL", "rows_per_partition", "NONE")),
    COMPACTION(Map.of("class", "org.apache.cassandra.db.compaction.SizeTieredCompactionStrategy")),
    COMPRESSION(Map.of("class", "org.apache.cassandra.io.compress.LZ4Compressor")),
    CRC_CHECK_CHANCE(Kind.PROBABILITY, "1.0"),
    DCLOCAL_READ_REPAIR_CHANCE(Kind.PROBABILITY, "0.0"),
    INCREMENTAL_BACKUPS(Kind.BOOLEAN, null),
    MAX_INDEX_INTERVAL(Kind.POSITIVE_INT, "2048"),
    MEMTABLE(Kind.TEXT, null),
    MEMTABLE_FLUSH_PERIOD_IN_MS(Kind.NON_NEGATIVE_INT, "0"),
    MIN_INDEX_INTERVAL(Kind.POSITIVE_INT, "128"),
    READ_REPAIR(Kind.TEXT, "BLOCKING"),
    READ_REPAIR_CHANCE(Kind.PROBABILITY, "0.0"),
    SPECULATIVE_RETRY(Kind.TEXT, "99p");

    public enum Kind {
        TEXT,
        BOOLEAN,
        POSITIVE_INT,
        NON_NEGATIVE_INT,
        PROBABILITY,
        MAP
    }

    private final Kind kind;
    private final @Nullable String defaultConstant;

    @SuppressWarnings("ImmutableEnumChecker")
    private final Map<String, String> defaultEntries;

    TuningOption(Kind kind, @Nullable String defaultConstant) {
        this.kind = kind;
        this.defaultConstant = defaultConstant;
        defaultEntries = Map.of();
    }

    TuningOption(Map<String, String> defaultEntries) {
        kind = Kind.MAP;
        defaultConstant = null;
        this.defaultEntries = defaultEntries;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public Kind getKind() {
        return kind;
    }

    /** Returns the value in options, or else Cassandra's default, because some drivers fail on null. */
    public TuningValue getValue(TableOptions options) {
        return options.tuningValues().getOrDefault(getName(), new TuningValue(defaultConstant, defaultEntries));
    }
}
