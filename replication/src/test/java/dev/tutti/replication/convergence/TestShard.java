package dev.tutti.replication.convergence;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.StartKind;
import dev.tutti.cluster.change.LogEntry;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.cluster.marker.DiskMarkerVoter;
import dev.tutti.cluster.metadata.ClusterIdentity;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.Replication;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.cluster.time.TimeService;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.replication.TestRows;
import dev.tutti.replication.convergence.pull.Pull;
import dev.tutti.replication.convergence.pull.PullResponder;
import dev.tutti.replication.convergence.purge.PurgeRules;
import dev.tutti.replication.convergence.recovery.DiskMarkerChecks;
import dev.tutti.replication.convergence.recovery.NodeDisk;
import dev.tutti.replication.convergence.recovery.ReplicaEligibility;
import dev.tutti.replication.convergence.recovery.RestoredWrites;
import dev.tutti.replication.convergence.recovery.RollbackDetector;
import dev.tutti.replication.convergence.round.ClosedTimestampPublisher;
import dev.tutti.replication.convergence.round.ResponderContext;
import dev.tutti.replication.convergence.round.RoundResponder;
import dev.tutti.replication.convergence.round.RoundRunner;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.StateStore;
import dev.tutti.replication.transfer.TransferContext;
import dev.tutti.replication.transfer.TransferCounters;
import dev.tutti.storage.ReadCallback;
import dev.tutti.storage.StorageEngine;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.WriteCallback;
import dev.tutti.storage.engine.NodeStorage;
import dev.tutti.testkit.simulation.ImmediateBackgroundScheduler;
import dev.tutti.testkit.simulation.SimulatedProcess;
import dev.tutti.testkit.simulation.Simulation;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The convergence state of one of two nodes that both replicate every range, on real storage and a simulated network.
 * It has no ticks: a test runs each closed timestamp, round and pull itself.
 */
public final class TestShard {
    public static final int RANGE_COUNT = 4;
    public static final String KEYSPACE = "music";
    public static final String TABLE = "likes";
    public static final Duration GRACE = Duration.ofSeconds(60);
    public static final ConvergenceSettings SETTINGS = ConvergenceSettings.createTiny(Duration.ofMillis(100));

    public final SimulatedProcess process;
    public final ConvergenceContext context;
    public final ReplicaTable table;
    public final ReplicaEligibility eligibility;
    public final PurgeRules purgeRules;
    public final ClosedTimestampPublisher closedTimestampPublisher;
    public final Pull.Factory pullFactory;

    private final Simulation simulation;
    private final StateStore store;
    private final RollbackDetector rollbacks;
    public final RestoredWrites restoredWrites;
    private final RoundRunner rounds;
    private ClusterMetadata metadata = createMetadata();

    /** @param nodeId 1 or 2 */
    public TestShard(Simulation simulation, int nodeId, StartKind startKind) {
        this(simulation, nodeId, startKind, false);
    }

    public TestShard(Simulation simulation, int nodeId, StartKind startKind, boolean trustsTimedProofs) {
        this.simulation = simulation;
        process = simulation.addMachine("10.0.0." + nodeId).startProcess();
        EventLoop loop = process.getLoop(0);
        var scheduler = new ImmediateBackgroundScheduler(loop);
        var host = new NodeStorage.Host(loop, scheduler);
        StorageEngine storage = simulation
                .await(new NodeStorage(
                                Path.of("/data"),
                                process.getFileSystem(),
                                StorageSettings.createTiny(RANGE_COUNT),
                                host,
                                List.of(host))
                        .open(new ConvergenceResharder()))
                .getFirst();
        var rpc = new Rpc(loop, process.getTransport(0));
        var transfer = new TransferContext(
                SETTINGS.transfer(), loop, rpc, storage, scheduler, RANGE_COUNT, new TransferCounters());
        context = new ConvergenceContext(SETTINGS, transfer, createCluster(loop, nodeId, startKind), () -> metadata);
        store = new StateStore(storage);
        table = new ReplicaTable(context, 1);
        var markerChecks = new DiskMarkerChecks(context.cluster(), loop.getClock(), SETTINGS, 1);
        restoredWrites = new RestoredWrites(context, table, store, (_, _, pendingRanges, _) -> {
            pendingRanges.clear();
            return CompletableFuture.completedFuture(null);
        });
        rollbacks = new RollbackDetector(
                context,
                table,
                store,
                new NodeDisk(DiskMarker.createVolatile(), 0, markerChecks, new NoVoter(), trustsTimedProofs),
                restoredWrites);
        eligibility = new ReplicaEligibility(table, rollbacks);
        purgeRules = new PurgeRules(context, table);
        closedTimestampPublisher = new ClosedTimestampPublisher(context, table, store, purgeRules);
        rounds = new RoundRunner(context, table, store, closedTimestampPublisher, rollbacks, () -> false, () -> {});
        pullFactory = new Pull.Factory(context, table, store);
        table.update(closedTimestampPublisher.getDurableClosedTimestamp(), _ -> {});
        call(rollbacks::recordStart);
        var responderContext =
                new ResponderContext(context, table, closedTimestampPublisher, purgeRules, rollbacks, eligibility);
        new RoundResponder(responderContext).start(_ -> {});
        new PullResponder(responderContext).start();
    }

    /** Lets the closed timestamps pass every write so far, and runs rounds until each shard has compared its totals. */
    public static void closeAndCompare(TestShard... shards) {
        shards[0].simulation.runFor(SETTINGS.sealMargin().multipliedBy(2));
        for (TestShard shard : shards) {
            shard.call(shard.closedTimestampPublisher::advance);
        }
        // The first round checks the disk, and the second learns the peer's restart token.
        for (int round = 0; round < 3; round++) {
            for (TestShard shard : shards) {
                shard.runRound();
            }
        }
    }

    public <T> T call(Supplier<CompletableFuture<T>> operation) {
        return simulation.await(Futures.callOn(context.loop(), operation));
    }

    public void runRound() {
        call(() -> rounds.runAllRounds().thenRun(() -> {}));
    }

    /** Has the acceptors confirm the epoch. */
    public void confirmEpoch() {
        rollbacks.startEpochConfirmationIfNeeded();
        simulation.runUntil(() -> !rollbacks.mayHaveLostEpoch());
    }

    /** Raises each replica's HLC times as far as its links allow, and makes them durable. */
    public void advanceWatermarks() {
        table.getReplicas()
                .forEach(replica -> replica.advanceWatermarks(closedTimestampPublisher.getDurableClosedTimestamp()));
        saveReplicas();
    }

    public void saveReplicas() {
        call(() -> store.saveReplicas(table));
    }

    /** Applies the change on this shard only. */
    public void applyChangeAndEpoch(MetadataChange change) {
        metadata = applyChange(metadata, context.loop().getClock().getWallMicros(), change);
        purgeRules.onMetadataChanged();
        table.update(closedTimestampPublisher.getDurableClosedTimestamp(), _ -> {});
    }

    public TableMetadata getTable() {
        return metadata.getTable(KEYSPACE, TABLE);
    }

    public RangeReplica getReplica(int range) {
        return table.getReplicas().get(range);
    }

    public ReplicaLink getLink(int range) {
        return getReplica(range).getLinks().getFirst();
    }

    /** Returns a write to the range's first partition, with the current HLC time. */
    public Mutation createWrite(int range) {
        long hlcTime = context.closedTimestampClock().getMicros();
        PartitionKey key = IntStream.range(0, Byte.MAX_VALUE)
                .mapToObj(index -> PartitionKey.of(getTable().id(), new byte[] {(byte) index}))
                .filter(candidate -> Tokens.getRange(candidate.token(), RANGE_COUNT) == range)
                .findFirst()
                .orElseThrow();
        var mutation = new Mutation(key, TestRows.createRows(hlcTime));
        mutation.assignHlcTime(hlcTime);
        return mutation;
    }

    /** Stores the write, and adds it to its range's total. */
    public void admitWrite(Mutation mutation) {
        int range = Tokens.getRange(mutation.key().token(), RANGE_COUNT);
        getReplica(range).keyspace.sums.add(range, mutation.computeTimes().minHlcTime(), mutation.computeHash());
        var durability = new CompletableFuture<Boolean>();
        call(() -> {
            context.storage().write(mutation, new WriteCallback() {
                @Override
                public void onDurable() {
                    durability.complete(true);
                }

                @Override
                public void onFailure(IOException failure) {
                    durability.completeExceptionally(failure);
                }
            });
            return durability;
        });
    }

    public byte[] readRows(PartitionKey key) {
        var result = new CompletableFuture<ReadResult>();
        return call(() -> {
                    context.storage()
                            .read(
                                    new ReadCommand(key, List.of(RowSlice.ALL), false, 1, 0),
                                    ReadCallback.completing(result));
                    return result;
                })
                .rows();
    }

    private static final class NoVoter implements DiskMarkerVoter {
        @Override
        public void confirmVotes(BooleanSupplier isProofValid) {}

        @Override
        public CompletableFuture<Void> revokeVotes() {
            return CompletableFuture.completedFuture(null);
        }
    }

    private static ClusterService createCluster(EventLoop loop, int nodeId, StartKind startKind) {
        Duration maxOffset = SETTINGS.maxClockOffset();
        var time = new TimeService(loop.getClock(), maxOffset);
        // No peer confirms this clock, and an untrusted one purges nothing.
        time.setOnlyMember(true);
        time.getClusterClock().acceptPeerEstimate(loop.getClock().getWallMicros());
        return (ClusterService) Proxy.newProxyInstance(
                ClusterService.class.getClassLoader(),
                new Class<?>[] {ClusterService.class},
                (_, method, _) -> switch (method.getName()) {
                    case "getLocalNodeId" -> nodeId;
                    case "isNewDisk" -> startKind != StartKind.RESTARTED;
                    case "getTimeService" -> time;
                    case "confirmLatestEpoch" -> CompletableFuture.completedFuture(true);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    private static ClusterMetadata createMetadata() {
        var identity = new ClusterIdentity(new UUID(1, 2), "test", "dc1", RANGE_COUNT, 1, 0);
        ClusterMetadata result = MetadataEditor.found(identity, new RingChange.Candidate("10.0.0.1", "rack1", 1, 1));
        for (MetadataChange change : List.of(
                new RingChange.Join(new RingChange.Candidate("10.0.0.2", "rack2", 1, 2)),
                new SchemaChange.CreateKeyspace(KEYSPACE, new Replication(Replication.Strategy.NETWORK_TOPOLOGY, 2)),
                new SchemaChange.CreateTable(
                        KEYSPACE,
                        TABLE,
                        List.of(new SchemaChange.ColumnDefinition("id", ColumnKind.PARTITION_KEY, "int", false)),
                        new TableOptions((int) GRACE.toSeconds(), 0, "")))) {
            result = applyChange(result, 0, change);
        }
        return result;
    }

    private static ClusterMetadata applyChange(ClusterMetadata base, long wallMicros, MetadataChange change) {
        return MetadataEditor.apply(base, new LogEntry(0, base.getEpoch() + 1, wallMicros, List.of(), List.of(change)));
    }
}
