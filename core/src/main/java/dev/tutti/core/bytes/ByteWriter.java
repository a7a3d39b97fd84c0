package dev.tutti.core.bytes;

import java.util.Arrays;

/** A growable, reusable, big-endian output buffer. Not thread-safe. */
public final class ByteWriter {
    private static final int DEFAULT_CAPACITY = 128;
    private static final int MAX_RETAINED_CAPACITY = 1 << 20;
    private static final int MAX_BRIEFLY_RETAINED_CAPACITY = 5 << 20;
    private static final int MAX_SMALL_USE_COUNT = 32;

    /** A huge row passes through several buffers at once, so above this they grow by a part of their content. */
    private static final int MAX_DOUBLED_CAPACITY = 8 << 20;

    private static final int LARGE_SPARE_DIVISOR = 8;

    private byte[] array;
    private int length;
    private int smallUseCount;

    public ByteWriter() {
        this(DEFAULT_CAPACITY);
    }

    public ByteWriter(int initialCapacity) {
        array = new byte[initialCapacity];
    }

    /** Returns the backing array, which the next write may replace. */
    public byte[] array() {
        return array;
    }

    public int length() {
        return length;
    }

    /**
     * Empties the buffer. A huge backing array is released at once. One above 1 MiB is released after many uses that leave most of it unused, so that small messages between large ones do not make it grow again each time.
     */
    public ByteWriter clear() {
        if (array.length > MAX_RETAINED_CAPACITY) {
            releaseUnusedArray();
        }
        length = 0;
        return this;
    }

    private void releaseUnusedArray() {
        smallUseCount = length >= array.length / 8 ? 0 : smallUseCount + 1;
        if (smallUseCount > MAX_SMALL_USE_COUNT || array.length > MAX_BRIEFLY_RETAINED_CAPACITY) {
            array = new byte[DEFAULT_CAPACITY];
            smallUseCount = 0;
        }
    }

    /** Discards everything written at or after newLength. */
    public void truncate(int newLength) {
        length = newLength;
    }

    /** Appends byteCount bytes of unspecified content and returns their offset in {@link #array()}. */
    public int reserve(int byteCount) {
        int offset = length;
        if (byteCount > array.length - offset) {
            growArray(Math.addExact(offset, byteCount));
        }
        length = offset + byteCount;
        return offset;
    }

    private void growArray(int minCapacity) {
        int capacity = minCapacity > MAX_DOUBLED_CAPACITY
                ? Math.addExact(minCapacity, minCapacity / LARGE_SPARE_DIVISOR)
                : Math.max(minCapacity, array.length * 2);
        array = Arrays.copyOf(array, capacity);
    }

    public ByteWriter writeByte(int value) {
        int offset = reserve(1);
        array[offset] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public ByteWriter writeShort(int value) {
        int offset = reserve(Short.BYTES);
        Bytes.putShort(array, offset, value);
        return this;
    }

    public ByteWriter writeInt(int value) {
        int offset = reserve(Integer.BYTES);
        Bytes.putInt(array, offset, value);
        return this;
    }

    public ByteWriter writeLong(long value) {
        int offset = reserve(Long.BYTES);
        Bytes.putLong(array, offset, value);
        return this;
    }

    /** Writes the byteCount least significant bytes of value, from 0 to 8. */
    public ByteWriter writeLowBytes(long value, int byteCount) {
        writeLong(value << (Long.SIZE - Byte.SIZE * byteCount));
        length -= Long.BYTES - byteCount;
        return this;
    }

    /** Writes value as unsigned LEB128. */
    public ByteWriter writeVarLong(long value) {
        int offset = reserve(Bytes.getVarLongLength(value));
        var _ = Bytes.putVarLong(array, offset, value);
        return this;
    }

    /** Writes a non-negative value as unsigned LEB128. */
    public ByteWriter writeVarInt(int value) {
        return value < 0x80 ? writeByte(value) : writeVarLong(value);
    }

    public ByteWriter writeBytes(byte[] source) {
        return writeBytes(source, 0, source.length);
    }

    public ByteWriter writeBytes(byte[] source, int sourceOffset, int byteCount) {
        int offset = reserve(byteCount);
        System.arraycopy(source, sourceOffset, array, offset, byteCount);
        return this;
    }

    /** Like {@link #writeBytes}, and faster for a few bytes. */
    public ByteWriter writeShortBytes(byte[] source, int sourceOffset, int byteCount) {
        int offset = reserve(byteCount + Bytes.SHORT_COPY_BYTES);
        Bytes.copyShort(source, sourceOffset, array, offset, byteCount);
        length = offset + byteCount;
        return this;
    }

    /** Writes the length as a varint, then the bytes. */
    public ByteWriter writeSizedBytes(byte[] source) {
        return writeSizedBytes(source, 0, source.length);
    }

    public ByteWriter writeSizedBytes(byte[] source, int sourceOffset, int byteCount) {
        return writeVarInt(byteCount).writeBytes(source, sourceOffset, byteCount);
    }

    /** Starts a field in the format of {@link #writeSizedBytes} whose length is not known yet. */
    public int beginSizedBytes() {
        return reserve(1);
    }

    /** Ends the field that {@link #beginSizedBytes} started at fieldOffset, and returns its content length. */
    public int endSizedBytes(int fieldOffset) {
        int contentLength = length - fieldOffset - 1;
        int end = reserve(Bytes.getVarLongLength(contentLength) - 1);
        length = Bytes.prefixLength(array, fieldOffset, end);
        return contentLength;
    }

    /** Returns the content and {@link #clear clears} the buffer, so that a huge content is not held twice. */
    public byte[] takeBytes() {
        byte[] content;
        if (length == array.length && length > MAX_RETAINED_CAPACITY) {
            content = array;
            array = new byte[DEFAULT_CAPACITY];
        } else {
            content = toByteArray();
        }
        clear();
        return content;
    }

    /** Makes room for a content of byteCount at once, where growing would copy it several times. */
    public void ensureCapacity(int byteCount) {
        if (byteCount > array.length) {
            array = Arrays.copyOf(array, byteCount);
        }
    }

    public byte[] toByteArray() {
        return length == 0 ? Bytes.EMPTY : Arrays.copyOf(array, length);
    }
}
