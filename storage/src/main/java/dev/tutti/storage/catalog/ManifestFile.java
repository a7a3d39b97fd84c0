package dev.tutti.storage.catalog;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.file.UnsupportedFormatException;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Stores the manifest as two equal halves, each {@code checksum (4), format version (4), CBOR}, since losing it loses
 * the whole shard. The version covers the log too. Methods block.
 */
public record ManifestFile(FileSystem fileSystem, Path directory) {
    public static final String NAME = "manifest";

    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    public void write(Manifest manifest) throws IOException {
        var content = new ByteWriter().writeInt(0).writeInt(FORMAT_VERSION).writeBytes(Cbor.encode(manifest));
        Bytes.putInt(content.array(), 0, computeChecksum(content.array(), 0, content.length()));
        fileSystem.replaceAtomically(
                directory.resolve(NAME),
                content.writeBytes(content.toByteArray()).toByteArray());
    }

    /** Returns null if the file is missing or both halves are corrupt. */
    public @Nullable Manifest read() throws IOException {
        Path file = directory.resolve(NAME);
        byte[] content = fileSystem.exists(file) ? fileSystem.readAllBytes(file) : Bytes.EMPTY;
        int length = content.length / 2;
        for (int start = 0; length > HEADER_BYTES && start <= length; start += length) {
            if (Bytes.getInt(content, start) == computeChecksum(content, start, length)) {
                int formatVersion = Bytes.getInt(content, start + Integer.BYTES);
                if (formatVersion != FORMAT_VERSION) {
                    throw new UnsupportedFormatException(file, formatVersion, FORMAT_VERSION);
                }
                return Cbor.decode(content, start + HEADER_BYTES, length - HEADER_BYTES, Manifest.class);
            }
        }
        return null;
    }

    private static int computeChecksum(byte[] content, int start, int length) {
        return Bytes.computeChecksum(content, start + Integer.BYTES, length - Integer.BYTES);
    }
}
