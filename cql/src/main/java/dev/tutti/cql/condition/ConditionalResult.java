package dev.tutti.cql.condition;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.cql.execution.ColumnSpec;
import dev.tutti.cql.execution.ResultKind;
import dev.tutti.cql.execution.ResultMetadata;
import dev.tutti.cql.execution.RowView;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.NativeType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Responds to a conditional request. The first column is the flag {@code [applied]}. A failed request also shows the
 * tested rows that exist, with the columns that Cassandra shows.
 *
 * @param isBatch whether the rows need their keys
 * @param writesStaticRow whether some statement with a condition writes a static column
 * @param writesRegularRow whether some statement selects a row other than the static row
 */
public record ConditionalResult(
        RowConditions conditions, boolean isBatch, boolean writesStaticRow, boolean writesRegularRow) {
    private static final byte[] TRUE = {1};
    private static final byte[] FALSE = {0};

    static ResultMetadata createMetadata(Table table, List<Column> columns) {
        var specs = new ArrayList<ColumnSpec>(1 + columns.size());
        specs.add(ColumnSpec.of(table, "[applied]", NativeType.BOOLEAN));
        for (Column column : columns) {
            specs.add(ColumnSpec.of(table, column.name(), column.type()));
        }
        return new ResultMetadata(specs, 0);
    }

    public void completeWithFlag(StatementAttempt attempt, boolean isApplied) {
        ByteWriter rows = attempt.getShard().takeBuffer();
        Wire.writeBytes(rows, isApplied ? TRUE : FALSE);
        complete(attempt, conditions.getClauses().getFirst().flagMetadata, 1, rows);
    }

    /** @param storedRows the answer to command by which a condition has failed */
    public void completeWithRows(StatementAttempt attempt, ReadCommand command, byte[] storedRows) {
        Table table = conditions.getTable();
        List<Column> testedColumns = listTestedColumns();
        boolean testsExistence =
                conditions.getClauses().stream().anyMatch(clause -> clause.kind != IfClause.Kind.COLUMNS);
        List<Column> columns =
                testsExistence ? table.getColumns() : isBatch ? prependKey(table, testedColumns) : testedColumns;
        // Cassandra reads only these columns, and finds no row that has none of them and no marker.
        Predicate<Column> isShown = column -> column.kind().isPrimaryKey()
                || (column.isStatic() ? writesStaticRow : writesRegularRow)
                || testedColumns.contains(column);
        NavigableSet<byte[]> rowKeys = conditions.getRegularRowKeys();
        RowView view = attempt.getShard().getRowView();
        view.open(table, command, storedRows);
        ByteWriter rows = attempt.getShard().takeBuffer();
        int rowCount = 0;
        // With conditions on static columns alone, the first row shows that the partition exists.
        while ((rowCount == 0 || !rowKeys.isEmpty()) && view.next()) {
            if (rowKeys.isEmpty()
                    ? view.hasRowMarker() || hasValue(view, ColumnKind.REGULAR, isShown)
                    : rowKeys.contains(view.copyRowKey())) {
                writeRow(view, columns, isShown, rows);
                rowCount++;
            }
        }
        if (rowCount == 0 && hasValue(view, ColumnKind.STATIC, isShown)) {
            writeRow(view, columns, isShown, rows);
            rowCount++;
        }
        if (rowCount == 0) {
            completeWithFlag(attempt, false);
        } else {
            complete(attempt, createMetadata(table, columns), rowCount, rows);
        }
    }

    /** As in Cassandra, the regular columns of each statement precede its static ones. */
    private List<Column> listTestedColumns() {
        var columns = new LinkedHashMap<Integer, Column>();
        for (IfClause clause : conditions.getClauses()) {
            clause.conditions.stream()
                    .map(CompiledCondition::column)
                    .sorted(Comparator.comparing(Column::isStatic))
                    .forEachOrdered(column -> columns.putIfAbsent(column.id(), column));
        }
        return List.copyOf(columns.values());
    }

    private static List<Column> prependKey(Table table, List<Column> columns) {
        return Stream.of(table.getPartitionKey(), table.getClustering(), columns)
                .flatMap(List::stream)
                .toList();
    }

    private boolean hasValue(RowView view, ColumnKind kind, Predicate<Column> isShown) {
        for (Column column : conditions.getTable().getColumns()) {
            if (column.kind() == kind && isShown.test(column)) {
                view.openCells(column);
                if (view.nextCell(column)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static void writeRow(RowView view, List<Column> columns, Predicate<Column> isShown, ByteWriter output) {
        Wire.writeBytes(output, FALSE);
        for (Column column : columns) {
            if (isShown.test(column)) {
                view.writeValue(column, output);
            } else {
                Wire.writeBytes(output, null);
            }
        }
    }

    /**
     * The columns depend on the outcome, so they are never omitted. The replica has checked the plan when it evaluated
     * the conditions, so a later change of the schema does not alter the response.
     */
    private static void complete(StatementAttempt attempt, ResultMetadata metadata, int rowCount, ByteWriter rows) {
        attempt.complete(ResultKind.ROWS, output -> {
            metadata.writeTo(output, false, null);
            output.writeInt(rowCount).writeBytes(rows.array(), 0, rows.length());
        });
        attempt.getShard().recycleBuffer(rows);
    }
}
