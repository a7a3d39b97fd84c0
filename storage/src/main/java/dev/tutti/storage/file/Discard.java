package dev.tutti.storage.file;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hides atoms in the files that existed when it was committed.
 *
 * @param sequence it applies to the files whose discard sequence is lower
 * @param tableIds null for all tables
 * @param rangeBits as {@link java.util.BitSet#toByteArray}
 * @param maxStamp the greatest hidden stamp
 */
public record Discard(long sequence, @Nullable List<Integer> tableIds, byte[] rangeBits, long maxStamp) {
    boolean covers(int tableId, int range) {
        int byteIndex = range / Byte.SIZE;
        return byteIndex < rangeBits.length
                && (rangeBits[byteIndex] & (1 << (range % Byte.SIZE))) != 0
                && (tableIds == null || tableIds.contains(tableId));
    }
}
