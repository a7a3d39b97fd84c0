package dev.tutti.cql.write;

import dev.tutti.cql.condition.IfClause;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlParser.ConditionContext;
import dev.tutti.cql.parser.CqlParser.DeleteContext;
import dev.tutti.cql.parser.CqlParser.ExpressionContext;
import dev.tutti.cql.parser.CqlParser.IdentifierContext;
import dev.tutti.cql.parser.CqlParser.InsertContext;
import dev.tutti.cql.parser.CqlParser.ModificationContext;
import dev.tutti.cql.parser.CqlParser.TableNameContext;
import dev.tutti.cql.parser.CqlParser.UpdateContext;
import dev.tutti.cql.parser.CqlParser.UsingContext;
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
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Values;
import java.util.ArrayList;
import java.util.Collections;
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

    private final TermCompiler terms;
    private final Table table;
    private final List<CellOperation> operations = new ArrayList<>();

    private final @Nullable IfClause ifClause;

    private ModificationCompiler(TermCompiler terms, @Nullable ConditionContext condition) {
        this.terms = terms;
        ifClause = condition == null ? null : IfClause.compile(terms, condition);
        table = terms.getTable();
    }

    public static ModificationPlan compile(Compilation compilation, ModificationContext modification) {
        OperationCompiler.checkAssignments(modification);
        var statement = (ParserRuleContext) modification.getChild(0);
        ConditionContext condition = statement.getRuleContext(ConditionContext.class, 0);
        if (condition != null) {
            IfClause.checkSyntax(condition, statement instanceof InsertContext);
        }
        Table table = compilation.requireTable(statement.getRuleContext(TableNameContext.class, 0));
        compilation.checkModifiable(table.getKeyspaceName());
        if (table.hasCounters()) {
            checkCounterStatement(statement, table);
        }
        var compiler = new ModificationCompiler(compilation.createTermCompiler(table), condition);
        ModificationPlan plan = switch (statement) {
            case InsertContext insert -> compiler.compileInsert(insert);
            case UpdateContext update -> compiler.compileUpdate(update);
            default -> compiler.compileDelete(modification.delete());
        };
        if (plan.isConditional()) {
            plan.checkSelectsOneKey();
            if (plan.hasTimestamp()) {
                throw CqlException.invalid("A statement with conditions takes no USING TIMESTAMP");
            }
        }
        return plan;
    }

    private static void checkCounterStatement(ParserRuleContext statement, Table table) {
        if (statement instanceof InsertContext) {
            throw CqlException.invalid("INSERT is not allowed on " + table + ", which has counters; use UPDATE");
        }
        if (statement.getRuleContext(UsingContext.class, 0) != null
                || statement.getRuleContext(ConditionContext.class, 0) != null) {
            throw CqlException.invalid(
                    "A statement on " + table + ", which has counters, takes no IF, TTL or TIMESTAMP");
        }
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
                operations.add(OperationCompiler.createReplacement(column, value));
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
                jsonDecoder,
                ifClause);
    }

    private static void checkPresent(Set<Column> givenColumns, List<Column> keyColumns) {
        List<Column> missing = keyColumns.stream()
                .filter(column -> !givenColumns.contains(column))
                .toList();
        if (!missing.isEmpty()) {
            throw CqlException.invalid("Some primary key columns are missing: " + missing);
        }
    }

    private ModificationPlan compileUpdate(UpdateContext update) {
        update.assignment()
                .forEach(assignment -> operations.add(
                        new OperationCompiler(terms, assignment.cellTarget()).compileAssignment(assignment)));
        return compileWhere("UPDATE", update.where(), WriteAttributes.compile(terms, update.using()));
    }

    private ModificationPlan compileDelete(DeleteContext delete) {
        WriteAttributes attributes = WriteAttributes.compile(terms, delete.using());
        if (attributes.ttl() != null) {
            throw CqlException.syntax("DELETE takes no TTL");
        }
        delete.cellTarget().forEach(target -> operations.add(new OperationCompiler(terms, target).compileDeletion()));
        return compileWhere("DELETE", delete.where(), attributes);
    }

    private ModificationPlan compileWhere(String verb, WhereContext where, WriteAttributes attributes) {
        Restrictions restrictions = RestrictionCompiler.compile(terms, where, false);
        if (restrictions.hasTokenRelation()) {
            throw CqlException.invalid("The token function cannot be used in the WHERE clause of " + verb);
        }
        if (isStaticOnly() && (ifClause == null || !ifClause.testsRegularColumn())) {
            if (restrictions.hasClusteringRelation()) {
                throw CqlException.invalid("Cannot restrict clustering columns when modifying only static columns");
            }
        } else if ((!operations.isEmpty() || ifClause != null) && !restrictions.hasFullClustering()) {
            throw CqlException.invalid(
                    ifClause != null
                            ? "A conditional " + verb + " needs = on each of " + table.getClustering()
                                    + ", unless it writes and tests only static columns"
                            : verb + " of columns needs = or IN on each of " + table.getClustering());
        }
        var effect = operations.isEmpty() ? ModificationPlan.RowEffect.DELETE : ModificationPlan.RowEffect.NONE;
        return new ModificationPlan(table, verb, restrictions, attributes, effect, operations, null, ifClause);
    }

    private boolean isStaticOnly() {
        return !operations.isEmpty()
                && operations.stream().allMatch(operation -> operation.column().isStatic());
    }
}
