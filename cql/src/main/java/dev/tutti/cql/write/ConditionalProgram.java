package dev.tutti.cql.write;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.condition.RowConditions;
import dev.tutti.cql.schema.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a replica needs to execute a conditional request; see {@link ConditionalUpdate#program}.
 *
 * @param templateTimestamp the timestamp of rows, which the replica may raise. Deletions of rows and replaced
 *     collections have the one before it.
 * @param editsByRowKey the operations whose atoms depend on a stored list
 */
record ConditionalProgram(
        RowConditions conditions,
        long templateTimestamp,
        byte[] rows,
        SortedMap<byte[], List<TimedEdit>> editsByRowKey) {
    record TimedEdit(byte[] rowKey, ListEdit edit, long expirySeconds) {}

    void writeTo(ByteWriter output) {
        conditions.writeTo(output);
        output.writeLong(templateTimestamp).writeSizedBytes(rows);
        for (List<TimedEdit> edits : editsByRowKey.values()) {
            for (TimedEdit timed : edits) {
                timed.edit.writeTo(output.writeSizedBytes(timed.rowKey).writeVarLong(timed.expirySeconds));
            }
        }
    }

    static ConditionalProgram readFrom(ByteReader input, Table table) {
        var program = new ConditionalProgram(
                RowConditions.readFrom(input, table),
                input.readLong(),
                input.readSizedBytes(),
                new TreeMap<>(Arrays::compareUnsigned));
        while (input.hasRemaining()) {
            byte[] rowKey = input.readSizedBytes();
            long expirySeconds = input.readVarLong();
            program.editsByRowKey
                    .computeIfAbsent(rowKey, _ -> new ArrayList<>())
                    .add(new TimedEdit(rowKey, ListEdit.readFrom(input, table), expirySeconds));
        }
        return program;
    }
}
