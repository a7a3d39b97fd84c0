package dev.tutti.cql.system;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.TableMetadata.ColumnDrop;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.cluster.metadata.TableOptions.TuningValue;
import dev.tutti.cluster.metadata.TypeMetadata.Field;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.SchemaCatalog;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.schema.TuningOption;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The rows of the system_schema tables. */
final class SchemaRows {
    private static final Pattern EMPTY_NAME = Pattern.compile("\\bempty\\b");
    private static final CollectionType TEXT_MAP = CollectionType.mapOf(NativeType.TEXT, NativeType.TEXT);
    private static final byte[] TABLE_FLAGS =
            CollectionType.setOf(NativeType.TEXT).join(List.of(Values.ofText("compound")));
    private static final byte[] COUNTER_TABLE_FLAGS =
            CollectionType.setOf(NativeType.TEXT).join(List.of(Values.ofText("compound"), Values.ofText("counter")));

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
            Map<String, byte[]> row = encodeTuningValues(options);
            row.putAll(Map.of(
                    "keyspace_name", Values.ofText(table.getKeyspaceName()),
                    "table_name", Values.ofText(table.getName()),
                    "id", Values.ofUuid(table.getMetadata().uuid()),
                    "flags", table.hasCounters() ? COUNTER_TABLE_FLAGS : TABLE_FLAGS,
                    "extensions", encodeMap(Map.of()),
                    "comment", Values.ofText(options.comment()),
                    "default_time_to_live", Values.ofInt(options.defaultTtlSeconds()),
                    "gc_grace_seconds", Values.ofInt(options.gcGraceSeconds())));
            return row;
        });
    }

    private static Map<String, byte[]> encodeTuningValues(TableOptions options) {
        var row = new HashMap<String, byte[]>();
        for (TuningOption option : TuningOption.values()) {
            TuningValue value = option.getValue(options);
            String constant = value.constant();
            if (constant != null) {
                row.put(option.getName(), encodeConstant(option.getKind(), constant));
            } else if (option.getKind() == TuningOption.Kind.MAP) {
                row.put(option.getName(), encodeMap(value.entries()));
            }
        }
        return row;
    }

    private static byte[] encodeConstant(TuningOption.Kind kind, String constant) {
        return switch (kind) {
            case BOOLEAN -> Values.ofBoolean(Boolean.parseBoolean(constant));
            case POSITIVE_INT, NON_NEGATIVE_INT -> Values.ofInt(Integer.parseInt(constant));
            case PROBABILITY -> Values.ofLong(Double.doubleToLongBits(Double.parseDouble(constant)));
            case TEXT, MAP -> Values.ofText(constant);
        };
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
                "kind", encodeKind(column.kind()),
                "position", Values.ofInt(column.position()),
                "type", Values.ofText(quoteEmptyType(column.type().toString())));
    }

    static Stream<Map<String, byte[]>> createDroppedColumnRows(SchemaCatalog catalog) {
        return streamTables(catalog)
                .flatMap(table ->
                        table.getMetadata().columnDrops().stream().map(drop -> createDroppedColumnRow(table, drop)));
    }

    private static Map<String, byte[]> createDroppedColumnRow(Table table, ColumnDrop drop) {
        var row = new HashMap<>(Map.of(
                "keyspace_name", Values.ofText(table.getKeyspaceName()),
                "table_name", Values.ofText(table.getName()),
                "column_name", Values.ofText(drop.name()),
                "dropped_time", Values.ofLong(TimeUnit.MICROSECONDS.toMillis(drop.getEarliestMicros()))));
        ColumnMetadata column = drop.column();
        if (column != null) {
            row.put("kind", encodeKind(column.kind()));
            row.put("type", Values.ofText(quoteEmptyType(column.type())));
        }
        return row;
    }

    private static byte[] encodeKind(ColumnKind kind) {
        return Values.ofText(kind.name().toLowerCase(Locale.ROOT));
    }

    static Stream<Map<String, byte[]>> createTypeRows(SchemaCatalog catalog) {
        return catalog.getKeyspaceNames().stream()
                .flatMap(name -> catalog.getTypes(name).createGraph().sortByDependency().stream()
                        .map(type -> Map.of(
                                "keyspace_name", Values.ofText(name),
                                "type_name", Values.ofText(type.name()),
                                "field_names", encodeList(type.fields().stream().map(Field::name)),
                                "field_types",
                                        encodeList(type.fields().stream()
                                                .map(Field::type)
                                                .map(SchemaRows::quoteEmptyType)))));
    }

    /** Drivers take the unquoted name empty for an internal type of Cassandra, and not for a user-defined type. */
    private static String quoteEmptyType(String type) {
        return EMPTY_NAME.matcher(type).replaceAll("\"empty\"");
    }

    private static byte[] encodeList(Stream<String> items) {
        return CollectionType.listOf(NativeType.TEXT)
                .join(items.map(Values::ofText).toList());
    }

    private static Stream<Table> streamTables(SchemaCatalog catalog) {
        return catalog.getKeyspaceNames().stream().flatMap(name -> catalog.getTables(name).stream());
    }

    static byte[] encodeMap(Map<String, String> map) {
        return TEXT_MAP.join(map.entrySet().stream()
                .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
                .map(Values::ofText)
                .toList());
    }
}
