package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;

/**
 * The first bytes of a {@link PackedBlock} and of a {@link CompactIndex}. A plain data block starts with a minimal varint and
 * a {@link FullKeyIndex} with a non-negative int, and the marker is neither.
 */
final class ContentMarker {
    static final int BYTES = Short.BYTES;

    private static final short MARKER = (short) 0x8000;

    private ContentMarker() {}

    static ByteWriter write(ByteWriter content) {
        return content.writeShort(MARKER);
    }

    static boolean isPresent(byte[] array, int offset, int length) {
        return length >= BYTES && Bytes.getShort(array, offset) == MARKER;
    }
}
