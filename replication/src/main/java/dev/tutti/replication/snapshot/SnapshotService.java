package dev.tutti.replication.snapshot;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.RestoreState;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.cluster.metadata.TypeGraph;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.ObjectStore;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.replication.DiskHealth;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.snapshot.SnapshotProtocol.Capture;
import dev.tutti.replication.snapshot.SnapshotProtocol.CaptureRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.ConfirmedEpoch;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Keyspace;
import dev.tutti.replication.snapshot.SnapshotProtocol.KeyspaceRanges;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.Plan;
import dev.tutti.replication.snapshot.SnapshotProtocol.PlanRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Role;
import dev.tutti.replication.snapshot.SnapshotProtocol.Source;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadRequest;
import dev.tutti.replication.transfer.LocalScan;
import dev.tutti.replication.transfer.Purpose;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.file.FileSummary;
import dev.tutti.storage.rows.KeySelection;
import java.io.Closeable;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's side of taking a snapshot; see docs/operate/back-up.md. Thread-safe. */
public final class SnapshotService {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotService.class);
    private static final int EXPIRY_CHECKS_PER_EXPIRY = 12;

    /** A bucket's own timeouts and retries take minutes, during which other replicas could capture the ranges. */
    private static final long BUCKET_CHECK_TIMEOUT_SECONDS = 30;

    private final ClusterService cluster;
    private final List<ShardContext> shards;
    private final FileSystem fileSystem;
    private final Function<BucketLocation, ObjectStore> objectStores;
    private final EventLoop firstLoop;
    private final LinkStore links;
    private final DiskHealth diskHealth;

    /**
     * Per shard, confined to its loop. A shard copies one part at a time, which bounds the buffers, and keeps a hung
     * mount from taking all threads of compaction and repair.
     */
    private final List<CompletableFuture<?>> lastCopies;

    /** The same for uploads, which a hung mount must not delay. */
    private final List<CompletableFuture<?>> lastUploads;

    /** The loops of the shards whose {@link #startDamageScan} is running. */
    private final Set<EventLoop> scanningLoops = ConcurrentHashMap.newKeySet();

    /** @param linkDirectory on the file system of the shards' files */
    public SnapshotService(
            ClusterService cluster,
            List<ShardContext> shards,
            FileSystem fileSystem,
            Function<BucketLocation, ObjectStore> objectStores,
            Path linkDirectory) {
        this.cluster = cluster;
        this.shards = shards;
        this.fileSystem = fileSystem;
        lastCopies = new ArrayList<>(Collections.nCopies(shards.size(), CompletableFuture.completedFuture(null)));
        lastUploads = new ArrayList<>(lastCopies);
        this.objectStores = objectStores;
        firstLoop = shards.getFirst().loop();
        diskHealth = shards.getFirst().diskHealth();
        links = new LinkStore(fileSystem, linkDirectory, firstLoop.getClock());
    }

    /** Starts to delete the links of abandoned snapshots. Call it on loop. */
    public void start(EventLoop loop) {
        loop.scheduleRepeatedly(LinkStore.EXPIRY_NANOS / EXPIRY_CHECKS_PER_EXPIRY, () -> {
            var _ = loop.submitBlocking(WorkClass.BACKGROUND, links::deleteExpiredParts)
                    .whenComplete((names, failure) -> {
                        if (failure != null) {
                            LOGGER.warn("Cannot delete the links of abandoned snapshots", failure);
                        } else if (!names.isEmpty()) {
                            LOGGER.info("Deleted the links of abandoned snapshot parts {}", names);
                        }
                    });
        });
    }

    /** Returns the latest schema and roles, also if this node had not heard of them. */
    public CompletableFuture<Source> describeSource() {
        return fetchLatestMetadata().thenApply(this::createSource);
    }

    private CompletableFuture<ClusterMetadata> fetchLatestMetadata() {
        return diskHealth.callUnlessHung(() -> LatestMetadata.fetchLatest(cluster));
    }

    private Source createSource(ClusterMetadata metadata) {
        // A wall clock that is ahead would make the restored tables refuse timestamps that these accept.
        long nowMicros = Math.min(
                firstLoop.getClock().getWallMicros(),
                cluster.getTimeService().getClusterClock().getMicros());
        var keyspaces = new ArrayList<Keyspace>();
        var tables = new ArrayList<Table>();
        for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
            List<SnapshotProtocol.UserType> types = new TypeGraph(metadata.getTypes(keyspace.id()))
                    .sortByDependency().stream()
                            .map(type -> new SnapshotProtocol.UserType(type.name(), type.fields()))
                            .toList();
            keyspaces.add(new Keyspace(keyspace.name(), keyspace.replication(), types));
            for (TableMetadata table : metadata.getTables(keyspace.id())) {
                tables.add(describeTable(keyspace.name(), table, metadata, nowMicros));
            }
        }
        List<Role> roles = metadata.getRoles().stream()
                .map(role ->
                        new Role(role.name(), role.passwordHash(), role.isSuperuser(), role.grants(), role.priority()))
                .toList();
        return new Source(
                metadata.getIdentity().id().toString(),
                metadata.getRangeCount(),
                new Catalog(tables, keyspaces, roles),
                /* allowsLoggedBatches= */ true);
    }

    private static Table describeTable(
            String keyspaceName, TableMetadata table, ClusterMetadata metadata, long nowMicros) {
        TableOptions options = table.options();
        var deferred = TableRestore.createInheritance(keyspaceName, table, metadata);
        return new Table(
                table.id(),
                keyspaceName,
                table.name(),
                table.columns(),
                new TableOptions(
                        options.gcGraceSeconds(),
                        options.defaultTtlSeconds(),
                        RestoreState.removeDeletions(options.comment()),
                        options.isInImportMode(),
                        options.tuningValues()),
                Stream.concat(
                                table.columnDrops().stream(),
                                deferred.columnDrops().stream()
                                        .filter(drop ->
                                                table.findDrop(drop.name()).isEmpty()))
                        .toList(),
                Math.max(table.gracePolicy().getRefusalHorizonMicros(nowMicros), deferred.timestampFloorMicros()));
    }

    public CompletableFuture<Plan> createPlan(PlanRequest request) {
        return fetchLatestMetadata().thenApply(metadata -> {
            request.tables().stream()
                    .filter(table -> request.ranges().stream()
                            .anyMatch(ranges -> ranges.keyspace().equals(table.keyspace())))
                    .forEach(table -> SnapshotPlanner.requireTable(metadata, table));
            String address = metadata.requireNode(cluster.getLocalNodeId()).address();
            return new Plan(
                    new ConfirmedEpoch(metadata.getEpoch(), address),
                    SnapshotPlanner.assignRanges(
                            metadata,
                            request.ranges(),
                            node -> cluster.getLiveness().getNodeStatus(node.id()) != NodeStatus.DOWN
                                    && !request.excludedAddresses().contains(node.address())));
        });
    }

    /** Captures one part per shard that has some of the ranges. */
    public CompletableFuture<Capture> capture(CaptureRequest request) {
        return diskHealth.callUnlessHung(() -> captureParts(request));
    }

    private CompletableFuture<Capture> captureParts(CaptureRequest request) {
        // At an earlier epoch, this node may take itself for a replica of ranges that have moved away.
        ConfirmedEpoch epoch = request.epoch();
        BucketLocation bucket = request.bucket();
        CompletableFuture<?> accessCheck = bucket == null ? openDirectory(request.directory()) : requireIndex(bucket);
        return accessCheck
                .thenCompose(_ -> cluster.fetchEpoch(epoch.epoch(), epoch.address()))
                .thenCompose(_ -> {
                    var parts = new ArrayList<CompletableFuture<Part>>();
                    for (ShardContext shard : shards) {
                        List<KeyspaceRanges> selection = request.ranges().stream()
                                .map(ranges -> selectRanges(shard, ranges))
                                .filter(ranges -> ranges.rangeBits().length > 0)
                                .toList();
                        if (!selection.isEmpty()) {
                            parts.add(Futures.callOn(
                                    shard.loop(), () -> new ShardCapture(shard, links, request, selection).capture()));
                        }
                    }
                    return Futures.collect(parts).thenApply(Capture::new);
                });
    }

    private KeyspaceRanges selectRanges(ShardContext shard, KeyspaceRanges ranges) {
        ClusterMetadata metadata = cluster.getMetadata();
        int shardIndex = shards.indexOf(shard);
        var selected = new BitSet();
        BitSet.valueOf(ranges.rangeBits()).stream()
                .filter(range ->
                        metadata.getEndpoint(cluster.getLocalNodeId(), range).shard() == shardIndex)
                .forEach(selected::set);
        return new KeyspaceRanges(ranges.keyspace(), selected.toByteArray());
    }

    /** Returns the names of the parts that had links. */
    public CompletableFuture<List<String>> releaseParts(SnapshotProtocol.ReleaseRequest request) {
        return Futures.callOn(
                firstLoop,
                () -> firstLoop.submitBlocking(WorkClass.BACKGROUND, () -> links.deleteParts(request.partNames())));
    }

    /** Copies for {@link SnapshotProtocol#STEP_NANOS}, at the pace of the background scheduler. */
    public CompletableFuture<CopyProgress> copy(CopyRequest request) {
        return openDirectory(request.directory())
                .thenCompose(directory -> enqueueStep(
                        lastCopies, request.partName(), shard -> copyForOneStep(shard, directory, request)));
    }

    /** Like {@link #copy}, to a bucket. */
    public CompletableFuture<UploadProgress> upload(UploadRequest request) {
        return enqueueStep(lastUploads, request.partName(), shard -> uploadForOneStep(shard, request));
    }

    private <T> CompletableFuture<T> enqueueStep(
            List<CompletableFuture<?>> lastSteps, String partName, Function<ShardContext, CompletableFuture<T>> step) {
        int shardIndex = ShardCapture.parseShardIndex(partName) % shards.size();
        ShardContext shard = shards.get(shardIndex);
        return diskHealth.callUnlessHung(() -> Futures.callOn(shard.loop(), () -> {
            CompletableFuture<T> result =
                    lastSteps.get(shardIndex).handle((_, _) -> shard).thenCompose(step);
            lastSteps.set(shardIndex, result);
            return result;
        }));
    }

    private CompletableFuture<CopyProgress> copyForOneStep(
            ShardContext shard, SnapshotDirectory directory, CopyRequest request) {
        var copy = new PartCopy(fileSystem, links, directory, request.partName(), request.position());
        return runSlices(
                        shard,
                        () -> shard.scheduler().runBlocking(JobKind.SNAPSHOT, copy::copySlice),
                        () -> true,
                        copy.getSource(),
                        copy)
                .thenApply(_ -> copy.getProgress());
    }

    private CompletableFuture<UploadProgress> uploadForOneStep(ShardContext shard, UploadRequest request) {
        var source = new PartSource(fileSystem, links, request.partName());
        var upload = new PartUpload(source, links, objectStores.apply(request.bucket()), request);
        return runSlices(
                        shard,
                        () -> upload.isNextSliceRemote()
                                ? shard.scheduler().runRemote(JobKind.SNAPSHOT, upload::runSlice)
                                : shard.scheduler().runBlocking(JobKind.SNAPSHOT, upload::runSlice),
                        upload::hasAdvanced,
                        source,
                        upload)
                .thenApply(_ -> upload.getProgress());
    }

    /**
     * Runs slices until one returns false, or the step's time is over and canPause holds. Then starts the repair of the
     * damage that source has found, and closes job.
     */
    private CompletableFuture<?> runSlices(
            ShardContext shard,
            Supplier<CompletableFuture<Boolean>> runSlice,
            BooleanSupplier canPause,
            PartSource source,
            Closeable job) {
        long startNanos = shard.getMonotonicNanos();
        CompletableFuture<Void> step = Futures.repeatWhile(
                shard.loop(),
                () -> runSlice.get()
                        .thenApply(hasMore -> hasMore
                                && (shard.getMonotonicNanos() - startNanos < SnapshotProtocol.STEP_NANOS
                                        || !canPause.getAsBoolean())));
        return step.handle((_, _) -> job)
                .thenRun(() -> {
                    source.findDamagedFile().ifPresent(file -> startDamageScan(shard, file));
                    if (source.hasFoundCorruptFooter()) {
                        startFooterRepair(shard);
                    }
                })
                .thenCompose(_ -> shard.loop().submitBlocking(WorkClass.BACKGROUND, () -> {
                    job.close();
                    return job;
                }))
                .thenCompose(_ -> step);
    }

    /** Has storage read the tables and ranges of file, so that it reports the damage and the shard rebuilds them. */
    private void startDamageScan(ShardContext shard, FileSummary file) {
        if (!scanningLoops.add(shard.loop())) {
            return;
        }
        var _ = LocalScan.readRanges(
                        shard.convergence().getTransferSource().getContext(),
                        file.tables().stream()
                                .map(FileSummary.TableSummary::tableId)
                                .toList(),
                        BitSet.valueOf(file.rangeBits()),
                        Purpose.REPAIR)
                .whenComplete((_, _) -> scanningLoops.remove(shard.loop()));
    }

    /** The shard still has the footer in memory, so it rewrites the file without a rebuild. */
    private void startFooterRepair(ShardContext shard) {
        if (!scanningLoops.add(shard.loop())) {
            return;
        }
        BitSet ranges = KeySelection.createAllRanges(shard.metadata().refresh().getRangeCount());
        var _ = shard.transferStore()
                .repairFooters(new ScanRequest(null, ranges, ScanRequest.ALL_HLC_TIMES, null))
                .whenComplete((_, failure) -> {
                    scanningLoops.remove(shard.loop());
                    if (failure != null) {
                        LOGGER.warn(
                                "Cannot repair the file that a snapshot found corrupt: {}",
                                Futures.unwrap(failure).toString());
                    }
                });
    }

    private CompletableFuture<SnapshotDirectory> openDirectory(String path) {
        var directory = new SnapshotDirectory(Path.of(path));
        return Futures.callOn(
                firstLoop,
                () -> firstLoop.submitBlocking(WorkClass.BACKUP, () -> {
                    try {
                        if (!fileSystem.exists(directory.getIncompleteManifest())) {
                            throw directory.createNotMountedError(directory.getIncompleteManifest());
                        }
                    } catch (AccessDeniedException e) {
                        throw new SnapshotException(
                                "this node's user lacks the permission to read " + path
                                        + ", which only its creator may use; run the command as the nodes' user",
                                e);
                    }
                    return directory;
                }));
    }

    /** Keeps a node that cannot use the bucket from capturing files, whose links would stay until they expire. */
    private CompletableFuture<?> requireIndex(BucketLocation bucket) {
        return Futures.callOn(firstLoop, () -> {
            CompletableFuture<?> check = firstLoop.submitBlocking(
                    WorkClass.BACKUP,
                    () -> objectStores
                            .apply(bucket)
                            .findHead(BucketKeys.INDEX)
                            .orElseThrow(() -> new SnapshotException("this node cannot see " + bucket + "/"
                                    + BucketKeys.INDEX + "; give all nodes the same S3 endpoint")));
            CompletableFuture<?> result = check.copy();
            var timeout = firstLoop.schedule(
                    TimeUnit.SECONDS.toNanos(BUCKET_CHECK_TIMEOUT_SECONDS),
                    () -> result.completeExceptionally(new SnapshotException(
                            bucket + " has not answered this node for " + BUCKET_CHECK_TIMEOUT_SECONDS + " s")));
            return result.whenComplete((_, _) -> timeout.cancel());
        });
    }
}
