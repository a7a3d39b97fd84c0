package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.SalvagingReader;
import java.io.IOException;

/** The position and checksum of a long key of a {@link FullKeyIndex}, which stays in its file instead of the heap. */
record DetachedKey(long fileOffset, int length, int checksum) {
    /** The least length of the keys that a large index detaches. */
    static final int MIN_BYTES = 512;

    /** The same for a root index beyond its budget. It exceeds {@link #REFERENCE_BYTES}, and a separator of a token. */
    static final int MIN_ROOT_BYTES = 32;

    /** The size of what {@link #writeTo} writes. */
    static final int REFERENCE_BYTES = Long.BYTES + 2 * Integer.BYTES;

    static DetachedKey readFrom(ByteReader input) {
        return new DetachedKey(input.readLong(), input.readInt(), input.readInt());
    }

    void writeTo(ByteWriter output) {
        output.writeLong(fileOffset).writeInt(length).writeInt(checksum);
    }

    /**
     * Blocks.
     *
     * @throws MalformedDataException if the stored key is corrupt
     */
    byte[] readBytes(FileHandle handle) throws IOException {
        var key = new byte[length];
        SalvagingReader.read(handle, fileOffset, key, 0, length);
        return verifyKey(key);
    }

    /**
     * Reads this key of root from the index of its segment, whose last separator it is. Blocks.
     *
     * @throws MalformedDataException if that copy is corrupt
     */
    byte[] readCopy(FileHandle handle, long checksumSeed, BlockIndex root, int segment) throws IOException {
        long offset = root.getBlockOffset(segment);
        int blockLength = root.getBlockLength(segment);
        if (length < MIN_BYTES && blockLength < LargeIndexReader.MIN_BLOCK_BYTES) {
            var stored = new byte[blockLength];
            SalvagingReader.read(handle, offset, stored, 0, blockLength);
            var content = new ByteWriter();
            BlockCodec.decode(stored, 0, blockLength, Compression.LZ4, checksumSeed, offset, content);
            if (BlockIndex.decode(content.array()) instanceof CompactIndex index) {
                return verifyKey(index.copyLastKey());
            }
        }
        // A FullKeyIndex ends with its last key.
        return new DetachedKey(offset + blockLength - length, length, checksum).readBytes(handle);
    }

    private byte[] verifyKey(byte[] key) {
        if (key.length != length || Bytes.computeChecksum(key, 0, length) != checksum) {
            throw new MalformedDataException("checksum mismatch in the index key at fileOffset=" + fileOffset);
        }
        return key;
    }
}
