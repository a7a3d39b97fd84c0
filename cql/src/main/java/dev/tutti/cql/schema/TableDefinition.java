package dev.tutti.cql.schema;

import dev.tutti.cluster.change.SchemaChange.ColumnDefinition;
import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.cql.parser.CqlParser.ColumnDefinitionContext;
import dev.tutti.cql.parser.CqlParser.CreateTableContext;
import dev.tutti.cql.parser.CqlParser.IdentifierContext;
import dev.tutti.cql.parser.CqlParser.OrderingContext;
import dev.tutti.cql.parser.CqlParser.PrimaryKeyContext;
import dev.tutti.cql.parser.CqlParser.TableElementContext;
import dev.tutti.cql.parser.CqlParser.TableOptionContext;
import dev.tutti.cql.parser.StatementParser;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.parser.TypeResolver;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.UserType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The validated columns of a CREATE TABLE statement.
 *
 * @param columns the partition key, then the clustering key, then the other columns
 */
public record TableDefinition(List<ColumnDefinition> columns) {
    public static final int MAX_COLUMN_COUNT = 1_000;
    private static final int MAX_NAME_LENGTH = 1_000;

    public static TableDefinition parse(CreateTableContext statement, TypeScope types) {
        var declared = new LinkedHashMap<String, ColumnDefinition>();
        var primaryKeys = new ArrayList<PrimaryKey>();
        for (TableElementContext element : statement.tableElement()) {
            PrimaryKeyContext key = element.primaryKey();
            if (key != null) {
                primaryKeys.add(new PrimaryKey(getNames(key.partitionKey), getNames(key.clustering)));
                continue;
            }
            ColumnDefinition column = parseColumn(element.columnDefinition(), types);
            if (declared.put(column.name(), column) != null) {
                throw CqlException.invalid("Duplicate column " + column.name());
            }
            if (element.PRIMARY() != null) {
                primaryKeys.add(new PrimaryKey(List.of(column.name()), List.of()));
            }
        }
        checkColumnCount(declared.size());
        if (primaryKeys.size() != 1) {
            throw CqlException.invalid("A table needs exactly one PRIMARY KEY, not " + primaryKeys.size());
        }
        PrimaryKey key = primaryKeys.getFirst();
        Set<String> descendingNames = parseDescendingNames(statement, key.clustering());
        var columns = new ArrayList<ColumnDefinition>();
        key.partitionKey()
                .forEach(name -> columns.add(takeKeyColumn(declared, name, ColumnKind.PARTITION_KEY, false, types)));
        for (String name : key.clustering()) {
            columns.add(takeKeyColumn(declared, name, ColumnKind.CLUSTERING, descendingNames.contains(name), types));
        }
        columns.addAll(declared.values());
        checkStaticColumns(columns, !key.clustering().isEmpty());
        return new TableDefinition(columns);
    }

    private record PrimaryKey(List<String> partitionKey, List<String> clustering) {}

    /** Parses a column as a static or regular one. */
    public static ColumnDefinition parseColumn(ColumnDefinitionContext definition, TypeScope types) {
        String name = checkNameLength("Column", Syntax.getName(definition.identifier()));
        if (definition.MASKED() != null) {
            throw CqlException.unsupported("masked columns");
        }
        CqlType type = TypeResolver.resolve(definition.type(), types);
        checkFieldsAreFrozen(type, types);

        // The printed form spells out implicit frozen<>, and must still be within the parser's nesting limit.
        StatementParser.parseType(type.toString());
        ColumnKind kind = definition.STATIC() == null ? ColumnKind.REGULAR : ColumnKind.STATIC;
        return new ColumnDefinition(name, kind, type.toString(), false);
    }

    /** A field is one cell, so the elements of a collection in it could not be changed as its declaration suggests. */
    private static void checkFieldsAreFrozen(CqlType type, TypeScope types) {
        if (type instanceof UserType userType && type.isMultiCell()) {
            for (TypeMetadata.Field field : userType.getMetadata().fields()) {
                if (types.parseType(field.type()).isMultiCell()) {
                    throw CqlException.invalid("Field " + field.name() + " of type " + type
                            + " is a non-frozen collection, so the column needs the type " + type.freeze());
                }
            }
        }
    }

    /** Returns the name of a column or field, which kind says, unless it is too long. */
    public static String checkNameLength(String kind, String name) {
        if (name.length() > MAX_NAME_LENGTH) {
            throw CqlException.limitExceeded(kind + " name length", name.length(), MAX_NAME_LENGTH);
        }
        return name;
    }

    public static void checkColumnCount(int columnCount) {
        if (columnCount > MAX_COLUMN_COUNT) {
            throw CqlException.limitExceeded("Column count", columnCount, MAX_COLUMN_COUNT);
        }
    }

    public static void checkStaticColumns(List<ColumnDefinition> columns, boolean hasClustering) {
        if (!hasClustering && columns.stream().anyMatch(column -> column.kind() == ColumnKind.STATIC)) {
            throw CqlException.invalid("Static columns are only allowed if the table has a clustering column");
        }
    }

    private static ColumnDefinition takeKeyColumn(
            Map<String, ColumnDefinition> declared,
            String name,
            ColumnKind kind,
            boolean isDescending,
            TypeScope types) {
        ColumnDefinition column = declared.remove(name);
        if (column == null) {
            throw CqlException.invalid("Unknown or repeated column " + name + " in PRIMARY KEY");
        }
        if (column.kind() == ColumnKind.STATIC) {
            throw CqlException.invalid("Static column " + name + " cannot be part of the PRIMARY KEY");
        }
        CqlType type = types.parseType(column.type());
        if (type.isMultiCell() || type.contains(NativeType.DURATION)) {
            throw CqlException.invalid("Invalid type " + type + " for PRIMARY KEY column " + name);
        }
        return new ColumnDefinition(name, kind, column.type(), isDescending);
    }

    private static Set<String> parseDescendingNames(CreateTableContext statement, List<String> clustering) {
        var descendingNames = new HashSet<String>();
        int position = 0;
        for (TableOptionContext option : statement.tableOption()) {
            if (option.COMPACT() != null) {
                throw CqlException.unsupported("COMPACT STORAGE");
            }
            for (OrderingContext ordering : option.ordering()) {
                String name = Syntax.getName(ordering.identifier());
                if (ordering.ASC() == null && ordering.DESC() == null) {
                    throw CqlException.syntax("CLUSTERING ORDER needs ASC or DESC after " + name);
                }
                if (clustering.indexOf(name) != position++) {
                    throw CqlException.invalid("CLUSTERING ORDER must list the columns " + clustering + " in order");
                }
                if (ordering.DESC() != null) {
                    descendingNames.add(name);
                }
            }
        }
        return descendingNames;
    }

    private static List<String> getNames(List<IdentifierContext> identifiers) {
        return identifiers.stream().map(Syntax::getName).toList();
    }
}
