package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.server.api.AdminJson;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * The description of a snapshot. It is written last, so a directory that has one is complete.
 *
 * @param startTime ISO 8601; the snapshot holds every write acknowledged at QUORUM before it
 */
record Manifest(int formatVersion, String id, String startTime, Catalog catalog, List<DataFile> files) {
    static final int FORMAT_VERSION = 1;
    private static final String FILE_NAME = "manifest.json";

    /** A {@link PageFile} with one token span of one table. */
    record DataFile(String name, int tableId, long pageCount, long rowCount, long sizeBytes) {}

    private record Header(int formatVersion) {}

    static Manifest readManifest(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            throw new CommandException(directory + " is not a complete snapshot: " + FILE_NAME + " is missing");
        }
        byte[] json = Files.readAllBytes(file);
        int version = AdminJson.decode(json, Header.class).formatVersion();
        if (version != FORMAT_VERSION) {
            throw new CommandException(
                    file + " has formatVersion=" + version + ", and this release reads only " + FORMAT_VERSION);
        }
        return AdminJson.decode(json, Manifest.class);
    }

    void writeDurably(Path directory) throws IOException {
        // A temporary file is readable only by its owner, which suits the roles' password hashes.
        Path partialFile = Files.createTempFile(directory, FILE_NAME, ".partial");
        Files.writeString(partialFile, AdminJson.format(this), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(partialFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
        try (var channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }
}
