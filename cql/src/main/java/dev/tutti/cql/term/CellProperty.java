package dev.tutti.cql.term;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.AtomKind;
import dev.tutti.cql.execution.RowView;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.UserType;
import dev.tutti.cql.types.Values;
import dev.tutti.replication.request.counter.CounterCells;
import org.jspecify.annotations.Nullable;

/** WRITETIME and TTL. Of a column that is not frozen, each is a list with one item per element or field. */
enum CellProperty {
    WRITETIME(NativeType.BIGINT),
    TTL(NativeType.INT);

    private final NativeType type;

    CellProperty(NativeType type) {
        this.type = type;
    }

    /** @param argument null if it has no type of its own */
    TypedTerm compile(String functionName, @Nullable TypedTerm argument) {
        Term selected = argument == null ? null : argument.term();
        if (selected instanceof ElementTerms.Element || selected instanceof ElementTerms.Slice) {
            throw CqlException.unsupported(functionName + " of a collection's element");
        }
        Term container = selected;
        int fieldIndex = -1;
        while (container instanceof Term.FieldValue field) {
            container = field.container();
            fieldIndex = field.fieldIndex();
        }
        if (argument == null || !(container instanceof Term.ColumnValue(Column column))) {
            throw CqlException.syntax("The argument of " + functionName + " must be a column or a field");
        }
        if (column.kind().isPrimaryKey()) {
            throw CqlException.invalid(
                    "Cannot use selection function " + functionName + " on PRIMARY KEY part " + column);
        }
        boolean isMultiCell = column.type().isMultiCell();
        int selectedIndex = fieldIndex;
        boolean isCounter = column.type() == NativeType.COUNTER;
        boolean isList = isMultiCell && !isCounter && selectedIndex < 0;
        Term term = attempt -> {
            RowView row = attempt.getShard().getRowView();
            attempt.getBudget().addWork(row.estimateSearchCost(column));
            if (isCounter) {
                return this == WRITETIME ? findLastIncrement(row, column) : null;
            }
            if (isList) {
                return computeList(attempt, row, column);
            }
            // A field within a frozen value shares the cell of that value, even if it is null.
            if (selectedIndex >= 0 && argument.term().evaluateArgument(attempt) == null) {
                return null;
            }
            for (AtomCursor cell = row.openCells(column); row.nextCell(column); ) {
                if (!isMultiCell || row.getFieldIndex() == selectedIndex) {
                    return compute(cell, attempt);
                }
            }
            return null;
        };
        return new TypedTerm(
                term, isList ? CollectionType.listOf(type) : type, functionName + "(" + argument.name() + ")");
    }

    private static byte @Nullable [] findLastIncrement(RowView row, Column counter) {
        long updateMicros = 0;
        for (AtomCursor cell = row.openCells(counter); row.nextCell(counter); ) {
            updateMicros = Math.max(updateMicros, CounterCells.getUpdateMicros(cell));
        }
        return updateMicros == 0 ? null : Values.ofLong(updateMicros);
    }

    private byte @Nullable [] computeList(StatementAttempt attempt, RowView row, Column column) {
        var items = new ByteWriter().writeInt(0);
        int itemCount = 0;
        if (column.type() instanceof UserType userType) {
            boolean hasCell = row.writeFields(
                    column, userType, items, (cell, output) -> Wire.writeBytes(output, compute(cell, attempt)));
            itemCount = hasCell ? userType.getFieldCount() : 0;
        } else {
            for (AtomCursor cell = row.openCells(column); row.nextCell(column); itemCount++) {
                Wire.writeBytes(items, compute(cell, attempt));
            }
        }
        Bytes.putInt(items.array(), 0, itemCount);
        return itemCount == 0 ? null : items.toByteArray();
    }

    private byte @Nullable [] compute(AtomCursor cell, StatementAttempt attempt) {
        if (this == WRITETIME) {
            return Values.ofLong(cell.timestamp());
        }
        if (cell.kind() != AtomKind.EXPIRING) {
            return null;
        }
        long nowSeconds = attempt.requireCertainTime("compute a remaining TTL").getSeconds();
        return Values.ofInt((int) (cell.expirySeconds() - nowSeconds));
    }
}
