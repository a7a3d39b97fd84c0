package dev.tutti.cli.snapshot;

import dev.tutti.replication.snapshot.SnapshotDirectory;
import dev.tutti.replication.snapshot.SnapshotException;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.backup.SnapshotManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** An earlier snapshot, whose files a new one shares by hard links. Either can be deleted without the other. */
record BaseSnapshot(SnapshotDirectory directory) {
    private record Candidate(SnapshotDirectory directory, Instant startTime) {}

    /** Returns the latest complete snapshot of the cluster beside target. */
    static Optional<BaseSnapshot> findLatest(SnapshotDirectory target, String clusterId) throws IOException {
        Path parent = target.root().getParent();
        if (parent == null || !Files.isReadable(parent)) {
            return Optional.empty();
        }
        var candidates = new ArrayList<Candidate>();
        try (Stream<Path> siblings = Files.list(parent)) {
            for (SnapshotDirectory sibling :
                    siblings.map(SnapshotDirectory::new).toList()) {
                readIfSnapshot(sibling)
                        .filter(manifest -> manifest.source().clusterId().equals(clusterId))
                        .ifPresent(manifest ->
                                candidates.add(new Candidate(sibling, Instant.parse(manifest.startTime()))));
            }
        }
        return candidates.stream()
                .max(Comparator.comparing(Candidate::startTime))
                .map(latest -> new BaseSnapshot(latest.directory()));
    }

    private static Optional<SnapshotManifest> readIfSnapshot(SnapshotDirectory sibling) {
        try {
            return Files.isDirectory(sibling.getPartDirectory())
                            && SnapshotManifest.readFormatVersion(sibling.getManifest())
                                    == SnapshotManifest.FORMAT_VERSION
                    ? Optional.of(SnapshotManifest.read(sibling.getManifest()))
                    : Optional.empty();
        } catch (IOException | AdminException | SnapshotException _) {
            return Optional.empty();
        }
    }

    /** Links those of fileNames that this snapshot has into target. The nodes verify them, and copy what is damaged or missing. */
    void linkFiles(List<String> fileNames, SnapshotDirectory target) {
        for (String name : fileNames) {
            try {
                Files.createLink(
                        target.getFileDirectory().resolve(name),
                        directory.getFileDirectory().resolve(name));
            } catch (IOException | UnsupportedOperationException _) {
                // The file is new or linked already, or the file system has no hard links.
            }
        }
    }
}
