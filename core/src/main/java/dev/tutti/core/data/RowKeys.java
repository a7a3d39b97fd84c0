package dev.tutti.core.data;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import java.util.Arrays;

/**
 * The keys of a partition's rows. The first byte is the kind. Tombstones that cover several rows are rows themselves,
 * with one atom in {@link Atoms#ROW_TOMBSTONE_COLUMN}, and sort before the rows they cover. They and the static row
 * are the partition's <i>header</i>, which every read examines. The arrays here must not be modified.
 */
public final class RowKeys {
    public static final byte PARTITION_TOMBSTONE = 0;
    public static final byte RANGE_TOMBSTONE = 1;
    public static final byte STATIC = 2;

    /** Followed by the byte-comparable clustering, which is empty in a table without clustering columns. */
    public static final byte REGULAR = 3;

    /** At or below every regular key, and above every header key. */
    static final byte[] REGULAR_START = {REGULAR};

    /** Above every key. */
    static final byte[] END = {REGULAR + 1};

    private static final byte[] PARTITION_TOMBSTONE_KEY = {PARTITION_TOMBSTONE};
    private static final byte[] STATIC_KEY = {STATIC};

    private RowKeys() {}

    public static byte[] getPartitionTombstoneKey() {
        return PARTITION_TOMBSTONE_KEY;
    }

    public static byte[] getStaticKey() {
        return STATIC_KEY;
    }

    public static byte[] createRegularKey(byte[] clustering) {
        return new ByteWriter(1 + clustering.length)
                .writeByte(REGULAR)
                .writeBytes(clustering)
                .array();
    }

    /** Returns the key of the tombstone that deletes the slice. */
    public static byte[] createRangeTombstoneKey(RowSlice slice) {
        var key = new ByteWriter().writeByte(RANGE_TOMBSTONE);
        slice.writeTo(key);
        return key.toByteArray();
    }

    /** Returns the slice that the current row, a range tombstone, deletes. */
    public static RowSlice decodeRangeTombstone(RowCursor row) {
        return RowSlice.readFrom(new ByteReader(row.array(), row.keyOffset() + 1, row.keyLength() - 1));
    }

    /** Returns whether the current row, a range tombstone, deletes a part of slice. Allocates nothing. */
    public static boolean overlapsRangeTombstone(RowCursor row, RowSlice slice) {
        var bounds = new ByteReader(row.array(), row.keyOffset() + 1, row.keyLength() - 1);
        return bounds.compareSizedBytes(slice.end()) < 0 && bounds.compareSizedBytes(slice.start()) > 0;
    }

    /** Returns the least key above key. */
    public static byte[] computeSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Returns the least key above every key that starts with prefix, which starts with a kind. */
    public static byte[] computePrefixEnd(byte[] prefix) {
        int length = prefix.length;
        while (prefix[length - 1] == (byte) 0xFF) {
            length--;
        }
        byte[] end = Arrays.copyOf(prefix, length);
        end[length - 1]++;
        return end;
    }
}
