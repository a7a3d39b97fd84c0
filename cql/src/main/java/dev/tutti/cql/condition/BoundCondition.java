package dev.tutti.cql.condition;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.UserType;
import java.util.ArrayList;
import java.util.Arrays;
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
    boolean isSatisfiedBy(byte @Nullable [] value) {
        if (value == null) {
            return accepts(column.type(), null);
        }
        if (selector == null && !operator.testsItems()) {
            return accepts(column.type(), value);
        }
        if (column.type() instanceof UserType type) {
            int fieldIndex = Bytes.getInt(requireNonNull(selector), 0);
            return accepts(
                    type.getTuple().componentTypes().get(fieldIndex),
                    UserType.readField(new ByteReader(value), fieldIndex));
        }
        var type = (CollectionType) column.type();
        List<byte[]> items = type.split(value);
        return selector == null
                ? acceptsAnyItem(type, items)
                : accepts(type.itemTypes().getLast(), findElement(type, items, selector));
    }

    private boolean acceptsAnyItem(CollectionType type, List<byte[]> items) {
        int entryLength = type.itemTypes().size();
        for (int index = operator == ConditionOperator.CONTAINS_KEY ? 0 : entryLength - 1;
                index < items.size();
                index += entryLength) {
            if (accepts(getItemType(type, operator), items.get(index))) {
                return true;
            }
        }
        return false;
    }

    private static byte @Nullable [] findElement(CollectionType type, List<byte[]> items, byte[] selector) {
        if (type.kind() == CollectionType.Kind.LIST) {
            int index = Bytes.getInt(selector, 0);
            return index < items.size() ? items.get(index) : null;
        }
        for (int index = 0; index < items.size(); index += 2) {
            if (Arrays.equals(type.getKeyType().toOrderedBytes(items.get(index)), selector)) {
                return items.get(index + 1);
            }
        }
        return null;
    }

    private boolean accepts(CqlType type, byte @Nullable [] value) {
        byte[] encoded = value == null ? null : type.toOrderedBytes(value);
        for (byte[] operand : operands) {
            if (operator.accepts(encoded, operand)) {
                return true;
            }
        }
        return false;
    }
}
