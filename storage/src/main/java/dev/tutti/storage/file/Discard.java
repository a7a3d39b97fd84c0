package dev.tutti.storage.file;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hides atoms in the files that existed when it was committed.
 *
 * @param sequence it applies to the files whose discard sequence is lower
 * @param tableIds null for all tables
 * @param rangeBits as {@link java.util.BitSet#toByteArray}
 * @param maxHlcTime the greatest hidden HLC time
 */
public record Discard(
        long sequence,
        @Nullable List<Integer> tableIds,
        byte[] rangeBits,
        @JsonProperty("maxStamp") long maxHlcTime) {
    boolean coversTable(int tableId) {
        return tableIds == null || tableIds.contains(tableId);
    }

    BitSet getRanges() {
        return BitSet.valueOf(rangeBits);
    }

    /** Returns whether the file's summary admits an atom that this hides. */
    public boolean affects(SortedFile file) {
        return getRanges().intersects(file.getRanges())
                && file.getSummary().tables().stream().anyMatch(table -> coversTable(table.tableId()));
    }

    boolean covers(int tableId, int range) {
        int byteIndex = range / Byte.SIZE;
        return byteIndex < rangeBits.length
                && (rangeBits[byteIndex] & (1 << (range % Byte.SIZE))) != 0
                && coversTable(tableId);
    }
}
