package dev.tutti.replication.request.read;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.replica.ReplicaRead;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.attempt.AttemptTable;
import dev.tutti.replication.request.routing.CoordinatorPeer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The second phase of a read whose answers differed: holds the merged answer back until enough replicas have it, so
 * that no later read goes backwards. The difference is usually a write in flight, so a replica is first asked
 * whether it has applied what it lacked, after its admitted writes are visible; only if not does it pull the partition.
 * A replica that lacked an older write ranks as stale, so it pulls only if no other replica completes the quorum.
 */
final class RepairAttempt extends ReadAttempt {
    /** A replica seeks each row that it is asked about, which beyond this count costs more than the original read. */
    private static final int MAX_SELECTED_ROW_COUNT = 4;

    private final Reconciler.Merge merge;

    /** Per slot, the atoms of the merge that the replica has not shown. */
    private final byte[][] missingRows;

    /** Replicas that together expose the merged answer. */
    private final int sourceMask;

    /** The replicas that answered the fetch. */
    private final int fetchedMask;

    private final long fetchStartNanos;

    /** By slot. */
    private final Map<Integer, Throwable> pullFailures = new HashMap<>();

    /** The awaited replicas that are pulling the partition. */
    private int pullingMask;

    /** @param awaitingBootstrapMask the replicas that lack only what their bootstrap will bring */
    RepairAttempt(
            FetchAttempt fetch,
            Reconciler.Merge merge,
            byte[][] missingRows,
            int holderMask,
            int awaitingBootstrapMask,
            long nowNanos) {
        super(
                fetch.read,
                fetch.route,
                fetch.route.getPolicy(fetch.read.consistency),
                merge.coveredCommand(),
                fetch.aliveMask,
                holderMask | awaitingBootstrapMask,
                nowNanos);
        this.merge = merge;
        this.missingRows = missingRows;
        sourceMask = holderMask != 0 ? Integer.lowestOneBit(holderMask) : fetch.getSucceededMask();

        fetchedMask = fetch.getSucceededMask();
        fetchStartNanos = fetch.startNanos;
        provisionalMask = fetch.provisionalMask;
        // The next attempt after an undecided merge may have to read the same replicas, so those must be repaired.
        if (merge.isDecided()) {
            recordStaleAnswers(fetchedMask & ~getSucceededMask());
        }
    }

    private void recordStaleAnswers(int lackingMask) {
        for (int mask = lackingMask; mask != 0; mask &= mask - 1) {
            int slot = Integer.numberOfTrailingZeros(mask);
            Mutation.Times times = computeTimes(missingRows[slot]);
            if (times.maxHlcTime() > route.watermarks[read.range] && !mayBeInFlight(times.minHlcTime())) {
                route.peers[slot].recordStaleAnswer(times.maxHlcTime(), startNanos);
            }
        }
    }

    @Override
    ReplicaRead createRead(int slot, int flags) {
        return new ReplicaRead(
                command.selectRowsOf(missingRows[slot], MAX_SELECTED_ROW_COUNT),
                null,
                flags | ReplicaRead.AWAITS_ADMITTED_WRITES | ReplicaRead.HAS_EXPECTED_ROWS,
                0,
                missingRows[slot]);
    }

    /** A replica that has just lacked an old atom would lack it again. */
    @Override
    boolean tryReplaceRead(int slot, int flags, long nowNanos) {
        boolean needsPull = (fetchedMask & (1 << slot)) != 0
                && !mayBeInFlight(computeTimes(missingRows[slot]).minHlcTime());
        if (needsPull) {
            pullPartition(slot);
        }
        return needsPull;
    }

    @Override
    void handleAnswer(int slot, ReplicaStatus status, ReadResult result) {
        if (status == ReplicaStatus.SAME_HASH) {
            handleSuccess(slot);
            return;
        }
        // A replica that is behind on live writes would fall further behind by pulling them too.
        if (merge.isDecided()
                && (laggingMask & (1 << slot)) == 0
                && mayBeInFlight(computeTimes(missingRows[slot]).maxHlcTime())) {
            laggingMask |= 1 << slot;
            recordRetryable(slot);
            askReplicas(context.shard.getMonotonicNanos());
            return;
        }
        // The replica stays awaited until its pull ends.
        if ((pullingMask & (1 << slot)) == 0) {
            pullingMask |= 1 << slot;
            pullPartition(slot);
        }
    }

    private void pullPartition(int slot) {
        read.reads.repairedReadCount++;
        List<CompletableFuture<Long>> pulls = new ArrayList<>();
        for (int mask = sourceMask & ~(1 << slot); mask != 0; mask &= mask - 1) {
            CoordinatorPeer source = route.getFirstPeer(mask);
            pulls.add(context.shard
                    .convergence()
                    .repairPartition(
                            route.peers[slot].endpoint,
                            source.endpoint,
                            route.keyspaceId,
                            command.key(),
                            route.fence.epoch()));
        }
        // A pull may outlast the attempt, and must not retain its rows.
        AttemptTable attempts = context.attempts;
        long id = getId();
        context.shard.loop().requireSuccess(Futures.collect(pulls).handle((sourceAgesNanos, failure) -> {
            if (attempts.get(id) instanceof RepairAttempt attempt) {
                if (failure != null) {
                    attempt.pullFailures.put(slot, Futures.unwrap(failure));
                }
                attempt.finishPull(slot, failure == null && attempt.areOlderThanFetch(sourceAgesNanos));
            }
            return failure == null;
        }));
    }

    @Override
    protected String describeRefusal(int slot) {
        Throwable failure = pullFailures.get(slot);
        return failure == null ? super.describeRefusal(slot) : "could not be repaired: " + failure.getMessage();
    }

    /** A source that has restarted or rebuilt since its answer may have lost the atoms that the merge took from it. */
    private boolean areOlderThanFetch(List<Long> sourceAgesNanos) {
        long elapsedNanos = context.shard.getMonotonicNanos() - fetchStartNanos;
        return sourceAgesNanos.stream().allMatch(ageNanos -> ageNanos > elapsedNanos);
    }

    private void finishPull(int slot, boolean isRepaired) {
        if (!isAwaiting(slot)) {
            return;
        }

        // After a change of replicas, a bootstrap may have read the target before the pull reached it.
        if (isRepaired && context.isCurrent(route, read.range)) {
            handleSuccess(slot);
        } else {
            handleRefusal(slot, ReplicaStatus.NOT_READY);
        }
    }

    /** A source may have failed, so the read starts over with the replicas that remain. */
    @Override
    void abandon() {
        read.retry(describeReadFailure());
    }

    @Override
    void complete() {
        finishRead(merge, context.shard.getMonotonicNanos());
    }
}
