package dev.tutti.cql.write;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.cql.execution.RowView;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.CollectionType;
import java.nio.ByteBuffer;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;

/** An operation on a list whose terms are evaluated, and whose atoms depend on the stored list. */
sealed interface ListEdit {
    /** Writes a cell, or its tombstone if value is null. */
    @FunctionalInterface
    interface ElementWriter {
        void writeCell(int columnId, byte[] path, byte @Nullable [] value);
    }

    Column column();

    /**
     * Writes the atoms, in ascending order of path.
     *
     * @param storedRow is at the row that holds the list, or at none if that does not exist
     */
    void write(RowView storedRow, ElementWriter elements);

    /** Encodes the edit for the replica that executes a conditional request. */
    void writeTo(ByteWriter output);

    static ListEdit readFrom(ByteReader input, Table table) {
        Column column = table.requireColumn(input.readVarInt());
        return input.readBoolean()
                ? new SetAtIndex(column, input.readInt(), Wire.readBytes(input))
                : new RemoveValues(column, input.readSizedBytes());
    }

    /** Sets the element at an index; with null, removes it. */
    record SetAtIndex(Column column, int index, byte @Nullable [] value) implements ListEdit {
        @Override
        public void write(RowView storedRow, ElementWriter elements) {
            int size = 0;
            for (AtomCursor cell = storedRow.openCells(column); storedRow.nextCell(column); size++) {
                if (size == index) {
                    elements.writeCell(column.id(), cell.copyPath(), value);
                    return;
                }
            }
            throw CqlException.invalid("List index " + index + " is out of bounds: " + column
                    + (size == 0 ? " is null" : " has size " + size));
        }

        @Override
        public void writeTo(ByteWriter output) {
            Wire.writeBytes(output.writeVarInt(column.id()).writeBoolean(true).writeInt(index), value);
        }
    }

    /** Removes each element that has the same bytes as an element of list. */
    record RemoveValues(Column column, byte[] list) implements ListEdit {
        @Override
        public void write(RowView storedRow, ElementWriter elements) {
            var removedValues = new HashSet<ByteBuffer>();
            ((CollectionType) column.type()).forEachItem(list, value -> removedValues.add(ByteBuffer.wrap(value)));
            for (AtomCursor cell = storedRow.openCells(column); storedRow.nextCell(column); ) {
                if (removedValues.contains(ByteBuffer.wrap(cell.array(), cell.valueOffset(), cell.valueLength()))) {
                    elements.writeCell(column.id(), cell.copyPath(), null);
                }
            }
        }

        @Override
        public void writeTo(ByteWriter output) {
            output.writeVarInt(column.id()).writeBoolean(false).writeSizedBytes(list);
        }
    }
}
