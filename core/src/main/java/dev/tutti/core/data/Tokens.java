package dev.tutti.core.data;

import dev.tutti.core.bytes.Bytes;

/** Cassandra's Murmur3 tokens, and the ring's equal ranges. Range indexes ascend with signed token order. */
public final class Tokens {
    private static final long C1 = 0x87c37b91114253d5L;
    private static final long C2 = 0x4cf5ad432745937fL;
    private static final int BLOCK_BYTES = 16;

    private Tokens() {}

    /**
     * Returns the token that drivers compute for a serialized partition key. It differs from standard MurmurHash3,
     * and so from hashing libraries, by sign-extending the trailing bytes.
     */
    public static long computeToken(byte[] key) {

        long first = 0;
        long second = 0;
        int offset = 0;
        for (; offset + BLOCK_BYTES <= key.length; offset += BLOCK_BYTES) {
            first = (Long.rotateLeft(first ^ mixFirst(readWord(key, offset)), 27) + second) * 5 + 0x52dce729;
            second = (Long.rotateLeft(second ^ mixSecond(readWord(key, offset + Long.BYTES)), 31) + first) * 5
                    + 0x38495ab5;
        }
        first ^= mixFirst(readTailWord(key, offset)) ^ key.length;
        second ^= mixSecond(readTailWord(key, offset + Long.BYTES)) ^ key.length;
        first += second;
        second += first;
        long token = finalizeHash(first) + finalizeHash(second);
        return token == Long.MIN_VALUE ? Long.MAX_VALUE : token;
    }

    private static long readWord(byte[] key, int offset) {
        return Long.reverseBytes(Bytes.getLong(key, offset));
    }

    private static long readTailWord(byte[] key, int offset) {
        long word = 0;
        // With a second exit, the compiler assumes eight bytes, and the first shorter key discards the request path.
        int end = Math.min(offset + Long.BYTES, key.length);
        for (int index = offset; index < end; index++) {
            word ^= (long) key[index] << (Byte.SIZE * (index - offset));
        }
        return word;
    }

    private static long mixFirst(long word) {
        return Long.rotateLeft(word * C1, 31) * C2;
    }

    private static long mixSecond(long word) {
        return Long.rotateLeft(word * C2, 33) * C1;
    }

    private static long finalizeHash(long hash) {
        hash = (hash ^ (hash >>> 33)) * 0xff51afd7ed558ccdL;
        hash = (hash ^ (hash >>> 33)) * 0xc4ceb9fe1a85ec53L;
        return hash ^ (hash >>> 33);
    }

    /** Returns the index of the range that holds token. Here and below, rangeCount is a power of two. */
    public static int getRange(long token, int rangeCount) {
        return (int) Math.unsignedMultiplyHigh(token ^ Long.MIN_VALUE, rangeCount);
    }

    public static long getFirstToken(int range, int rangeCount) {
        return ((long) range << (Long.SIZE - Integer.numberOfTrailingZeros(rangeCount))) ^ Long.MIN_VALUE;
    }

    public static long getLastToken(int range, int rangeCount) {
        return range == rangeCount - 1 ? Long.MAX_VALUE : getFirstToken(range + 1, rangeCount) - 1;
    }
}
