package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import java.nio.file.Path;
import java.util.List;

/** The manifest of format version 1, whose data is in {@link PageFile}s. Such snapshots are no longer written. */
record PageManifest(String id, String startTime, Catalog catalog, List<DataFile> files) {
    static final int FORMAT_VERSION = 1;

    /** One token span of one table. */
    record DataFile(String name, int tableId, long pageCount, long rowCount) {}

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
