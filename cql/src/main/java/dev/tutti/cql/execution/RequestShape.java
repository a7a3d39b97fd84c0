package dev.tutti.cql.execution;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.cql.protocol.Frame;
import java.util.HexFormat;

/**
 * Hashes an undecoded request so that executions of one statement with different values are equal, unless their sizes
 * differ much. It only orders waiting requests, so a collision or a malformed body does no harm.
 */
public final class RequestShape {
    /** The shape of every PREPARE, and of no other request. */
    static final int PREPARE = 1;

    /** Marks a request whose memory comes from the part of the pool that all shards share. */
    private static final int LARGE_FLAG = 1 << 30;

    private static final int MAX_HASHED_TEXT_LENGTH = 256;
    private static final int HASHED_ID_LENGTH = Long.BYTES;

    /** A BATCH begins with its type, its entry count and the kind of its first entry. */
    private static final int BATCH_HEADER_LENGTH = 4;

    /** Bodies of up to 2^9 bytes count as equally long, and larger ones by their power of two. */
    private static final int SMALL_LENGTH_BITS = 9;

    private static final int MULTIPLIER = 0x9E3779B1;

    private RequestShape() {}

    /** Returns a hash other than 0, and consumes nothing of body. Only the length counts unless isDecoded. */
    public static int computeShape(int opcode, ByteReader body, boolean isDecoded) {
        if (opcode == Frame.PREPARE) {
            return PREPARE;
        }
        int hash = mixHash(opcode, Integer.numberOfLeadingZeros(body.remaining() >> SMALL_LENGTH_BITS));
        byte[] array = body.array();
        int start = body.position();
        int end = start + body.remaining();
        if (isDecoded) {
            boolean isText = opcode == Frame.QUERY;
            if (opcode == Frame.BATCH && body.remaining() > BATCH_HEADER_LENGTH) {
                start += BATCH_HEADER_LENGTH;
                isText = array[start - 1] == 0;
            }
            hash = isText ? hashText(hash, array, start, end) : hashId(hash, array, start, end);
        }
        int largeFlag = body.remaining() > MemoryPool.REQUEST.getMaxLocalBytes() ? LARGE_FLAG : 0;
        return (hash & ~LARGE_FLAG) | largeFlag | Integer.MIN_VALUE;
    }

    static boolean isLarge(int shape) {
        return (shape & LARGE_FLAG) != 0;
    }

    private static int hashId(int seed, byte[] array, int start, int end) {
        int hash = seed;
        for (int index = start; index < Math.min(end, start + Short.BYTES + HASHED_ID_LENGTH); index++) {
            hash = mixHash(hash, array[index]);
        }
        return hash;
    }

    /** Hashes the first words of a [long string], except for strings, numbers, blobs and the parts of UUIDs. */
    private static int hashText(int seed, byte[] array, int start, int end) {
        int textStart = start + Integer.BYTES;
        if (textStart > end) {
            return seed;
        }
        int textLength = Bytes.getInt(array, start);
        int textEnd = textStart + Math.clamp(textLength, 0, Math.min(end - textStart, MAX_HASHED_TEXT_LENGTH));
        int hash = seed;
        int wordHash = 0;
        boolean isName = false;
        boolean isInString = false;
        for (int index = textStart; index < textEnd; index++) {
            int character = array[index];
            isInString ^= character == '\'';
            if (!isInString && Character.isLetterOrDigit(character)) {
                wordHash = 31 * wordHash + character;
                isName |= !HexFormat.isHexDigit(character) && character != 'x';
            } else {
                hash = isName ? mixHash(hash, wordHash) : hash;
                wordHash = 0;
                isName = false;
            }
        }
        return isName && textLength == textEnd - textStart ? mixHash(hash, wordHash) : hash;
    }

    private static int mixHash(int hash, int value) {
        return Integer.rotateLeft((hash + value) * MULTIPLIER, Short.SIZE);
    }
}
