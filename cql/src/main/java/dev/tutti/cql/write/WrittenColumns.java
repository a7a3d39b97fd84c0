package dev.tutti.cql.write;

import dev.tutti.cluster.metadata.Role.Permission;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.execution.TableAccess;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.term.Term;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the columns that one execution of a statement writes, which a DROP of a column is ordered with. They exclude a column
 * whose bound value is unset, and one to which INSERT JSON gives no value. Thread-safe.
 */
final class WrittenColumns {
    /** @param isSkipped by the index of the operation */
    private record Selection(boolean[] isSkipped, TableAccess access) {}

    private final CellOperation[] operations;
    private final TableAccess keyAccess;

    /** Successive executions mostly skip the same operations, and then allocate nothing. */
    private volatile Selection lastSelection;

    WrittenColumns(Table table, List<CellOperation> operations, boolean usesDefaultTtl) {
        this.operations = operations.toArray(CellOperation[]::new);
        keyAccess = new TableAccess(table, Permission.WRITE, List.of(), usesDefaultTtl);
        lastSelection = createSelection(new boolean[operations.size()]);
    }

    /** Returns the access of an execution that writes no column. */
    TableAccess getKeyAccess() {
        return keyAccess;
    }

    /** Returns the access for the attempt's current bound and derived values. */
    TableAccess getAccess(StatementAttempt attempt) {
        Selection selection = lastSelection;
        for (int index = 0; index < operations.length; index++) {
            if (isSkipped(index, attempt) != selection.isSkipped()[index]) {
                return selectOperations(attempt).access();
            }
        }
        return selection.access();
    }

    private Selection selectOperations(StatementAttempt attempt) {
        var isSkipped = new boolean[operations.length];
        for (int index = 0; index < operations.length; index++) {
            isSkipped[index] = isSkipped(index, attempt);
        }
        Selection selection = createSelection(isSkipped);
        lastSelection = selection;
        return selection;
    }

    private boolean isSkipped(int index, StatementAttempt attempt) {
        Term term = operations[index].term();
        if (term instanceof Term.DerivedValue member) {
            // A drop loses nothing with the tombstone of an omitted column.
            byte[] value = member.evaluate(attempt);
            return value == null || Wire.isUnset(value);
        }
        return term instanceof Term.Variable variable && Wire.isUnset(attempt.getValue(variable.index()));
    }

    private Selection createSelection(boolean[] isSkipped) {
        List<Integer> columnIds = IntStream.range(0, operations.length)
                .filter(index -> !isSkipped[index])
                .mapToObj(index -> operations[index].column().id())
                .toList();
        return new Selection(
                isSkipped, new TableAccess(keyAccess.table(), Permission.WRITE, columnIds, keyAccess.usesDefaultTtl()));
    }
}
