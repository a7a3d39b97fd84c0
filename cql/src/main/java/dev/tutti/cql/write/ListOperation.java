package dev.tutti.cql.write;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.term.Term;

/** An operation on a non-frozen list, whose elements are cells with {@link ListPaths}. Immutable. */
sealed interface ListOperation extends CellOperation {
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
            // The time is the request's even with USING TIMESTAMP, so that appends keep the order in which they were
            // sent.
            WriteExecution write = cells.write();
            byte[] prefix = write.getListPaths()
                    .createPrefix(section, column.id(), write.getDefaultTimestamp(), cells.timestamp(), list);
            var input = new ByteReader(list);
            for (int index = 0, count = input.readInt(); index < count; index++) {
                cells.writeCell(column.id(), ListPaths.createPath(prefix, index), Wire.readBytes(input));
                // A path can be five times as long as its element in the request.
                WriteExecution.checkByteCount(attempt, cells.rows().output().length());
            }
        }

        @Override
        public boolean isCumulative() {
            return section != ListPaths.Section.REPLACED;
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
                cells.write().getListPaths().recordEdit(column.id());
                cells.write()
                        .getListEdits()
                        .add(value == null ? 0 : value.length, new ListEdit.SetAtIndex(column, elementIndex, value));
            }
        }
    }

    /** Removes each element that has the same bytes as an element of a list. */
    record RemoveByValue(Column column, Term term) implements ListOperation {
        @Override
        public void write(StatementAttempt attempt, CellWriter cells) {
            byte[] list = term.evaluate(attempt);
            if (list != null && !Wire.isUnset(list)) {
                cells.write().getListPaths().recordEdit(column.id());
                cells.write().getListEdits().add(list.length, new ListEdit.RemoveValues(column, list));
            }
        }
    }
}
