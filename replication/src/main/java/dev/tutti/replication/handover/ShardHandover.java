package dev.tutti.replication.handover;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.replication.convergence.state.StoredWatermarks;
import dev.tutti.replication.handover.HandoverProtocol.Outcome;
import dev.tutti.storage.DamageReport;
import dev.tutti.storage.StorageEngine;
import dev.tutti.storage.StorageException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Hands over one shard, in passes. Each pass repeats the ranges in which a partition has failed. Confined to the control
 * loop, which waits while {@link #openScan} runs on the shard's loop. A {@link RollbackHandover} uses one loop for both.
 */
final class ShardHandover {
    private final EventLoop controlLoop;
    private final EventLoop shardLoop;
    private final StorageEngine storage;
    private final ClusterMetadata metadata;
    private final UnrepairedScan.Selection selection;
    private final HandoverClient client;
    private final BitSet pendingRanges;
    private final HandoverReport report = HandoverReport.createEmpty();

    /** Of the running pass. */
    private final Map<Integer, HandoverReport> reportsByRange = new HashMap<>();

    private long progressNanos;

    /** @param ranges is modified: each pass clears the ranges that it has completed */
    ShardHandover(
            EventLoop controlLoop,
            EventLoop shardLoop,
            StorageEngine storage,
            BitSet ranges,
            UnrepairedScan.Selection selection,
            HandoverClient client) {
        this.controlLoop = controlLoop;
        this.shardLoop = shardLoop;
        this.storage = storage;
        this.selection = selection;
        metadata = client.getMetadata();
        this.client = client;
        pendingRanges = ranges;
        progressNanos = client.getNowNanos();
    }

    /** Fails if the passes have stopped making progress. It ends early if shouldYield holds before a retry. */
    static CompletableFuture<Void> runUntilComplete(
            EventLoop controlLoop, HandoverClient client, List<ShardHandover> shards, BooleanSupplier shouldYield) {
        return Futures.repeatWhile(
                controlLoop,
                () -> runPasses(client, shards).thenApply(isIncomplete -> isIncomplete && !shouldYield.getAsBoolean()));
    }

    /**
     * Gives each incomplete shard one pass, so that a partition that keeps failing delays no other. Returns whether further
     * passes follow, and fails if they have stopped making progress.
     */
    private static CompletableFuture<Boolean> runPasses(HandoverClient client, List<ShardHandover> shards) {
        CompletableFuture<Void> passes = CompletableFuture.completedFuture(null);
        for (ShardHandover shard : shards) {
            passes = shard.isComplete() ? passes : passes.thenCompose(_ -> shard.runPass());
        }
        return passes.thenCompose(_ -> shards.stream().allMatch(ShardHandover::isComplete)
                ? CompletableFuture.completedFuture(false)
                : client.delayRetry(shards.stream()
                        .mapToLong(ShardHandover::getProgressNanos)
                        .max()
                        .orElseThrow()));
    }

    private boolean isComplete() {
        return pendingRanges.isEmpty();
    }

    HandoverReport getReport() {
        return report;
    }

    /** Returns when a pass last completed a range. */
    private long getProgressNanos() {
        return progressNanos;
    }

    /** Sends the pending ranges once. Fails if no member answers. */
    private CompletableFuture<Void> runPass() {
        reportsByRange.clear();
        return CompletableFuture.supplyAsync(this::openScan, shardLoop)
                .thenComposeAsync(
                        scan -> Futures.repeatWhile(controlLoop, () -> sendBatch(scan))
                                .whenComplete((_, _) -> scan.close()),
                        controlLoop)
                .thenRun(this::completeRanges)
                .exceptionallyCompose(this::recoverFromReadFailure);
    }

    private UnrepairedScan openScan() {
        Map<Integer, StoredWatermarks> states = selection.stateLoader().get();
        states.values().forEach(state -> state.rebuildingRanges().stream().forEach(report.damagedRanges()::add));
        DamageReport damage = storage.getDamage();
        if (damage != null) {
            damage.getRanges().stream().filter(pendingRanges::get).forEach(report.damagedRanges()::add);
            pendingRanges.andNot(damage.getRanges());
        }
        return new UnrepairedScan(storage, metadata, client.getDiskId(), selection.tableIds(), states, pendingRanges);
    }

    /** Returns whether another batch follows. */
    private CompletableFuture<Boolean> sendBatch(UnrepairedScan scan) {
        return controlLoop.submitBlocking(WorkClass.READ, scan::readBatch).thenCompose(batch -> {
            batch.droppedKeys().forEach(key -> recordOutcome(key, Outcome.DROPPED));
            return client.sendPartitions(batch.partitions(), this::recordOutcome)
                    .thenCompose(this::sendSingly)
                    .thenCompose(_ -> sendSingly(batch.largePartitions()))
                    .thenApply(_ -> !batch.isLast());
        });
    }

    /** Reads each partition again, with a scan of its own. */
    private CompletableFuture<Void> sendSingly(List<UnrepairedPartition> partitions) {
        CompletableFuture<Void> sends = CompletableFuture.completedFuture(null);
        for (UnrepairedPartition partition : partitions) {
            var handover = new LargePartitionHandover(
                    controlLoop,
                    shardLoop,
                    storage,
                    client,
                    partition,
                    metadata.getRangeCount(),
                    selection.discardsWithheldRows());
            sends = sends.thenCompose(_ -> handover.run())
                    .thenAccept(outcome -> recordOutcome(partition.key(), outcome));
        }
        return sends;
    }

    private void recordOutcome(PartitionKey key, Outcome outcome) {
        TableMetadata table = metadata.getTable(key.tableId());
        KeyspaceMetadata keyspace = table == null ? null : metadata.getKeyspace(table.keyspaceId());
        reportsByRange
                .computeIfAbsent(
                        Tokens.getRange(key.token(), metadata.getRangeCount()), _ -> HandoverReport.createEmpty())
                .addPartition(
                        outcome,
                        table == null || keyspace == null ? "" : keyspace.name() + "." + table.name(),
                        key.token());
    }

    private void completeRanges() {
        int previousCount = pendingRanges.cardinality();
        pendingRanges.clear();
        reportsByRange.forEach((range, rangeReport) -> {
            if (rangeReport.countPartitions(Outcome.FAILED) > 0) {
                pendingRanges.set(range);
            } else {
                report.addReport(rangeReport);
            }
        });
        if (pendingRanges.cardinality() < previousCount) {
            progressNanos = client.getNowNanos();
        }
    }

    /** If the cause is damage, storage reports it, and the next pass leaves its ranges out. */
    private CompletableFuture<Void> recoverFromReadFailure(Throwable failure) {
        if (!(Futures.unwrap(failure) instanceof StorageException cause)) {
            return CompletableFuture.failedFuture(failure);
        }
        client.recordFailure(String.valueOf(cause.getMessage()));
        return CompletableFuture.completedFuture(null);
    }
}
