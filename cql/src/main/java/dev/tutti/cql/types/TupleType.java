package dev.tutti.cql.types;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A tuple, which is always frozen. Components may be null, and a value may omit trailing ones. */
public record TupleType(List<CqlType> componentTypes) implements CqlType {
    private static final int OPTION_ID = 0x31;

    /** Omitted components take a byte each in the ordered encoding and none in a request. They may fill no more. */
    private static final int MAX_PADDED_BYTES = 16 << 20;

    /** Splits a value into the components that it holds, without checking them. */
    public List<byte @Nullable []> split(byte[] value) {
        return split(value, this);
    }

    /** @param declaredType names the value's type in an error */
    List<byte @Nullable []> split(byte[] value, CqlType declaredType) {
        var input = new ByteReader(value);
        var components = new ArrayList<byte @Nullable []>();
        try {
            while (input.hasRemaining() && components.size() < componentTypes.size()) {
                components.add(Wire.readBytes(input));
            }
        } catch (MalformedDataException exception) {
            throw CqlException.invalid("Invalid " + declaredType + " value: " + exception.getMessage());
        }
        if (input.hasRemaining()) {
            throw CqlException.invalid(
                    "Invalid " + declaredType + " value: more than " + components.size() + " components");
        }
        return components;
    }

    @Override
    public byte[] validate(byte[] value) {
        return validateComponents(split(value), value.length);
    }

    byte[] validateComponents(List<byte @Nullable []> components, int expectedLength) {
        var output = new ByteWriter(expectedLength);
        for (int index = 0; index < components.size(); index++) {
            byte[] component = components.get(index);
            Wire.writeBytes(
                    output, component == null ? null : componentTypes.get(index).validate(component));
        }
        return output.toByteArray();
    }

    @Override
    public void encodeOrdered(byte[] value, ByteWriter output) {
        List<byte @Nullable []> components = split(value);
        for (int index = 0; index < componentTypes.size(); index++) {
            byte[] component = index < components.size() ? components.get(index) : null;
            output.writeBoolean(component != null);
            if (component != null) {
                componentTypes.get(index).encodeOrdered(component, output);
            }
        }
        if (components.size() < componentTypes.size() && output.length() > MAX_PADDED_BYTES) {
            throw CqlException.limitExceeded(
                    "Size of sorted tuples, with their omitted components,", output.length(), MAX_PADDED_BYTES);
        }
    }

    @Override
    public void decodeOrdered(ByteReader input, ByteWriter output) {
        for (CqlType type : componentTypes) {
            if (input.readBoolean()) {
                int fieldOffset = Wire.beginBytes(output);
                type.decodeOrdered(input, output);
                Wire.endBytes(output, fieldOffset);
            } else {
                output.writeInt(Wire.NULL_LENGTH);
            }
        }
    }

    @Override
    public void writeOption(ByteWriter output) {
        output.writeShort(OPTION_ID).writeShort(componentTypes.size());
        componentTypes.forEach(type -> type.writeOption(output));
    }

    @Override
    public boolean contains(NativeType leafType) {
        return componentTypes.stream().anyMatch(type -> type.contains(leafType));
    }

    @Override
    public int countNestedTypes() {
        return 1 + componentTypes.stream().mapToInt(CqlType::countNestedTypes).sum();
    }

    @Override
    public boolean hasLossyOrder() {
        return componentTypes.stream().anyMatch(CqlType::hasLossyOrder);
    }

    @Override
    public boolean hasInexactOrder() {
        return true;
    }

    @Override
    public String toString() {
        return componentTypes.stream().map(CqlType::toString).collect(Collectors.joining(", ", "frozen<tuple<", ">>"));
    }
}
