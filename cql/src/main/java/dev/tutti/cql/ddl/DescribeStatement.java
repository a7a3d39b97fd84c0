package dev.tutti.cql.ddl;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.cluster.metadata.TableOptions.TuningValue;
import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.cql.execution.ColumnSpec;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlLexer;
import dev.tutti.cql.parser.CqlParser.DescribeContext;
import dev.tutti.cql.parser.CqlParser.TableNameContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.SchemaCatalog;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.schema.TuningOption;
import dev.tutti.cql.schema.TypeScope;
import dev.tutti.cql.term.Compilation;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.UserType;
import dev.tutti.cql.types.Values;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compiles DESCRIBE into the rows that cqlsh prints. */
public final class DescribeStatement {
    private static final List<String> NAME_COLUMNS = List.of("keyspace_name", "type", "name");
    private static final List<String> DEFINITION_COLUMNS = List.of("keyspace_name", "type", "name", "create_statement");

    private final Compilation compilation;
    private final SchemaCatalog catalog;
    private final DescribeContext statement;

    public DescribeStatement(Compilation compilation, DescribeContext statement) {
        this.compilation = compilation;
        this.statement = statement;
        catalog = compilation.getCatalog();
    }

    public Plan compile() {
        if (statement.subject == null) {
            return createPlan(DEFINITION_COLUMNS, describeNamedObject(statement.tableName()));
        }
        return switch (statement.subject.getType()) {
            case CqlLexer.CLUSTER ->
                createPlan(
                        List.of("cluster", "partitioner", "snitch"),
                        Stream.of(List.of(catalog.getClusterName(), "Murmur3Partitioner", "RackAwarePlacement")));
            case CqlLexer.KEYSPACES ->
                createPlan(
                        NAME_COLUMNS,
                        catalog.getKeyspaceNames().stream()
                                .map(Syntax::formatName)
                                .map(name -> List.of(name, "keyspace", name)));
            case CqlLexer.TABLES -> createPlan(NAME_COLUMNS, listTables());
            case CqlLexer.TYPES -> createPlan(NAME_COLUMNS, listTypes());
            case CqlLexer.TYPE -> createPlan(DEFINITION_COLUMNS, Stream.of(describeNamedType(statement.tableName())));
            case CqlLexer.FUNCTIONS, CqlLexer.AGGREGATES -> createPlan(NAME_COLUMNS, Stream.of());
            case CqlLexer.SCHEMA ->
                createPlan(
                        DEFINITION_COLUMNS,
                        catalog.getKeyspaceNames().stream()
                                .filter(name -> statement.FULL() != null || !catalog.isSystemKeyspace(name))
                                .flatMap(this::describeKeyspace));
            case CqlLexer.KEYSPACE ->
                createPlan(
                        DEFINITION_COLUMNS, describeKeyspace(compilation.resolveKeyspaceName(statement.identifier())));
            case CqlLexer.TABLE ->
                createPlan(
                        DEFINITION_COLUMNS, Stream.of(describeTable(compilation.requireTable(statement.tableName()))));
            default -> throw CqlException.unsupported("indexes, views or user-defined functions");
        };
    }

    private static Plan createPlan(List<String> columnNames, Stream<List<String>> textRows) {
        List<ColumnSpec> columns = columnNames.stream()
                .map(name -> new ColumnSpec("system", "describe", name, NativeType.TEXT))
                .toList();
        List<List<byte[]>> rows =
                textRows.map(row -> row.stream().map(Values::ofText).toList()).toList();
        return new DescribePlan(columns, rows);
    }

    private record DescribePlan(List<ColumnSpec> columns, List<List<byte[]>> rows) implements Plan {
        private static final long VALUE_OVERHEAD_BYTES = 48;

        @Override
        public void execute(StatementAttempt attempt) {
            attempt.completeWithRows(columns, rows);
        }

        @Override
        public long estimateSchemaBytes() {
            return rows.stream()
                    .flatMap(List::stream)
                    .mapToLong(value -> VALUE_OVERHEAD_BYTES + value.length)
                    .sum();
        }
    }

    private Stream<String> streamListedKeyspaceNames() {
        String keyspaceName = compilation.findSessionKeyspaceName();
        return keyspaceName == null ? catalog.getKeyspaceNames().stream() : Stream.of(keyspaceName);
    }

    private Stream<List<String>> listTables() {
        return streamListedKeyspaceNames()
                .flatMap(name -> catalog.getTables(name).stream())
                .map(table -> describeTable(table).subList(0, NAME_COLUMNS.size()));
    }

    private Stream<List<String>> listTypes() {
        return streamListedKeyspaceNames()
                .flatMap(name -> describeTypes(name).sorted(Comparator.comparing(row -> row.get(2))))
                .map(row -> row.subList(0, NAME_COLUMNS.size()));
    }

    private Stream<List<String>> describeNamedObject(TableNameContext name) {
        String objectName = Syntax.getName(name.name);
        return name.keyspace == null && catalog.getKeyspaceNames().contains(objectName)
                ? describeKeyspace(objectName)
                : Stream.of(describeTable(compilation.requireTable(name)));
    }

    private Stream<List<String>> describeKeyspace(String keyspaceName) {
        catalog.checkKeyspaceExists(keyspaceName);
        String name = Syntax.formatName(keyspaceName);
        String replication = catalog.getReplication(keyspaceName).entrySet().stream()
                .map(option -> Syntax.formatString(option.getKey()) + ": "
                        + Syntax.formatString(option.getValue().replace(SchemaCatalog.STRATEGY_PACKAGE, "")))
                .collect(Collectors.joining(", ", "{", "}"));
        String definition =
                "CREATE KEYSPACE " + name + " WITH replication = " + replication + "  AND durable_writes = true;";
        Stream<List<String>> objects = Stream.concat(
                describeTypes(keyspaceName),
                catalog.getTables(keyspaceName).stream().map(DescribeStatement::describeTable));
        return Stream.concat(
                Stream.of(List.of(name, "keyspace", name, definition)),
                statement.ONLY() == null ? objects : Stream.of());
    }

    private List<String> describeNamedType(TableNameContext name) {
        String keyspaceName = compilation.resolveKeyspaceName(name.keyspace);
        return describeType(
                keyspaceName,
                catalog.getTypes(keyspaceName)
                        .require(null, Syntax.getName(name.name))
                        .getMetadata());
    }

    private Stream<List<String>> describeTypes(String keyspaceName) {
        return catalog.getTypes(keyspaceName).createGraph().sortByDependency().stream()
                .map(type -> describeType(keyspaceName, type));
    }

    /**
     * ALTER TYPE can add a non-frozen collection to the type of a non-frozen column, although CREATE TABLE refuses such a
     * column. A field is one cell in either case, so it is described as frozen.
     */
    private List<String> describeType(String keyspaceName, TypeMetadata type) {
        TypeScope types = catalog.getTypes(keyspaceName);
        boolean hasNonFrozenColumn = type.fields().stream()
                        .anyMatch(field -> types.parseType(field.type()).isMultiCell())
                && catalog.getTables(keyspaceName).stream()
                        .flatMap(table -> table.getColumns().stream())
                        .anyMatch(column -> column.type() instanceof UserType userType
                                && userType.isMultiCell()
                                && userType.getMetadata().name().equals(type.name()));
        String keyspace = Syntax.formatName(keyspaceName);
        String name = Syntax.formatName(type.name());
        String definition = type.fields().stream()
                .map(field -> Syntax.formatName(field.name()) + " "
                        + (hasNonFrozenColumn ? types.parseType(field.type()).freeze() : field.type()))
                .collect(Collectors.joining(",\n    ", "CREATE TYPE " + keyspace + "." + name + " (\n    ", "\n);"));
        return List.of(keyspace, "type", name, definition);
    }

    private static List<String> describeTable(Table table) {
        boolean hasSimpleKey =
                table.getPartitionKey().size() == 1 && table.getClustering().isEmpty();
        var elements = new StringJoiner(",\n    ", "CREATE TABLE " + table + " (\n    ", "\n) WITH ");
        for (Column column : table.getColumns()) {
            boolean isSimpleKey = hasSimpleKey && column.kind() == ColumnKind.PARTITION_KEY;
            elements.add(column + " " + column.type() + (column.isStatic() ? " static" : "")
                    + (isSimpleKey ? " PRIMARY KEY" : ""));
        }
        if (!hasSimpleKey) {
            elements.add(formatPrimaryKey(table));
        }
        return List.of(
                Syntax.formatName(table.getKeyspaceName()),
                "table",
                Syntax.formatName(table.getName()),
                elements + formatOptions(table));
    }

    private static String formatPrimaryKey(Table table) {
        String partitionKey =
                table.getPartitionKey().stream().map(Column::toString).collect(Collectors.joining(", "));
        var key = new StringJoiner(", ", "PRIMARY KEY (", ")");
        key.add(table.getPartitionKey().size() == 1 ? partitionKey : "(" + partitionKey + ")");
        table.getClustering().forEach(column -> key.add(column.toString()));
        return key.toString();
    }

    private static String formatOptions(Table table) {
        var clause = new StringJoiner("\n    AND ", "", ";");
        if (!table.getClustering().isEmpty()) {
            clause.add(table.getClustering().stream()
                    .map(column -> column + (column.isDescending() ? " DESC" : " ASC"))
                    .collect(Collectors.joining(", ", "CLUSTERING ORDER BY (", ")")));
        }
        TableOptions options = table.getMetadata().options();
        clause.add("comment = " + Syntax.formatString(options.comment()))
                .add("default_time_to_live = " + options.defaultTtlSeconds())
                .add("gc_grace_seconds = " + options.gcGraceSeconds());
        for (TuningOption option : TuningOption.values()) {
            TuningValue value = options.tuningValues().get(option.getName());
            if (value != null) {
                clause.add(option.getName() + " = " + formatTuningValue(option.getKind(), value));
            }
        }
        return (options.isInImportMode() ? clause.add("import_mode = true") : clause).toString();
    }

    private static String formatTuningValue(TuningOption.Kind kind, TuningValue value) {
        String constant = value.constant();
        if (constant != null) {
            return kind == TuningOption.Kind.TEXT ? Syntax.formatString(constant) : constant;
        }
        return value.entries().entrySet().stream()
                .map(entry -> Syntax.formatString(entry.getKey()) + ": " + Syntax.formatString(entry.getValue()))
                .collect(Collectors.joining(", ", "{", "}"));
    }
}
