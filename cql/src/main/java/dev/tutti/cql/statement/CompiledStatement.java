package dev.tutti.cql.statement;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.execution.ColumnSpec;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.execution.ResultMetadata;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan and what is needed to bind, describe and recompile it. Immutable.
 *
 * @param keyspaceName the connection's keyspace if the text depends on it
 * @param schemaEpoch the schema for which the plan is valid
 */
public record CompiledStatement(
        String text,
        @Nullable String keyspaceName,
        long schemaEpoch,
        int tokenCount,
        Plan plan,
        List<ColumnSpec> variables,
        List<Integer> partitionKeyIndexes,
        StatementId id) {
    /** Returns values in the order of the variables; names is empty unless the client named them. */
    public byte[] @Nullable [] bind(byte[] @Nullable [] values, List<String> names) {
        if (names.isEmpty()) {
            if (values.length != variables.size()) {
                throw CqlException.invalid(
                        "The statement has " + variables.size() + " markers but " + values.length + " values");
            }
            return values;
        }
        var indexesByName = new HashMap<String, Integer>();
        for (int index = 0; index < names.size(); index++) {
            indexesByName.putIfAbsent(names.get(index), index);
        }
        var ordered = new byte[variables.size()][];
        for (int index = 0; index < ordered.length; index++) {
            Integer valueIndex = indexesByName.get(variables.get(index).name());
            if (valueIndex == null) {
                throw CqlException.invalid(
                        "No value is named " + variables.get(index).name());
            }
            ordered[index] = values[valueIndex];
        }
        return ordered;
    }

    /** Writes the rest of a PREPARED result. */
    public void writePrepared(ByteWriter output, StatementId advertisedId, boolean includesResultColumns) {
        Wire.writeShortBytes(output, advertisedId.toBytes());
        output.writeInt(ColumnSpec.haveOneTable(variables) ? ColumnSpec.GLOBAL_TABLE_FLAG : 0)
                .writeInt(variables.size())
                .writeInt(partitionKeyIndexes.size());
        partitionKeyIndexes.forEach(output::writeShort);
        ColumnSpec.writeAll(variables, output);
        (includesResultColumns ? plan.getResultMetadata() : ResultMetadata.NONE).writeTo(output, false, null);
    }
}
