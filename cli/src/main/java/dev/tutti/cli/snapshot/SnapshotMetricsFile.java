package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;

/** The metric of the last complete snapshot. No node can export it, because only the command knows that it is complete. */
record SnapshotMetricsFile(Path path) {
    SnapshotMetricsFile {
        Path directory = path.toAbsolutePath().resolveSibling("");
        if (Files.isDirectory(path) || !Files.isDirectory(directory) || !Files.isWritable(directory)) {
            throw new CommandException("--metrics-file=" + path + " must name a file in a writable directory");
        }
    }

    /**
     * Replaces the file atomically, so that no scrape reads a part of it.
     *
     * @param keyspaceNames empty for all keyspaces; a keyspace's name has no character that a label must escape
     */
    void recordSnapshot(Instant startTime, List<String> keyspaceNames) throws IOException {
        Path partialFile = path.resolveSibling(path.getFileName() + ".partial");
        Files.writeString(partialFile, """
                # HELP tutti_snapshot_timestamp_seconds When the last complete snapshot began
                # TYPE tutti_snapshot_timestamp_seconds gauge
                tutti_snapshot_timestamp_seconds{keyspaces="%s"} %s
                """.formatted(String.join(",", keyspaceNames), startTime.getEpochSecond()));
        Files.move(partialFile, path, StandardCopyOption.ATOMIC_MOVE);
    }
}
