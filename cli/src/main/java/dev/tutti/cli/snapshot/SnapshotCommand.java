package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Quantities;
import dev.tutti.replication.snapshot.SnapshotDirectory;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Role;
import dev.tutti.replication.snapshot.SnapshotProtocol.Source;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Takes a snapshot. */
@Command(
        name = "snapshot",
        description = {
            "Save a live cluster's schema, roles and data to a new directory, from all nodes at once.",
            "It holds every write acknowledged at QUORUM before it began. Repeat it if it was interrupted."
        })
public final class SnapshotCommand extends TransferCommand {
    @Option(
            names = "--base",
            paramLabel = "DIRECTORY",
            description =
                    "A snapshot whose files are linked, not copied again (default: the latest beside --directory).")
    @Nullable
    Path base;

    @Option(
            names = "--roles",
            description = "With --keyspace, save all roles, and not only those with a right on such a keyspace.")
    boolean savesRoles;

    @Option(
            names = "--metrics-file",
            paramLabel = "FILE",
            description =
                    "Once the snapshot is complete, write its start time to this file, for Prometheus's textfile collector.")
    @Nullable
    Path metricsPath;

    @Override
    protected void run(AdminClient client, PrintWriter output) throws IOException, InterruptedException {
        SnapshotDirectory target = getDirectory();
        SnapshotMetricsFile metricsFile = metricsPath == null ? null : new SnapshotMetricsFile(metricsPath);
        Instant startTime = Instant.now();
        try (var nodes = new NodeClients(this::createClient)) {
            List<String> coordinators = listCoordinators(client.call(AdminEndpoint.STATUS));
            Source source = nodes.call(
                    coordinators.getFirst(),
                    AdminEndpoint.SNAPSHOT_SOURCE,
                    new AdminEndpoint.Empty(),
                    SnapshotRun.CALL_TIMEOUT);
            Optional<BaseSnapshot> baseSnapshot = findBase(target, source);
            try (var _ = DirectoryLock.acquireLock(target)) {
                SnapshotManifest manifest = Files.exists(target.getIncompleteManifest())
                        ? continueSnapshot(target, source, output)
                        : startSnapshot(target, source, startTime);
                Files.createDirectories(target.getFileDirectory());
                Files.createDirectories(target.getPartDirectory());
                var run = new SnapshotRun(coordinators, nodes, target, baseSnapshot.orElse(null), manifest, output);
                SnapshotManifest complete = run.execute();
                output.printf(
                        "Saved %s to %s: %s, of which %s were copied%s.%n",
                        Quantities.formatCount(
                                complete.source().catalog().tables().size(), "table"),
                        directory,
                        Quantities.formatBytes(complete.getSizeBytes()),
                        Quantities.formatBytes(run.getCopiedBytes()),
                        baseSnapshot
                                .map(found ->
                                        "; the base was " + found.directory().root())
                                .orElse(""));
                if (metricsFile != null) {
                    metricsFile.recordSnapshot(Instant.parse(complete.startTime()), complete.keyspaceNames());
                }
            }
        }
    }

    private List<String> listRequestedKeyspaces() {
        return keyspaceNames.stream().distinct().sorted().toList();
    }

    private Catalog selectCatalog(Source source) {
        Catalog selected = selectKeyspaces(source.catalog());
        return new Catalog(selected.tables(), selected.keyspaces(), selectRoles(source));
    }

    private boolean savesAllRoles() {
        return savesRoles || keyspaceNames.isEmpty();
    }

    private List<Role> selectRoles(Source source) {
        return source.catalog().roles().stream()
                .filter(role -> savesAllRoles()
                        || role.grants().stream()
                                .anyMatch(
                                        grant -> grant.keyspace() == null || keyspaceNames.contains(grant.keyspace())))
                .toList();
    }

    private Optional<BaseSnapshot> findBase(SnapshotDirectory target, Source source) throws IOException {
        if (base == null) {
            return BaseSnapshot.findLatest(target, source.clusterId());
        }
        var baseDirectory = new SnapshotDirectory(base);
        var _ = SnapshotManifest.read(baseDirectory.getManifest());
        return Optional.of(new BaseSnapshot(baseDirectory));
    }

    private SnapshotManifest startSnapshot(SnapshotDirectory target, Source source, Instant startTime)
            throws IOException {
        var manifest = new SnapshotManifest(
                SnapshotManifest.FORMAT_VERSION,
                UUID.randomUUID().toString(),
                startTime.toString(),
                listRequestedKeyspaces(),
                savesAllRoles(),
                new Source(source.clusterId(), source.rangeCount(), selectCatalog(source)),
                List.of());
        manifest.writeDurably(target.getIncompleteManifest());
        return manifest;
    }

    private SnapshotManifest continueSnapshot(SnapshotDirectory target, Source source, PrintWriter output)
            throws IOException {
        SnapshotManifest manifest = SnapshotManifest.read(target.getIncompleteManifest());
        if (!manifest.source().clusterId().equals(source.clusterId())) {
            throw new CommandException("--directory=" + directory + " has an incomplete snapshot of another cluster");
        }
        if (!SnapshotManifest.hasChecksum(target.getIncompleteManifest())) {
            throw new CommandException("--directory=" + directory + " has an incomplete snapshot of an earlier release,"
                    + " whose schema was not confirmed; start again in a new directory");
        }
        List<String> savedNames = manifest.keyspaceNames();
        if (!savedNames.equals(listRequestedKeyspaces())) {
            throw new CommandException("--directory=" + directory + " has an incomplete snapshot that was started "
                    + (savedNames.isEmpty() ? "without --keyspace" : "with --keyspace=" + String.join(",", savedNames))
                    + "; repeat that command, or start again in a new directory");
        }
        if (manifest.savesRoles() != savesAllRoles()) {
            throw new CommandException("--directory=" + directory + " has an incomplete snapshot that was started "
                    + (savesRoles ? "without" : "with")
                    + " --roles; repeat that command, or start again in a new directory");
        }
        output.printf("Continuing the snapshot of %s.%n", manifest.startTime());
        return manifest;
    }
}
