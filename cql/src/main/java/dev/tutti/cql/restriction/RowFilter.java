package dev.tutti.cql.restriction;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.term.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The conditions of one execution of a SELECT with ALLOW FILTERING. They test the shard's row view, which shows rows
 * after replicas are reconciled: a replica that filtered could hide the newer value that overwrites another's match.
 * Confined to the shard's loop.
 */
public final class RowFilter {
    private final List<BooleanSupplier> partitionTests = new ArrayList<>();
    private final List<BooleanSupplier> rowTests = new ArrayList<>();

    RowFilter(List<ColumnCondition> conditions, StatementAttempt attempt) {
        for (ColumnCondition condition : conditions) {
            Term valueTerm = condition.createValueTerm();
            Predicate<byte[]> predicate = condition.bind(attempt);
            List<BooleanSupplier> tests = isPerPartition(condition.getColumns().getFirst()) ? partitionTests : rowTests;
            tests.add(() -> {
                byte[] value = valueTerm.evaluate(attempt);
                return value != null && predicate.test(value);
            });
        }
    }

    /** Returns whether column has the same value in all rows of a partition. */
    public static boolean isPerPartition(Column column) {
        return column.isStatic() || column.kind() == ColumnKind.PARTITION_KEY;
    }

    /** Returns whether rows of one partition can differ in whether they match. */
    public boolean hasRowConditions() {
        return !rowTests.isEmpty();
    }

    /** Tests the partition key and the static columns of the view's partition. */
    public boolean matchesPartition() {
        return passesAll(partitionTests);
    }

    /** Tests the clustering and regular columns of the view's row. */
    public boolean matchesRow() {
        return passesAll(rowTests);
    }

    private static boolean passesAll(List<BooleanSupplier> tests) {
        for (BooleanSupplier test : tests) {
            if (!test.getAsBoolean()) {
                return false;
            }
        }
        return true;
    }
}
