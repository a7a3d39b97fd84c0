package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads and verifies one index block key by key, and replaces its long keys by {@link DetachedKey}s. Blocks. */
final class LargeIndexReader {
    /** A smaller index block is loaded whole. */
    static final int MIN_BLOCK_BYTES = 256 << 10;

    private final SortedFile file;
    private final long blockOffset;
    private final int blockLength;
    private final CRC32C checksum = new CRC32C();
    private int position;

    LargeIndexReader(SortedFile file, long blockOffset, int blockLength) {
        this.file = file;
        this.blockOffset = blockOffset;
        this.blockLength = blockLength;
    }

    /** @throws MalformedDataException if the block is corrupt */
    FullKeyIndex readIndex(FullKeyIndex.KeyLoader keyLoader) throws IOException {
        int expectedChecksum = Bytes.getInt(readBytes(Integer.BYTES), 0);
        checksum.reset();
        // Index blocks are never compressed, so blockLength implies the content length.
        var _ = readBytes(Integer.BYTES);
        byte[] header = readBytes(FullKeyIndex.HEADER_BYTES);
        byte[] fixedPart = new ByteWriter()
                .writeBytes(header)
                .writeBytes(readBytes(FullKeyIndex.computeKeysStart(header) - header.length))
                .toByteArray();
        var stored = new FullKeyIndex(fixedPart);
        int keysLength = blockLength - position;
        var content = new ByteWriter().writeBytes(fixedPart);
        @Nullable DetachedKey[] detachedKeys = new DetachedKey[stored.getEntryCount()];
        for (int entry = 0; entry < detachedKeys.length; entry++) {
            int keyEnd = entry + 1 < detachedKeys.length ? stored.getKeyOffset(entry + 1) : keysLength;
            byte[] key = readBytes((long) keyEnd - stored.getKeyOffset(entry));
            FullKeyIndex.setKeyOffset(content.array(), entry, content.length() - fixedPart.length);
            if (key.length < DetachedKey.MIN_BYTES) {
                content.writeBytes(key);
            } else {
                detachedKeys[entry] = new DetachedKey(
                        blockOffset + position - key.length, key.length, Bytes.computeChecksum(key, 0, key.length));
            }
        }
        if (BlockCodec.bindChecksum((int) checksum.getValue(), file.getChecksumSeed(), blockOffset)
                != expectedChecksum) {
            throw new MalformedDataException("checksum mismatch");
        }
        return Arrays.stream(detachedKeys).allMatch(Objects::isNull)
                ? new FullKeyIndex(content.toByteArray())
                : new FullKeyIndex(content.toByteArray(), detachedKeys, keyLoader);
    }

    /** The length comes from bytes that are not verified yet. */
    private byte[] readBytes(long length) throws IOException {
        if (length < 0 || length > blockLength - position) {
            throw new MalformedDataException(
                    "length=" + length + " at position=" + position + " exceeds blockLength=" + blockLength);
        }
        byte[] bytes = file.readBytes(blockOffset + position, (int) length);
        checksum.update(bytes);
        position += bytes.length;
        return bytes;
    }
}
