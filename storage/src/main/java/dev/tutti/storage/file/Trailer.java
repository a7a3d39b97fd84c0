package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.FormatVersion;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.bytes.UnsupportedFormatException;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.SalvagingReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The last block of a sorted file. It ends with the same four fields in every version.
 *
 * <pre>
 * versions 2 and 3: unique id (16), magic (4), version (4), stored length of the root index (4) and of the summary (4)
 * version 1: the same without the unique id
 * </pre>
 *
 * The checksums of version 1 are seeded by the id under which the file was written. Later ones are seeded by the
 * unique id, so the file is valid under any name on any node, and the trailer's own checksum has the seed 0.
 *
 * @param uniqueId null in version 1
 */
record Trailer(@Nullable UUID uniqueId, int version, int rootLength, int summaryLength) {
    private static final int MAGIC = 0x54535354;
    private static final int COMMON_BYTES = 4 * Integer.BYTES;
    private static final int VERSION_1_STORED_BYTES = BlockCodec.HEADER_BYTES + COMMON_BYTES;
    private static final int STORED_BYTES = VERSION_1_STORED_BYTES + 2 * Long.BYTES;

    /** @throws MalformedDataException if the trailer is corrupt */
    static Trailer read(FileHandle handle, long sizeBytes, long version1Id, Path path) throws IOException {
        if (sizeBytes < STORED_BYTES) {
            throw new MalformedDataException("size is " + sizeBytes + " bytes, less than a trailer");
        }
        var tail = new byte[STORED_BYTES];
        SalvagingReader.readFully(handle, path, sizeBytes - STORED_BYTES, tail);
        boolean isVersion1 = Bytes.getInt(tail, STORED_BYTES - COMMON_BYTES + Integer.BYTES) == 1;
        int length = isVersion1 ? VERSION_1_STORED_BYTES : STORED_BYTES;
        var content = new ByteWriter();
        BlockCodec.decode(
                tail,
                STORED_BYTES - length,
                length,
                Compression.LZ4,
                isVersion1 ? version1Id : 0,
                sizeBytes - length,
                content);
        var input = new ByteReader(content.toByteArray());
        UUID uniqueId = isVersion1 ? null : new UUID(input.readLong(), input.readLong());
        int magic = input.readInt();
        int version = input.readInt();
        if (magic != MAGIC || !FormatVersion.SORTED_FILE.isReadable(version)) {
            throw new UnsupportedFormatException(path, version, FormatVersion.SORTED_FILE.getCurrent());
        }
        return new Trailer(uniqueId, version, input.readInt(), input.readInt());
    }

    static long computeChecksumSeed(UUID uniqueId) {
        return uniqueId.getMostSignificantBits() + uniqueId.getLeastSignificantBits();
    }

    /** Appends the block that will lie at fileOffset to output. */
    void write(long fileOffset, ByteWriter output) {
        UUID id = Objects.requireNonNull(uniqueId, "version 1 is not written");
        var content = new ByteWriter().writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
        content.writeInt(MAGIC).writeInt(version).writeInt(rootLength).writeInt(summaryLength);
        BlockCodec.encode(content, null, 0, fileOffset, output);
    }

    int getStoredBytes() {
        return uniqueId == null ? VERSION_1_STORED_BYTES : STORED_BYTES;
    }
}
