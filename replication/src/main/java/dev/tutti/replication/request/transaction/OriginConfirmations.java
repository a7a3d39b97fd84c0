package dev.tutti.replication.request.transaction;

import dev.tutti.core.runtime.Cancellable;
import dev.tutti.replication.request.forward.ForwardingServer;
import dev.tutti.replication.request.forward.StatementOrigin;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the coordinators of a round's updates whether they still wait, and refuses the other updates. The round has its
 * promises by then, so a SERIAL read that follows a coordinator's timeout finds the ballot open and ends it. Confined to
 * the shard's event loop.
 */
final class OriginConfirmations {
    /** A silent coordinator delays the statements of others by this part of the request timeout. */
    private static final int INTERVAL_COUNT = 8;

    private final TransactionContext transactions;
    private final PartitionQueue queue;
    private final List<QueuedStatement> statements;
    private final Consumer<List<QueuedStatement>> continuation;
    private final BitSet answeredIndexes = new BitSet();
    private final BitSet abandonedIndexes = new BitSet();
    private int elapsedIntervalCount;
    private boolean isFinished;
    private @Nullable Cancellable timer;

    /** @param continuation receives the statements that may be evaluated, in their order */
    OriginConfirmations(
            TransactionContext transactions,
            PartitionQueue queue,
            List<QueuedStatement> statements,
            Consumer<List<QueuedStatement>> continuation) {
        this.transactions = transactions;
        this.queue = queue;
        this.statements = statements;
        this.continuation = continuation;
    }

    void start() {
        for (int index = 0; index < statements.size(); index++) {
            int statementIndex = index;
            StatementOrigin origin = statements.get(index).origin;
            if (origin == null || statements.get(index).update == null) {
                recordAnswer(index, true);
            } else {
                origin.confirmWaiting(isWaiting -> recordAnswer(statementIndex, isWaiting));
            }
        }
        if (!isFinished) {
            scheduleInterval();
        }
    }

    private void recordAnswer(int index, boolean isWaiting) {
        answeredIndexes.set(index);
        abandonedIndexes.set(index, !isWaiting);
        if (answeredIndexes.cardinality() == statements.size()) {
            finish();
        }
    }

    private void scheduleInterval() {
        var loop = transactions.shard().loop();
        timer = loop.schedule(
                transactions.context().timeoutNanos / INTERVAL_COUNT, () -> loop.runAfterBatch(this::endInterval));
    }

    /** A slow coordinator gets the whole timeout while it delays no other statement. */
    private void endInterval() {
        if (++elapsedIntervalCount == INTERVAL_COUNT || !answeredIndexes.isEmpty() || queue.hasWaitingStatements()) {
            finish();
        } else if (!isFinished) {
            scheduleInterval();
        }
    }

    private void finish() {
        if (isFinished) {
            return;
        }
        isFinished = true;
        if (timer != null) {
            timer.cancel();
        }
        var confirmed = new ArrayList<QueuedStatement>(statements.size());
        for (int index = 0; index < statements.size(); index++) {
            if (!answeredIndexes.get(index)) {
                queue.fail(statements.get(index), ForwardingServer.UNCONFIRMED);
            } else if (abandonedIndexes.get(index)) {
                queue.fail(statements.get(index), PartitionQueue.EXPIRED);
            } else {
                confirmed.add(statements.get(index));
            }
        }
        continuation.accept(confirmed);
    }
}
