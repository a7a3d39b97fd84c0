package dev.tutti.cql.write;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.condition.RowConditions;
import dev.tutti.cql.schema.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * What a replica needs to execute a conditional request; see {@link dev.tutti.replication.request.ConditionalUpdate#program}.
 *
 * @param templateTimestamp the timestamp of rows, which the replica may raise. Deletions of ranges and replaced
 *     collections have the one before it.
 * @param edits the operations whose atoms depend on a stored list, in the order of the request
 */
record ConditionalProgram(RowConditions conditions, long templateTimestamp, byte[] rows, List<RowEdit> edits) {
    /**
     * An edit sees its row with the earlier operations of its own statement, as in {@link ListEdits}.
     *
     * @param followsEdit whether the previous edit belongs to the same statement and row
     * @param earlierRows the statement's operations on the row before this edit, and after that previous one
     */
    record RowEdit(byte[] rowKey, boolean followsEdit, byte[] earlierRows, long expirySeconds, ListEdit operation) {}

    void writeTo(ByteWriter output) {
        conditions.writeTo(output);
        output.writeLong(templateTimestamp).writeSizedBytes(rows);
        for (RowEdit edit : edits) {
            output.writeSizedBytes(edit.rowKey)
                    .writeBoolean(edit.followsEdit)
                    .writeSizedBytes(edit.earlierRows)
                    .writeVarLong(edit.expirySeconds);
            edit.operation.writeTo(output);
        }
    }

    static ConditionalProgram readFrom(ByteReader input, Table table) {
        var program = new ConditionalProgram(
                RowConditions.readFrom(input, table), input.readLong(), input.readSizedBytes(), new ArrayList<>(0));
        while (input.hasRemaining()) {
            program.edits.add(new RowEdit(
                    input.readSizedBytes(),
                    input.readBoolean(),
                    input.readSizedBytes(),
                    input.readVarLong(),
                    ListEdit.readFrom(input, table)));
        }
        return program;
    }
}
