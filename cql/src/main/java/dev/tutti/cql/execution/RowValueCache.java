package dev.tutti.cql.execution;

import dev.tutti.cql.schema.Column;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * What the element and field selectors of one row share, so that each costs a search instead of a pass over its column.
 * Valid only while the {@link RowView} is at that row. Not thread-safe.
 */
public final class RowValueCache {
    /** Compares array by identity. */
    private record Location(byte[] array, int offset) {}

    private final Map<Integer, byte[]> valuesByColumnId = new HashMap<>();
    private final Map<Location, int[]> entryOffsetsByLocation = new HashMap<>();

    /** Returns the serialized value of a multi-cell column, calling serializer only the first time. */
    public byte[] getValue(Column column, Supplier<byte[]> serializer) {
        return valuesByColumnId.computeIfAbsent(column.id(), _ -> serializer.get());
    }

    /** Returns the entry offsets of the collection at offset in array, calling indexer only the first time. */
    public int[] getEntryOffsets(byte[] array, int offset, Supplier<int[]> indexer) {
        return entryOffsetsByLocation.computeIfAbsent(new Location(array, offset), _ -> indexer.get());
    }
}
