package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.storage.rows.KeyHash;
import org.agrona.collections.LongArrayList;

/**
 * A homogeneous Ribbon filter (Dillinger and Walzer, 2021), searched in its stored form. With {@code resultBits} per slot it
 * has about 2<sup>-resultBits</sup> false positives, in two thirds of the memory of a Bloom filter with one word per hash.
 *
 * <pre>
 * resultBits (1), groupCount (varint), groupCount * resultBits words (8 each)
 * </pre>
 *
 * A group has 64 slots, and its word j holds bit j of each. A hash selects some of 64 consecutive slots, and is a member if
 * their XOR is zero. Construction solves those equations by Gaussian elimination, and cannot fail.
 *
 * @param wordsOffset where the words start in the index's content
 */
record RibbonFilter(int resultBits, int groupCount, int wordsOffset) {
    /** Fewer spare slots raise the false positives above 2^-resultBits. */
    private static final double SLOTS_PER_HASH = 1.09;

    private static final int MIN_SPARE_SLOT_COUNT = 24;

    private static final int PACKED_RESULT_BITS = 4;
    private static final int PACKED_OFFSET_BITS = 8;
    private static final int PACKED_GROUP_SHIFT = PACKED_RESULT_BITS + PACKED_OFFSET_BITS;

    /** Advances input past the filter. */
    static RibbonFilter readFrom(ByteReader input) {
        int resultBits = input.readUnsignedByte();
        int groupCount = input.readVarInt();
        return new RibbonFilter(resultBits, groupCount, input.skip(groupCount * resultBits * Long.BYTES));
    }

    /** Returns whether {@link #pack} has room for the fields, as it has for any filter of partitions that is written today. */
    boolean canPack() {
        return resultBits >>> PACKED_RESULT_BITS == 0
                && wordsOffset >>> PACKED_OFFSET_BITS == 0
                && groupCount >>> (Integer.SIZE - 1 - PACKED_GROUP_SHIFT) == 0;
    }

    /** Returns the fields as one non-negative number. */
    int pack() {
        return groupCount << PACKED_GROUP_SHIFT | wordsOffset << PACKED_RESULT_BITS | resultBits;
    }

    static boolean mightContain(int packedFilter, byte[] content, long hash) {
        return mightContain(
                unpackResultBits(packedFilter),
                packedFilter >>> PACKED_GROUP_SHIFT,
                unpackWordsOffset(packedFilter),
                content,
                hash);
    }

    private static int unpackResultBits(int packedFilter) {
        return packedFilter & ((1 << PACKED_RESULT_BITS) - 1);
    }

    private static int unpackWordsOffset(int packedFilter) {
        return (packedFilter & ((1 << PACKED_GROUP_SHIFT) - 1)) >>> PACKED_RESULT_BITS;
    }

    boolean mightContain(byte[] content, long hash) {
        return mightContain(resultBits, groupCount, wordsOffset, content, hash);
    }

    private static boolean mightContain(int resultBits, int groupCount, int wordsOffset, byte[] content, long hash) {
        if (groupCount == 0) {
            return false;
        }
        int slot = selectFirstSlot(hash, groupCount);
        int shift = slot % Long.SIZE;
        long coefficients = computeCoefficients(hash);
        long lowMask = coefficients << shift;
        long highMask = coefficients >>> 1 >>> (Long.SIZE - 1 - shift);
        int groupBytes = resultBits * Long.BYTES;
        int lowOffset = wordsOffset + slot / Long.SIZE * groupBytes;
        int highOffset = shift == 0 ? lowOffset : lowOffset + groupBytes;
        int parities = 0;
        for (int offset = 0; offset < groupBytes; offset += Long.BYTES) {
            parities |= Long.bitCount((Bytes.getLong(content, lowOffset + offset) & lowMask)
                    ^ (Bytes.getLong(content, highOffset + offset) & highMask));
        }
        return (parities & 1) == 0;
    }

    /** Loads the cache lines that {@link #mightContain} needs, and returns a meaningless sum of their bytes. */
    static int prefetchWords(int packedFilter, byte[] content, long hash) {
        int groupCount = packedFilter >>> PACKED_GROUP_SHIFT;
        int groupBytes = unpackResultBits(packedFilter) * Long.BYTES;
        if (groupCount < 2 || groupBytes == 0) {
            return 0;
        }
        int group = Math.min(selectFirstSlot(hash, groupCount) / Long.SIZE, groupCount - 2);
        int offset = unpackWordsOffset(packedFilter) + group * groupBytes;
        return content[offset] + content[offset + groupBytes] + content[offset + 2 * groupBytes - 1];
    }

    /** Returns the most resultBits with which the filter of hashCount hashes takes about maxBytes. */
    static int computeMaxResultBits(int hashCount, double maxBytes) {
        return (int) (maxBytes * Byte.SIZE / (hashCount * SLOTS_PER_HASH));
    }

    /** With a resultBits of 0, the filter takes no space and admits every hash. */
    static void write(LongArrayList hashes, int resultBits, ByteWriter output) {
        int groupCount = hashes.isEmpty()
                ? 0
                : Math.ceilDiv((int) (hashes.size() * SLOTS_PER_HASH) + MIN_SPARE_SLOT_COUNT, Long.SIZE);
        long[] equations = resultBits == 0 ? new long[0] : eliminate(hashes, groupCount);
        int wordsOffset =
                output.writeByte(resultBits).writeVarInt(groupCount).reserve(groupCount * resultBits * Long.BYTES);
        // Bit i of a window is the solution of the slot i places above the current one.
        var windows = new long[resultBits];
        for (int slot = equations.length - 1; slot >= 0; slot--) {
            long equation = equations[slot];
            // Free slots must be pseudorandom, or else every hash would be a member.
            long freeBits = equation == 0 ? KeyHash.remix(KeyHash.remix(slot + 1L)) : 0;
            for (int bit = 0; bit < resultBits; bit++) {
                long window = windows[bit] << 1;
                windows[bit] = window | ((Long.bitCount(window & equation) ^ (freeBits >>> bit)) & 1);
            }
            for (int bit = 0; slot % Long.SIZE == 0 && bit < resultBits; bit++) {
                Bytes.putLong(
                        output.array(), wordsOffset + (slot / Long.SIZE * resultBits + bit) * Long.BYTES, windows[bit]);
            }
        }
    }

    /** Returns, by slot, the coefficients of the equation that starts there, or 0. */
    private static long[] eliminate(LongArrayList hashes, int groupCount) {
        var equations = new long[groupCount * Long.SIZE];
        for (int index = 0; index < hashes.size(); index++) {
            long hash = hashes.getLong(index);
            int slot = selectFirstSlot(hash, groupCount);
            long coefficients = computeCoefficients(hash);
            while (equations[slot] != 0 && (coefficients ^= equations[slot]) != 0) {
                int distance = Long.numberOfTrailingZeros(coefficients);
                slot += distance;
                coefficients >>>= distance;
            }
            if (coefficients != 0) {
                equations[slot] = coefficients;
            }
        }
        return equations;
    }

    private static int selectFirstSlot(long hash, int groupCount) {
        return (int) Math.unsignedMultiplyHigh(hash, (groupCount - 1L) * Long.SIZE + 1);
    }

    private static long computeCoefficients(long hash) {
        return KeyHash.remix(hash) | 1;
    }
}
