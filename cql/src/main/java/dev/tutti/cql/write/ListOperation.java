package dev.tutti.cql.write;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.cql.execution.RowView;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.term.Term;
import dev.tutti.cql.types.CollectionType;
import java.nio.ByteBuffer;
import java.util.HashSet;

/** An operation on a non-frozen list, whose elements are cells with {@link ListPaths}. Immutable. */
sealed interface ListOperation extends CellOperation {
    /** An operation whose terms are evaluated, and whose atoms depend on the stored list. */
    @FunctionalInterface
    interface Edit {
        /**
         * Writes the atoms, in ascending order of path.
         *
         * @param storedRow is at the row that holds the list, or at none if that does not exist
         */
        void write(RowView storedRow, CellWriter cells);
    }

    /** Appends or prepends elements, or replaces all by them. None of these reads the list. */
    record Add(Column column, ListPaths.Section section, Term term) implements ListOperation {
        @Override
        public void write(StatementAttempt attempt, CellWriter cells) {
            byte[] list = term.evaluate(attempt);
            if (Wire.isUnset(list)) {
                return;
            }
            if (section == ListPaths.Section.REPLACED) {
                cells.rows().writeTombstone(column.id(), null, cells.timestamp() - 1);
            }
            if (list == null) {
                return;
            }
            byte[] prefix = cells.write().createListPathPrefix(section, list);
            var input = new ByteReader(list);
            for (int index = 0, count = input.readInt(); index < count; index++) {
                cells.writeCell(column.id(), ListPaths.createPath(prefix, index), Wire.readBytes(input));
                // A path can be five times as long as its element in the request.
                WriteExecution.checkByteCount(attempt, cells.rows().output().length());
            }
        }

        @Override
        public boolean isCumulative() {
            return true;
        }
    }

    /** Sets the element at an index; with null, removes it. An unset index is ignored only if isDeletion. */
    record SetByIndex(Column column, Term index, Term term, boolean isDeletion) implements ListOperation {
        @Override
        public void write(StatementAttempt attempt, CellWriter cells) {
            if (isDeletion && Wire.isUnset(index.evaluate(attempt))) {
                return;
            }
            byte[] indexValue = index.evaluateRequired(attempt, "a list index");
            if (indexValue.length == 0) {
                throw CqlException.invalid("Invalid empty value for a list index");
            }
            byte[] value = term.evaluate(attempt);
            if (!Wire.isUnset(value)) {
                int elementIndex = Bytes.getInt(indexValue, 0);
                cells.write()
                        .getListEdits()
                        .add(
                                column,
                                value == null ? 0 : value.length,
                                (row, output) -> output.writeCell(column.id(), findPath(row, elementIndex), value));
            }
        }

        private byte[] findPath(RowView row, int elementIndex) {
            int size = 0;
            for (AtomCursor cell = row.openCells(column); row.nextCell(column); size++) {
                if (size == elementIndex) {
                    return cell.copyPath();
                }
            }
            throw CqlException.invalid("List index " + elementIndex + " is out of bounds: " + column
                    + (size == 0 ? " is null" : " has size " + size));
        }
    }

    /** Removes each element that has the same bytes as an element of a list. */
    record RemoveByValue(Column column, CollectionType type, Term term) implements ListOperation {
        @Override
        public void write(StatementAttempt attempt, CellWriter cells) {
            byte[] list = term.evaluate(attempt);
            if (list != null && !Wire.isUnset(list)) {
                cells.write()
                        .getListEdits()
                        .add(column, list.length, (row, output) -> writeTombstones(row, list, output));
            }
        }

        private void writeTombstones(RowView row, byte[] list, CellWriter cells) {
            var removedValues = new HashSet<ByteBuffer>();
            type.forEachItem(list, value -> removedValues.add(ByteBuffer.wrap(value)));
            for (AtomCursor cell = row.openCells(column); row.nextCell(column); ) {
                if (removedValues.contains(ByteBuffer.wrap(cell.array(), cell.valueOffset(), cell.valueLength()))) {
                    cells.writeCell(column.id(), cell.copyPath(), null);
                }
            }
        }
    }
}
