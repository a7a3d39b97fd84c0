package dev.tutti.cql.types;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.protocol.Wire;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/** Builds one collection value in a few flat buffers, however many items it has. Not thread-safe. */
final class CollectionBuilder {
    private final CollectionType type;
    private final int itemsPerEntry;
    private final ByteWriter items = new ByteWriter().writeInt(0);

    /** The ordered form of each entry's key. */
    private final ByteWriter keys = new ByteWriter();

    /** Per entry, and once more at the end: where it starts in items and in keys. */
    private final IntArrayList entryOffsets = new IntArrayList();

    private final IntArrayList keyOffsets = new IntArrayList();
    private int itemCount;

    CollectionBuilder(CollectionType type) {
        this.type = type;
        itemsPerEntry = type.itemTypes().size();
    }

    int getItemCount() {
        return itemCount;
    }

    void addItem(byte[] item) {
        if (type.kind() != CollectionType.Kind.LIST && itemCount % itemsPerEntry == 0) {
            addOffsets();
            type.getKeyType().encodeOrdered(item, keys);
        }
        Wire.writeBytes(items, item);
        itemCount++;
    }

    private void addOffsets() {
        entryOffsets.addInt(items.length());
        keyOffsets.addInt(keys.length());
    }

    /** Sorts sets and maps; a repeated key keeps its last value. */
    byte[] build() {
        int keyCount = keyOffsets.size();
        addOffsets();
        for (int entry = 1; entry < keyCount; entry++) {
            if (compareKeys(entry - 1, entry) >= 0) {
                return buildSorted(keyCount);
            }
        }
        Bytes.putInt(items.array(), 0, itemCount / itemsPerEntry);
        return items.toByteArray();
    }

    private byte[] buildSorted(int entryCount) {
        var order = new Integer[entryCount];
        Arrays.setAll(order, entry -> entry);
        Arrays.sort(order, this::compareKeys);
        var output = new ByteWriter(items.length()).writeInt(0);
        int distinctCount = 0;
        for (int index = 0; index < entryCount; index++) {
            int entry = order[index];
            if (index + 1 == entryCount || compareKeys(entry, order[index + 1]) != 0) {
                int offset = entryOffsets.getInt(entry);
                output.writeBytes(items.array(), offset, entryOffsets.getInt(entry + 1) - offset);
                distinctCount++;
            }
        }
        Bytes.putInt(output.array(), 0, distinctCount);
        return output.toByteArray();
    }

    private int compareKeys(int left, int right) {
        return Arrays.compareUnsigned(
                keys.array(),
                keyOffsets.getInt(left),
                keyOffsets.getInt(left + 1),
                keys.array(),
                keyOffsets.getInt(right),
                keyOffsets.getInt(right + 1));
    }
}
