package dev.tutti.cql.condition;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A condition on a column whose terms are evaluated, so that a replica can test it without the statement.
 *
 * @param selector null to test the whole column. Otherwise the index of a list's element or of a field, as an int, or
 *     the ordered encoding of a map's key.
 * @param operands ordered encodings or null, of which the value must match one
 */
record BoundCondition(
        Column column, byte @Nullable [] selector, ConditionOperator operator, List<byte @Nullable []> operands) {
    private static final ConditionOperator[] OPERATORS = ConditionOperator.values();

    void writeTo(ByteWriter output) {
        Wire.writeBytes(output.writeVarInt(column.id()), selector);
        output.writeByte(operator.ordinal()).writeVarInt(operands.size());
        for (byte[] operand : operands) {
            Wire.writeBytes(output, operand);
        }
    }

    static BoundCondition readFrom(ByteReader input, Table table) {
        var condition = new BoundCondition(
                table.requireColumn(input.readVarInt()),
                Wire.readBytes(input),
                OPERATORS[input.readUnsignedByte()],
                new ArrayList<>(1));
        for (int count = input.readVarInt(); count > 0; count--) {
            condition.operands.add(Wire.readBytes(input));
        }
        return condition;
    }

    /** Returns the type of the items that CONTAINS or CONTAINS KEY compares. */
    static CqlType getItemType(CollectionType type, ConditionOperator operator) {
        return operator == ConditionOperator.CONTAINS_KEY
                ? type.getKeyType()
                : type.itemTypes().getLast();
    }

    /** @param value the column's, or null */
    boolean isSatisfiedBy(@Nullable TestedValue value) {
        if (value == null) {
            return accepts(null);
        }
        if (selector != null) {
            return accepts(value.findPart(selector));
        }
        return operator.testsItems()
                ? operands.stream()
                        .anyMatch(operand -> operand != null
                                && value.containsItem(operand, operator == ConditionOperator.CONTAINS_KEY))
                : accepts(value.getOrderedValue());
    }

    private boolean accepts(byte @Nullable [] encoded) {
        for (byte[] operand : operands) {
            if (operator.accepts(encoded, operand)) {
                return true;
            }
        }
        return false;
    }
}
