package dev.tutti.replication.request.transaction;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.forward.ForwardingServer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The statements that wait for one partition at its proposer. One {@link PaxosRound} runs at a time, and serves all that
 * were waiting before it began. Confined to the shard's event loop.
 */
final class PartitionQueue implements RequestCallback<VoteRequest> {
    private static final int MAX_ROUND_STATEMENT_COUNT = 256;
    private static final long MAX_ROUND_BYTES = 4 << 20;
    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int MAX_BACKOFF_DOUBLING_COUNT = 7;

    /** A round that finishes a proposal holds it in two replies, in its accept and in its commit. */
    private static final long PROPOSAL_COPY_COUNT = 4;

    /** An older marker is not passed on, since the ballot table would soon refuse it as backdated. */
    private static final long MAX_MARKER_AGE_MICROS = TimeUnit.SECONDS.toMicros(1);

    static final RequestFailure EXPIRED = new RequestFailure.Overloaded(
            "the statement was not executed: requests.timeout expired while it waited for its partition or for a busy or paused node");

    final PartitionKey key;
    private final TransactionCoordinator coordinator;
    private final TransactionContext transactions;
    private final Deque<QueuedStatement> waiting = new ArrayDeque<>(1);
    private boolean isRunning;
    private int failedRoundCount;
    private int pendingMarkCount;
    private long minBallot = BallotRow.NO_BALLOT + 1;
    private long committedBallot;
    /** Whether committedBallot has been sent to no acceptor yet. */
    private boolean hasUnsentMarker;

    private @Nullable Reservation proposalMemory;

    PartitionQueue(TransactionCoordinator coordinator, TransactionContext transactions, PartitionKey key) {
        this.coordinator = coordinator;
        this.transactions = transactions;
        this.key = key;
    }

    void add(QueuedStatement statement) {
        waiting.add(statement);
        if (!isRunning) {
            isRunning = true;
            startRound(false);
        }
    }

    boolean hasWaitingStatements() {
        return !waiting.isEmpty();
    }

    /** Takes back statements of the running round that have had no effect. They keep their order, ahead of all others. */
    void requeue(List<QueuedStatement> statements) {
        statements.reversed().forEach(waiting::addFirst);
    }

    /**
     * Reserves memory until the running round ends, for an unfinished proposal of byteCount that it has found.
     *
     * @return false if the node has none
     */
    boolean tryReserveProposal(int byteCount) {
        if (proposalMemory == null) {
            proposalMemory = transactions.shard().loop().getMemory().createReservation(MemoryPool.FORWARDED);
        }
        return proposalMemory.tryResize(Math.max(proposalMemory.getByteCount(), PROPOSAL_COPY_COUNT * byteCount));
    }

    private void releaseProposal() {
        if (proposalMemory != null) {
            proposalMemory.release();
        }
    }

    /** Adds a statement of the running round's own, which the next round serves. */
    void addSettlement(QueuedStatement settlement) {
        coordinator.recordAdmission();
        waiting.addFirst(settlement);
    }

    /** Takes back a statement that has had no effect, after delayNanos. */
    void postpone(QueuedStatement statement, long delayNanos) {
        transactions.shard().loop().schedule(delayNanos, () -> coordinator.enqueue(statement));
    }

    /** Returns the refusal of a statement that may not be proposed any more, or null. */
    @Nullable
    RequestFailure checkStatement(QueuedStatement statement, long clusterMicros) {
        return clusterMicros > statement.deadlineMicros
                ? EXPIRED
                : ForwardingServer.checkPlan(transactions.shard(), statement.statement);
    }

    void recordPreemption(long preemptingBallot) {
        minBallot = Math.max(minBallot, preemptingBallot + 1);
        transactions.counters().preemptedRoundCount++;
    }

    /** Records that a QUORUM has every update that was decided up to ballot. */
    void recordCommit(long ballot) {
        committedBallot = ballot;
        minBallot = Math.max(minBallot, ballot + 1);
        hasUnsentMarker = true;
    }

    /** Ends a round that has made progress. The next starts in a task of its own, since rounds can end inline. */
    void finishRound(boolean nextNeedsPromise) {
        releaseProposal();
        failedRoundCount = 0;
        if (waiting.isEmpty()) {
            startRound(false);
        } else {
            transactions.shard().loop().execute(() -> startRound(nextNeedsPromise));
        }
    }

    /** Ends a round that has failed. The delay is random, so that two proposers stop preempting each other. */
    void backOff() {
        releaseProposal();
        long maxDelayNanos = MIN_BACKOFF_NANOS << Math.min(failedRoundCount++, MAX_BACKOFF_DOUBLING_COUNT);
        EventLoop loop = transactions.shard().loop();
        loop.schedule(loop.getRandom().nextLong(maxDelayNanos), () -> startRound(false));
    }

    private void startRound(boolean isPromiseRequired) {
        long clusterMicros = transactions.timeService().getClusterClock().getMicros();
        List<QueuedStatement> statements = takeStatements(clusterMicros);
        boolean needsPromise = isPromiseRequired;
        for (int index = 0; index < statements.size(); index++) {
            needsPromise |= statements.get(index).needsPromise();
        }
        // A partition that waits for the watermark is polled without promises, which would be writes to repair.
        boolean sendsPromise = isPromiseRequired
                || (needsPromise && !transactions.backdatedProposals().hasRefusal(key));
        long recentBallot =
                committedBallot > clusterMicros - MAX_MARKER_AGE_MICROS ? committedBallot : BallotRow.NO_BALLOT;
        // A promise stores the marker with it, which saves a busy partition one write per round.
        boolean sendsMark =
                hasUnsentMarker && (statements.isEmpty() || !sendsPromise || recentBallot == BallotRow.NO_BALLOT);
        hasUnsentMarker = false;
        isRunning = !statements.isEmpty();
        if (sendsMark) {
            pendingMarkCount++;
            VoteRequest.createMark(transactions, key, committedBallot, this).start();
        }
        if (!statements.isEmpty()) {
            new PaxosRound(transactions, this, statements, recentBallot)
                    .start(sendsPromise ? minBallot : BallotRow.NO_BALLOT);
        } else if (!sendsMark) {
            removeIfIdle();
        }
    }

    private List<QueuedStatement> takeStatements(long clusterMicros) {
        List<QueuedStatement> statements =
                waiting.isEmpty() ? List.of() : new ArrayList<>(Math.min(waiting.size(), MAX_ROUND_STATEMENT_COUNT));
        long byteCount = 0;
        while (!waiting.isEmpty()
                && statements.size() < MAX_ROUND_STATEMENT_COUNT
                && (statements.isEmpty() || byteCount + waiting.element().getSizeBytes() <= MAX_ROUND_BYTES)) {
            QueuedStatement statement = waiting.remove();
            RequestFailure refusal = checkStatement(statement, clusterMicros);
            if (refusal == null) {
                statements.add(statement);
                byteCount += statement.getSizeBytes();
            } else {
                fail(statement, refusal);
            }
        }
        return statements;
    }

    void succeed(QueuedStatement statement, byte[] response) {
        coordinator.recordAnswer();
        statement.callback.onSuccess(response);
    }

    void fail(QueuedStatement statement, RequestFailure failure) {
        coordinator.recordAnswer();
        statement.callback.onFailure(failure);
    }

    /** The queue outlives its last round until the marker is stored, so that a new statement can pass it on. */
    @Override
    public void onSuccess(VoteRequest mark) {
        pendingMarkCount--;
        removeIfIdle();
    }

    /** The acceptors then settle the partition themselves. */
    @Override
    public void onFailure(RequestFailure failure) {
        pendingMarkCount--;
        removeIfIdle();
    }

    private void removeIfIdle() {
        if (!isRunning && pendingMarkCount == 0) {
            coordinator.removeQueue(this);
        }
    }
}
