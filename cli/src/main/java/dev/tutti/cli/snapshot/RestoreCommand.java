package dev.tutti.cli.snapshot;

import dev.tutti.cli.admin.Statuses;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Quantities;
import dev.tutti.core.bytes.FormatVersion;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.replication.snapshot.BucketFileSystem;
import dev.tutti.replication.snapshot.BucketLocation;
import dev.tutti.replication.snapshot.PartFloors;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.CompletionRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Keyspace;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreTarget;
import dev.tutti.replication.snapshot.SnapshotProtocol.Role;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.backup.BucketRepository;
import dev.tutti.server.backup.SnapshotManifest;
import dev.tutti.server.runtime.DiskFileSystem;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Restores a snapshot. */
@Command(
        name = "restore",
        description = {
            "Load a snapshot into a cluster of any size, through all nodes at once, with its timestamps and TTLs.",
            "It creates the tables, and refuses existing ones. Repeat it if it was interrupted."
        })
public final class RestoreCommand extends TransferCommand {
    /** Several tasks per stream keep all of them busy until the end. */
    private static final int TASKS_PER_STREAM = 4;

    @Option(
            names = "--rename",
            paramLabel = "OLD=NEW",
            description = "Restore a keyspace under another name. Repeatable.")
    Map<String, String> newNames = new HashMap<>();

    @Option(
            names = "--table",
            split = ",",
            paramLabel = "KEYSPACE.TABLE",
            description = "Only these tables, named as in the snapshot. Their keyspaces may exist.")
    List<String> tableNames = List.of();

    @Option(names = "--roles", description = "Also create the snapshot's roles that do not exist, with their rights.")
    boolean restoresRoles;

    @Option(
            names = "--concurrency",
            paramLabel = "COUNT",
            description = "Streams of writes per node; lower it to spare live traffic (default: ${DEFAULT-VALUE}).")
    int concurrency = 4;

    @Option(
            names = "--snapshot",
            paramLabel = "NUMBER",
            description = "In a bucket, this snapshot (default: the latest).")
    @Nullable
    Long snapshotNumber;

    /** What a restore needs of a manifest of any version; listTasks takes the source table and the target table. */
    private record Snapshot(
            String id,
            String startTime,
            Catalog catalog,
            int rangeCount,
            BiFunction<Table, RestoreTarget, List<ImportTask>> listTasks) {}

    @Override
    protected void run(AdminClient client, PrintWriter output) throws IOException, InterruptedException {
        if (concurrency < 1) {
            throw new CommandException("--concurrency=" + concurrency + " must be positive");
        }
        BucketLocation bucket = directory.findBucket();
        LocationOptions.requireBucketFor("--snapshot", bucket == null && snapshotNumber != null);
        Path file = directory.getDirectory().getManifest();
        if (bucket == null && !Files.exists(file)) {
            throw new CommandException(
                    directory + " is not a complete snapshot: " + file.getFileName() + " is missing");
        }
        try (var nodes = new NodeClients(this::createClient)) {
            ClusterStatus status = client.call(AdminEndpoint.STATUS);
            List<String> coordinators = listCoordinators(status);
            List<String> addresses = listServingNodes(status, coordinators);
            int minTaskCount = TASKS_PER_STREAM * concurrency * addresses.size();
            Snapshot snapshot =
                    bucket == null ? readSnapshot(file, minTaskCount) : readSnapshot(bucket, minTaskCount, output);
            Catalog selected = selectTables(selectKeyspaces(snapshot.catalog()));
            var restore = new RestoreRequest(snapshot.id(), adaptCatalog(selected));
            RestoreProgress progress =
                    nodes.call(coordinators.getFirst(), AdminEndpoint.BEGIN_RESTORE, restore, RestoreRun.CALL_TIMEOUT);
            progress.warnings().forEach(warning -> output.printf("%s.%n", warning));
            output.flush();
            Map<String, Integer> restoredRangeCounts = progress.restoredRangeCounts();
            var tasks = new ArrayList<ImportTask>();
            for (int index = 0; index < selected.tables().size(); index++) {
                RestoreTarget target = progress.targets().get(index);
                int restoredRangeCount =
                        restoredRangeCounts.getOrDefault(target.table().getQualifiedName(), 0);
                snapshot.listTasks().apply(selected.tables().get(index), target).stream()
                        .filter(task -> !task.isRestored(restoredRangeCount))
                        .forEach(tasks::add);
            }
            var run = new RestoreRun(nodes, addresses, directory, snapshot.rangeCount());
            long rowCount = run.execute(tasks, concurrency);
            run.callAnyNode(AdminEndpoint.COMPLETE_RESTORE, new CompletionRequest(progress.targets()));
            output.printf(
                    "Restored %s%s of %s from the snapshot of %s.%n",
                    restoredRangeCounts.values().stream().anyMatch(count -> count > 0) ? "the remaining " : "",
                    Quantities.formatCount(rowCount, "row"),
                    Quantities.formatCount(restore.catalog().tables().size(), "table"),
                    snapshot.startTime());
        }
    }

    private static List<String> listServingNodes(ClusterStatus status, List<String> coordinators) {
        List<String> addresses = status.nodes().stream()
                .filter(Statuses::isHealthy)
                .map(MemberStatus::address)
                .toList();
        return addresses.isEmpty() ? coordinators.subList(0, 1) : addresses;
    }

    private Snapshot readSnapshot(Path file, int minTaskCount) throws IOException {
        if (SnapshotManifest.readFormatVersion(file) == FormatVersion.SNAPSHOT.getOldest()) {
            PageManifest pages = SnapshotManifest.decode(Files.readAllBytes(file), file.toString(), PageManifest.class);
            pages.requireKnownTables(file);
            return new Snapshot(
                    pages.id(),
                    pages.startTime(),
                    pages.catalog(),
                    0,
                    (source, target) -> pages.files().stream()
                            .filter(dataFile -> dataFile.tableId() == source.id())
                            .<ImportTask>map(dataFile -> new ImportTask.OfPages(target, dataFile))
                            .toList());
        }
        return describeSnapshot(SnapshotManifest.read(file), new DiskFileSystem(), minTaskCount);
    }

    private Snapshot readSnapshot(BucketLocation bucket, int minTaskCount, PrintWriter output) throws IOException {

        var repository = new BucketRepository(bucket);
        long number = snapshotNumber != null
                ? snapshotNumber
                : repository
                        .readIndex()
                        .findLatest()
                        .orElseThrow(() -> new CommandException(bucket + " has no complete snapshot"))
                        .number();
        SnapshotManifest manifest = repository.readManifest(number);
        output.printf(
                "Restoring snapshot %d. After an interruption, repeat the command with --snapshot=%1$d.%n", number);
        output.flush();
        return describeSnapshot(manifest, new BucketFileSystem(repository.store(), bucket), minTaskCount);
    }

    private Snapshot describeSnapshot(SnapshotManifest manifest, FileSystem fileSystem, int minTaskCount)
            throws IOException {
        if (!manifest.listMissingRanges().isEmpty()) {
            throw new CommandException(
                    "the manifest in " + directory + " is damaged: its parts lack ranges of keyspace "
                            + manifest.listMissingRanges().getFirst().keyspace());
        }
        if (restoresRoles && !manifest.savesRoles()) {
            getErrorOutput()
                    .println("The snapshot was taken with --keyspace, and has only the roles "
                            + manifest.source().catalog().roles().stream()
                                    .map(Role::name)
                                    .toList() + ".");
        }
        var floors = new PartFloors(fileSystem, directory.getDirectory(), manifest.parts());
        int rangeCount = manifest.source().rangeCount();
        return new Snapshot(
                manifest.id(),
                manifest.startTime(),
                floors.raiseTimestampFloors(manifest.source().catalog()),
                rangeCount,
                (source, target) -> {
                    LongUnaryOperator getFloor = floors.indexByToken(source, rangeCount);
                    Stream<ImportTask> batches = manifest.listBatchPages().stream()
                            .filter(page -> page.tableIds().contains(source.id()))
                            .map(page -> new ImportTask.OfBatches(target, page, fileSystem, getFloor));
                    return Stream.concat(
                                    batches,
                                    ImportTask.OfPart.list(manifest, source.keyspace(), target, minTaskCount).stream())
                            .toList();
                });
    }

    private Catalog selectTables(Catalog catalog) {
        if (tableNames.isEmpty()) {
            return catalog;
        }
        List<String> knownNames =
                catalog.tables().stream().map(Table::getQualifiedName).toList();
        if (!knownNames.containsAll(tableNames)) {
            throw new CommandException("--table=" + tableNames + " must be among " + knownNames);
        }
        List<Table> tables = catalog.tables().stream()
                .filter(table -> tableNames.contains(table.getQualifiedName()))
                .toList();
        List<Keyspace> keyspaces = catalog.keyspaces().stream()
                .filter(keyspace -> tables.stream().map(Table::keyspace).anyMatch(keyspace.name()::equals))
                .toList();
        return new Catalog(tables, keyspaces, catalog.roles());
    }

    private Catalog adaptCatalog(Catalog catalog) {
        List<String> names = catalog.keyspaces().stream().map(Keyspace::name).toList();
        List<String> targetNames =
                names.stream().map(this::renameKeyspace).distinct().toList();
        if (!names.containsAll(newNames.keySet())
                || targetNames.size() < names.size()
                || !targetNames.stream().allMatch(name -> name.matches("\\w{1,48}"))) {
            throw new CommandException("--rename=" + newNames + " must map keyspaces among " + names
                    + " to distinct names of up to 48 letters, digits and underscores");
        }
        if (restoresRoles && !(newNames.isEmpty() && keyspaceNames.isEmpty() && tableNames.isEmpty())) {
            throw new CommandException(
                    "--roles excludes --rename and --keyspace, and also --table, because rights name their keyspaces");
        }
        return new Catalog(
                catalog.tables().stream()
                        .map(table -> table.withName(renameKeyspace(table.keyspace()), table.name()))
                        .toList(),
                catalog.keyspaces().stream()
                        .map(keyspace ->
                                new Keyspace(renameKeyspace(keyspace.name()), keyspace.replication(), keyspace.types()))
                        .toList(),
                restoresRoles ? catalog.roles() : List.<Role>of());
    }

    private String renameKeyspace(String name) {
        return newNames.getOrDefault(name, name);
    }
}
