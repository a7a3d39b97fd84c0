package dev.tutti.cql.condition;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.CqlType;
import dev.tutti.cql.types.UserType;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored value of a column, in the ordered encodings that conditions compare. Each part is decoded once, since a
 * request can have thousands of conditions on one large collection. Not thread-safe.
 */
final class TestedValue {
    private final CqlType type;
    private final byte[] value;
    private byte @Nullable [] orderedValue;
    private @Nullable List<byte[]> items;

    // Both are filled on demand.
    private final Map<ByteBuffer, byte @Nullable []> partsBySelector = new HashMap<>();
    private final Map<Integer, Map<ByteBuffer, Integer>> itemIndexesByEntryOffset = new HashMap<>();

    TestedValue(CqlType type, byte[] value) {
        this.type = type;
        this.value = value;
    }

    byte[] getOrderedValue() {
        if (orderedValue == null) {
            orderedValue = type.toOrderedBytes(value);
        }
        return orderedValue;
    }

    /** Returns the ordered encoding of an element or a field, or null; see {@link BoundCondition#selector}. */
    byte @Nullable [] findPart(byte[] selector) {
        return partsBySelector.computeIfAbsent(ByteBuffer.wrap(selector), _ -> encodePart(selector));
    }

    private byte @Nullable [] encodePart(byte[] selector) {
        if (type instanceof UserType userType) {
            int fieldIndex = Bytes.getInt(selector, 0);
            byte[] field = UserType.readField(new ByteReader(value), fieldIndex);
            return field == null
                    ? null
                    : userType.getTuple().componentTypes().get(fieldIndex).toOrderedBytes(field);
        }
        var collection = (CollectionType) type;
        int index = collection.kind() == CollectionType.Kind.LIST
                ? Bytes.getInt(selector, 0)
                : getItemIndexes(0)
                                .getOrDefault(
                                        ByteBuffer.wrap(selector), getItems().size())
                        + 1;
        return index < getItems().size()
                ? collection.itemTypes().getLast().toOrderedBytes(getItems().get(index))
                : null;
    }

    /** Returns whether the collection has an element, or with isKey a key, whose ordered encoding is orderedItem. */
    boolean containsItem(byte[] orderedItem, boolean isKey) {
        int entryOffset = isKey ? 0 : ((CollectionType) type).itemTypes().size() - 1;
        return getItemIndexes(entryOffset).containsKey(ByteBuffer.wrap(orderedItem));
    }

    /** Maps the ordered encoding of the item at entryOffset of each entry to its index. */
    private Map<ByteBuffer, Integer> getItemIndexes(int entryOffset) {
        return itemIndexesByEntryOffset.computeIfAbsent(entryOffset, _ -> {
            List<CqlType> itemTypes = ((CollectionType) type).itemTypes();
            var indexes = new HashMap<ByteBuffer, Integer>();
            for (int index = entryOffset; index < getItems().size(); index += itemTypes.size()) {
                indexes.putIfAbsent(
                        ByteBuffer.wrap(itemTypes
                                .get(entryOffset)
                                .toOrderedBytes(getItems().get(index))),
                        index);
            }
            return indexes;
        });
    }

    private List<byte[]> getItems() {
        if (items == null) {
            items = ((CollectionType) type).split(value);
        }
        return items;
    }
}
