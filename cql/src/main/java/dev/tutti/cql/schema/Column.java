package dev.tutti.cql.schema;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.types.CqlType;

/**
 * A column with its resolved type.
 *
 * @param position the index within the partition key or the clustering key; -1 for other columns
 */
public record Column(int id, String name, ColumnKind kind, int position, CqlType type, boolean isDescending) {
    public boolean isStatic() {
        return kind == ColumnKind.STATIC;
    }

    /** Appends a clustering value to a row key, inverted if the column is descending. */
    public void appendToRowKey(byte[] value, ByteWriter rowKey) {
        if (value.length > Wire.MAX_SHORT_LENGTH) {
            throw CqlException.limitExceeded("Key length", value.length, Wire.MAX_SHORT_LENGTH);
        }
        int start = rowKey.length();
        type.encodeOrdered(value, rowKey);
        if (isDescending) {
            byte[] array = rowKey.array();
            for (int index = start; index < rowKey.length(); index++) {
                array[index] = (byte) ~array[index];
            }
        }
    }

    @Override
    public String toString() {
        return Syntax.formatName(name);
    }
}
