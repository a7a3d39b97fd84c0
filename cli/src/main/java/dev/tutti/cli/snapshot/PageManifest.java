package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** The manifest of format version 1, whose data is in {@link PageFile}s. Such snapshots are no longer written. */
record PageManifest(String id, String startTime, Catalog catalog, List<DataFile> files) {

    /** One token span of one table. */
    record DataFile(String name, int tableId, long pageCount, long rowCount, long sizeBytes) {
        /** Selects the first token of a span, of which each table has 64. */
        private static final long SPAN_MASK = -1L << 58;

        /** Reads the pages that are not empty, and fails if the file is damaged or has another's content. */
        void readPages(Path directory, Consumer<byte[]> consumer) {
            Path file = directory.resolve(name);
            PageFile.readPages(file, pageCount, page -> {
                if (page.length > 0) {
                    PartitionKey key = PartitionKey.readFrom(new ByteReader(page));
                    String expectedName = "table%d-%016x.lz4".formatted(key.tableId(), key.token() & SPAN_MASK);
                    if (!name.equals(expectedName)) {
                        throw new CommandException("snapshot file " + file + " has the content of " + expectedName);
                    }
                    consumer.accept(page);
                }
            });
            if (file.toFile().length() != sizeBytes) {
                throw new CommandException(
                        "snapshot file " + file + " does not have the manifest's sizeBytes=" + sizeBytes);
            }
        }
    }

    /** This format has no checksum, and a file with a damaged tableId would be left out. */
    void requireKnownTables(Path manifestFile) {
        for (DataFile file : files) {
            if (catalog.tables().stream().noneMatch(table -> table.id() == file.tableId())) {
                throw new CommandException(manifestFile + " is damaged: file " + file.name()
                        + " has the unknown tableId=" + file.tableId());
            }
        }
    }
}
