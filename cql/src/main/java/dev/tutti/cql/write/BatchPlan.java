package dev.tutti.cql.write;

import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.execution.BoundStatement;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.CqlParser.BatchContext;
import dev.tutti.cql.parser.CqlParser.ModificationContext;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.cql.term.Compilation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A BEGIN BATCH statement. */
public final class BatchPlan implements Plan {
    public static final String DESCRIPTION = "BATCH";

    private static final int MAX_STATEMENT_COUNT = 10_000;

    private final boolean isLogged;
    private final WriteAttributes attributes;
    private final List<ModificationPlan> statements;
    private final boolean isConditional;
    private final String description;

    private BatchPlan(boolean isLogged, WriteAttributes attributes, List<ModificationPlan> statements) {
        this.isLogged = isLogged;
        this.attributes = attributes;
        this.statements = statements;
        isConditional = statements.stream().anyMatch(ModificationPlan::isConditional);
        description = statements.getFirst().getBatchDescription();
    }

    public static void checkStatementCount(int statementCount) {
        if (statementCount > MAX_STATEMENT_COUNT) {
            throw CqlException.limitExceeded("Statement count of a batch", statementCount, MAX_STATEMENT_COUNT);
        }
    }

    public static Plan compile(Compilation compilation, BatchContext batch) {
        BatchType type = batch.COUNTER() != null
                ? BatchType.COUNTER
                : batch.UNLOGGED() != null ? BatchType.UNLOGGED : BatchType.LOGGED;
        List<ModificationContext> modifications = batch.modification();
        checkStatementCount(modifications.size());
        modifications.forEach(OperationCompiler::checkAssignments);
        if (modifications.isEmpty()) {
            return StatementAttempt::completeWithVoid;
        }
        List<ModificationPlan> statements = modifications.stream()
                .map(modification -> ModificationCompiler.compile(compilation, modification))
                .toList();
        WriteAttributes attributes = WriteAttributes.compile(
                compilation.createTermCompiler(statements.getFirst().getTable()), batch.using());
        if (attributes.ttl() != null) {
            throw CqlException.invalid("A TTL must be set on each statement, not on the batch");
        }
        if (attributes.timestamp() != null && statements.stream().anyMatch(ModificationPlan::hasTimestamp)) {
            throw CqlException.invalid("The timestamp must be set either on the batch or on its statements");
        }
        if (attributes.timestamp() != null && statements.stream().anyMatch(ModificationPlan::isConditional)) {
            throw CqlException.invalid("A batch with conditions takes no USING TIMESTAMP");
        }
        statements.forEach(statement -> type.checkStatement(statement, statements.getFirst()));
        if (attributes.timestamp() != null && statements.getFirst().getTable().hasCounters()) {
            throw CqlException.invalid("A batch that changes counters takes no USING TIMESTAMP");
        }
        return new BatchPlan(type == BatchType.LOGGED, attributes, statements);
    }

    /** Executes the statements of a BATCH request, each of which has its own values. */
    public static void executeAll(StatementAttempt attempt, BatchType type, List<BoundStatement> entries) {
        if (!entries.isEmpty() && entries.getFirst().plan() instanceof ModificationPlan first) {
            attempt.getContext().describe(RequestKind.WRITE, first.getBatchDescription());
        }
        WriteExecution write = evaluateEntries(attempt, type, entries, null);
        (write.needsSecondEvaluation() ? evaluateEntries(attempt, type, entries, write) : write).start();
    }

    private static WriteExecution evaluateEntries(
            StatementAttempt attempt,
            BatchType type,
            List<BoundStatement> entries,
            @Nullable WriteExecution firstEvaluation) {
        WriteExecution write =
                createWrite(attempt, type == BatchType.LOGGED, createConditional(attempt, entries), firstEvaluation);
        for (BoundStatement entry : entries) {
            if (!(entry.plan() instanceof ModificationPlan modification)) {
                throw CqlException.invalid("Only INSERT, UPDATE and DELETE are allowed in a batch");
            }
            type.checkStatement(
                    modification, (ModificationPlan) entries.getFirst().plan());
            attempt.setValues(entry.values());
            modification.addMutations(attempt, QueryOptions.NO_TIMESTAMP, write);
        }
        return write;
    }

    private static WriteExecution createWrite(
            StatementAttempt attempt,
            boolean isLogged,
            @Nullable ConditionalWrite conditional,
            @Nullable WriteExecution firstEvaluation) {
        var write = new WriteExecution(attempt, isLogged, conditional);
        if (firstEvaluation != null) {
            write.inheritFrom(firstEvaluation);
        }
        return write;
    }

    private static @Nullable ConditionalWrite createConditional(
            StatementAttempt attempt, List<BoundStatement> entries) {
        for (int index = 0; index < entries.size(); index++) {
            if (entries.get(index).plan() instanceof ModificationPlan plan && plan.isConditional()) {
                return new ConditionalWrite(attempt, plan, true);
            }
        }
        return null;
    }

    @Override
    public long estimateSchemaBytes() {
        return statements.stream().mapToLong(Plan::estimateSchemaBytes).sum();
    }

    @Override
    public RequestKind getKind() {
        return RequestKind.WRITE;
    }

    @Override
    public String getDescription() {
        return description;
    }

    @Override
    public void execute(StatementAttempt attempt) {
        WriteExecution write = evaluateStatements(attempt, null);
        (write.needsSecondEvaluation() ? evaluateStatements(attempt, write) : write).start();
    }

    private WriteExecution evaluateStatements(StatementAttempt attempt, @Nullable WriteExecution firstEvaluation) {
        WriteExecution write = createWrite(
                attempt,
                isLogged,
                isConditional ? new ConditionalWrite(attempt, statements.getFirst(), true) : null,
                firstEvaluation);
        long timestamp = attributes.evaluateTimestamp(attempt, QueryOptions.NO_TIMESTAMP);
        for (ModificationPlan statement : statements) {
            statement.addMutations(attempt, timestamp, write);
        }
        return write;
    }
}
