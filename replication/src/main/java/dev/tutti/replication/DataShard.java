package dev.tutti.replication;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.admission.RemovalGuard.HeldRanges;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.recovery.NodeDisk;
import dev.tutti.replication.convergence.recovery.ReplicaEligibility;
import dev.tutti.replication.handover.RollbackHandover;
import dev.tutti.replication.hints.HintService;
import dev.tutti.replication.relay.RelayTable;
import dev.tutti.replication.relay.RelayingTransport;
import dev.tutti.replication.replica.Replica;
import dev.tutti.replication.replica.ReplicaServer;
import dev.tutti.replication.request.batch.BatchCoordinator;
import dev.tutti.replication.request.batch.BatchReplayer;
import dev.tutti.replication.request.batch.SurveyParticipant;
import dev.tutti.replication.request.dispatch.Coordinator;
import dev.tutti.replication.request.routing.NodeSuspicions;
import dev.tutti.replication.request.scan.InternalTableScanner;
import dev.tutti.replication.request.transaction.TransactionCoordinator;
import dev.tutti.replication.scheduler.PacedScheduler;
import dev.tutti.replication.snapshot.CutParticipant;
import dev.tutti.replication.verify.ShardVerifier;
import dev.tutti.storage.StorageEngine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The parts of a node that run on one shard loop. */
record DataShard(ShardContext context, Replica replica, Coordinator coordinator, TransactionCoordinator transactions) {
    /** Checks the shard's recovered storage against its peers before serving it. Call this on the shard's loop. */
    static CompletableFuture<DataShard> start(
            NodeEnvironment environment,
            int index,
            NodeSettings settings,
            ClusterService cluster,
            PacedScheduler scheduler,
            StorageEngine storage,
            NodeDisk disk,
            NodeSuspicions suspicions,
            RelayTable relays) {
        NodeEnvironment.Loop shardLoop = environment.shards().get(index);
        EventLoop loop = shardLoop.eventLoop();
        var transport = new RelayingTransport(shardLoop.transport(), relays);
        var rpc = new Rpc(loop, transport);
        var metadata = new ShardMetadata(loop, cluster);
        var diskHealth = new DiskHealth(
                environment.control().eventLoop(),
                environment.pendingSyncNanos(),
                settings.request().timeout());
        var convergence = new Convergence(
                settings.convergence(),
                loop,
                rpc,
                storage,
                cluster,
                metadata,
                scheduler,
                disk,
                diskHealth,
                new RollbackHandover(loop, rpc, storage, cluster, settings));
        metadata.addListener(convergence::onMetadataChanged);
        // A peer's override reaches this replica through a round, perhaps long before the metadata records it.
        storage.setDataLossSource(() -> cluster.hasAcceptedDataLoss() || convergence.hasUnmergedReplica());
        var context =
                new ShardContext(loop, transport, rpc, cluster, metadata, scheduler, storage, convergence, diskHealth);
        return convergence.start().thenApply(_ -> serve(context, environment, settings, suspicions));
    }

    /**
     * Starts to finish the ballots and batches that their coordinators have left open. Callable from any thread.
     *
     * @return completes on the shard's loop
     */
    CompletableFuture<SurveyParticipant> startRecovery(BatchCoordinator batches, BatchReplayer batchReplayer) {
        return Futures.callOn(context.loop(), () -> {
            InternalTableScanner.Listener ballotSettler = transactions.startSettler(coordinator.forwarder());
            batchReplayer.start();
            var scanner = new InternalTableScanner(
                    context, Map.of(InternalTable.BALLOTS, ballotSettler, InternalTable.BATCH_LOG, batchReplayer));
            scanner.start(coordinator.context().timeoutNanos / 2);
            return CompletableFuture.completedFuture(new SurveyParticipant(batches, batchReplayer, scanner));
        });
    }

    /** Call this on the shard's loop. */
    List<HeldRanges> listHeldRanges() {
        ClusterMetadata metadata = context.metadata().refresh();
        var held = new ArrayList<HeldRanges>();
        for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
            var ranges = new BitSet();
            var rebuildingRanges = new BitSet();
            ReplicaEligibility eligibility = context.eligibility();
            eligibility
                    .streamCurrentRanges(keyspace)
                    .filter(range -> eligibility.canRead(keyspace.id(), range))
                    .forEach(ranges::set);
            eligibility.streamRebuildingRanges(keyspace.id()).forEach(rebuildingRanges::set);
            held.add(new HeldRanges(
                    keyspace.id(), metadata.getEpoch(), ranges.toByteArray(), rebuildingRanges.toByteArray()));
        }
        return held;
    }

    private static DataShard serve(
            ShardContext context, NodeEnvironment environment, NodeSettings settings, NodeSuspicions suspicions) {
        long maxClockOffsetMicros =
                TimeUnit.MICROSECONDS.convert(settings.cluster().maxClockOffset());
        var replica = new Replica(context);
        var hints = new HintService(
                context,
                replica,
                settings.request().maxHintBytes(),
                settings.convergence().sealMargin());
        hints.start();
        var replicaServer = new ReplicaServer(context, replica);
        replicaServer.start();
        new ShardVerifier(context).start();
        new CutParticipant(context, replica.getBarrier()).start();
        var coordinator = Coordinator.create(
                context,
                environment.shards().size(),
                replica,
                hints,
                suspicions,
                settings.request(),
                maxClockOffsetMicros);
        var transactions = new TransactionCoordinator(
                context,
                coordinator.context(),
                coordinator.writes(),
                coordinator.reads(),
                environment.evaluatorFactory().get(),
                maxClockOffsetMicros);
        transactions.start(coordinator.forwarder(), replicaServer);
        return new DataShard(context, replica, coordinator, transactions);
    }
}
