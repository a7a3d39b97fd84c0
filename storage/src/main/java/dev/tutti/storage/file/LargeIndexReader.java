package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.zip.CRC32C;

/** Reads and verifies one index block key by key, and replaces its long keys by {@link DetachedKey}s. Blocks. */
final class LargeIndexReader {
    /** A smaller index block is loaded whole, unless it is a root beyond its budget. */
    static final int MIN_BLOCK_BYTES = 256 << 10;

    private static final int BUFFER_BYTES = 64 << 10;

    private final SortedFile file;
    private final long blockOffset;
    private final int blockLength;
    private final CRC32C checksum = new CRC32C();
    private byte[] buffer = Bytes.EMPTY;
    private int position;

    LargeIndexReader(SortedFile file, long blockOffset, int blockLength) {
        this.file = file;
        this.blockOffset = blockOffset;
        this.blockLength = blockLength;
    }

    /**
     * @param minDetachedBytes shorter keys stay on the heap
     * @throws MalformedDataException if the block is corrupt
     */
    FullKeyIndex readIndex(int minDetachedBytes, FullKeyIndex.KeyLoader keyLoader) throws IOException {
        int expectedChecksum = Bytes.getInt(readBytes(Integer.BYTES), 0);
        checksum.reset();
        // Index blocks are never compressed, so blockLength implies the content length.
        var _ = readBytes(Integer.BYTES);
        byte[] header = readBytes(FullKeyIndex.HEADER_BYTES);
        byte[] fixedPart = readBytes(header, FullKeyIndex.computeKeysStart(header) - header.length);
        var stored = new FullKeyIndex(fixedPart);
        int keysLength = blockLength - position;
        var keys = new ByteWriter();
        var detachedEntries = new BitSet(0);
        for (int entry = 0; entry < stored.getEntryCount(); entry++) {
            int keyEnd = entry + 1 < stored.getEntryCount() ? stored.getKeyOffset(entry + 1) : keysLength;
            byte[] key = readBytes((long) keyEnd - stored.getKeyOffset(entry));
            FullKeyIndex.setKeyOffset(fixedPart, entry, keys.length());
            if (key.length < minDetachedBytes) {
                keys.writeBytes(key);
            } else {
                detachedEntries.set(entry);
                new DetachedKey(
                                blockOffset + position - key.length,
                                key.length,
                                Bytes.computeChecksum(key, 0, key.length))
                        .writeTo(keys);
            }
        }
        if (BlockCodec.bindChecksum((int) checksum.getValue(), file.getChecksumSeed(), blockOffset)
                != expectedChecksum) {
            throw new MalformedDataException("checksum mismatch");
        }
        byte[] content = Arrays.copyOf(fixedPart, fixedPart.length + keys.length());
        System.arraycopy(keys.array(), 0, content, fixedPart.length, keys.length());
        return new FullKeyIndex(content, detachedEntries, keyLoader);
    }

    private byte[] readBytes(long length) throws IOException {
        return readBytes(Bytes.EMPTY, length);
    }

    /** Returns prefix and the next length bytes. The length comes from bytes that are not verified yet. */
    private byte[] readBytes(byte[] prefix, long length) throws IOException {
        if (length < 0 || length > blockLength - position) {
            throw new MalformedDataException(
                    "length=" + length + " at position=" + position + " exceeds blockLength=" + blockLength);
        }
        byte[] bytes = Arrays.copyOf(prefix, prefix.length + (int) length);
        for (int offset = prefix.length; offset < bytes.length; ) {
            int start = position % BUFFER_BYTES;
            if (start == 0) {
                buffer = file.readBytes(blockOffset + position, Math.min(BUFFER_BYTES, blockLength - position));
            }
            int count = Math.min(bytes.length - offset, buffer.length - start);
            System.arraycopy(buffer, start, bytes, offset, count);
            offset += count;
            position += count;
        }
        checksum.update(bytes, prefix.length, (int) length);
        return bytes;
    }
}
