package dev.tutti.cql.condition;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.RowKeys;
import dev.tutti.cql.execution.EvaluationBudget;
import dev.tutti.cql.execution.RowView;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;

/** The conditions of one request, by the row that they test. The static row counts as a row. */
public final class RowConditions {
    private record RowCondition(IfClause.Kind kind, List<BoundCondition> conditions) {}

    private static final IfClause.Kind[] KINDS = IfClause.Kind.values();

    private final Table table;
    private final NavigableMap<byte[], RowCondition> conditionsByRowKey = new TreeMap<>(Arrays::compareUnsigned);
    private final List<IfClause> clauses = new ArrayList<>(1);
    private int conditionCount;

    public RowConditions(Table table) {
        this.table = table;
    }

    /**
     * Evaluates the terms of a statement's clause.
     *
     * @param rowKey the row that the statement selects, which is the static row if it selects no other
     */
    public void addClause(IfClause clause, byte[] rowKey, StatementAttempt attempt) {
        clauses.add(clause);
        conditionCount += clause.conditions.size();
        if (conditionCount > IfClause.MAX_CONDITION_COUNT) {
            throw CqlException.limitExceeded("Count of conditions", conditionCount, IfClause.MAX_CONDITION_COUNT);
        }
        if (clause.kind != IfClause.Kind.COLUMNS) {
            var _ = getRowCondition(rowKey, clause.kind);
        }
        for (CompiledCondition condition : clause.conditions) {
            getRowCondition(condition.column().isStatic() ? RowKeys.getStaticKey() : rowKey, clause.kind)
                    .conditions
                    .add(condition.bind(attempt));
        }
    }

    private RowCondition getRowCondition(byte[] rowKey, IfClause.Kind kind) {
        RowCondition existing = conditionsByRowKey.get(rowKey);
        if (existing == null) {
            existing = new RowCondition(kind, new ArrayList<>(1));
            conditionsByRowKey.put(rowKey, existing);
        } else if (existing.kind != kind) {
            throw CqlException.invalid(
                    "Cannot mix " + existing.kind.description + " and " + kind.description + " for the same row");
        }
        return existing;
    }

    /** Returns the keys of the tested rows other than the static row, in ascending order. */
    public NavigableSet<byte[]> getRegularRowKeys() {
        return conditionsByRowKey.navigableKeySet().tailSet(RowKeys.getStaticKey(), false);
    }

    Table getTable() {
        return table;
    }

    /** Empty after {@link #readFrom}. */
    List<IfClause> getClauses() {
        return clauses;
    }

    public void writeTo(ByteWriter output) {
        output.writeVarInt(conditionsByRowKey.size());
        for (Map.Entry<byte[], RowCondition> entry : conditionsByRowKey.entrySet()) {
            RowCondition row = entry.getValue();
            output.writeSizedBytes(entry.getKey()).writeByte(row.kind.ordinal()).writeVarInt(row.conditions.size());
            for (BoundCondition condition : row.conditions) {
                condition.writeTo(output);
            }
        }
    }

    public static RowConditions readFrom(ByteReader input, Table table) {
        var decoded = new RowConditions(table);
        for (int rowCount = input.readVarInt(); rowCount > 0; rowCount--) {
            RowCondition row = decoded.getRowCondition(input.readSizedBytes(), KINDS[input.readUnsignedByte()]);
            for (int count = input.readVarInt(); count > 0; count--) {
                row.conditions.add(BoundCondition.readFrom(input, table));
            }
        }
        return decoded;
    }

    /** @param view is before the first row of a result that covers all tested rows */
    public boolean areSatisfied(RowView view, ByteWriter buffer, EvaluationBudget budget) {
        return view.visitRows(conditionsByRowKey, (row, exists) -> switch (row.kind) {
            case EXISTS -> exists;
            case NOT_EXISTS -> !exists;
            case COLUMNS -> areSatisfied(row.conditions, view, buffer, budget);
        });
    }

    private static boolean areSatisfied(
            List<BoundCondition> conditions, RowView view, ByteWriter buffer, EvaluationBudget budget) {
        // One column's value is held at a time.
        var sortedConditions = new ArrayList<>(conditions);
        sortedConditions.sort(
                Comparator.comparingInt(condition -> condition.column().id()));
        int columnId = -1;
        TestedValue value = null;
        for (BoundCondition condition : sortedConditions) {
            Column column = condition.column();
            if (column.id() != columnId) {
                columnId = column.id();
                view.writeValue(column, buffer.clear());
                budget.addWork((long) buffer.length() + view.estimateSearchCost(column));
                byte[] bytes = Wire.readBytes(new ByteReader(buffer.array(), 0, buffer.length()));
                value = bytes == null ? null : new TestedValue(column.type(), bytes);
            }
            if (!condition.isSatisfiedBy(value)) {
                return false;
            }
        }
        return true;
    }
}
