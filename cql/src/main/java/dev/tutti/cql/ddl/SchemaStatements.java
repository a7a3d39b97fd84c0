package dev.tutti.cql.ddl;

import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.change.SchemaChange.ColumnDefinition;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnTypeNames;
import dev.tutti.cluster.metadata.Role.Permission;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.execution.ResultKind;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlParser.AddColumnsContext;
import dev.tutti.cql.parser.CqlParser.AlterKeyspaceContext;
import dev.tutti.cql.parser.CqlParser.AlterOptionsContext;
import dev.tutti.cql.parser.CqlParser.AlterTableContext;
import dev.tutti.cql.parser.CqlParser.AlterationContext;
import dev.tutti.cql.parser.CqlParser.CreateKeyspaceContext;
import dev.tutti.cql.parser.CqlParser.CreateTableContext;
import dev.tutti.cql.parser.CqlParser.DropColumnsContext;
import dev.tutti.cql.parser.CqlParser.DropKeyspaceContext;
import dev.tutti.cql.parser.CqlParser.DropTableContext;
import dev.tutti.cql.parser.CqlParser.IfExistsContext;
import dev.tutti.cql.parser.CqlParser.IfNotExistsContext;
import dev.tutti.cql.parser.CqlParser.TableNameContext;
import dev.tutti.cql.parser.CqlParser.TableOptionContext;
import dev.tutti.cql.parser.CqlParser.TruncateContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.SchemaEvent;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.schema.TableDefinition;
import dev.tutti.cql.term.Compilation;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Compiles the statements that change keyspaces and tables. Whether their objects exist is decided by the cluster. */
public final class SchemaStatements {
    private static final Pattern OBJECT_NAME = Pattern.compile("\\w{1,48}");

    private final Compilation compilation;

    public SchemaStatements(Compilation compilation) {
        this.compilation = compilation;
    }

    public Plan compileCreateKeyspace(CreateKeyspaceContext statement) {
        String name = checkName(Syntax.getName(statement.identifier()), ErrorCode.INVALID);
        KeyspaceOptions options = KeyspaceOptions.parse(
                statement.property(), compilation.getCatalog().getDataCenter());
        if (options == null) {
            throw CqlException.invalid("Missing mandatory option 'replication'");
        }
        return createPlan(
                new SchemaChange.CreateKeyspace(name, options.replication()),
                SchemaEvent.ofKeyspace(SchemaEvent.Type.CREATED, name),
                getIgnoredReason(statement),
                options.hasFactor()
                        ? List.of()
                        : List.of("No replication factor was given, so a new keyspace has only 1 copy"));
    }

    public Plan compileAlterKeyspace(AlterKeyspaceContext statement) {
        String name = Syntax.getName(statement.identifier());
        KeyspaceOptions options = KeyspaceOptions.parse(
                statement.property(), compilation.getCatalog().getDataCenter());
        if (options == null) {
            // The only other option, durable_writes, is always true.
            if (statement.ifExists() == null) {
                compilation.getCatalog().checkKeyspaceExists(name);
            }
            compilation.checkModifiable(name);
            return attempt -> {
                attempt.getSession().checkPermission(name, Permission.ADMIN);
                attempt.completeWithVoid();
            };
        }
        String dataCenter = compilation.getCatalog().getDataCenter();
        return createPlan(
                new SchemaChange.AlterKeyspace(name, options.replication(), !options.mayLowerFactor()),
                SchemaEvent.ofKeyspace(SchemaEvent.Type.UPDATED, name),
                getIgnoredReason(statement),
                options.hasFactor() && !options.mayLowerFactor()
                        ? List.of("'replication_factor' never lowers the factor of NetworkTopologyStrategy; '"
                                + dataCenter + "' does")
                        : List.of());
    }

    public Plan compileDropKeyspace(DropKeyspaceContext statement) {
        String name = Syntax.getName(statement.identifier());
        return createPlan(
                new SchemaChange.DropKeyspace(name),
                SchemaEvent.ofKeyspace(SchemaEvent.Type.DROPPED, name),
                getIgnoredReason(statement),
                List.of());
    }

    public Plan compileCreateTable(CreateTableContext statement) {
        SchemaEvent event = createTableEvent(SchemaEvent.Type.CREATED, statement.tableName());
        String name = checkName(Syntax.getName(statement.tableName().name), ErrorCode.CONFIG_ERROR);
        TableDefinition definition =
                TableDefinition.parse(statement, compilation.getCatalog().getTypes(event.keyspaceName()));
        TableOptionChanges options = TableOptionChanges.parse(statement.tableOption().stream()
                .map(TableOptionContext::property)
                .filter(Objects::nonNull)
                .toList());
        return createPlan(
                new SchemaChange.CreateTable(
                        event.keyspaceName(), name, definition.columns(), options.applyToDefaults()),
                event,
                getIgnoredReason(statement),
                options.warnings());
    }

    public Plan compileAlterTable(AlterTableContext statement) {
        SchemaEvent event = createTableEvent(SchemaEvent.Type.UPDATED, statement.tableName());
        String keyspaceName = event.keyspaceName();
        String name = Syntax.getName(statement.tableName().name);
        List<String> warnings = List.of();
        SchemaChange change = switch (statement.alteration()) {
            case AddColumnsContext add ->
                new SchemaChange.AddColumns(
                        keyspaceName, name, parseAddedColumns(add, keyspaceName, name), add.ifNotExists() != null);
            case DropColumnsContext drop
            when drop.using() == null ->
                new SchemaChange.DropColumns(
                        keyspaceName,
                        name,
                        drop.identifier().stream().map(Syntax::getName).toList(),
                        drop.ifExists() != null);
            case DropColumnsContext _ -> throw CqlException.unsupported("ALTER TABLE DROP with USING TIMESTAMP");
            case AlterOptionsContext alter -> {
                TableOptionChanges options = TableOptionChanges.parse(alter.property());
                Table table = compilation.getCatalog().findTable(keyspaceName, name);
                options.checkNotRestoring(table);
                warnings = options.warnings();
                yield new SchemaChange.AlterTableOptions(
                        keyspaceName,
                        name,
                        options.gcGraceSeconds(),
                        options.defaultTtlSeconds(),
                        options.getStoredComment(table),
                        options.isInImportMode(),
                        options.tuningValues());
            }
            case AlterationContext other ->
                throw CqlException.unsupported("ALTER TABLE " + other.getStart().getText());
        };
        return createPlan(change, event, getIgnoredReason(statement), warnings);
    }

    private List<ColumnDefinition> parseAddedColumns(AddColumnsContext add, String keyspaceName, String tableName) {
        List<ColumnDefinition> columns = add.columnDefinition().stream()
                .map(column -> TableDefinition.parseColumn(
                        column, compilation.getCatalog().getTypes(keyspaceName)))
                .toList();
        Table table = compilation.getCatalog().findTable(keyspaceName, tableName);
        if (table != null) {
            TableDefinition.checkStaticColumns(columns, !table.getClustering().isEmpty());
            TableDefinition.checkColumnCount(table.getColumns().size() + columns.size());
            checkAddedCounters(table, columns);
        }
        return columns;
    }

    /** A table that has lost all columns outside its key may take either kind. */
    private static void checkAddedCounters(Table table, List<ColumnDefinition> columns) {
        if (!table.getMetadata().droppedColumnIds().isEmpty()
                && table.getColumns().stream().allMatch(column -> column.kind().isPrimaryKey())) {
            return;
        }
        for (ColumnDefinition column : columns) {
            if (ColumnTypeNames.isCounter(column.type()) != table.hasCounters()) {
                throw new CqlException(
                        ErrorCode.CONFIG_ERROR,
                        "Cannot add column " + column.name() + " of type " + column.type() + " to " + table
                                + ": the columns outside a primary key are either all counters, or none is");
            }
        }
    }

    public Plan compileDropTable(DropTableContext statement) {
        SchemaEvent event = createTableEvent(SchemaEvent.Type.DROPPED, statement.tableName());
        return createPlan(
                new SchemaChange.DropTable(event.keyspaceName(), Syntax.getName(statement.tableName().name)),
                event,
                getIgnoredReason(statement),
                List.of());
    }

    public Plan compileTruncate(TruncateContext statement) {
        Table table = compilation.requireTable(statement.tableName());
        compilation.checkModifiable(table.getKeyspaceName());
        return attempt -> {
            attempt.getSession().checkPermission(table.getKeyspaceName(), Permission.WRITE);
            var change = new SchemaChange.TruncateTable(table.getKeyspaceName(), table.getName());
            Proposals.propose(attempt, change, null, _ -> attempt.completeWithVoid());
        };
    }

    private SchemaEvent createTableEvent(SchemaEvent.Type type, TableNameContext table) {
        return new SchemaEvent(
                type,
                SchemaEvent.Target.TABLE,
                compilation.resolveKeyspaceName(table.keyspace),
                Syntax.getName(table.name));
    }

    /** Returns the rejection that the statement's IF EXISTS or IF NOT EXISTS ignores, or null if it has neither. */
    static @Nullable Reason getIgnoredReason(ParserRuleContext statement) {
        if (statement.getRuleContext(IfNotExistsContext.class, 0) != null) {
            return Reason.ALREADY_EXISTS;
        }
        return statement.getRuleContext(IfExistsContext.class, 0) == null ? null : Reason.NOT_FOUND;
    }

    static String checkName(String name, ErrorCode errorCode) {
        if (!OBJECT_NAME.matcher(name).matches()) {
            throw new CqlException(errorCode, "A name must have 1 to 48 letters, digits and underscores: " + name);
        }
        return name;
    }

    /** Tells a client that turns on import mode of the timestamps that stay refused. */
    private static void warnOfTimestampFloor(StatementAttempt attempt, SchemaChange change, ClusterMetadata decided) {
        if (change instanceof SchemaChange.AlterTableOptions alteration
                && Boolean.TRUE.equals(alteration.isInImportMode())) {
            TableMetadata table = decided.getTable(alteration.keyspace(), alteration.table());
            if (table != null && table.gracePolicy().timestampFloorMicros() != Long.MIN_VALUE) {
                attempt.getContext().addWarning(table.gracePolicy().explainRefusal(Long.MIN_VALUE));
            }
        }
    }

    Plan createPlan(SchemaChange change, SchemaEvent event, @Nullable Reason ignoredReason, List<String> warnings) {
        compilation.checkModifiable(event.keyspaceName());
        return attempt -> {
            attempt.getSession().checkPermission(event.keyspaceName(), Permission.ADMIN);
            warnings.forEach(attempt.getContext()::addWarning);
            Proposals.propose(attempt, change, ignoredReason, decided -> {
                warnOfTimestampFloor(attempt, change, decided);
                attempt.complete(ResultKind.SCHEMA_CHANGE, event::writeTo);
            });
        };
    }
}
