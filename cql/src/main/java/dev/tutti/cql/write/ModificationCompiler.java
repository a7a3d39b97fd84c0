package dev.tutti.cql.write;

import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlParser.AssignmentContext;
import dev.tutti.cql.parser.CqlParser.CellTargetContext;
import dev.tutti.cql.parser.CqlParser.ConditionContext;
import dev.tutti.cql.parser.CqlParser.DeleteContext;
import dev.tutti.cql.parser.CqlParser.ExpressionContext;
import dev.tutti.cql.parser.CqlParser.IdentifierContext;
import dev.tutti.cql.parser.CqlParser.InsertContext;
import dev.tutti.cql.parser.CqlParser.ModificationContext;
import dev.tutti.cql.parser.CqlParser.OperandContext;
import dev.tutti.cql.parser.CqlParser.TableNameContext;
import dev.tutti.cql.parser.CqlParser.UpdateContext;
import dev.tutti.cql.parser.CqlParser.WhereContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.restriction.RestrictionCompiler;
import dev.tutti.cql.restriction.Restrictions;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.term.Compilation;
import dev.tutti.cql.term.JsonTerms;
import dev.tutti.cql.term.Term;
import dev.tutti.cql.term.TermCompiler;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Compiles an INSERT, UPDATE or DELETE on one table. */
public final class ModificationCompiler {
    private static final Term NULL = new Term.Constant(null);

    private final TermCompiler terms;
    private final Table table;
    private final List<CellOperation> operations = new ArrayList<>();

    private ModificationCompiler(TermCompiler terms) {
        this.terms = terms;
        table = terms.getTable();
    }

    public static ModificationPlan compile(Compilation compilation, ModificationContext modification) {
        checkAssignments(modification);
        var statement = (ParserRuleContext) modification.getChild(0);
        if (statement.getRuleContext(ConditionContext.class, 0) != null) {
            throw CqlException.unsupported("lightweight transactions (IF)");
        }
        Table table = compilation.requireTable(statement.getRuleContext(TableNameContext.class, 0));
        compilation.checkModifiable(table.getKeyspaceName());
        var compiler = new ModificationCompiler(compilation.createTermCompiler(table));
        return switch (statement) {
            case InsertContext insert -> compiler.compileInsert(insert);
            case UpdateContext update -> compiler.compileUpdate(update);
            default -> compiler.compileDelete(modification.delete());
        };
    }

    private ModificationPlan compileInsert(InsertContext insert) {
        if (insert.JSON() != null) {
            return compileJsonInsert(insert);
        }
        List<IdentifierContext> names = insert.identifier();
        List<ExpressionContext> values = insert.expression();
        if (names.size() != values.size()) {
            throw CqlException.invalid("INSERT has " + names.size() + " columns but " + values.size() + " values");
        }
        var valuesByColumn = new LinkedHashMap<Column, Term>();
        for (int index = 0; index < names.size(); index++) {
            Column column = table.requireColumn(Syntax.getName(names.get(index)));
            if (valuesByColumn.containsKey(column)) {
                throw CqlException.invalid("The column names contain " + column + " twice");
            }
            valuesByColumn.put(column, terms.compile(values.get(index), column.name(), column.type()));
        }
        return createInsert(insert, valuesByColumn, null);
    }

    /** Every column is written, since the text of a prepared statement is known only when it is executed. */
    private ModificationPlan compileJsonInsert(InsertContext insert) {
        checkKeyword(insert.defaultKeyword, "DEFAULT");
        checkKeyword(insert.unsetKeyword, "UNSET");
        Term json = insert.marker() == null
                ? new Term.Constant(Values.ofText(Syntax.unquote(insert.json.getText())))
                : terms.compile(insert.marker(), JsonTerms.COLUMN_NAME, NativeType.TEXT);
        var valuesByColumn = new LinkedHashMap<Column, Term>();
        for (Column column : table.getColumns()) {
            terms.addTypeCost(column.type());
            valuesByColumn.put(column, new Term.DerivedValue(column.id()));
        }
        return createInsert(
                insert, valuesByColumn, JsonTerms.createRowDecoder(table, json, insert.unsetKeyword != null));
    }

    /** Checks a keyword that the grammar takes for an identifier, so that it remains a valid name elsewhere. */
    private static void checkKeyword(@Nullable Token token, String expected) {
        if (token != null && !token.getText().equalsIgnoreCase(expected)) {
            throw CqlException.syntax("Expected " + expected + " instead of " + token.getText());
        }
    }

    private ModificationPlan createInsert(
            InsertContext insert, Map<Column, Term> valuesByColumn, @Nullable Consumer<StatementAttempt> jsonDecoder) {
        var keyValues = new LinkedHashMap<Column, Term>();
        valuesByColumn.forEach((column, value) -> {
            if (column.kind().isPrimaryKey()) {
                keyValues.put(column, value);
            } else {
                operations.add(createReplacement(column, value));
            }
        });
        Set<Column> columns = valuesByColumn.keySet();
        boolean isStaticOnly = isStaticOnly() && Collections.disjoint(columns, table.getClustering());
        checkPresent(columns, table.getPartitionKey());
        checkPresent(columns, isStaticOnly ? List.of() : table.getClustering());
        return new ModificationPlan(
                table,
                "INSERT",
                RestrictionCompiler.compileEqualities(terms, keyValues),
                WriteAttributes.compile(terms, insert.using()),
                isStaticOnly ? ModificationPlan.RowEffect.NONE : ModificationPlan.RowEffect.INSERT,
                operations,
                jsonDecoder);
    }

    private static void checkPresent(Set<Column> givenColumns, List<Column> keyColumns) {
        List<Column> missing = keyColumns.stream()
                .filter(column -> !givenColumns.contains(column))
                .toList();
        if (!missing.isEmpty()) {
            throw CqlException.invalid("Some primary key columns are missing: " + missing);
        }
    }

    private static CellOperation createReplacement(Column column, Term value) {
        return column.type().isMultiCell()
                ? new CellOperation.AddElements(column, value, true)
                : new CellOperation.SetCell(column, value);
    }

    /** Refuses a column that is both replaced and assigned again. This is a syntax error, so it precedes all others. */
    static void checkAssignments(ModificationContext modification) {
        UpdateContext update = modification.update();
        if (update == null) {
            return;
        }
        var isReplacedByName = new HashMap<String, Boolean>();
        for (AssignmentContext assignment : update.assignment()) {
            boolean isReplacement = assignment.cellTarget().element == null
                    && assignment.operator.getText().equals("=")
                    && assignment.expression().operators.isEmpty();
            String name = Syntax.getName(assignment.cellTarget().column);
            Boolean wasReplacement = isReplacedByName.put(name, isReplacement);
            if (wasReplacement != null && (wasReplacement || isReplacement)) {
                throw CqlException.syntax("Multiple incompatible assignments to column " + name);
            }
        }
    }

    private ModificationPlan compileUpdate(UpdateContext update) {
        update.assignment().forEach(assignment -> operations.add(compileAssignment(assignment)));
        return compileWhere("UPDATE", update.where(), WriteAttributes.compile(terms, update.using()));
    }

    private CellOperation compileAssignment(AssignmentContext assignment) {
        Column column = resolveTarget(assignment.cellTarget());
        if (assignment.counterDelta != null) {
            throw CqlException.unsupported("counters");
        }
        ExpressionContext value = assignment.expression();
        String operator = assignment.operator.getText();
        ExpressionContext element = assignment.cellTarget().element;
        if (element != null) {
            CollectionType type = requireMultiCell(column);
            if (type.kind() != CollectionType.Kind.MAP || !operator.equals("=")) {
                throw CqlException.invalid(
                        "Only a map's entry can be set, with =; not " + column + "[...] " + operator);
            }
            return new CellOperation.SetElement(
                    column,
                    terms.compile(element, "key(" + column.name() + ")", type.getKeyType()),
                    terms.compile(
                            value,
                            "value(" + column.name() + ")",
                            type.itemTypes().getLast()));
        }
        if (!operator.equals("=")) {
            return compileElementChange(column, operator.equals("+="), Syntax.getOnlyOperand(value));
        }
        String leftName = Syntax.findColumnName(value.operand(0));
        if (value.operators.size() == 1 && leftName != null) {
            String arithmetic = value.operators.getFirst().getText();
            if (!leftName.equals(column.name()) || !(arithmetic.equals("+") || arithmetic.equals("-"))) {
                throw CqlException.syntax("Only X = X + value and X = X - value can refer to a column");
            }
            return compileElementChange(column, arithmetic.equals("+"), value.operand(1));
        }
        return createReplacement(column, terms.compile(value, column.name(), column.type()));
    }

    private CellOperation compileElementChange(Column column, boolean isAddition, OperandContext operand) {
        CollectionType type = requireMultiCell(column);
        if (isAddition) {
            return new CellOperation.AddElements(column, terms.compile(operand, column.name(), type), false);
        }
        CollectionType setType = CollectionType.setOf(type.getKeyType());
        return new CellOperation.RemoveElements(column, setType, terms.compile(operand, column.name(), setType));
    }

    private ModificationPlan compileDelete(DeleteContext delete) {
        WriteAttributes attributes = WriteAttributes.compile(terms, delete.using());
        if (attributes.ttl() != null) {
            throw CqlException.syntax("DELETE takes no TTL");
        }
        for (CellTargetContext target : delete.cellTarget()) {
            Column column = resolveTarget(target);
            if (target.element == null) {
                operations.add(new CellOperation.SetCell(column, NULL));
            } else {
                CollectionType type = requireMultiCell(column);
                String name = (type.kind() == CollectionType.Kind.MAP ? "key(" : "value(") + column.name() + ")";
                Term key = terms.compile(target.element, name, type.getKeyType());
                operations.add(new CellOperation.SetElement(column, key, NULL));
            }
        }
        return compileWhere("DELETE", delete.where(), attributes);
    }

    private ModificationPlan compileWhere(String verb, WhereContext where, WriteAttributes attributes) {
        Restrictions restrictions = RestrictionCompiler.compile(terms, where, false);
        if (restrictions.hasTokenRelation()) {
            throw CqlException.invalid("The token function cannot be used in the WHERE clause of " + verb);
        }
        if (isStaticOnly()) {
            if (restrictions.hasClusteringRelation()) {
                throw CqlException.invalid("Cannot restrict clustering columns when modifying only static columns");
            }
        } else if (!operations.isEmpty() && !restrictions.hasFullClustering()) {
            throw CqlException.invalid(verb + " of columns needs = or IN on each of " + table.getClustering());
        }
        var effect = operations.isEmpty() ? ModificationPlan.RowEffect.DELETE : ModificationPlan.RowEffect.NONE;
        return new ModificationPlan(table, verb, restrictions, attributes, effect, operations, null);
    }

    private boolean isStaticOnly() {
        return !operations.isEmpty()
                && operations.stream().allMatch(operation -> operation.column().isStatic());
    }

    private Column resolveTarget(CellTargetContext target) {
        Column column = table.requireColumn(Syntax.getName(target.column));
        if (target.field != null) {
            throw CqlException.unsupported(
                    "changing one field of column " + column + ": a frozen value is written whole");
        }
        if (column.kind().isPrimaryKey()) {
            throw CqlException.invalid("PRIMARY KEY part " + column + " cannot be set or deleted");
        }
        return column;
    }

    private static CollectionType requireMultiCell(Column column) {
        if (column.type() instanceof CollectionType type && type.isMultiCell()) {
            return type;
        }
        throw CqlException.unsupported("counters or changing a part of column " + column + " of type " + column.type());
    }
}
