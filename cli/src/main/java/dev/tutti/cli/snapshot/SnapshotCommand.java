package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Quantities;
import dev.tutti.replication.snapshot.BucketLocation;
import dev.tutti.replication.snapshot.SnapshotDirectory;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Role;
import dev.tutti.replication.snapshot.SnapshotProtocol.Source;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.backup.BucketIndex;
import dev.tutti.server.backup.BucketLease;
import dev.tutti.server.backup.BucketRepository;
import dev.tutti.server.backup.BucketTarget;
import dev.tutti.server.backup.SnapshotManifest;
import dev.tutti.server.backup.SnapshotRetention;
import dev.tutti.server.backup.SnapshotRun;
import dev.tutti.server.backup.SnapshotTarget;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Takes a snapshot. */
@Command(
        name = "snapshot",
        description = {
            "Save a live cluster's schema, roles and data to a bucket or a new directory, from all nodes at once.",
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

    @Option(
            names = "--keep",
            paramLabel = "COUNT",
            description = "In a bucket, then delete all but this many latest snapshots, and the pinned and daily ones.")
    @Nullable
    Integer keptCount;

    @Option(
            names = "--keep-daily",
            paramLabel = "COUNT",
            description = "With --keep, also keep the last snapshot of this many days (default: ${DEFAULT-VALUE}).")
    int keptDailyCount;

    @Override
    protected void run(AdminClient client, PrintWriter output) throws IOException, InterruptedException {
        BucketLocation bucket = directory.findBucket();
        SnapshotRetention retention = createRetention(bucket);
        SnapshotMetricsFile metricsFile = metricsPath == null ? null : new SnapshotMetricsFile(metricsPath);
        Instant startTime = Instant.now();
        try (var nodes = new NodeClients(this::createClient)) {
            ClusterStatus status = client.call(AdminEndpoint.STATUS);
            Source source = nodes.call(
                    listCoordinators(status).getFirst(),
                    AdminEndpoint.SNAPSHOT_SOURCE,
                    new AdminEndpoint.Empty(),
                    SnapshotRun.CALL_TIMEOUT);
            var job = new Job(nodes, status, source, startTime, output);
            SnapshotManifest complete = bucket == null ? saveToDirectory(job) : saveToBucket(job, bucket, retention);
            if (metricsFile != null) {
                metricsFile.recordSnapshot(Instant.parse(complete.startTime()), complete.keyspaceNames());
            }
        }
    }

    /** @param source as it was after startTime */
    private record Job(NodeClients nodes, ClusterStatus status, Source source, Instant startTime, PrintWriter output) {}

    private SnapshotRetention createRetention(@Nullable BucketLocation bucket) {
        if (bucket == null) {
            LocationOptions.requireBucketFor("--keep", keptCount != null);
        } else if (base != null) {
            throw new CommandException("--base is for directories; in a bucket, the base is the latest snapshot");
        }
        if (keptCount == null && keptDailyCount != 0) {
            throw new CommandException("--keep-daily needs --keep");
        }
        return keptCount == null ? SnapshotRetention.KEEP_ALL : new SnapshotRetention(keptCount, keptDailyCount);
    }

    private SnapshotManifest saveToDirectory(Job job) throws IOException {
        SnapshotDirectory target = directory.getDirectory();
        BaseSnapshot baseSnapshot = findBase(target, job.source()).orElse(null);
        try (var _ = DirectoryLock.acquireLock(target)) {
            var directoryTarget = new DirectoryTarget(
                    target,
                    baseSnapshot,
                    job.nodes(),
                    listCoordinators(job.status()).getFirst());
            SnapshotManifest manifest;
            if (Files.exists(target.getIncompleteManifest())) {
                manifest = continueSnapshot(target, job.source(), job.output());
            } else {
                manifest = createManifest(job);
                directoryTarget.recordProgress(manifest);
            }
            Files.createDirectories(target.getFileDirectory());
            Files.createDirectories(target.getPartDirectory());
            return runSnapshot(
                    job,
                    directoryTarget,
                    manifest,
                    baseSnapshot == null
                            ? ""
                            : "; the base was " + baseSnapshot.directory().root());
        }
    }

    private SnapshotManifest saveToBucket(Job job, BucketLocation bucket, SnapshotRetention retention)
            throws IOException, InterruptedException {

        SnapshotManifest manifest = createManifest(job);
        var subject =
                new BucketIndex.Subject(job.source().clusterId(), manifest.keyspaceNames(), manifest.savesRoles());
        try (BucketLease lease = BucketLease.acquire(new BucketRepository(bucket), subject, () -> {
            job.output().println("Waiting for another snapshot to end, or for its lease to expire.");
            job.output().flush();
        })) {
            var target = new BucketTarget(
                    lease,
                    job.nodes(),
                    job.status().nodes().stream().map(MemberStatus::address).toList(),
                    new BucketTarget.Policy(retention, Duration.ZERO),
                    job.startTime());
            return runSnapshot(job, target, manifest, "; it is snapshot " + lease.getNumber());
        }
    }

    private SnapshotManifest runSnapshot(
            Job job, SnapshotTarget target, SnapshotManifest manifest, String summarySuffix) throws IOException {
        var run = new SnapshotRun(
                listCoordinators(job.status()), job.nodes(), target, manifest, new SnapshotPrinter(job.output()));
        SnapshotManifest complete = run.execute();
        job.output()
                .printf(
                        "Saved %s to %s: %s, of which %s were copied%s.%n",
                        Quantities.formatCount(
                                complete.source().catalog().tables().size(), "table"),
                        directory,
                        Quantities.formatBytes(complete.getSizeBytes()),
                        Quantities.formatBytes(run.getCopiedBytes()),
                        summarySuffix);
        return complete;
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

    private SnapshotManifest createManifest(Job job) {
        Source source = job.source();
        return SnapshotManifest.createEmpty(
                job.startTime(), listRequestedKeyspaces(), savesAllRoles(), source.withCatalog(selectCatalog(source)));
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
