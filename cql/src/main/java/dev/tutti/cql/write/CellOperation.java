package dev.tutti.cql.write;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.term.Term;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.UserType;
import dev.tutti.cql.types.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One assignment or deletion within a row. It writes its atoms in ascending order of path. Immutable. */
interface CellOperation {
    Column column();

    /** Returns the value or operand. If it is unset, the operation writes nothing. */
    Term term();

    void write(StatementAttempt attempt, CellWriter cells);

    /** Returns whether applying the operation twice within a request differs from applying it once. */
    default boolean isCumulative() {
        return false;
    }

    /** Appends atoms with one statement's timestamp and expiry to the current row. */
    record CellWriter(RowListWriter rows, long timestamp, long expirySeconds, WriteExecution write) {
        /** Writes a cell, or its tombstone if value is null. */
        void writeCell(int columnId, byte @Nullable [] path, byte @Nullable [] value) {
            writeCell(rows, columnId, path, timestamp, expirySeconds, value);
        }

        static void writeCell(
                RowListWriter rows,
                int columnId,
                byte @Nullable [] path,
                long timestamp,
                long expirySeconds,
                byte @Nullable [] value) {
            if (value == null) {
                rows.writeTombstone(columnId, path, timestamp);
            } else {
                rows.writeCell(columnId, path, timestamp, expirySeconds, value, 0, value.length);
            }
        }

        void writeElements(Column column, byte[] collection) {
            var type = (CollectionType) column.type();
            if (type.kind() != CollectionType.Kind.MAP) {
                type.forEachItem(collection, element -> writeElement(column, element, Bytes.EMPTY));
                return;
            }
            List<byte[]> items = type.split(collection);
            for (int index = 0; index < items.size(); index += 2) {
                writeElement(column, items.get(index), items.get(index + 1));
            }
        }

        /**
         * Writes a map entry or set element, or its tombstone if value is null. If the path cannot reproduce the key,
         * the cell starts with the key as [bytes].
         */
        void writeElement(Column column, byte[] key, byte @Nullable [] value) {
            if (key.length > Wire.MAX_SHORT_LENGTH) {
                throw CqlException.limitExceeded("Set element or map key length", key.length, Wire.MAX_SHORT_LENGTH);
            }
            var type = (CollectionType) column.type();
            CqlType keyType = type.getKeyType();
            // The cell of a set's element is otherwise empty, so a reader can tell whether it holds the key.
            byte[] cell = value != null
                            && (keyType.hasLossyOrder()
                                    || (type.kind() == CollectionType.Kind.SET && !keyType.isReproducible(key)))
                    ? new ByteWriter()
                            .writeInt(key.length)
                            .writeBytes(key)
                            .writeBytes(value)
                            .toByteArray()
                    : value;
            byte[] path = keyType.toOrderedBytes(key);
            Table.checkEncodedKeyLength(path.length);
            writeCell(column.id(), path, cell);
        }
    }

    /** Sets a column that is one cell; with null, deletes any column. */
    record SetCell(Column column, Term term) implements CellOperation {
        @Override
        public void write(StatementAttempt attempt, CellWriter cells) {
            byte[] value = term.evaluate(attempt);
            if (!Wire.isUnset(value)) {
                cells.writeCell(column.id(), null, value);
            }
        }
    }

    /** Adds to a counter, or subtracts from it, with an atom of a {@link CounterUpdate}. */
    record Increment(Column column, Term term, boolean isSubtraction) implements CellOperation {
        @Override
        public void write(StatementAttempt attempt, CellWriter cells) {
            byte[] value = term.evaluate(attempt);
            if (Wire.isUnset(value)) {
                return;
            }
            if (value == null || value.length == 0) {
                throw CqlException.invalid("Invalid null value for an increment of counter " + column);
            }
            if (isSubtraction && Bytes.getLong(value, 0) == Long.MIN_VALUE) {
                throw CqlException.invalid("The negation of " + Long.MIN_VALUE + " overflows counter " + column);
            }
            cells.writeCell(column.id(), Bytes.EMPTY, isSubtraction ? Values.ofLong(-Bytes.getLong(value, 0)) : value);
        }

        @Override
        public boolean isCumulative() {
            return true;
        }
    }

    /** Replaces all fields of a non-frozen user-defined type. A tombstone just below the timestamp deletes the old ones. */
    record SetFields(Column column, UserType type, Term term) implements CellOperation {
        @Override
        public void write(StatementAttempt attempt, CellWriter cells) {
            byte[] value = term.evaluate(attempt);
            if (Wire.isUnset(value)) {
                return;
            }
            cells.rows().writeTombstone(column.id(), null, cells.timestamp() - 1);
            List<byte @Nullable []> fields =
                    value == null ? List.of() : type.getTuple().split(value);
            for (int index = 0; index < fields.size(); index++) {
                if (fields.get(index) != null) {
                    cells.writeCell(column.id(), UserType.createFieldPath(index), fields.get(index));
                }
            }
        }
    }

    /** Sets one field of a non-frozen user-defined type; with null, deletes it. */
    record SetField(Column column, int fieldIndex, Term term) implements CellOperation {
        @Override
        public void write(StatementAttempt attempt, CellWriter cells) {
            byte[] value = term.evaluate(attempt);
            if (!Wire.isUnset(value)) {
                cells.writeCell(column.id(), UserType.createFieldPath(fieldIndex), value);
            }
        }
    }

    /**
     * Adds elements to a set or map. If it replaces the old ones, a tombstone just below the timestamp deletes them.
     */
    record AddElements(Column column, Term term, boolean isReplacing) implements CellOperation {
        @Override
        public void write(StatementAttempt attempt, CellWriter cells) {
            byte[] value = term.evaluate(attempt);
            if (Wire.isUnset(value)) {
                return;
            }
            if (isReplacing) {
                cells.rows().writeTombstone(column.id(), null, cells.timestamp() - 1);
            }
            if (value != null) {
                cells.writeElements(column, value);
            }
        }
    }

    /** Removes the set elements or map keys in a set. */
    record RemoveElements(Column column, CollectionType setType, Term term) implements CellOperation {
        @Override
        public void write(StatementAttempt attempt, CellWriter cells) {
            byte[] value = term.evaluate(attempt);
            if (value != null && !Wire.isUnset(value)) {
                setType.forEachItem(value, element -> cells.writeElement(column, element, null));
            }
        }
    }

    /** Sets one entry of a map; with null, removes an entry or a set element. */
    record SetElement(Column column, Term key, Term term) implements CellOperation {
        @Override
        public void write(StatementAttempt attempt, CellWriter cells) {
            byte[] element = key.evaluateRequired(attempt, "an element's key");
            byte[] value = term.evaluate(attempt);
            if (!Wire.isUnset(value)) {
                cells.writeElement(column, element, value);
            }
        }
    }
}
