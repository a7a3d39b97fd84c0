package dev.tutti.cql.system;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.TableMetadata.ColumnDrop;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.cluster.metadata.TypeMetadata.Field;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.SchemaCatalog;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rows of the system_schema tables. */
final class SchemaRows {
    private static final CollectionType TEXT_MAP = CollectionType.mapOf(NativeType.TEXT, NativeType.TEXT);
    private static final byte[] TABLE_FLAGS =
            CollectionType.setOf(NativeType.TEXT).join(List.of(Values.ofText("compound")));
    private static final byte[] COUNTER_TABLE_FLAGS =
            CollectionType.setOf(NativeType.TEXT).join(List.of(Values.ofText("compound"), Values.ofText("counter")));

    /** Cassandra's defaults for the options that have no effect here. Some drivers fail on null values. */
    private static final Map<String, byte[]> TUNING_OPTIONS = Map.ofEntries(
            Map.entry("additional_write_policy", Values.ofText("99p")),
            Map.entry("bloom_filter_fp_chance", encodeDouble(0.01)),
            Map.entry("caching", encodeMap(Map.of("keys", "ALL", "rows_per_partition", "NONE"))),
            Map.entry(
                    "compaction",
                    encodeMap(Map.of("class", "org.apache.cassandra.db.compaction.SizeTieredCompactionStrategy"))),
            Map.entry("compression", encodeMap(Map.of("class", "org.apache.cassandra.io.compress.LZ4Compressor"))),
            Map.entry("crc_check_chance", encodeDouble(1)),
            Map.entry("dclocal_read_repair_chance", encodeDouble(0)),
            Map.entry("extensions", encodeMap(Map.of())),
            Map.entry("max_index_interval", Values.ofInt(2048)),
            Map.entry("memtable_flush_period_in_ms", Values.ofInt(0)),
            Map.entry("min_index_interval", Values.ofInt(128)),
            Map.entry("read_repair", Values.ofText("BLOCKING")),
            Map.entry("read_repair_chance", encodeDouble(0)),
            Map.entry("speculative_retry", Values.ofText("99p")));

    private SchemaRows() {}

    static Stream<Map<String, byte[]>> createKeyspaceRows(SchemaCatalog catalog) {
        return catalog.getKeyspaceNames().stream()
                .map(name -> Map.of(
                        "keyspace_name", Values.ofText(name),
                        "durable_writes", Values.ofBoolean(true),
                        "replication", encodeMap(catalog.getReplication(name))));
    }

    static Stream<Map<String, byte[]>> createTableRows(SchemaCatalog catalog) {
        return streamTables(catalog).map(table -> {
            TableOptions options = table.getMetadata().options();
            var row = new HashMap<>(TUNING_OPTIONS);
            row.putAll(Map.of(
                    "keyspace_name", Values.ofText(table.getKeyspaceName()),
                    "table_name", Values.ofText(table.getName()),
                    "id", Values.ofUuid(table.getMetadata().uuid()),
                    "flags", table.hasCounters() ? COUNTER_TABLE_FLAGS : TABLE_FLAGS,
                    "comment", Values.ofText(options.comment()),
                    "default_time_to_live", Values.ofInt(options.defaultTtlSeconds()),
                    "gc_grace_seconds", Values.ofInt(options.gcGraceSeconds())));
            return row;
        });
    }

    static Stream<Map<String, byte[]>> createColumnRows(SchemaCatalog catalog) {
        return streamTables(catalog)
                .flatMap(table -> table.getColumns().stream().map(column -> createColumnRow(table, column)));
    }

    private static Map<String, byte[]> createColumnRow(Table table, Column column) {
        String order = column.isDescending() ? "desc" : "asc";
        return Map.of(
                "keyspace_name", Values.ofText(table.getKeyspaceName()),
                "table_name", Values.ofText(table.getName()),
                "column_name", Values.ofText(column.name()),
                "column_name_bytes", Values.ofText(column.name()),
                "clustering_order", Values.ofText(column.kind() == ColumnKind.CLUSTERING ? order : "none"),
                "kind", Values.ofText(column.kind().name().toLowerCase(Locale.ROOT)),
                "position", Values.ofInt(column.position()),
                "type", Values.ofText(column.type().toString()));
    }

    /** The metadata does not keep the kind and the type of a dropped column, so they are null. */
    static Stream<Map<String, byte[]>> createDroppedColumnRows(SchemaCatalog catalog) {
        return streamTables(catalog)
                .flatMap(table -> table.getMetadata().columnDrops().stream()
                        .collect(Collectors.toMap(ColumnDrop::name, ColumnDrop::getEarliestMicros, Math::max))
                        .entrySet()
                        .stream()
                        .map(drop -> Map.of(
                                "keyspace_name", Values.ofText(table.getKeyspaceName()),
                                "table_name", Values.ofText(table.getName()),
                                "column_name", Values.ofText(drop.getKey()),
                                "dropped_time", Values.ofLong(TimeUnit.MICROSECONDS.toMillis(drop.getValue())))));
    }

    static Stream<Map<String, byte[]>> createTypeRows(SchemaCatalog catalog) {
        return catalog.getKeyspaceNames().stream()
                .flatMap(name -> catalog.getTypes(name).createGraph().sortByDependency().stream()
                        .map(type -> Map.of(
                                "keyspace_name", Values.ofText(name),
                                "type_name", Values.ofText(type.name()),
                                "field_names", encodeList(type.fields().stream().map(Field::name)),
                                "field_types", encodeList(type.fields().stream().map(Field::type)))));
    }

    private static byte[] encodeList(Stream<String> items) {
        return CollectionType.listOf(NativeType.TEXT)
                .join(items.map(Values::ofText).toList());
    }

    private static Stream<Table> streamTables(SchemaCatalog catalog) {
        return catalog.getKeyspaceNames().stream().flatMap(name -> catalog.getTables(name).stream());
    }

    private static byte[] encodeDouble(double value) {
        return Values.ofLong(Double.doubleToLongBits(value));
    }

    private static byte[] encodeMap(Map<String, String> map) {
        return TEXT_MAP.join(map.entrySet().stream()
                .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
                .map(Values::ofText)
                .toList());
    }
}
