package dev.tutti.storage.file;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.SalvagingReader;
import java.io.IOException;

/** The position and checksum of a long key of a {@link FullKeyIndex}, which stays in its file instead of the heap. */
record DetachedKey(long fileOffset, int length, int checksum) {
    /** Shorter keys are never detached. */
    static final int MIN_BYTES = 512;

    /**
     * Blocks.
     *
     * @throws MalformedDataException if the stored key is corrupt
     */
    byte[] readBytes(FileHandle handle) throws IOException {
        var key = new byte[length];
        SalvagingReader.read(handle, fileOffset, key, 0, length);
        if (Bytes.computeChecksum(key, 0, length) != checksum) {
            throw new MalformedDataException("checksum mismatch in the index key at fileOffset=" + fileOffset);
        }
        return key;
    }

    /** Returns the copy of this key that ends at endOffset. */
    DetachedKey locateCopy(long endOffset) {
        return new DetachedKey(endOffset - length, length, checksum);
    }
}
