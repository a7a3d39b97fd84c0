package dev.tutti.replication.convergence;

import dev.tutti.replication.convergence.RangeReplica.Step;
import dev.tutti.storage.DamageReport;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Removes what a shard must not keep: the old atoms of a range that is about to take a snapshot, which could undo a
 * purge, and the data of ranges that have moved away. Confined to the shard's event loop.
 */
final class Discarder {
    /** A discard costs a flush, so the ranges that a long move hands over are dropped in batches. */
    private static final int CLEANUP_INTERVAL_TICKS = 10;

    /** As long as the default request timeout, since an earlier refusal fails requests that could still succeed. */
    private static final int FILL_START_TIMEOUT_TICKS = 4;

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final StateStore store;
    private final Sealer sealer;
    private final Runnable progressListener;
    private boolean isRunning;
    private long nextCleanupNanos;

    Discarder(
            ConvergenceContext context,
            ReplicaTable table,
            StateStore store,
            Sealer sealer,
            Runnable progressListener) {
        this.context = context;
        this.table = table;
        this.store = store;
        this.sealer = sealer;
        this.progressListener = progressListener;
        nextCleanupNanos = context.getNowNanos();
    }

    /** Durably starts a rebuild of the damaged ranges, and only then lets storage serve them again. */
    CompletableFuture<Void> handleDamage(DamageReport damage) {
        BitSet ranges = damage.getRanges();
        table.startRebuild(
                replica -> damage.isStateLost() || ranges.get(replica.range),
                "the disk is damaged: " + damage.description());
        if (damage.isStateLost()) {
            for (KeyspaceReplicas keyspace : table.getKeyspaces()) {
                keyspace.obsoleteRanges.set(0, context.transfer().rangeCount());
                keyspace.getReplicas().forEach(replica -> keyspace.obsoleteRanges.clear(replica.range));
            }
        }
        return store.save(table).thenCompose(_ -> context.storage().acknowledgeDamage(damage));
    }

    /** Advances the replicas that hold nothing to discard, and starts one discard unless one is running. */
    void startDiscards(List<RangeReplica> candidates) {
        for (KeyspaceReplicas keyspace : table.getKeyspaces()) {
            List<RangeReplica> waiting = candidates.stream()
                    .filter(replica -> replica.keyspace.equals(keyspace) && canDiscard(replica))
                    .toList();
            for (RangeReplica replica : waiting) {
                if (!replica.mayHoldAtoms) {
                    finishDiscard(replica);
                }
            }
            List<RangeReplica> remaining = waiting.stream()
                    .filter(replica -> replica.step == Step.DISCARD)
                    .toList();
            if (!isRunning && !remaining.isEmpty()) {
                discardOldAtoms(keyspace, remaining);
            } else if (!isRunning
                    && !keyspace.obsoleteRanges.isEmpty()
                    && context.getNowNanos() - nextCleanupNanos >= 0) {
                discardObsoleteRanges(keyspace);
            }
        }
    }

    /** See {@link Convergence#waitUntilFillStarts}. */
    CompletableFuture<Void> waitUntilFillStarts(int keyspaceId, int range) {
        RangeReplica replica = table.getReplica(keyspaceId, range);
        if (replica == null || replica.phase != RangeReplica.Phase.FILLING || replica.step != Step.DISCARD) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> discardEnd = replica.discardEnd;
        if (discardEnd == null) {
            discardEnd = new CompletableFuture<>();
            replica.discardEnd = discardEnd;
            context.loop()
                    .schedule(
                            FILL_START_TIMEOUT_TICKS * context.settings().getTickNanos(),
                            replica::releaseDiscardWaiters);
        }
        return discardEnd.thenRunAsync(() -> {}, context.loop());
    }

    /** The seal must first cover a whole peer's, or an atom that no round looks for could still be admitted. */
    private boolean canDiscard(RangeReplica replica) {
        return replica.step == Step.DISCARD
                && replica.discardBound != RangeReplica.NO_DISCARD_BOUND
                && !replica.isBusy
                && replica.imports.isEmpty()
                && sealer.adoptPeerSeal(replica.discardBound)
                && replica.links.stream()
                        .anyMatch(link -> SourceFlags.has(link.reportedFlags, SourceFlags.WHOLE)
                                && link.peer.isReachable
                                && sealer.adoptPeerSeal(link.peer.reportedSeal));
    }

    private void discardOldAtoms(KeyspaceReplicas keyspace, List<RangeReplica> candidates) {
        // A new member may discard up to any sealed stamp, since its fill must reach it; one flush then serves all.
        long maxNewMemberBound = candidates.stream()
                .filter(replica -> replica.phase == RangeReplica.Phase.FILLING)
                .mapToLong(replica -> replica.discardBound)
                .max()
                .orElse(RangeReplica.NO_DISCARD_BOUND);
        candidates.stream()
                .filter(replica -> replica.phase == RangeReplica.Phase.FILLING)
                .forEach(replica -> replica.discardBound = maxNewMemberBound);
        long bound = candidates.getFirst().discardBound;
        List<RangeReplica> replicas = candidates.stream()
                .filter(replica -> replica.discardBound == bound)
                .toList();
        var ranges = new BitSet();
        int[] rebuildCounts =
                replicas.stream().mapToInt(replica -> replica.rebuildCount).toArray();
        for (RangeReplica replica : replicas) {
            ranges.set(replica.range);
            replica.isBusy = true;
        }
        runDiscard(keyspace, ranges, bound, isDiscarded -> {
            for (int index = 0; index < replicas.size(); index++) {
                RangeReplica replica = replicas.get(index);
                replica.isBusy = false;
                if (isDiscarded && replica.rebuildCount == rebuildCounts[index] && replica.step == Step.DISCARD) {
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
                .forEach(keyspace.discardingRanges::set);
        runDiscard(keyspace, keyspace.discardingRanges, Long.MAX_VALUE, isDiscarded -> {
            if (isDiscarded) {
                keyspace.obsoleteRanges.andNot(keyspace.discardingRanges);
            }
            keyspace.discardingRanges.clear();
        });
    }

    private void runDiscard(KeyspaceReplicas keyspace, BitSet ranges, long maxStamp, Consumer<Boolean> listener) {
        isRunning = true;
        var discard = context.storage()
                .discard(context.getTableIds(keyspace.keyspaceId), ranges, maxStamp)
                .handle((_, failure) -> {
                    isRunning = false;
                    listener.accept(failure == null);
                    if (failure == null) {
                        progressListener.run();
                    }
                    return failure == null ? "" : ConvergenceContext.describeTransientFailure(failure);
                });
        context.loop().requireSuccess(discard);
    }

    private static void finishDiscard(RangeReplica replica) {
        replica.step = Step.SNAPSHOT;
        replica.isNewMember = false;
        replica.releaseDiscardWaiters();
    }
}
