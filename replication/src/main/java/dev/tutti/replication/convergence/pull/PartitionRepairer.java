package dev.tutti.replication.convergence.pull;

import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.DiskHealth;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.pull.PullProtocol.PartitionRepairRequest;
import dev.tutti.replication.convergence.recovery.Discarder;
import dev.tutti.replication.convergence.recovery.ReplicaEligibility;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.transfer.TransferException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Pulls single partitions for reads. A request cannot join a running pull, which may have read the source before the
 * coordinator did, so all that arrive meanwhile share the next one. Confined to the shard's event loop.
 */
public final class PartitionRepairer {
    private static final int MAX_RUNNING_REPAIR_COUNT = 1024;

    private static final class RunningRepair {
        private @Nullable CompletableFuture<Long> next;

        /** The sender of the latest request. */
        private Endpoint coordinator;

        RunningRepair(Endpoint coordinator) {
            this.coordinator = coordinator;
        }
    }

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final Pull.Factory pullFactory;
    private final Discarder discarder;
    private final ReplicaEligibility eligibility;
    private final DiskHealth diskHealth;
    private final Map<PartitionRepairRequest, RunningRepair> runningRepairs = new HashMap<>();
    private long repairCount;

    public PartitionRepairer(
            ConvergenceContext context,
            ReplicaTable table,
            Pull.Factory pullFactory,
            Discarder discarder,
            ReplicaEligibility eligibility,
            DiskHealth diskHealth) {
        this.diskHealth = diskHealth;
        this.context = context;
        this.eligibility = eligibility;
        this.discarder = discarder;
        this.table = table;
        this.pullFactory = pullFactory;
    }

    public void start() {
        context.rpc()
                .register(
                        PullProtocol.REPAIR_PARTITION,
                        (sender, request) -> discarder
                                .waitUntilBootstrapStarts(request.keyspaceId(), getRange(request))
                                .thenCompose(_ -> handleRequest(sender, request)));
    }

    public long getRepairCount() {
        return repairCount;
    }

    /** See {@link Convergence#repairPartition}. */
    public CompletableFuture<Long> repairPartition(
            Endpoint target, Endpoint source, int keyspaceId, PartitionKey key, long epoch) {
        var request = new PartitionRepairRequest(source, keyspaceId, key, epoch);
        return context.transfer().callPeer(target, PullProtocol.REPAIR_PARTITION, request);
    }

    private CompletableFuture<Long> handleRequest(Endpoint coordinator, PartitionRepairRequest request) {
        // A pull would never end, and would retain its rows and every request that waits for it.
        if (diskHealth.isHung()) {
            return CompletableFuture.failedFuture(new TransferException("the replica's disk hangs"));
        }
        RunningRepair running = runningRepairs.get(request);
        if (running == null) {
            return startRepair(coordinator, request);
        }
        running.coordinator = coordinator;
        if (running.next == null) {
            running.next = new CompletableFuture<>();
        }
        return running.next;
    }

    private CompletableFuture<Long> startRepair(Endpoint coordinator, PartitionRepairRequest request) {
        int range = getRange(request);
        ReplicaLink link = table.getLink(RangeReplica.createId(request.keyspaceId(), range), request.source());
        if (link == null || link.replica.isDiscarding()) {
            return CompletableFuture.failedFuture(
                    new TransferException("range=" + range + " cannot take rows from " + request.source()));
        }
        if (runningRepairs.size() >= MAX_RUNNING_REPAIR_COUNT) {
            return CompletableFuture.failedFuture(
                    new TransferException(MAX_RUNNING_REPAIR_COUNT + " partitions are being repaired already"));
        }
        repairCount++;
        var running = new RunningRepair(coordinator);
        runningRepairs.put(request, running);
        return selectPullFactory(link, coordinator)
                .createPartitionPull(link, request.key())
                .run(_ -> {})
                .whenComplete((_, _) -> startNextRepair(request, running))
                .thenApply(response -> {
                    requireCountingRepair(link.replica, request);
                    return response.ageNanos();
                });
    }

    /** The coordinator has just read both replicas, so it relays the pull if their latest round has failed. */
    private Pull.Factory selectPullFactory(ReplicaLink link, Endpoint coordinator) {
        if (link.peer.isReachable()
                || coordinator.address().equals(link.peer.endpoint.address())
                || coordinator.address().equals(context.rpc().getLocalEndpoint().address())
                || !context.metadataView().get().isEnabled(ClusterFeature.RELAYED_PULLS)) {
            return pullFactory;
        }
        var relayed = new ConvergenceContext(
                context.settings(),
                context.transfer().withRelay(coordinator),
                context.cluster(),
                context.metadataView());
        return new Pull.Factory(relayed, pullFactory.table(), pullFactory.store());
    }

    /**
     * A read that counts an excluded replica must not return rows that arrive here after a peer's covering pull. A replica
     * that cannot answer reads may have an old disk, which lacks the exclusion.
     */
    private void requireCountingRepair(RangeReplica replica, PartitionRepairRequest request) {
        if (eligibility.refusesCoordinator(replica.getReplicaSet(), request.epoch())
                || !eligibility.canJoinReadRepair(replica)) {
            throw new TransferException(
                    "range=" + replica.range + " counts toward no read of epoch=" + request.epoch());
        }
    }

    private int getRange(PartitionRepairRequest request) {
        return Tokens.getRange(request.key().token(), context.transfer().rangeCount());
    }

    private void startNextRepair(PartitionRepairRequest request, RunningRepair finished) {
        runningRepairs.remove(request);
        CompletableFuture<Long> next = finished.next;
        if (next != null) {
            var _ = startRepair(finished.coordinator, request)
                    .handle((result, failure) ->
                            failure == null ? next.complete(result) : next.completeExceptionally(failure));
        }
    }
}
