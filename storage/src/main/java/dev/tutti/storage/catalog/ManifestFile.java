package dev.tutti.storage.catalog;

import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.bytes.FormatVersion;
import dev.tutti.core.bytes.MirroredFormat;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.SalvagingReader;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Stores the manifest as CBOR in {@link MirroredFormat}, since losing it loses the whole shard. The version covers the
 * log too. Methods block.
 */
public record ManifestFile(FileSystem fileSystem, Path directory) {
    public static final String NAME = "manifest";

    private static final MirroredFormat FORMAT = new MirroredFormat(FormatVersion.SHARD_MANIFEST);

    public static ManifestFile ofShard(FileSystem fileSystem, Path dataDirectory, int shard) {
        return new ManifestFile(fileSystem, dataDirectory.resolve("shard" + shard));
    }

    public void write(Manifest manifest) throws IOException {
        writeTo(directory.resolve(NAME), manifest);
    }

    public void writeTo(Path file, Manifest manifest) throws IOException {
        fileSystem.replaceAtomically(file, FORMAT.encode(Cbor.encode(manifest)));
    }

    /** Returns null if the file is missing or both halves are corrupt. */
    public @Nullable Manifest read() throws IOException {
        Path file = directory.resolve(NAME);
        byte[] content = fileSystem.exists(file)
                ? FORMAT.decode(SalvagingReader.readMirroredFile(fileSystem, file, FORMAT), file)
                : null;
        return content == null ? null : Cbor.decode(content, Manifest.class);
    }
}
