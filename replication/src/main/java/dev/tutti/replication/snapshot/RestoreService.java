package dev.tutti.replication.snapshot;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.ChangeScope;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.PendingChange;
import dev.tutti.cluster.metadata.RestoreState;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.snapshot.SnapshotProtocol.CompletionRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.ImportProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.PageImportRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.PartImportRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.ProgressRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreTarget;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * A node's side of a restore. It keeps no state of a restore, so any request can be repeated, on any node. Thread-safe.
 *
 * <p>A restore never undoes a delete, because it writes only to tables that it created itself. Until it completes they
 * have a {@link RestoreState}, and a grace period so long that they accept the original timestamps and keep the
 * tombstone of every delete made meanwhile. They also get the snapshot's tombstones, and refuse the timestamps whose
 * tombstones the original table may have purged.
 */
public final class RestoreService {
    private record Proposal(MetadataChange change, Consumer<ClusterMetadata> precondition) {}

    private final ClusterService cluster;
    private final List<EventLoop> loops;
    private final List<DataService> dataServices;
    private final PartOpener parts;
    private final List<IngestCoordinator> ingestCoordinators;
    private final AtomicInteger importCount = new AtomicInteger();

    /** Each of dataServices is confined to the loop of the shard with its index. */
    public RestoreService(
            ClusterService cluster, List<ShardContext> shards, List<DataService> dataServices, PartOpener parts) {
        this.cluster = cluster;
        this.dataServices = dataServices;
        this.parts = parts;
        loops = shards.stream().map(ShardContext::loop).toList();
        ingestCoordinators = shards.stream()
                .map(shard -> new IngestCoordinator(shard, parts))
                .toList();
    }

    /** Creates what is missing of the catalog. Changes nothing if one of its tables exists outside this restore. */
    public CompletableFuture<RestoreProgress> beginRestore(RestoreRequest request) {
        return LatestMetadata.fetchLatest(cluster)
                .thenCompose(metadata -> {
                    var changes = new RestorePlan(request, metadata).listChanges();
                    return waitForPendingDrops(changes, metadata)
                            .thenCompose(_ -> proposeInOrder(changes.stream()
                                    .map(change -> new Proposal(change, _ -> {}))
                                    .toList()));
                })
                .thenApply(_ -> new RestorePlan(request, cluster.getMetadata()).describeProgress());
    }

    /** A member that has missed the drop of a name would serve the dropped object in place of the restored one. */
    private CompletableFuture<Void> waitForPendingDrops(
            List<? extends MetadataChange> changes, ClusterMetadata metadata) {
        List<PendingChange> drops = changes.stream()
                .flatMap(change -> ChangeScope.of(change).findPendingChanges(metadata).stream())
                .toList();
        if (drops.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return cluster.getSchemaChanges()
                .waitUntilMembersApplyEpoch(metadata.getEpoch())
                .thenAccept(unresponsive -> {
                    if (!unresponsive.isEmpty()) {
                        throw new SnapshotException(
                                "the nodes " + unresponsive + " have not confirmed the drop of "
                                        + String.join(" ", drops.getFirst().path())
                                        + ". Repeat the restore once they are back or after tutti remove-node, or use --rename");
                    }
                });
    }

    public CompletableFuture<ImportProgress> importPart(PartImportRequest request) {
        return callOnNextShard(shard -> {
            Function<PartImportRequest, CompletableFuture<ImportProgress>> importByWrites = step -> {
                RowRestorer restorer = createRestorer(shard, step.target());
                return PartImport.run(loops.get(shard), parts, restorer.converter(), step, restorer);
            };
            return request.acceptsFewerRanges()
                    ? ingestCoordinators.get(shard).importPart(request, importByWrites)
                    : importByWrites.apply(request);
        });
    }

    public CompletableFuture<Void> importPage(PageImportRequest request) {
        return callOnNextShard(shard -> createRestorer(shard, request.target()).writePage(request.partitions()));
    }

    private <T> CompletableFuture<T> callOnNextShard(IntFunction<CompletableFuture<T>> operation) {
        int shard = Math.floorMod(importCount.getAndIncrement(), loops.size());
        return Futures.callOn(loops.get(shard), () -> operation.apply(shard));
    }

    private RowRestorer createRestorer(int shard, RestoreTarget target) {
        return new RowRestorer(
                new BulkWriter(loops.get(shard), dataServices.get(shard), cluster),
                new RowConverter(target.table(), requireMarkedTable(target, cluster.getMetadata())));
    }

    public CompletableFuture<Void> recordProgress(ProgressRequest request) {
        RestoreTarget target = request.target();
        return proposeInOrder(
                List.of(markTable(target, describeRestore(target).formatComment(request.restoredRangeCount()))));
    }

    /**
     * Gives the tables their original options, after which they accept no more rows. All of them are first marked as
     * written, so that a repeated restore knows why others have no marker.
     */
    public CompletableFuture<Void> completeRestore(CompletionRequest request) {
        return LatestMetadata.fetchLatest(cluster).thenCompose(metadata -> {
            List<RestoreTarget> targets = request.targets().stream()
                    .filter(target -> isMarked(target, requireTable(target, metadata)))
                    .toList();
            var proposals = new ArrayList<Proposal>();
            List<Table> selection =
                    request.targets().stream().map(RestoreTarget::table).toList();
            targets.forEach(target ->
                    proposals.add(markTable(target, describeRestore(target).formatFinalComment(selection))));
            targets.forEach(target -> proposals.addAll(completeTable(target, metadata)));
            return proposeInOrder(proposals);
        });
    }

    private static List<Proposal> completeTable(RestoreTarget target, ClusterMetadata metadata) {
        Table table = target.table();
        var changes = new ArrayList<SchemaChange>();
        TableMetadata restored = requireTable(target, metadata);
        // A saved marker would let its restore continue in this table, whose columns may differ.
        String comment = RestoreState.parseComment(table.options().comment()).isIncomplete()
                ? RestoreState.ABANDONED_COMMENT
                : table.options().comment();
        if (restored.getRestoreState().hasDeletions()) {
            changes.add(TableRestore.createInheritance(table.keyspace(), restored, metadata));
        }
        changes.add(new SchemaChange.AlterTableOptions(
                table.keyspace(),
                table.name(),
                table.options().gcGraceSeconds(),
                null,
                comment,
                table.options().isInImportMode()));
        return changes.stream().map(change -> changeTarget(target, change)).toList();
    }

    private static TableRestore describeRestore(RestoreTarget target) {
        return new TableRestore(target.snapshotId(), target.table());
    }

    private static Proposal markTable(RestoreTarget target, String comment) {
        Table table = target.table();
        return changeTarget(
                target, new SchemaChange.AlterTableOptions(table.keyspace(), table.name(), null, null, comment));
    }

    /** A change names its table, so it must not follow an epoch in which that name is another's, or has no marker. */
    private static Proposal changeTarget(RestoreTarget target, SchemaChange change) {
        return new Proposal(change, latest -> {
            try {
                var _ = requireMarkedTable(target, latest);
            } catch (SnapshotException e) {
                throw new ChangeFailedException(ChangeFailedException.Reason.INVALID, String.valueOf(e.getMessage()));
            }
        });
    }

    private static boolean isMarked(RestoreTarget target, TableMetadata table) {
        return describeRestore(target).findProgress(table).isPresent();
    }

    static TableMetadata requireMarkedTable(RestoreTarget target, ClusterMetadata metadata) {
        TableMetadata table = requireTable(target, metadata);
        if (!isMarked(target, table)) {
            throw new SnapshotException("the restore of table " + target.table().getQualifiedName()
                    + " was abandoned, or completed by another command");
        }
        return table;
    }

    private static TableMetadata requireTable(RestoreTarget target, ClusterMetadata metadata) {
        TableMetadata table = metadata.getTable(target.tableId());
        if (table == null) {
            throw new SnapshotException("table " + target.table().getQualifiedName()
                    + (metadata.isTableDropped(target.tableId())
                            ? " was dropped or truncated during its restore"
                            : " is not known to this node yet"));
        }
        return table;
    }

    private CompletableFuture<Void> proposeInOrder(List<Proposal> proposals) {
        var remaining = proposals.iterator();
        return Futures.repeatWhile(loops.getFirst(), () -> {
            if (!remaining.hasNext()) {
                return CompletableFuture.completedFuture(false);
            }
            Proposal proposal = remaining.next();
            return cluster.propose(proposal.change(), proposal.precondition()).thenApply(_ -> true);
        });
    }
}
