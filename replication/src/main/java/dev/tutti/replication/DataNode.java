package dev.tutti.replication;

import dev.tutti.cluster.ClusterMember;
import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.ExclusionException;
import dev.tutti.cluster.OverrideReport;
import dev.tutti.cluster.StartupListener;
import dev.tutti.cluster.admission.RemovalGuard.HeldRanges;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.replication.convergence.ConvergenceResharder;
import dev.tutti.replication.convergence.recovery.DiskMarkerChecks;
import dev.tutti.replication.convergence.recovery.NodeDisk;
import dev.tutti.replication.handover.Handover;
import dev.tutti.replication.handover.HandoverReceiver;
import dev.tutti.replication.relay.LinkMonitor;
import dev.tutti.replication.relay.RelayTable;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.RequestStatistics;
import dev.tutti.replication.request.batch.BatchReplayer;
import dev.tutti.replication.request.batch.PurgeSurvey;
import dev.tutti.replication.request.dispatch.Coordinator;
import dev.tutti.replication.request.dispatch.ShardRouter;
import dev.tutti.replication.request.routing.NodeSuspicions;
import dev.tutti.replication.scheduler.BackgroundController;
import dev.tutti.replication.scheduler.PacedScheduler;
import dev.tutti.replication.snapshot.DeletionMigrator;
import dev.tutti.replication.snapshot.IngestParticipant;
import dev.tutti.replication.snapshot.PartOpener;
import dev.tutti.replication.snapshot.RestoreService;
import dev.tutti.replication.snapshot.SnapshotBatches;
import dev.tutti.replication.snapshot.SnapshotService;
import dev.tutti.replication.verify.ClusterVerifier;
import dev.tutti.replication.verify.VerifyReport;
import dev.tutti.storage.StorageEngine;
import dev.tutti.storage.TableSize;
import dev.tutti.storage.engine.NodeStorage;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A whole node below the client protocol: membership, and a storage engine, replica and coordinator per shard. The
 * server and the simulator both run this class. Thread-safe; futures complete on one of the node's loops.
 */
public final class DataNode {
    private final EventLoop controlLoop;
    private final Rpc controlRpc;
    private final ClusterMember cluster;
    private final List<DataShard> shards;
    private final List<DataService> dataServices;
    private final List<BatchReplayer> batchReplayers;
    private final SnapshotService snapshots;
    private final SnapshotBatches snapshotBatches;
    private final RestoreService restores;

    private DataNode(NodeEnvironment environment, Rpc controlRpc, ClusterMember cluster, List<DataShard> shards) {
        controlLoop = environment.control().eventLoop();
        this.controlRpc = controlRpc;
        this.cluster = cluster;
        this.shards = shards;
        List<Coordinator> coordinators =
                shards.stream().map(DataShard::coordinator).toList();
        List<ShardRouter> routers = IntStream.range(0, shards.size())
                .mapToObj(index -> new ShardRouter(
                        coordinators, index, cluster.getMetadata().getRangeCount()))
                .toList();
        dataServices = List.copyOf(routers);
        batchReplayers = routers.stream()
                .map(router -> new BatchReplayer(router.getBatches()))
                .toList();
        controlLoop.requireSuccess(Futures.collect(IntStream.range(0, shards.size())
                        .mapToObj(index -> shards.get(index)
                                .startRecovery(routers.get(index).getBatches(), batchReplayers.get(index)))
                        .toList())
                .thenAcceptAsync(
                        participants -> PurgeSurvey.start(controlLoop, controlRpc, cluster, participants),
                        controlLoop));
        List<ShardContext> contexts = shards.stream().map(DataShard::context).toList();
        snapshots = new SnapshotService(
                cluster,
                contexts,
                environment.fileSystem(),
                environment.objectStores(),
                environment.dataDirectory().resolve("snapshots"));
        snapshots.start(controlLoop);
        snapshotBatches = new SnapshotBatches(
                cluster,
                contexts.getFirst().loop(),
                routers.getFirst().getBatches(),
                contexts.getFirst().diskHealth());
        DeletionMigrator.start(cluster, controlLoop);
        cluster.setHeldRangeSource(this::listHeldRanges);
        cluster.setHungDiskSource(contexts.getFirst().diskHealth()::isHung);
        HandoverReceiver.register(controlRpc, contexts.getFirst(), routers.getFirst());
        var parts = new PartOpener(environment.fileSystem(), environment.objectStores());
        shards.forEach(shard ->
                shard.context().loop().execute(new IngestParticipant(shard.context(), shard.replica(), parts)::start));
        restores = new RestoreService(cluster, contexts, dataServices, parts);
    }

    /**
     * Joins or founds the cluster, then starts the shards. The node serves as a replica when the future completes.
     * A node that was removed or replaced runs a {@link Handover} instead.
     */
    public static CompletableFuture<DataNode> start(
            NodeEnvironment environment, NodeSettings settings, StartupListener startupListener) {
        EventLoop controlLoop = environment.control().eventLoop();
        return Futures.callOn(controlLoop, () -> {
            var rpc = new Rpc(controlLoop, environment.control().transport());
            return ClusterMember.start(
                            controlLoop,
                            rpc,
                            environment.fileSystem(),
                            environment.dataDirectory().resolve("cluster"),
                            environment.marker(),
                            settings.cluster(),
                            environment.shards().size(),
                            startupListener)
                    .thenCompose(cluster -> {
                        environment
                                .clusterIdListener()
                                .accept(cluster.getMetadata().getIdentity().id());
                        return inspectDisk(environment, settings, cluster)
                                .thenCompose(disk -> startShards(environment, settings, rpc, cluster, disk));
                    })
                    .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof ExclusionException exclusion
                                    && !exclusion.isResolvedByRestart()
                            ? runHandover(environment, settings, rpc, exclusion)
                            : CompletableFuture.failedFuture(failure));
        });
    }

    private static CompletableFuture<DataNode> runHandover(
            NodeEnvironment environment, NodeSettings settings, Rpc controlRpc, ExclusionException exclusion) {
        var controller = new BackgroundController(
                environment.control().eventLoop().getClock().getMonotonicNanos(),
                environment.shards().size());
        return new Handover(environment, settings, controlRpc, exclusion)
                .run(() -> openStorage(
                        environment,
                        settings,
                        exclusion.getMetadata(),
                        controller,
                        createSchedulers(environment, controller)));
    }

    private static List<PacedScheduler> createSchedulers(NodeEnvironment environment, BackgroundController controller) {
        return environment.shards().stream()
                .map(shard -> new PacedScheduler(shard.eventLoop(), controller))
                .toList();
    }

    private static CompletableFuture<List<StorageEngine>> openStorage(
            NodeEnvironment environment,
            NodeSettings settings,
            ClusterMetadata metadata,
            BackgroundController controller,
            List<PacedScheduler> schedulers) {
        var storage = new NodeStorage(
                environment.dataDirectory(),
                environment.fileSystem(),
                settings.storageByRangeCount().apply(metadata.getRangeCount()),
                new NodeStorage.Host(environment.logLoop(), new PacedScheduler(environment.logLoop(), controller)),
                IntStream.range(0, schedulers.size())
                        .mapToObj(index -> new NodeStorage.Host(
                                environment.shards().get(index).eventLoop(), schedulers.get(index)))
                        .toList());

        return storage.open(new ConvergenceResharder());
    }

    private static CompletableFuture<NodeDisk> inspectDisk(
            NodeEnvironment environment, NodeSettings settings, ClusterMember cluster) {
        Path identityFile = environment.dataDirectory().resolve("cluster").resolve("identity");
        EventLoop controlLoop = environment.control().eventLoop();
        var markerChecks = new DiskMarkerChecks(
                cluster,
                controlLoop.getClock(),
                settings.convergence(),
                environment.shards().size());
        return controlLoop
                .submitBlocking(WorkClass.LOG, () -> environment.fileSystem().getFileIdentity(identityFile))
                .thenApply(fileIdentity -> new NodeDisk(
                        environment.marker(),
                        fileIdentity,
                        markerChecks,
                        cluster,
                        settings.cluster().trustsTimedDiskProofs()));
    }

    private static CompletableFuture<DataNode> startShards(
            NodeEnvironment environment, NodeSettings settings, Rpc controlRpc, ClusterMember cluster, NodeDisk disk) {
        EventLoop controlLoop = environment.control().eventLoop();
        var suspicions = new NodeSuspicions();
        var relays = new RelayTable();
        var controller = new BackgroundController(
                controlLoop.getClock().getMonotonicNanos(), environment.shards().size());
        List<PacedScheduler> schedulers = createSchedulers(environment, controller);
        BiFunction<Integer, StorageEngine, CompletableFuture<DataShard>> startShard = (index, engine) -> Futures.callOn(
                        environment.shards().get(index).eventLoop(),
                        () -> DataShard.start(
                                environment,
                                index,
                                settings,
                                cluster,
                                schedulers.get(index),
                                engine,
                                disk,
                                suspicions,
                                relays))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        disk.abortStart(failure);
                    }
                });
        return openStorage(environment, settings, cluster.getMetadata(), controller, schedulers)
                .thenCompose(engines -> Futures.collect(IntStream.range(0, engines.size())
                        .mapToObj(index -> startShard.apply(index, engines.get(index)))
                        .toList()))
                .thenApplyAsync(
                        shards -> {
                            new LinkMonitor(
                                            controlLoop,
                                            controlRpc,
                                            cluster,
                                            relays,
                                            suspicions::isSuspected,
                                            settings.cluster().probeInterval())
                                    .start();
                            return new DataNode(environment, controlRpc, cluster, shards);
                        },
                        controlLoop);
    }

    public ClusterService getCluster() {
        return cluster;
    }

    /** Returns the control loop's RPC, which is confined to that loop. */
    public Rpc getControlRpc() {
        return controlRpc;
    }

    /** Returns a shard's services, which are confined to its loop. */
    public ShardContext getShard(int index) {
        return shards.get(index).context();
    }

    /** Returns one service per shard, each confined to that shard's loop. */
    public List<DataService> getDataServices() {
        return dataServices;
    }

    /** Call this on the shard's loop. */
    public RequestStatistics getRequestStatistics(int shardIndex) {
        return shards.get(shardIndex).coordinator().getStatistics();
    }

    public DiskHealth getDiskHealth() {
        return getShard(0).diskHealth();
    }

    public SnapshotService getSnapshots() {
        return snapshots;
    }

    public SnapshotBatches getSnapshotBatches() {
        return snapshotBatches;
    }

    public RestoreService getRestores() {
        return restores;
    }

    public CompletableFuture<List<ShardStatus>> getStatus() {
        return callOnShards(this::collectStatus);
    }

    /** Its code runs too rarely to be compiled, so the parts are separate steps, between which requests run. */
    private CompletableFuture<ShardStatus> collectStatus(DataShard shard) {
        Executor steps = step -> shard.context().loop().executeBackground("status", step);
        return CompletableFuture.supplyAsync(shard.context().convergence()::getStatus, steps)
                .thenCombineAsync(
                        CompletableFuture.supplyAsync(shard.context().storageMaintenance()::getStatistics, steps),
                        (convergence, storage) -> new ShardStatus(
                                shard.coordinator().getStatistics(),
                                shard.transactions().getStatistics(),
                                shard.coordinator().counters().getStatistics(),
                                batchReplayers.get(shards.indexOf(shard)).getStatistics(),
                                convergence,
                                storage),
                        steps);
    }

    /** See {@link dev.tutti.replication.convergence.Convergence#waitUntilReadable}. */
    public CompletableFuture<?> waitUntilReadable() {
        return callOnShards(shard -> shard.context().convergence().waitUntilReadable());
    }

    /** Like {@link ClusterService#getTermination}, but a decommissioned node first hands over the writes that only it may have. */
    public CompletableFuture<Void> waitUntilTermination() {
        return getCluster()
                .getTermination()
                .thenCompose(
                        _ -> callOnShards(shard -> shard.context().convergence().waitUntilHandedOver()))
                .thenRun(() -> {});
    }

    /** Returns what the files of each shard hold of each table id. */
    public CompletableFuture<List<Map<Integer, TableSize>>> estimateTableSizes() {
        return callOnShards(shard -> shard.context().storageMaintenance().estimateTableSizes());
    }

    public CompletableFuture<?> flush() {
        return callOnShards(shard -> shard.context().storageMaintenance().flush());
    }

    public CompletableFuture<?> compact() {
        return callOnShards(shard -> shard.context().storageMaintenance().compact());
    }

    /** See {@link dev.tutti.replication.convergence.Convergence#repairNow}. */
    public CompletableFuture<?> repair(boolean isFull) {
        return callOnShards(shard -> shard.context().convergence().repairNow(isFull));
    }

    public CompletableFuture<OverrideReport> trustDisk(DiskOverride.Mode mode) {
        return new DiskOverride(cluster, shards.stream().map(DataShard::context).toList(), mode).run();
    }

    /** Compares all copies in the whole cluster. */
    public CompletableFuture<VerifyReport> verify() {
        return Futures.callOn(
                controlLoop,
                () -> ClusterVerifier.verify(
                        controlRpc,
                        cluster.getMetadata(),
                        controlLoop.getRandom().nextLong()));
    }

    /** Completes accepted writes and closes the files. The caller then stops the loops. */
    public CompletableFuture<?> close() {
        return callOnShards(shard -> {
            shard.context().convergence().stop();
            return shard.context().storageMaintenance().close();
        });
    }

    private CompletableFuture<List<HeldRanges>> listHeldRanges() {
        return callOnShards(shard -> CompletableFuture.completedFuture(shard.listHeldRanges()))
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }

    private <T> CompletableFuture<List<T>> callOnShards(Function<DataShard, CompletableFuture<T>> operation) {
        return Futures.collect(shards.stream()
                .map(shard -> Futures.callOn(shard.context().loop(), () -> operation.apply(shard)))
                .toList());
    }
}
