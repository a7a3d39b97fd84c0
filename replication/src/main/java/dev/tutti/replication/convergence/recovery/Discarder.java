package dev.tutti.replication.convergence.recovery;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.round.ClosedTimestampPublisher;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.RebuildMark;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaState;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.SourceFlags;
import dev.tutti.replication.convergence.state.StateStore;
import dev.tutti.replication.transfer.ReceiverFullException;
import dev.tutti.storage.DamageReport;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.StorageStatistics;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Removes what a shard must not keep: the old atoms of a range that is about to take a snapshot, which could undo a
 * purge, and the data of ranges that have moved away. Confined to the shard's event loop.
 */
public final class Discarder {
    /** A discard costs a flush, so the ranges that a long move hands over are dropped in batches. */
    private static final int CLEANUP_INTERVAL_TICKS = 10;

    /** As long as the default request timeout, since an earlier refusal fails requests that could still succeed. */
    private static final int BOOTSTRAP_START_TIMEOUT_TICKS = 4;

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final StateStore store;
    private final ClosedTimestampPublisher closedTimestampPublisher;
    private final RestoredWrites restoredWrites;
    private final Runnable progressListener;
    private final SourceVerifier sourceVerifier;
    private final RetainedRowVerifier retainedRowVerifier;
    private final Set<RangeReplica> candidates = new LinkedHashSet<>();

    /** The requests that wait for a replica in {@link ReplicaState#BOOTSTRAP_DISCARDING}, in their order. */
    private final Map<RangeReplica, Queue<CompletableFuture<Void>>> waitersByReplica = new HashMap<>();

    /** Those whose staged snapshot did not fit the disk. Their replicas discard first. */
    private final Set<ReplicaLink> linksWithoutStagingSpace = new HashSet<>();

    private boolean hasUnloggedDiscardEnd;
    private boolean hasSkippedDiscard;
    private boolean isRunning;
    private long nextCleanupNanos;

    public Discarder(
            ConvergenceContext context,
            ReplicaTable table,
            StateStore store,
            ClosedTimestampPublisher closedTimestampPublisher,
            RestoredWrites restoredWrites,
            Runnable progressListener) {
        this.context = context;
        this.table = table;
        this.store = store;
        this.closedTimestampPublisher = closedTimestampPublisher;
        this.restoredWrites = restoredWrites;
        this.progressListener = progressListener;
        sourceVerifier = new SourceVerifier(context, table, progressListener);
        retainedRowVerifier = new RetainedRowVerifier(context, table);
        nextCleanupNanos = context.getNowNanos();
    }

    public void start() {
        sourceVerifier.start();
        recordLossIfStorageIsEmpty();
    }

    private void recordLossIfStorageIsEmpty() {
        StorageStatistics statistics = context.storageMaintenance().getStatistics();
        if (statistics.fileCount() == 0
                && statistics.memtableBytes() == 0
                && !context.storageHealth().hasUnreadableFiles()) {
            table.getReplicas().forEach(RangeReplica::recordLossOfAllRows);
        }
    }

    /** Durably starts a rebuild of the damaged ranges, and only then lets storage serve them again. */
    public CompletableFuture<Void> handleDamage(DamageReport damage) {
        BitSet ranges = damage.getRanges();
        Set<KeyspaceReplicas> keyspaces = table.getKeyspaces().stream()
                .filter(keyspace -> mayHaveAnyTable(keyspace, damage.tableIds()))
                .collect(Collectors.toSet());
        // What remains of a damaged range may be a part of a write.
        restoredWrites.releaseRanges((keyspaceId, range) ->
                keyspaces.contains(table.getKeyspace(keyspaceId)) && (damage.isStateLost() || ranges.get(range)));
        table.startRebuild(
                replica -> keyspaces.contains(replica.keyspace) && (damage.isStateLost() || ranges.get(replica.range)),
                "the disk is damaged: " + damage.description());
        recordLossIfStorageIsEmpty();
        if (damage.isStateLost()) {
            for (KeyspaceReplicas keyspace : table.getKeyspaces()) {
                keyspace.obsoleteRanges.set(0, context.transfer().rangeCount());
                keyspace.getReplicas().forEach(replica -> keyspace.obsoleteRanges.clear(replica.range));
            }
        }
        return store.saveReplicas(table)
                .thenCompose(_ -> context.storageHealth().acknowledgeDamage(damage))
                .thenRun(() -> retainedRowVerifier.verifyRanges(damage));
    }

    /** A table that the metadata does not know yet may belong to any keyspace. */
    private boolean mayHaveAnyTable(KeyspaceReplicas keyspace, @Nullable List<Integer> tableIds) {
        return tableIds == null
                || tableIds.stream().anyMatch(tableId -> {
                    TableMetadata definition = context.getMetadata().getTable(tableId);
                    return definition == null
                            ? !context.getMetadata().isTableDropped(tableId)
                            : definition.keyspaceId() == keyspace.keyspaceId;
                });
    }

    /** Drops unreadable files once every range is whole again, through a rebuild or the operator's override. */
    public void quarantineUnreadableFilesIfRebuilt() {
        if (context.storageHealth().hasUnreadableFiles()
                && context.storageHealth().getDamage() == null
                && !table.getReplicas().isEmpty()
                && table.getReplicas().stream().allMatch(replica -> replica.getPhase() == ReplicaState.Phase.WHOLE)) {
            context.storageHealth().quarantineUnreadableFiles();
        }
    }

    /** Deletes quarantined files from a full disk, unless they may hold the last copy of a range. */
    public void releaseQuarantinedFilesIfNeeded() {
        if (context.storageHealth().isDiskFull()
                && context.storageHealth().hasQuarantinedFiles()
                && !table.getReplicas().isEmpty()
                && table.getReplicas().stream()
                        .allMatch(replica -> replica.getLinks().stream()
                                .anyMatch(link -> link.isReportedAs(SourceFlags.WHOLE)
                                        && SourceVerifier.isCompleteSource(link)))) {
            context.storageHealth().releaseQuarantinedFiles();
        }
    }

    /** Advances a replica that holds nothing to discard, and remembers any other for {@link #startNextDiscard}. */
    public void offerReplica(RangeReplica replica) {
        if (replica.hasOldRows() && isClosedTimestampSafe(replica)) {
            replica.markPullableAboveDiscardBound();
        }
        if (canDiscard(replica)) {
            if (!replica.mayHoldAtoms()) {
                finishDiscard(replica);
            } else if (ReadinessRules.hasOnlyUnmergedSources(replica) && mayKeepOldRows(replica)) {
                replica.skipDiscard();
                hasSkippedDiscard = true;
                hasUnloggedDiscardEnd = true;
                table.getChangedReplicas().add(replica);
            } else {
                candidates.add(replica);
            }
        }
    }

    /** An old row may be one whose tombstone this disk has lost, and the peers have purged. Only the operator can accept that. */
    private boolean mayKeepOldRows(RangeReplica replica) {
        ClusterMetadata metadata = context.getMetadata();
        return replica.hasMark(RebuildMark.LOSS_ACCEPTED)
                || (replica.getLinks().stream().allMatch(link -> link.peer.getReportedEpoch() <= metadata.getEpoch())
                        && metadata.getTables(replica.keyspace.keyspaceId).stream()
                                .allMatch(definition ->
                                        definition.gracePolicy().getRefusalHorizonMicros(replica.getDiscardBound())
                                                == Long.MIN_VALUE));
    }

    /**
     * Logs the discards that have ended. Call it in the task that calls {@link #offerReplica}, so that no write precedes
     * it in the log: a restart would repeat the discard, and could leave a part of a write that another one superseded.
     */
    public void logDiscardEnds() {
        if (hasSkippedDiscard) {
            hasSkippedDiscard = false;
            // The rows that the replica has kept include the intact ones beside its damaged blocks.
            context.requireSuccessUnlessClosed(context.storageHealth().salvagePartitions());
        }
        if (hasUnloggedDiscardEnd) {
            hasUnloggedDiscardEnd = false;
            context.requireSuccessUnlessClosed(store.saveReplicas(table));
        }
    }

    /** Starts one discard unless one is running. It costs a flush, so it takes all offered replicas that it can. */
    public void startNextDiscard() {
        restoredWrites.startNextHandover();
        if (isRunning) {
            return;
        }
        candidates.removeIf(replica -> replica.isRetired() || !canDiscard(replica) || needsStagedSnapshot(replica));
        linksWithoutStagingSpace.removeIf(link -> !link.isCurrent() || !link.replica.isDiscarding());
        sourceVerifier.startVerification(candidates);
        List<RangeReplica> verified = candidates.stream()
                .filter(replica -> !sourceVerifier.needsVerification(replica))
                .toList();
        if (!verified.isEmpty()) {
            KeyspaceReplicas keyspace = verified.getFirst().keyspace;
            discardOldAtoms(
                    keyspace,
                    verified.stream()
                            .filter(replica -> replica.keyspace.equals(keyspace))
                            .toList());
        } else if (context.getNowNanos() - nextCleanupNanos >= 0) {
            table.getKeyspaces().stream()
                    .filter(keyspace -> !keyspace.obsoleteRanges.isEmpty())
                    .findFirst()
                    .ifPresent(this::discardObsoleteRanges);
        }
    }

    /** Returns whether the replica may now pull a snapshot over link, and discard once all of that is on its disk. */
    public boolean canStageSnapshot(ReplicaLink link) {
        return SourceVerifier.isCompleteSource(link) && needsStagedSnapshot(link.replica) && canDiscard(link.replica);
    }

    /** Sources may fail after one has been verified, so only a lack of space lets a replica discard before its snapshot. */
    private boolean needsStagedSnapshot(RangeReplica replica) {
        return replica.hasOldRows() && replica.getLinks().stream().noneMatch(linksWithoutStagingSpace::contains);
    }

    /** Call this when a pull that {@link #canStageSnapshot} permitted has ended. failure is null if it has succeeded. */
    public void finishStagedSnapshot(List<ReplicaLink> links, @Nullable Throwable failure) {
        if (failure == null) {
            links.forEach(link -> finishDiscard(link.replica));
            logDiscardEnds();
        } else if (Futures.unwrap(failure) instanceof ReceiverFullException
                || (Futures.unwrap(failure) instanceof IOException cause && !(cause instanceof StorageException))) {
            linksWithoutStagingSpace.addAll(links);
        }
    }

    /** See {@link Convergence#waitUntilBootstrapStarts}. */
    public CompletableFuture<Void> waitUntilBootstrapStarts(int keyspaceId, int range) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        if (replica == null || replica.getState() != ReplicaState.BOOTSTRAP_DISCARDING) {
            return CompletableFuture.completedFuture(null);
        }
        var waiter = new CompletableFuture<Void>();
        Queue<CompletableFuture<Void>> waiters = waitersByReplica.computeIfAbsent(replica, _ -> new ArrayDeque<>());
        waiters.add(waiter);
        long timeoutNanos = BOOTSTRAP_START_TIMEOUT_TICKS * context.settings().getTickNanos();
        var timeout = context.loop().schedule(timeoutNanos, () -> {
            waiter.complete(null);
            while (!waiters.isEmpty() && waiters.element().isDone()) {
                waiters.remove();
            }
            waitersByReplica.computeIfPresent(replica, (_, remaining) -> remaining.isEmpty() ? null : remaining);
        });
        return waiter.thenRunAsync(timeout::cancel, context.loop());
    }

    private void finishDiscard(RangeReplica replica) {
        replica.finishDiscard();
        hasUnloggedDiscardEnd = true;
        releaseWaiters(replica);
    }

    private void releaseWaiters(RangeReplica replica) {
        Queue<CompletableFuture<Void>> waiters = waitersByReplica.remove(replica);
        if (waiters != null) {
            waiters.forEach(waiter -> waiter.complete(null));
        }
    }

    private boolean canDiscard(RangeReplica replica) {
        return replica.isDiscarding()
                && !replica.isBusy()
                && replica.imports.isEmpty()
                && isClosedTimestampSafe(replica)
                && restoredWrites.requestDiscard(replica.keyspace.keyspaceId, replica.range);
    }

    /** The closed timestamp must cover a source's, or an atom that no round looks for could still be admitted. */
    private boolean isClosedTimestampSafe(RangeReplica replica) {
        return replica.getDiscardBound() != RangeReplica.NO_DISCARD_BOUND
                && closedTimestampPublisher.acceptPeerClosedTimestamp(replica.getDiscardBound())
                && ReadinessRules.listSnapshotSources(replica).stream()
                        .anyMatch(link -> closedTimestampPublisher.acceptPeerClosedTimestamp(
                                link.peer.getReportedClosedTimestamp()));
    }

    private void discardOldAtoms(KeyspaceReplicas keyspace, List<RangeReplica> offered) {
        // A new member may discard up to any closed timestamp, since its bootstrap must reach it; one flush then serves
        // all.
        long maxNewMemberBound = offered.stream()
                .filter(replica -> replica.getPhase() == Phase.BOOTSTRAPPING)
                .mapToLong(replica -> replica.getDiscardBound())
                .max()
                .orElse(RangeReplica.NO_DISCARD_BOUND);
        offered.stream()
                .filter(replica -> replica.getPhase() == Phase.BOOTSTRAPPING)
                .forEach(replica -> replica.raiseDiscardBound(maxNewMemberBound));
        long bound = offered.getFirst().getDiscardBound();
        List<RangeReplica> replicas = offered.stream()
                .filter(replica -> replica.getDiscardBound() == bound)
                .toList();
        var ranges = new BitSet();
        int[] rebuildCounts =
                replicas.stream().mapToInt(replica -> replica.getRebuildCount()).toArray();
        for (RangeReplica replica : replicas) {
            ranges.set(replica.range);
            replica.setBusy(true);
        }
        runDiscard(keyspace, ranges, bound, isDiscarded -> {
            for (int index = 0; index < replicas.size(); index++) {
                RangeReplica replica = replicas.get(index);
                replica.setBusy(false);
                table.getChangedReplicas().add(replica);
                if (isDiscarded && replica.getRebuildCount() == rebuildCounts[index] && replica.isDiscarding()) {
                    finishDiscard(replica);
                }
            }
        });
    }

    private void discardObsoleteRanges(KeyspaceReplicas keyspace) {
        nextCleanupNanos = context.getNowNanos()
                + CLEANUP_INTERVAL_TICKS * context.settings().getTickNanos();
        keyspace.obsoleteRanges.stream()
                .filter(range -> keyspace.getImports(range).isEmpty())
                .filter(range -> restoredWrites.requestDiscard(keyspace.keyspaceId, range))
                .forEach(keyspace.discardingRanges::set);
        runDiscard(keyspace, keyspace.discardingRanges, Long.MAX_VALUE, isDiscarded -> {
            if (isDiscarded) {
                keyspace.obsoleteRanges.andNot(keyspace.discardingRanges);
            }
            keyspace.discardingRanges.clear();
        });
    }

    private void runDiscard(KeyspaceReplicas keyspace, BitSet ranges, long maxHlcTime, Consumer<Boolean> listener) {
        isRunning = true;
        var discard = context.storageMaintenance()
                .discard(context.getTableIds(keyspace.keyspaceId), ranges, maxHlcTime)
                .handle((_, failure) -> {
                    isRunning = false;
                    listener.accept(failure == null);
                    logDiscardEnds();
                    if (failure == null) {
                        progressListener.run();
                    }
                    return failure == null ? "" : ConvergenceContext.describeTransientFailure(failure);
                });
        context.loop().requireSuccess(discard);
    }
}
