package dev.tutti.replication.convergence;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.replication.DiskHealth;
import dev.tutti.replication.convergence.pull.Auditor;
import dev.tutti.replication.convergence.pull.PartitionRepairer;
import dev.tutti.replication.convergence.pull.Pull;
import dev.tutti.replication.convergence.pull.PullResponder;
import dev.tutti.replication.convergence.pull.PullScheduler;
import dev.tutti.replication.convergence.pull.RangePull;
import dev.tutti.replication.convergence.pull.ReplicaMerger;
import dev.tutti.replication.convergence.purge.PurgeRules;
import dev.tutti.replication.convergence.recovery.CoverageTracker;
import dev.tutti.replication.convergence.recovery.Discarder;
import dev.tutti.replication.convergence.recovery.NodeDisk;
import dev.tutti.replication.convergence.recovery.ObserverChecks;
import dev.tutti.replication.convergence.recovery.RackObservers;
import dev.tutti.replication.convergence.recovery.ReadinessTracker;
import dev.tutti.replication.convergence.recovery.ReplicaEligibility;
import dev.tutti.replication.convergence.recovery.RestoredWrites;
import dev.tutti.replication.convergence.recovery.RollbackDetector;
import dev.tutti.replication.convergence.round.ClosedTimestampPublisher;
import dev.tutti.replication.convergence.round.ResponderContext;
import dev.tutti.replication.convergence.round.RoundResponder;
import dev.tutti.replication.convergence.round.RoundRunner;
import dev.tutti.replication.convergence.round.RoundRunner.Pace;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.PairWatermarkStore;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.RebuildMark;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.StateStore;
import dev.tutti.replication.transfer.HlcIntervals;
import dev.tutti.replication.transfer.TransferContext;
import dev.tutti.replication.transfer.TransferCounters;
import dev.tutti.replication.transfer.TransferSource;
import dev.tutti.storage.DamageReport;
import dev.tutti.storage.StorageEngine;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One shard's anti-entropy. Each tick closes a timestamp, persists and starts the rounds that are due; each finished
 * round or transfer starts whatever waited for it. See docs/internals/repair-round.md. Confined to the shard's event loop,
 * on which all futures complete. Methods that take a range run in constant time without allocating.
 */
public final class Convergence {
    /** The watermark of a range about which nothing is known. It is below every HLC time. */
    public static final long NO_WATERMARK = 0;

    private final ConvergenceContext context;
    private final StateStore store;
    private final ReplicaTable table;
    private final PairWatermarkStore pairWatermarks;
    private final RollbackDetector rollbacks;
    private final RestoredWrites restoredWrites;
    private final ReplicaEligibility eligibility;
    private final NodeDisk disk;
    private final RackObservers rackObservers;
    private final ObserverChecks observerChecks;
    private final PurgeRules purgeRules;
    private final ClosedTimestampPublisher closedTimestampPublisher;

    private final RoundRunner rounds;
    private final PullScheduler pulls;
    private final TransferProgressUpdater transferProgress;
    private final ReplicaUpdater updater;
    private final PartitionRepairer partitionRepairer;
    private final Discarder discarder;
    private final ReadinessTracker readiness;
    private final CoverageTracker coverage;
    private final Auditor auditor;
    private final ReplicaMerger merger;
    private final ProgressWaiters waiters;
    private final ResponderContext responderContext;
    private final PullResponder pullResponder;
    private final PartitionSummarizer summarizer;

    private boolean isStarted;
    private boolean isStopped;

    private long lastAdmittedHlcTime;

    /** @param metadataView returns the epoch that the shard's request path uses */
    public Convergence(
            ConvergenceSettings settings,
            EventLoop loop,
            Rpc rpc,
            StorageEngine storage,
            ClusterService cluster,
            Supplier<ClusterMetadata> metadataView,
            BackgroundScheduler scheduler,
            NodeDisk disk,
            DiskHealth diskHealth,
            RestoredWrites.Sender restoredWriteSender) {
        this.disk = disk;
        int rangeCount = metadataView.get().getRangeCount();
        var transfer = new TransferContext(
                settings.transfer(), loop, rpc, storage, scheduler, rangeCount, new TransferCounters());
        store = new StateStore(storage);
        context = new ConvergenceContext(settings, transfer, cluster, metadataView);

        table = new ReplicaTable(context, disk.getShardCount());
        restoredWrites = new RestoredWrites(context, table, store, restoredWriteSender);
        rollbacks = new RollbackDetector(context, table, store, disk, restoredWrites);
        eligibility = new ReplicaEligibility(table, rollbacks);

        purgeRules = new PurgeRules(context, table);
        closedTimestampPublisher = new ClosedTimestampPublisher(context, table, store, purgeRules);
        rackObservers = new RackObservers(context, table, store, closedTimestampPublisher, rollbacks);
        observerChecks = new ObserverChecks(context, table, rackObservers, rollbacks, disk.getMarkerChecks());
        waiters = new ProgressWaiters(context, table);
        rounds = new RoundRunner(
                context,
                table,
                store,
                closedTimestampPublisher,
                rollbacks,
                waiters::isRepairRequested,
                this::requestProgress);
        var pullFactory = new Pull.Factory(context, table, store);
        discarder =
                new Discarder(context, table, store, closedTimestampPublisher, restoredWrites, this::requestProgress);
        pulls = new PullScheduler(
                context, pullFactory, closedTimestampPublisher, purgeRules, discarder, this::requestProgress);
        transferProgress = new TransferProgressUpdater(context, table, pulls);
        partitionRepairer = new PartitionRepairer(context, table, pullFactory, discarder, eligibility, diskHealth);
        readiness = new ReadinessTracker(context, table, store, rollbacks);
        coverage = new CoverageTracker(context, table, eligibility);
        auditor = new Auditor(context, table, pullFactory);
        merger = new ReplicaMerger(context, table, auditor);
        summarizer = new PartitionSummarizer(context, table, closedTimestampPublisher);
        updater = new ReplicaUpdater(
                context,
                table,
                closedTimestampPublisher,
                discarder,
                pulls,
                readiness,
                coverage,
                eligibility,
                waiters,
                summarizer);
        responderContext =
                new ResponderContext(context, table, closedTimestampPublisher, purgeRules, rollbacks, eligibility);
        pullResponder = new PullResponder(responderContext);

        table.update(closedTimestampPublisher.getDurableClosedTimestamp(), store::restoreKeyspace);
        store.restoreObservedPositions(table);
        pairWatermarks = new PairWatermarkStore(context, table, store);
        pairWatermarks.restoreLinks();
    }

    /** Starts rounds. The future completes once the disk has been checked against the reachable observers. */
    public CompletableFuture<Void> start() {
        CompletableFuture<Void> startRecord = rollbacks.recordStart();

        context.storageMaintenance().setRetentionPolicySource(purgeRules::createRetentionPolicy);
        context.storageHealth()
                .setDamageListener(damage -> context.requireSuccessUnlessClosed(discarder.handleDamage(damage)));
        DamageReport damage = context.storageHealth().getDamage();
        // Acknowledging damage may wait for disk space, and nothing below depends on it.
        context.requireSuccessUnlessClosed(damage == null ? store.saveReplicas(table) : discarder.handleDamage(damage));
        return startRecord
                .thenCompose(_ -> {
                    new RoundResponder(responderContext).start(this::requestRound);
                    pullResponder.start();
                    partitionRepairer.start();
                    discarder.start();
                    rackObservers.start();
                    return observerChecks.start();
                })
                .thenCompose(_ -> disk.awaitOfferedObservations())
                .thenComposeAsync(
                        _ -> CompletableFuture.allOf(rounds.runAllRounds(), rackObservers.reportPosition()),
                        context.loop())
                .thenCompose(_ -> {
                    observerChecks.publishNodes();
                    return disk.awaitFirstContacts();
                })
                .thenComposeAsync(_ -> closeAndPersist(), context.loop())
                .thenCompose(_ -> rounds.runRoundsForUnsafeClosedTimestamps())
                .thenRun(() -> {
                    isStarted = true;
                    if (!isStopped) {
                        updater.start();
                    }
                    finishTick();
                    requestProgress();
                });
    }

    public boolean hasUnmergedReplica() {
        return table.getReplicas().stream().anyMatch(replica -> replica.hasMark(RebuildMark.UNMERGED));
    }

    /** Starts no further work, and persists nothing more. Call it before storage is closed. */
    public void stop() {
        isStopped = true;
        updater.stop();
    }

    /**
     * Completes once every range answers reads, or else after the few seconds in which reachable peers confirm a
     * restarted replica without a backlog. Pulling a backlog prolongs the wait, up to a limit. A node waits for this before
     * it opens its client port, because coordinating would take the processors that its catch-up needs.
     */
    public CompletableFuture<Void> waitUntilReadable() {
        CompletableFuture<Void> result = waiters.waitUntilReadable();
        requestProgress();
        return result;
    }

    /** See {@link RestoredWrites#waitUntilHandedOver}. */
    public CompletableFuture<Void> waitUntilHandedOver() {
        return restoredWrites.waitUntilHandedOver();
    }

    /** Applies the shard's current metadata. Call it in the task that publishes the metadata to the request path. */
    public void onMetadataChanged() {

        purgeRules.onMetadataChanged();
        rackObservers.onMetadataChanged();
        if (table.update(closedTimestampPublisher.getDurableClosedTimestamp(), store::restoreKeyspace) && !isStopped) {
            // The log must record a range before the first write to it, or a restart could overlook its data.
            context.requireSuccessUnlessClosed(store.saveReplicas(table));
        }
        readiness.onMetadataChanged();
        coverage.onMetadataChanged();
        // A short transfer ends before the next tick.
        transferProgress.updateBootstraps();
        requestProgress();
    }

    /** Returns the HLC time at or below which the replica must refuse live writes and hints. It never decreases. */
    public long getClosedTimestamp() {
        return closedTimestampPublisher.getClosedTimestamp();
    }

    /** Returns the timestamp at or below which writes must be refused, since an earlier grace period purged it. */
    public long getTimestampFloor(int tableId) {
        return purgeRules.getTimestampFloor(tableId);
    }

    public PurgeRules getPurgeRules() {
        return purgeRules;
    }

    /**
     * Records a live write or hint, in the task that checked it against {@link #getClosedTimestamp} and handed it to
     * storage. Recording a write twice, or on only some replicas, is safe: it costs a scan.
     *
     * @param hash the same on every replica that admits the write
     */
    public void recordAdmittedWrite(int keyspaceId, int range, long hlcTime, long hash) {
        KeyspaceReplicas keyspace = table.getKeyspace(keyspaceId);
        if (keyspace == null || (!keyspace.isReady(range) && keyspace.getReplica(range) == null)) {
            return;
        }
        keyspace.sums.add(keyspace.getSlot(range), hlcTime, hash);
        lastAdmittedHlcTime = hlcTime;
    }

    /** Follows {@link #recordAdmittedWrite} if the write also has atoms between the HLC times at which it was recorded. */
    public void recordMergedWrite(int keyspaceId, int range, Mutation.Times times) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        if (replica != null) {
            replica.total.recordUncountedAtoms(HlcIntervals.ALL.remove(times.minHlcTime(), times.maxHlcTime()));
        }
    }

    /** See {@link ClosedTimestampPublisher#keepOpenUntil}. */
    public CompletableFuture<Void> keepOpenUntil(long hlcTime, CompletableFuture<Void> commit) {
        return closedTimestampPublisher.keepOpenUntil(hlcTime, commit);
    }

    /** Records that an admitted write did not become durable, in the task that learns of the failure. */
    public void recordLostWrite(int keyspaceId, int range, long hlcTime) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        if (replica != null) {
            replica.recordLostWrite(context.getRandom());
        }
    }

    /** Call this before serving a request from address. A node that is reachable must check a restarted disk first. */
    public void recordContact(String address) {
        rollbacks.recordContact(address);
    }

    public PartitionSummarizer getSummarizer() {
        return summarizer;
    }

    public ReplicaEligibility getEligibility() {
        return eligibility;
    }

    /**
     * Completes at once unless the range is new in a move and has yet to hear from a current replica, which usually
     * takes one round trip and is awaited for a few ticks at most. A request that was not ready is worth checking again
     * then.
     */
    public CompletableFuture<Void> waitUntilBootstrapStarts(int keyspaceId, int range) {
        return discarder.waitUntilBootstrapStarts(keyspaceId, range);
    }

    /** Returns a random number that changes whenever this shard starts or begins a rebuild, and so may have lost atoms. */
    public long getIncarnation() {
        return table.getIncarnation();
    }

    /**
     * Returns an HLC time such that every replica of the range has every atom at or below it, or one that supersedes
     * it; {@link #NO_WATERMARK} if this shard does not replicate the range.
     */
    public long getRangeWatermark(int keyspaceId, int range) {
        KeyspaceReplicas keyspace = table.getKeyspace(keyspaceId);
        return keyspace == null ? NO_WATERMARK : keyspace.getDurableWatermark(range);
    }

    /** Returns the least watermark of the ranges, or nothing unless all of them are {@link ReadReadiness#READY}. */
    public OptionalLong findWatermarkIfReady(int keyspaceId, BitSet ranges) {
        KeyspaceReplicas keyspace = table.getKeyspace(keyspaceId);
        return keyspace != null && eligibility.canReadAll(keyspaceId, ranges)
                ? OptionalLong.of(keyspace.getMinDurableWatermark(ranges))
                : OptionalLong.empty();
    }

    /**
     * Makes target pull a partition from source. When the future succeeds, target durably has every atom of the
     * partition that source exposed when this method was called, applied atomically. Either endpoint may be this one.
     * The future fails after a timeout at the latest.
     *
     * @param epoch the one by which the read chose its quorum
     * @return the nanoseconds since source last started or began a rebuild; it may have lost what it exposed before
     */
    public CompletableFuture<Long> repairPartition(
            Endpoint target, Endpoint source, int keyspaceId, PartitionKey key, long epoch) {
        return partitionRepairer.repairPartition(target, source, keyspaceId, key, epoch);
    }

    /**
     * Runs rounds at once. The future completes when the watermark of every range of this shard has passed the time of
     * the call, and fails if a replica is unreachable.
     *
     * @param isFull whether to also audit all data, whatever the watermarks say
     */
    public CompletableFuture<Void> repairNow(boolean isFull) {
        CompletableFuture<Void> repaired = waiters.waitUntilRepaired();
        requestProgress();
        return isFull ? repaired.thenCompose(_ -> auditor.auditAll()) : repaired;
    }

    /**
     * Completes once this replica has every write to the ranges that was acknowledged at QUORUM before the call. Unlike
     * {@link #repairNow}, it needs only a majority of the replicas. It fails after a timeout.
     */
    public CompletableFuture<Void> waitUntilMajorityIsPulled(int keyspaceId, BitSet ranges) {
        CompletableFuture<Void> pulled = waiters.waitUntilMajorityIsPulled(keyspaceId, ranges);
        requestProgress();
        return pulled;
    }

    /**
     * Returns this replica, and the fewest other current ones with which it intersects every majority. The result is empty
     * unless this shard and another hold the range. It allocates.
     *
     * @param avoidedPeers are chosen only after the other reachable and readable replicas
     */
    public List<SyncedReplica> selectReadQuorum(int keyspaceId, int range, Set<Endpoint> avoidedPeers) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return replica == null || replica.getLinks().isEmpty()
                ? List.of()
                : SyncedReplica.selectReadQuorum(
                        replica,
                        avoidedPeers,
                        context.rpc().getLocalEndpoint(),
                        context.cluster().getLocalNodeId(),
                        closedTimestampPublisher.getClosedTimestamp());
    }

    public boolean passesImportCheck(int keyspaceId, int range, SyncedReplica.ImportCheck check) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        return replica != null && check.isPassedBy(replica);
    }

    /** Has the range pulled soon from source, if that is another replica, even if their totals are equal. */
    public void requestPull(int keyspaceId, int range, Endpoint source) {
        ReplicaLink link = table.getLink(RangeReplica.createId(keyspaceId, range), source);
        if (link != null) {
            link.requirePull();
            table.getChangedReplicas().add(link.replica);
        }
    }

    public TransferSource getTransferSource() {
        return pullResponder.getTransferSource();
    }

    public List<UnreadyReplica> listUnreadyReplicas() {
        return readiness.listUnreadyReplicas();
    }

    /** The operator's override: lets the overridable replicas that satisfy isPermitted answer, and returns them. */
    public List<UnreadyReplica> overrideReadReadiness(Predicate<UnreadyReplica> isPermitted) {
        return readiness.overrideReadiness(isPermitted);
    }

    /** See {@link PullScheduler#listRunningPulls}. */
    public List<RangePull> listRunningPulls() {
        return pulls.listRunningPulls();
    }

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
        return new StatusReporter(context, table, pulls, disk.getMarkerChecks(), eligibility)
                .createStatus(updater.getLag(), counters);
    }

    private void requestRound(PeerShard peer) {
        peer.requestRound();
        scheduleRequestedRounds();
    }

    private void runTick() {
        context.requireSuccessUnlessClosed(updater.updateWaitingReplicas()
                .thenCompose(_ -> context.callInBackground("seal", this::closeAndPersist))
                .thenRun(() -> context.loop().executeBackground("convergence tick", this::finishTick)));
    }

    /** All its records share one log sync. */
    private CompletableFuture<Void> closeAndPersist() {
        if (isStopped) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.allOf(
                closedTimestampPublisher.advance(),
                rollbacks.recordUptime(),
                rollbacks.recordConfirmation(closedTimestampPublisher.getClosedTimestamp()),
                rackObservers.saveEntries(),
                store.saveReplicas(table),
                pairWatermarks.saveLinksIfDue(closedTimestampPublisher.getLagHlcTime()));
    }

    private void finishTick() {
        if (isStopped) {
            return;
        }
        context.loop().schedule(context.settings().getTickNanos(), this::runTick);
        rounds.startDueRounds(choosePace());
        rackObservers.onTick();
        observerChecks.onTick();
        rollbacks.startEpochConfirmationIfNeeded();
        coverage.startConfirmationIfNeeded();
        if (pulls.isPullingBacklog()) {
            waiters.recordCatchUp();
        }
        waiters.completeWaiters();
        readiness.reportBootstraps();
        discarder.quarantineUnreadableFilesIfRebuilt();
        discarder.releaseQuarantinedFilesIfNeeded();
        transferProgress.updateBootstraps();
        transferProgress.updateCatchUps(updater.getLag());
        merger.startMergeIfNeeded();
        if (context.settings().isEnabled()) {
            auditor.startStepIfDue();
        }
    }

    private Pace choosePace() {
        if (waiters.isRepairAwaitedAnywhere() || updater.getLag().needsUrgentRounds()) {
            return Pace.URGENT;
        }
        return lastAdmittedHlcTime >= closedTimestampPublisher.getLagHlcTime() ? Pace.ACTIVE : Pace.IDLE;
    }

    private void requestProgress() {
        observerChecks.publishNodes();
        scheduleRequestedRounds();
        updater.requestDispatch();
    }

    private void scheduleRequestedRounds() {
        if (isStarted && !isStopped) {
            context.loop().executeBackground("round start", rounds::startRequestedRounds);
        }
    }
}
