package dev.tutti.cql.types;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A list, set or map. A value is an entry count and a flat sequence of items: one per entry, or two for a map.
 *
 * @param itemTypes the element type, or the key and value types of a map
 */
public record CollectionType(Kind kind, List<CqlType> itemTypes, boolean isFrozen) implements CqlType {
    /** The kinds of collection, in the order of their protocol ids. */
    public enum Kind {
        LIST,
        MAP,
        SET
    }

    private static final int FIRST_OPTION_ID = 0x20;

    public static CollectionType listOf(CqlType elementType) {
        return new CollectionType(Kind.LIST, List.of(elementType), false);
    }

    public static CollectionType setOf(CqlType elementType) {
        return new CollectionType(Kind.SET, List.of(elementType), false);
    }

    public static CollectionType mapOf(CqlType keyType, CqlType valueType) {
        return new CollectionType(Kind.MAP, List.of(keyType, valueType), false);
    }

    /** Returns the type of a map's keys, or of the elements of a list or set. */
    public CqlType getKeyType() {
        return itemTypes.getFirst();
    }

    /** Returns the type of the item at itemIndex in a value's flat sequence. */
    public CqlType getItemType(int itemIndex) {
        return itemTypes.get(itemIndex % itemTypes.size());
    }

    /** Splits a value into its flat sequence of items, without checking the items. */
    public List<byte[]> split(byte[] value) {
        var items = new ArrayList<byte[]>();
        forEachItem(value, items::add);
        return items;
    }

    /** Like {@link #split}, but holds one item at a time: a request can have millions. */
    public void forEachItem(byte[] value, Consumer<byte[]> action) {
        var input = new ByteReader(value);
        try {
            long itemCount = Integer.toUnsignedLong(input.readInt()) * itemTypes.size();
            for (long index = 0; index < itemCount; index++) {
                byte[] item = Wire.readBytes(input);
                if (item == null) {
                    throw CqlException.invalid("null is not supported inside collections");
                }
                action.accept(item);
            }
        } catch (MalformedDataException exception) {
            throw CqlException.invalid("Invalid " + this + " value: " + exception.getMessage());
        }
        if (input.hasRemaining()) {
            throw CqlException.invalid("Invalid " + this + " value: " + input.remaining() + " trailing bytes");
        }
    }

    /** Builds a value from valid items. Sets and maps are sorted, and a repeated key keeps its last value. */
    public byte[] join(List<byte[]> items) {
        var builder = new CollectionBuilder(this);
        items.forEach(builder::addItem);
        return builder.build();
    }

    @Override
    public byte[] validate(byte[] value) {
        var builder = new CollectionBuilder(this);
        forEachItem(
                value,
                item -> builder.addItem(getItemType(builder.getItemCount()).validate(item)));
        return builder.build();
    }

    @Override
    public void encodeOrdered(byte[] value, ByteWriter output) {
        List<byte[]> items = split(value);
        for (int index = 0; index < items.size(); index++) {
            getItemType(index).encodeOrdered(items.get(index), output.writeBoolean(true));
        }
        output.writeBoolean(false);
    }

    @Override
    public void decodeOrdered(ByteReader input, ByteWriter output) {
        int countOffset = output.reserve(Integer.BYTES);
        int itemCount = 0;
        while (input.readBoolean()) {
            int fieldOffset = Wire.beginBytes(output);
            getItemType(itemCount++).decodeOrdered(input, output);
            Wire.endBytes(output, fieldOffset);
        }
        Bytes.putInt(output.array(), countOffset, itemCount / itemTypes.size());
    }

    @Override
    public void writeOption(ByteWriter output) {
        output.writeShort(FIRST_OPTION_ID + kind.ordinal());
        itemTypes.forEach(type -> type.writeOption(output));
    }

    @Override
    public boolean contains(NativeType leafType) {
        return itemTypes.getFirst().contains(leafType)
                || (kind == Kind.MAP && itemTypes.getLast().contains(leafType));
    }

    @Override
    public int countNestedTypes() {
        return 1 + itemTypes.stream().mapToInt(CqlType::countNestedTypes).sum();
    }

    @Override
    public boolean hasLossyOrder() {
        return itemTypes.getFirst().hasLossyOrder()
                || (kind == Kind.MAP && itemTypes.getLast().hasLossyOrder());
    }

    @Override
    public boolean hasInexactOrder() {
        return itemTypes.getFirst().hasInexactOrder()
                || (kind == Kind.MAP && itemTypes.getLast().hasInexactOrder());
    }

    @Override
    public boolean isMultiCell() {
        return !isFrozen;
    }

    @Override
    public CollectionType freeze() {
        return new CollectionType(kind, itemTypes.stream().map(CqlType::freeze).toList(), true);
    }

    @Override
    public String toString() {
        String name = itemTypes.stream()
                .map(CqlType::toString)
                .collect(Collectors.joining(", ", kind.name().toLowerCase(Locale.ROOT) + "<", ">"));
        return isFrozen ? "frozen<" + name + ">" : name;
    }
}
