package dev.tutti.cql.condition;

import dev.tutti.cql.execution.ResultMetadata;
import dev.tutti.cql.execution.TableAccess;
import dev.tutti.cql.parser.CqlParser.ConditionContext;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.term.TermCompiler;
import java.util.List;

/** The compiled IF clause of one statement. Immutable. */
public final class IfClause {
    /** The ordinal is the wire code. */
    enum Kind {
        COLUMNS("IF conditions"),
        EXISTS("IF EXISTS"),
        NOT_EXISTS("IF NOT EXISTS");

        final String description;

        Kind(String description) {
            this.description = description;
        }
    }

    /** Each is tested on the replica's event loop. */
    static final int MAX_CONDITION_COUNT = 10_000;

    final Kind kind;
    final List<CompiledCondition> conditions;
    final TableAccess readAccess;
    final ResultMetadata flagMetadata;

    private IfClause(Table table, Kind kind, List<CompiledCondition> conditions) {
        this.kind = kind;
        this.conditions = conditions;
        readAccess = TableAccess.ofRead(table);
        flagMetadata = ConditionalResult.createMetadata(table, List.of());
    }

    /** Throws a syntax error unless the statement may have such a clause. */
    public static void checkSyntax(ConditionContext condition, boolean isInsert) {
        if (isInsert != (condition.NOT() != null)) {
            throw CqlException.syntax(
                    isInsert
                            ? "The only condition of an INSERT is IF NOT EXISTS"
                            : "Only an INSERT takes IF NOT EXISTS");
        }
    }

    public static IfClause compile(TermCompiler terms, ConditionContext condition) {
        Kind kind = condition.NOT() != null ? Kind.NOT_EXISTS : condition.EXISTS() != null ? Kind.EXISTS : Kind.COLUMNS;
        return new IfClause(
                terms.getTable(),
                kind,
                condition.columnCondition().stream()
                        .map(column -> CompiledCondition.compile(terms, column))
                        .toList());
    }

    /** Returns whether a condition names a column that is not static. */
    public boolean testsRegularColumn() {
        return conditions.stream().anyMatch(condition -> !condition.column().isStatic());
    }

    /** Returns the access that a conditional statement makes besides its write, since its result shows the row. */
    public TableAccess getReadAccess() {
        return readAccess;
    }
}
