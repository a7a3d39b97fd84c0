package dev.tutti.core.bytes;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Big-endian access to byte arrays, and the hash and checksum that all formats use. */
public final class Bytes {
    public static final byte[] EMPTY = new byte[0];

    /** See {@link #copyShort}. */
    public static final int SHORT_COPY_BYTES = 2 * Long.BYTES;

    private static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle NATIVE_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private Bytes() {}

    public static short getShort(byte[] array, int offset) {
        return (short) SHORT.get(array, offset);
    }

    public static int getInt(byte[] array, int offset) {
        return (int) INT.get(array, offset);
    }

    public static long getLong(byte[] array, int offset) {
        return (long) LONG.get(array, offset);
    }

    /** Returns the eight bytes from offset, with zeros in place of those from end on. */
    public static long getPaddedLong(byte[] array, int offset, int end) {
        if (end - offset >= Long.BYTES) {
            return getLong(array, offset);
        }
        long word = 0;
        for (int index = offset; index < end; index++) {
            word |= (array[index] & 0xFFL) << (Long.SIZE - Byte.SIZE * (index - offset + 1));
        }
        return word;
    }

    /** Like {@link java.util.Arrays#compareUnsigned}, whose setup costs more than comparing a key of a few words. */
    public static int compareKeys(
            byte[] left, int leftOffset, int leftLength, byte[] right, int rightOffset, int rightLength) {
        int commonLength = Math.min(leftLength, rightLength);
        if (commonLength < Long.BYTES) {
            for (int index = 0; index < commonLength; index++) {
                int order = (left[leftOffset + index] & 0xFF) - (right[rightOffset + index] & 0xFF);
                if (order != 0) {
                    return order;
                }
            }
            return leftLength - rightLength;
        }
        // The last word may overlap the one before it.
        int lastIndex = commonLength - Long.BYTES;
        for (int index = 0; ; index = Math.min(index + Long.BYTES, lastIndex)) {
            long leftWord = getLong(left, leftOffset + index);
            long rightWord = getLong(right, rightOffset + index);
            if (leftWord != rightWord) {
                return Long.compareUnsigned(leftWord, rightWord);
            }
            if (index == lastIndex) {
                return leftLength - rightLength;
            }
        }
    }

    public static int compareKeys(byte[] left, byte[] right) {
        return compareKeys(left, 0, left.length, right, 0, right.length);
    }

    public static void putShort(byte[] array, int offset, int value) {
        SHORT.set(array, offset, (short) value);
    }

    public static void putInt(byte[] array, int offset, int value) {
        INT.set(array, offset, value);
    }

    public static void putLong(byte[] array, int offset, long value) {
        LONG.set(array, offset, value);
    }

    /** Writes value as unsigned LEB128, and returns the offset after it. */
    public static int putVarLong(byte[] array, int offset, long value) {
        for (; (value & ~0x7FL) != 0; value >>>= 7) {
            array[offset++] = (byte) (value | 0x80);
        }
        array[offset] = (byte) value;
        return offset + 1;
    }

    static int getVarLongLength(long value) {
        return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
    }

    /**
     * Writes the length of array[fieldOffset + 1, end) as a varint at fieldOffset, and moves those bytes if that takes more
     * than one. Returns their new end.
     */
    public static int prefixLength(byte[] array, int fieldOffset, int end) {
        int length = end - fieldOffset - 1;
        if (length < 0x80) {
            array[fieldOffset] = (byte) length;
            return end;
        }
        System.arraycopy(array, fieldOffset + 1, array, fieldOffset + getVarLongLength(length), length);
        return putVarLong(array, fieldOffset, length) + length;
    }

    /** Like {@link System#arraycopy}, and faster for a few bytes. It may overwrite {@link #SHORT_COPY_BYTES} of target. */
    public static void copyShort(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        if (length > SHORT_COPY_BYTES || source.length - sourceOffset < SHORT_COPY_BYTES) {
            System.arraycopy(source, sourceOffset, target, targetOffset, length);
        } else {
            NATIVE_LONG.set(target, targetOffset, (long) NATIVE_LONG.get(source, sourceOffset));
            NATIVE_LONG.set(
                    target, targetOffset + Long.BYTES, (long) NATIVE_LONG.get(source, sourceOffset + Long.BYTES));
        }
    }

    /** Returns the 64-bit XXH3 hash. Wire and file formats depend on its values. */
    public static long computeHash(byte[] array, int offset, int length) {
        return HASHER.hashBytesToLong(array, offset, length);
    }

    public static long computeHash(byte[] array) {
        return HASHER.hashBytesToLong(array);
    }

    /** Returns a hash of the ordered pair, for folding several hashes into one. */
    public static long combineHashes(long first, long second) {
        return HASHER.hashLongLongToLong(first, second);
    }

    /** Returns the CRC32C checksum. */
    public static int computeChecksum(byte[] array, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(array, offset, length);
        return (int) checksum.getValue();
    }
}
