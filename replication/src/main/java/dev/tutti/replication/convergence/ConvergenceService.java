package dev.tutti.replication.convergence;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.replication.convergence.RangeReplica.Phase;
import dev.tutti.replication.convergence.RangeReplica.Step;
import dev.tutti.replication.convergence.RoundRunner.Pace;
import dev.tutti.replication.transfer.TransferContext;
import dev.tutti.replication.transfer.TransferCounters;
import dev.tutti.storage.DamageReport;
import dev.tutti.storage.StorageEngine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Wires one shard's anti-entropy together and drives it. Each tick seals, persists and starts the rounds that are due;
 * each finished round or transfer advances whatever waited for it. See docs/convergence.md.
 */
public final class ConvergenceService implements Convergence {
    private final ConvergenceContext context;
    private final StateStore store;
    private final ReplicaTable table;
    private final RollbackDetector rollbacks;
    private final PurgeRules purgeRules;
    private final Sealer sealer;
    private final FillProgress fillProgress = new FillProgress();
    private final RoundRunner rounds;
    private final PullScheduler pulls;
    private final PartitionRepairer partitionRepairer;
    private final Discarder discarder;
    private final ReadinessTracker readiness;
    private final Auditor auditor;
    private final ProgressWaiters waiters;

    private boolean isStarted;
    private boolean isStopped;
    private boolean isAdvanceScheduled;
    private boolean isCaughtUp = true;
    private long lastAdmittedStamp;

    /** @param metadataView returns the epoch that the shard's request path uses */
    public ConvergenceService(
            ConvergenceSettings settings,
            EventLoop loop,
            Rpc rpc,
            StorageEngine storage,
            ClusterService cluster,
            Supplier<ClusterMetadata> metadataView,
            BackgroundScheduler scheduler) {
        int rangeCount = metadataView.get().getRangeCount();
        var transfer = new TransferContext(
                settings.transfer(), loop, rpc, storage, scheduler, rangeCount, new TransferCounters());
        var sealClock = new SealClock(loop.getClock(), cluster::isClockTrusted, settings.getMaxClockOffsetMicros());
        context = new ConvergenceContext(settings, transfer, cluster, metadataView, sealClock);
        store = new StateStore(storage);
        table = new ReplicaTable(context);
        rollbacks = new RollbackDetector(context, table, store);
        StateStore.SealState sealState = store.loadSeal();
        purgeRules = new PurgeRules(context, table, sealState.timestampFloors());
        sealer = new Sealer(context, table, store, purgeRules, sealState.seal());
        waiters = new ProgressWaiters(context, table);
        rounds = new RoundRunner(context, table, store, sealer, rollbacks, waiters, this::scheduleAdvance);
        pulls = new PullScheduler(context, sealer, purgeRules, fillProgress, this::scheduleAdvance);
        discarder = new Discarder(context, table, store, sealer, this::scheduleAdvance);
        partitionRepairer = new PartitionRepairer(context, table, discarder);
        readiness = new ReadinessTracker(context, table, store);
        auditor = new Auditor(context, table);

        table.update(sealer.getDurableSeal(), store::restoreKeyspace);
        store.restoreWitnesses(table);
        readiness.onMetadataChanged();
    }

    @Override
    public CompletableFuture<Void> start() {
        StorageEngine storage = context.storage();
        storage.setRetentionPolicySource(purgeRules::createRetentionPolicy);
        storage.setDamageListener(damage -> context.loop().requireSuccess(discarder.handleDamage(damage)));
        DamageReport damage = storage.getDamage();
        // Acknowledging damage may wait for disk space, and nothing below depends on it.
        context.loop().requireSuccess(damage == null ? store.save(table) : discarder.handleDamage(damage));
        return rollbacks
                .recordStart()
                .thenCompose(_ -> {
                    new RoundResponder(context, table, sealer, purgeRules, rollbacks).start(this::requestRound);
                    new PullResponder(context, table, sealer, purgeRules, this::scheduleAdvance).start();
                    partitionRepairer.start();
                    return rounds.runAllRounds();
                })
                .thenCompose(_ -> sealAndPersist())
                .thenRun(() -> {
                    isStarted = true;
                    finishTick();
                });
    }

    @Override
    public void stop() {
        isStopped = true;
    }

    @Override
    public CompletableFuture<Void> waitUntilReadable() {
        CompletableFuture<Void> result = waiters.waitUntilReadable();
        scheduleAdvance();
        return result;
    }

    @Override
    public void onMetadataChanged() {
        purgeRules.onMetadataChanged();
        if (table.update(sealer.getDurableSeal(), store::restoreKeyspace) && !isStopped) {
            // The log must record a range before the first write to it, or a restart could overlook its data.
            context.loop().requireSuccess(store.save(table));
        }
        readiness.onMetadataChanged();
        scheduleAdvance();
    }

    @Override
    public long getSeal() {
        return sealer.getSeal();
    }

    @Override
    public long getTimestampFloor(int tableId) {
        return purgeRules.getTimestampFloor(tableId);
    }

    @Override
    public void recordAdmittedWrite(int keyspaceId, int range, long stamp, long hash) {
        KeyspaceReplicas keyspace = table.getKeyspace(keyspaceId);
        RangeReplica replica = keyspace == null ? null : keyspace.getReplica(range);
        if (keyspace == null || replica == null) {
            return;
        }
        keyspace.sums.add(keyspace.getSlot(range), stamp, hash);
        lastAdmittedStamp = stamp;
    }

    @Override
    public void recordLostWrite(int keyspaceId, int range, long stamp) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        if (replica != null) {
            replica.invalidatePeerProgress(context.getRandom());
        }
    }

    @Override
    public boolean canAdmitWrites(int keyspaceId, int range) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return replica != null && replica.step != Step.DISCARD;
    }

    @Override
    public boolean canAcknowledgeWrites(int keyspaceId, int range) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return isStarted && replica != null && replica.phase != Phase.REBUILDING;
    }

    @Override
    public ReadReadiness getReadReadiness(int keyspaceId, int range) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return replica == null ? ReadReadiness.NOT_READY : replica.getReadReadiness();
    }

    @Override
    public CompletableFuture<Void> waitUntilFillStarts(int keyspaceId, int range) {
        return discarder.waitUntilFillStarts(keyspaceId, range);
    }

    @Override
    public long getRangeWatermark(int keyspaceId, int range) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return replica == null ? NO_WATERMARK : replica.durableWatermark;
    }

    @Override
    public CompletableFuture<Void> repairPartition(Endpoint target, Endpoint source, int keyspaceId, PartitionKey key) {
        return partitionRepairer.repairPartition(target, source, keyspaceId, key);
    }

    @Override
    public CompletableFuture<Void> repairNow(boolean isFull) {
        CompletableFuture<Void> repaired = waiters.waitUntilRepaired();
        scheduleAdvance();
        return isFull ? repaired.thenCompose(_ -> auditor.auditAll()) : repaired;
    }

    @Override
    public int overrideReadReadiness() {
        return readiness.overrideReadiness();
    }

    @Override
    public boolean isCaughtUp() {
        return isCaughtUp;
    }

    @Override
    public ConvergenceStatus getStatus() {
        TransferCounters transfer = context.transfer().counters();
        var counters = new ConvergenceStatus.Counters(
                rounds.getRoundCount(),
                pulls.getPulledRangeCount(),
                transfer.getScannedBytes(),
                transfer.getSentRowBytes(),
                transfer.getSentDigestBytes(),
                transfer.getReceivedRowCount(),
                partitionRepairer.getRepairCount(),
                readiness.getRebuiltRangeCount(),
                auditor.getAuditedRangeCount(),
                auditor.getLostRowCount());
        return new StatusReporter(context, table, sealer, fillProgress).createStatus(isCaughtUp, counters);
    }

    private void requestRound(Peer peer) {
        peer.isRoundRequested = true;
        scheduleAdvance();
    }

    private void runTick() {
        if (!isStopped) {
            context.loop().requireSuccess(sealAndPersist().thenRun(this::finishTick));
        }
    }

    private CompletableFuture<Void> sealAndPersist() {
        rounds.updateSealClock();
        table.getReplicas().forEach(replica -> replica.advanceWatermarks(sealer.getDurableSeal()));
        return CompletableFuture.allOf(sealer.advance(), store.save(table));
    }

    private void finishTick() {
        if (isStopped) {
            return;
        }
        context.loop().schedule(context.settings().getTickNanos(), this::runTick);
        rounds.startDueRounds(choosePace());
        advance();
        readiness.reportFills();
        fillProgress.update(table, context.getNowNanos());
        if (context.settings().isEnabled()) {
            auditor.startStepIfDue();
        }
    }

    private boolean isRepairRequested() {
        return waiters.isRepairRequested()
                || table.getPeers().stream().anyMatch(peer -> peer.isReachable && peer.isRepairing);
    }

    private Pace choosePace() {
        long lagStamp = sealer.getLagStamp();
        boolean isWaiting = isRepairRequested() || readiness.hasFillTasks();
        isCaughtUp = true;
        for (RangeReplica replica : table.getReplicas()) {
            boolean isLagging = replica.durableWatermark < lagStamp;
            if (isLagging || !replica.isSettled()) {
                int reachableCount = replica.countReachablePeers();
                isWaiting |= reachableCount == replica.links.size() || !replica.isSettled();
                isCaughtUp &= reachableCount == 0 || !replica.lagsBehindAllPeers(lagStamp);
            }
        }
        if (isWaiting) {
            return Pace.URGENT;
        }
        return lastAdmittedStamp >= lagStamp ? Pace.ACTIVE : Pace.IDLE;
    }

    /** Coalesces the reactions to the events of one batch. */
    private void scheduleAdvance() {
        if (isStarted && !isAdvanceScheduled) {
            isAdvanceScheduled = true;
            context.loop().execute(() -> {
                isAdvanceScheduled = false;
                if (!isStopped) {
                    advance();
                }
            });
        }
    }

    private void advance() {
        rounds.startRequestedRounds();
        List<RangeReplica> pending = table.getReplicas().stream()
                .filter(RangeReplica::hasPendingWork)
                .toList();
        discarder.startDiscards(pending);
        pulls.startPulls(pending, context.settings().isEnabled() || isRepairRequested());
        readiness.promoteReplicas(pending);
        waiters.completeWaiters();
    }
}
