package dev.tutti.cql.types;

import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A user-defined type at one schema version, which has one frozen instance of it. Its values are those of a tuple of
 * its fields. Their ordered encoding ends after the last non-null field, so adding a field changes no stored key.
 */
public final class UserType implements CqlType {
    public static final int OPTION_ID = 0x30;

    // The markers of the ordered encoding, in the order in which they must sort.
    private static final int END = 0;
    private static final int NULL_FIELD = 1;
    private static final int PRESENT_FIELD = 2;

    private final String keyspaceName;
    private final TypeMetadata metadata;
    private final List<String> fieldNames;
    private final TupleType tuple;
    private final long expandedLength;
    private final UnaryOperator<String> nameFormatter;

    /** Null in the frozen instance itself. */
    private final @Nullable UserType frozenType;

    /**
     * @param fieldTypes frozen, one per field of metadata
     * @param nameFormatter quotes an identifier where CQL requires it
     */
    public UserType(
            String keyspaceName, TypeMetadata metadata, List<CqlType> fieldTypes, UnaryOperator<String> nameFormatter) {
        this(keyspaceName, metadata, fieldTypes, nameFormatter, null);
    }

    private UserType(
            String keyspaceName,
            TypeMetadata metadata,
            List<CqlType> fieldTypes,
            UnaryOperator<String> nameFormatter,
            @Nullable UserType frozenType) {
        this.frozenType = frozenType;
        this.nameFormatter = nameFormatter;
        this.keyspaceName = keyspaceName;
        this.metadata = metadata;
        fieldNames = metadata.fields().stream().map(TypeMetadata.Field::name).toList();
        tuple = new TupleType(fieldTypes);
        expandedLength = sumExpandedLengths(tuple)
                + metadata.fields().stream()
                        .mapToLong(field -> field.name().length() + field.type().length())
                        .sum();
    }

    /** Returns type if it is user-defined, or else the outermost user-defined types within it. */
    public static Stream<UserType> findWithin(CqlType type) {
        return switch (type) {
            case UserType userType -> Stream.of(userType);
            case TupleType tuple -> tuple.componentTypes().stream().flatMap(UserType::findWithin);
            case CollectionType collection -> collection.itemTypes().stream().flatMap(UserType::findWithin);
            case NativeType _ -> Stream.of();
        };
    }

    /** Returns the length of the definitions of the user-defined types within type. Every added field raises it. */
    public static long sumExpandedLengths(CqlType type) {
        return findWithin(type).mapToLong(userType -> userType.expandedLength).sum();
    }

    /** Returns whether each user-defined value within a value of type spells out all fields, null or not. */
    public static boolean hasAllFields(CqlType type, byte @Nullable [] value) {
        if (value == null || Wire.isUnset(value) || findWithin(type).findAny().isEmpty()) {
            return true;
        }
        if (type instanceof CollectionType collection) {
            List<byte[]> items = collection.split(value);
            return IntStream.range(0, items.size())
                    .allMatch(index -> hasAllFields(collection.getItemType(index), items.get(index)));
        }
        TupleType tuple = type instanceof UserType userType ? userType.tuple : (TupleType) type;
        List<byte @Nullable []> components = tuple.split(value, type);
        return (type instanceof TupleType
                        || components.size() == tuple.componentTypes().size())
                && IntStream.range(0, components.size())
                        .allMatch(index -> hasAllFields(tuple.componentTypes().get(index), components.get(index)));
    }

    /** Returns the variant of this type whose fields are cells of their own. */
    public UserType createNonFrozen() {
        return new UserType(keyspaceName, metadata, tuple.componentTypes(), nameFormatter, freeze());
    }

    /** Returns the path of a field's cell in a column that is not frozen. Fields are never dropped or reordered. */
    public static byte[] createFieldPath(int fieldIndex) {
        return new ByteWriter(Short.BYTES).writeShort(fieldIndex).array();
    }

    public int getFieldCount() {
        return fieldNames.size();
    }

    public TypeMetadata getMetadata() {
        return metadata;
    }

    /** Returns the tuple of the field types. */
    public TupleType getTuple() {
        return tuple;
    }

    List<String> getFieldNames() {
        return fieldNames;
    }

    public int requireFieldIndex(String fieldName) {
        int index = fieldNames.indexOf(fieldName);
        if (index < 0) {
            throw CqlException.invalid("Unknown field " + nameFormatter.apply(fieldName) + " of type " + this);
        }
        return index;
    }

    /** Returns a field of a valid value; one that was added after value was written is null. */
    public static byte @Nullable [] readField(ByteReader value, int fieldIndex) {
        return skipToField(value, fieldIndex) ? Wire.readBytes(value) : null;
    }

    /** Moves value to the [bytes] of a field, and returns false if it ends before them. */
    public static boolean skipToField(ByteReader value, int fieldIndex) {
        for (int index = 0; index < fieldIndex && value.hasRemaining(); index++) {
            value.skip(Math.max(value.readInt(), 0));
        }
        return value.hasRemaining();
    }

    @Override
    public byte[] validate(byte[] value) {
        return tuple.validateComponents(tuple.split(value, this), value.length);
    }

    @Override
    public void encodeOrdered(byte[] value, ByteWriter output) {
        List<byte @Nullable []> fields = tuple.split(value, this);
        int endOffset = output.length();
        for (int index = 0; index < fields.size(); index++) {
            byte[] field = fields.get(index);
            output.writeByte(field == null ? NULL_FIELD : PRESENT_FIELD);
            if (field != null) {
                tuple.componentTypes().get(index).encodeOrdered(field, output);
                endOffset = output.length();
            }
        }
        output.truncate(endOffset);
        output.writeByte(END);
    }

    @Override
    public void decodeOrdered(ByteReader input, ByteWriter output) {
        for (int index = 0, marker; (marker = input.readUnsignedByte()) != END; index++) {
            if (index == fieldNames.size()) {
                throw CqlException.invalid("A key has a field that this node's definition of " + this
                        + " does not have yet; repeat the statement");
            }
            if (marker == NULL_FIELD) {
                output.writeInt(Wire.NULL_LENGTH);
            } else {
                int fieldOffset = Wire.beginBytes(output);
                tuple.componentTypes().get(index).decodeOrdered(input, output);
                Wire.endBytes(output, fieldOffset);
            }
        }
    }

    @Override
    public void writeOption(ByteWriter output) {
        Wire.writeString(output.writeShort(OPTION_ID), keyspaceName);
        Wire.writeString(output, metadata.name());
        output.writeShort(fieldNames.size());
        for (int index = 0; index < fieldNames.size(); index++) {
            Wire.writeString(output, fieldNames.get(index));
            tuple.componentTypes().get(index).writeOption(output);
        }
    }

    @Override
    public boolean contains(NativeType leafType) {
        return tuple.contains(leafType);
    }

    /** The answer decides the format of cells, so it must not change when a decimal field is added. */
    @Override
    public boolean hasLossyOrder() {
        return true;
    }

    @Override
    public boolean isMultiCell() {
        return frozenType != null;
    }

    @Override
    public UserType freeze() {
        return frozenType == null ? this : frozenType;
    }

    @Override
    public String toString() {
        String name = nameFormatter.apply(metadata.name());
        return isMultiCell() ? name : "frozen<" + name + ">";
    }
}
