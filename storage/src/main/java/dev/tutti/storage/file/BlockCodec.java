package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.rows.KeyHash;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The envelope of every block: {@code checksum (4), content length (4), content}. The content has the file's {@link Compression} if it
 * is stored in fewer bytes than its length. The checksum also covers the file's seed and the offset, so a block that the disk
 * wrote or read at the wrong position is detected.
 */
final class BlockCodec {
    static final int HEADER_BYTES = 2 * Integer.BYTES;

    private static final int SAMPLE_BYTES = 8 << 10;

    private BlockCodec() {}

    /** Appends the block that will lie at fileOffset to output, and returns its stored length. A null compression is none. */
    static int encode(
            ByteWriter content, @Nullable Compression compression, long seed, long fileOffset, ByteWriter output) {
        int length = content.length();
        int capacity = compression == null ? length : compression.computeMaxCompressedLength(length);
        int start = output.reserve(HEADER_BYTES + capacity);
        byte[] array = output.array();
        int storedLength = compression == null
                ? length
                : compression.compress(content.array(), 0, length, array, start + HEADER_BYTES);
        if (compression == null || !compression.isWorthwhile(length, storedLength)) {
            storedLength = length;
            System.arraycopy(content.array(), 0, array, start + HEADER_BYTES, length);
        }
        int blockLength = HEADER_BYTES + storedLength;
        output.truncate(start + blockLength);
        Bytes.putInt(array, start + Integer.BYTES, length);
        Bytes.putInt(array, start, computeChecksum(array, start, blockLength, seed, fileOffset));
        return blockLength;
    }

    /** Returns whether a sample from the middle of the current row, which is large, gets noticeably smaller. */
    static boolean isCompressible(RowCursor row, Compression compression) {
        int length = Math.min(SAMPLE_BYTES, row.rowLength());
        int offset = row.rowOffset() + (row.rowLength() - length) / 2;
        var target = new byte[compression.computeMaxCompressedLength(length)];
        return compression.isWorthwhile(length, compression.compress(row.array(), offset, length, target, 0));
    }

    /**
     * Appends the start of an uncompressed block whose content is prefix and then the current row. The caller writes
     * the row from where it is.
     */
    static void encodeStart(ByteWriter prefix, RowCursor row, long seed, long fileOffset, ByteWriter output) {
        int start = output.reserve(Integer.BYTES);
        output.writeInt(prefix.length() + row.rowLength()).writeBytes(prefix.array(), 0, prefix.length());
        var checksum = new CRC32C();
        checksum.update(output.array(), start + Integer.BYTES, Integer.BYTES + prefix.length());
        checksum.update(row.array(), row.rowOffset(), row.rowLength());
        Bytes.putInt(output.array(), start, bindChecksum((int) checksum.getValue(), seed, fileOffset));
    }

    /**
     * Replaces content with that of the block in array[start, start + blockLength).
     *
     * @throws MalformedDataException if the block is corrupt
     */
    static void decode(
            byte[] array,
            int start,
            int blockLength,
            Compression compression,
            long seed,
            long fileOffset,
            ByteWriter content) {
        verify(array, start, blockLength, seed, fileOffset);
        decodeVerified(array, start, blockLength, compression, content);
    }

    /**
     * Like {@link #decode}, but returns content that is not compressed without copying it.
     *
     * @param sizeCheck receives the size of the content before that is allocated, and may throw
     */
    static ByteReader decodeInPlace(
            byte[] block, Compression compression, long seed, long fileOffset, IntConsumer sizeCheck) {
        verify(block, 0, block.length, seed, fileOffset);
        int length = getContentLength(block, 0);
        if (length == block.length - HEADER_BYTES) {
            return new ByteReader(block, HEADER_BYTES, length);
        }
        sizeCheck.accept(length);
        var content = new ByteWriter();
        decodeVerified(block, 0, block.length, compression, content);
        return new ByteReader(content.array(), 0, content.length());
    }

    /** Like {@link #decode}, for a block that has passed {@link #verify}. */
    static void decodeVerified(byte[] array, int start, int blockLength, Compression compression, ByteWriter content) {
        int length = getContentLength(array, start);
        int storedLength = blockLength - HEADER_BYTES;
        if (length < storedLength || length > (long) storedLength * compression.getMaxRatio()) {
            throw new MalformedDataException("content length " + length + " in " + storedLength + " stored bytes");
        }
        content.clear().reserve(length);
        if (length == storedLength) {
            System.arraycopy(array, start + HEADER_BYTES, content.array(), 0, length);
            return;
        }
        content.truncate(compression.decompress(array, start + HEADER_BYTES, storedLength, content.array(), length));
    }

    /** @throws MalformedDataException if the checksum of the block in array[start, start + blockLength) is wrong */
    static void verify(byte[] array, int start, int blockLength, long seed, long fileOffset) {
        if (blockLength < HEADER_BYTES
                || Bytes.getInt(array, start) != computeChecksum(array, start, blockLength, seed, fileOffset)) {
            throw new MalformedDataException("checksum mismatch");
        }
    }

    /** The length is not verified before {@link #verify}. */
    static int getContentLength(byte[] array, int start) {
        return Bytes.getInt(array, start + Integer.BYTES);
    }

    private static int computeChecksum(byte[] array, int start, int blockLength, long seed, long fileOffset) {
        return bindChecksum(
                Bytes.computeChecksum(array, start + Integer.BYTES, blockLength - Integer.BYTES), seed, fileOffset);
    }

    static int bindChecksum(int checksum, long seed, long fileOffset) {
        return checksum ^ (int) KeyHash.computeForBlock(seed, fileOffset);
    }
}
