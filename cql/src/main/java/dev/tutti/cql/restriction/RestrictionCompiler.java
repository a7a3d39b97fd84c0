package dev.tutti.cql.restriction;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cql.parser.CqlParser.ContainsRelationContext;
import dev.tutti.cql.parser.CqlParser.ExpressionContext;
import dev.tutti.cql.parser.CqlParser.InValuesContext;
import dev.tutti.cql.parser.CqlParser.MarkerAtomContext;
import dev.tutti.cql.parser.CqlParser.NestedRelationContext;
import dev.tutti.cql.parser.CqlParser.RelationContext;
import dev.tutti.cql.parser.CqlParser.RelationTargetContext;
import dev.tutti.cql.parser.CqlParser.SupportedRelationContext;
import dev.tutti.cql.parser.CqlParser.TupleAtomContext;
import dev.tutti.cql.parser.CqlParser.WhereContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.schema.TableDefinition;
import dev.tutti.cql.term.Term;
import dev.tutti.cql.term.TermCompiler;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.TupleType;
import dev.tutti.cql.types.UserType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compiles a WHERE clause, into keys, slices and, if filtering is allowed, conditions for the other relations. */
public final class RestrictionCompiler {
    /** Each is tested on every row. */
    private static final int MAX_RELATION_COUNT = 2 * TableDefinition.MAX_COLUMN_COUNT;

    private final TermCompiler terms;
    private final Table table;
    private final List<Restriction> partitionKey = new ArrayList<>();
    private final List<Restriction> token = new ArrayList<>();
    private final List<Restriction> clustering = new ArrayList<>();
    private final List<Restriction> nonKey = new ArrayList<>();
    private final List<ColumnCondition> conditions = new ArrayList<>();
    private final boolean allowsFiltering;

    private RestrictionCompiler(TermCompiler terms, boolean allowsFiltering) {
        this.allowsFiltering = allowsFiltering;
        this.terms = terms;
        table = terms.getTable();
    }

    public static Restrictions compile(TermCompiler terms, @Nullable WhereContext where, boolean allowsFiltering) {
        var compiler = new RestrictionCompiler(terms, allowsFiltering);
        if (where != null) {
            List<RelationContext> relations = where.relation();
            if (relations.size() > MAX_RELATION_COUNT) {
                throw CqlException.limitExceeded("Relation count", relations.size(), MAX_RELATION_COUNT);
            }
            relations.forEach(compiler::addRelation);
        }
        return compiler.build();
    }

    /** Returns the restrictions that the key columns of an INSERT amount to. */
    public static Restrictions compileEqualities(TermCompiler terms, Map<Column, Term> keyValues) {
        var compiler = new RestrictionCompiler(terms, false);
        keyValues.forEach((column, value) ->
                compiler.add(new Restriction(List.of(column), false, Restriction.Operator.EQUAL, value)));
        return compiler.build();
    }

    private void addRelation(RelationContext relation) {
        switch (relation) {
            case NestedRelationContext nested -> addRelation(nested.relation());
            case SupportedRelationContext supported when supported.feature == null -> addSupportedRelation(supported);
            case ContainsRelationContext contains -> addContainsRelation(contains);
            default ->
                throw CqlException.unsupported(
                        "filtering with the operator " + relation.getChild(1).getText());
        }
    }

    private void addSupportedRelation(SupportedRelationContext relation) {
        RelationTargetContext target = relation.relationTarget();
        var operator = Restriction.Operator.parse(relation);
        List<Column> columns = target.identifier().stream()
                .map(identifier -> table.requireColumn(Syntax.getName(identifier)))
                .toList();
        if (target.TOKEN() != null) {
            addTokenRelation(relation, columns, operator);
            return;
        }
        if (target.element != null) {
            addMapEntryRelation(relation, columns.getFirst(), operator);
            return;
        }
        boolean isTuple = target.parenthesis != null;
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            if (!column.kind().isPrimaryKey()) {
                checkComparable(column, operator);
            }
            if (isTuple
                    && (column.kind() != ColumnKind.CLUSTERING
                            || column.position() != columns.getFirst().position() + index)) {
                throw CqlException.invalid("A multi-column relation needs consecutive clustering columns: " + columns);
            }
        }
        InValuesContext alternatives = relation.inValues();
        if (alternatives == null) {
            add(new Restriction(columns, isTuple, operator, compileValue(relation.expression(), columns, isTuple)));
        } else if (alternatives.expression().size() == 1) {
            Term term = compileValue(alternatives.expression(0), columns, isTuple);
            add(new Restriction(columns, isTuple, Restriction.Operator.EQUAL, term));
        } else {
            add(new Restriction(columns, isTuple, operator, compileAlternatives(alternatives, columns, isTuple)));
        }
    }

    private void requireFiltering(String cause) {
        if (!allowsFiltering) {
            throw CqlException.unsupported("filtering, except in a SELECT with ALLOW FILTERING: " + cause);
        }
    }

    private void checkComparable(Column column, Restriction.Operator operator) {
        requireFiltering(column + " is not in the primary key, and there are no secondary indexes");
        if (column.type() instanceof UserType type && type.isMultiCell()) {
            throw CqlException.invalid(
                    "Column " + column + " of the non-frozen type " + type + " cannot be restricted");
        }
        if (column.type() instanceof CollectionType type && type.isMultiCell()) {
            throw CqlException.invalid(
                    "The non-frozen collection " + column + " can only be restricted by CONTAINS or a map entry");
        }
        if (operator.isBound() && column.type().contains(NativeType.DURATION)) {
            throw CqlException.invalid("Durations have no order, so an inequality cannot restrict " + column);
        }
    }

    private void addContainsRelation(ContainsRelationContext relation) {
        Column column = table.requireColumn(Syntax.getName(relation.identifier()));
        requireFiltering("CONTAINS restricts " + column);
        boolean isKey = relation.KEY() != null;
        CollectionType type = requireCollection(column, isKey);
        int itemIndex = isKey ? 0 : type.itemTypes().size() - 1;
        String name = (isKey ? "key(" : "value(") + column.name() + ")";
        Term item = terms.compile(relation.expression(), name, type.getItemType(itemIndex));
        conditions.add(new ColumnCondition.Containment(column, type, itemIndex, List.of(item)));
    }

    private void addMapEntryRelation(SupportedRelationContext relation, Column column, Restriction.Operator operator) {
        requireFiltering("an entry of " + column + " is restricted");
        CollectionType type = requireCollection(column, true);
        if (operator != Restriction.Operator.EQUAL || !type.isMultiCell()) {
            throw CqlException.invalid("An entry of " + column + " can only be restricted by =, in a non-frozen map");
        }
        Term key = terms.compile(relation.relationTarget().element, "key(" + column.name() + ")", type.getKeyType());
        Term value = terms.compile(relation.expression(), "value(" + column.name() + ")", type.getItemType(1));
        conditions.add(new ColumnCondition.Containment(column, type, 0, List.of(key, value)));
    }

    private static CollectionType requireCollection(Column column, boolean requiresMap) {
        if (column.type() instanceof CollectionType type && (!requiresMap || type.kind() == CollectionType.Kind.MAP)) {
            return type;
        }
        throw CqlException.invalid("The relation on " + column + " needs a " + (requiresMap ? "map" : "collection")
                + ", not a " + column.type());
    }

    private void addTokenRelation(
            SupportedRelationContext relation, List<Column> columns, Restriction.Operator operator) {
        if (operator == Restriction.Operator.IN) {
            throw CqlException.syntax("IN cannot be used with the token function");
        }
        if (!columns.equals(table.getPartitionKey())) {
            throw CqlException.invalid("The token function must be applied to " + table.getPartitionKey());
        }
        Term term = terms.compile(relation.expression(), "partition key token", NativeType.BIGINT);
        addCompatible(token, new Restriction(columns, false, operator, term));
    }

    private Term compileAlternatives(InValuesContext values, List<Column> columns, boolean isTuple) {
        CollectionType listType = CollectionType.listOf(Restriction.getValueType(columns, isTuple));
        if (values.marker() != null) {
            return terms.compile(values.marker(), "in(" + joinNames(columns) + ")", listType);
        }
        List<ExpressionContext> alternatives = values.expression();
        Restrictions.checkKeyCount(alternatives.size());
        return new Term.CollectionLiteral(
                listType,
                alternatives.stream()
                        .map(value -> compileValue(value, columns, isTuple))
                        .toList());
    }

    private Term compileValue(ExpressionContext value, List<Column> columns, boolean isTuple) {
        CqlType type = Restriction.getValueType(columns, isTuple);
        if (!isTuple) {
            return terms.compile(value, joinNames(columns), type);
        }
        return switch (Syntax.getOnlyOperand(value).atom()) {
            case MarkerAtomContext marker -> terms.compile(marker.marker(), "(" + joinNames(columns) + ")", type);
            case TupleAtomContext tuple
            when tuple.expression().size() == columns.size() ->
                terms.compileTuple(
                        tuple.expression(), index -> columns.get(index).name(), (TupleType) type);
            case TupleAtomContext _ ->
                throw CqlException.invalid("Expected a tuple with one value each for " + columns);
            default -> throw CqlException.syntax("Expected a tuple for " + columns);
        };
    }

    private static String joinNames(List<Column> columns) {
        return columns.stream().map(Column::name).collect(Collectors.joining(","));
    }

    private void add(Restriction restriction) {
        Column column = restriction.columns().getFirst();
        if (column.kind() == ColumnKind.CLUSTERING) {
            addCompatible(clustering, restriction);
        } else if (!column.kind().isPrimaryKey()) {
            addCompatible(nonKey, restriction);
        } else {
            if (restriction.operator().isBound()) {
                requireFiltering("only = and IN can restrict " + column + ", or use token()");
            }
            addCompatible(partitionKey, restriction);
            if (restriction.operator() == Restriction.Operator.EQUAL) {
                terms.getVariables().notePartitionKeyValue(table, column, restriction.term());
            }
        }
    }

    private static void addCompatible(List<Restriction> restrictions, Restriction added) {
        for (Restriction existing : restrictions) {
            boolean isOppositeBound = existing.firstPosition() == added.firstPosition()
                    && existing.operator().isCompatibleWith(added.operator());
            if (!isOppositeBound && !Collections.disjoint(existing.columns(), added.columns())) {
                throw CqlException.invalid(added.columns() + " is restricted by more than one relation");
            }
        }
        restrictions.add(added);
    }

    private void addCondition(Restriction restriction) {
        conditions.add(new ColumnCondition.Comparison(restriction));
    }

    private Restrictions build() {
        nonKey.forEach(this::addCondition);
        boolean isScan = partitionKey.size() < table.getPartitionKey().size()
                || partitionKey.stream()
                        .anyMatch(restriction -> restriction.operator().isBound());
        if (isScan && !(partitionKey.isEmpty() && clustering.isEmpty())) {
            requireFiltering("all of the partition key " + table.getPartitionKey() + " must be given");
            partitionKey.forEach(this::addCondition);
            partitionKey.clear();
        }
        partitionKey.sort(Comparator.comparingInt(Restriction::firstPosition));
        clustering.sort(Comparator.comparingInt(Restriction::firstPosition));
        var equalities = new ArrayList<Restriction>();
        var bounds = new ArrayList<Restriction>();
        int position = 0;
        for (Restriction restriction : clustering) {
            boolean isSlice = restriction.firstPosition() == position;
            if (!isSlice) {
                requireFiltering(restriction.columns() + " cannot be restricted unless "
                        + table.getClustering().get(position) + " is restricted by = or IN");
            } else if (restriction.operator().isBound()) {
                bounds.add(restriction);
            } else {
                equalities.add(restriction);
                position += restriction.columns().size();
            }
            // A range scan returns the first rows of each partition whatever the slices, so a scan tests these too.
            if (!isSlice || isScan) {
                addCondition(restriction);
            }
        }
        return new Restrictions(
                table, new KeyPrefix(partitionKey), token, new KeyPrefix(equalities), bounds, conditions);
    }
}
