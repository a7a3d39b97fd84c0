package dev.tutti.replication.request.transaction;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.ConditionEvaluator;
import dev.tutti.replication.request.ConditionalUpdate;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.clock.ExpiryGuard;
import java.util.concurrent.TimeUnit;

/**
 * Runs a round's statements one after another on its reads, each seeing the updates before it. All of them were in
 * progress together, so any order is linearizable. SERIAL reads come first.
 */
final class RoundEvaluation {
    /** An update also uses the timestamp before its own, for the tombstone of a collection that it replaces. */
    private static final int TIMESTAMP_STEP = 2;

    private static final RequestFailure OUTDATED_TIME = new RequestFailure.Unavailable(
            1,
            0,
            "a value has expired since the SERIAL read began, or the coordinator's clock is behind; repeat the read");

    private final TransactionContext transactions;
    private final PartitionQueue queue;
    private final RoundReads reads;
    private final RequestTime time;
    private final boolean isClockConfirmed;
    private final long refusalHorizon;
    private final long clusterMicros;
    private byte[] proposal = Bytes.EMPTY;
    private long lastTimestamp = Atoms.NO_DELETION;

    /** @param time read after the promises, so that no earlier round has judged an expiry by a later time */
    RoundEvaluation(
            TransactionContext transactions,
            PartitionQueue queue,
            RoundReads reads,
            RequestTime time,
            boolean isClockConfirmed,
            long refusalHorizon) {
        this.transactions = transactions;
        this.queue = queue;
        this.reads = reads;
        this.time = time;
        this.isClockConfirmed = isClockConfirmed;
        this.refusalHorizon = refusalHorizon;
        clusterMicros = transactions.timeService().getClusterClock().getMicros();
    }

    byte[] getProposal() {
        return proposal;
    }

    /** Sets the statement's outcome and returns true, or else hands the statement back to the queue. */
    boolean tryEvaluate(QueuedStatement statement) {
        statement.response = null;
        statement.appliedRows = null;
        // The promises precede the deadline, so a read that starts after it finds the ballot open.
        statement.refusal = queue.checkStatement(statement, clusterMicros);
        if (statement.refusal != null || statement.read == null) {
            statement.response = Bytes.EMPTY;
            return true;
        }
        PrepareReply.Answer answer = reads.getAnswer(statement.readIndex);
        int oversizeBytes = Math.max(
                answer.oversizeBytes(),
                statement.update == null
                        ? 0
                        : reads.getAnswer(statement.overwrittenIndex).oversizeBytes());
        if (oversizeBytes > 0) {
            statement.refusal = oversizeBytes > ReadResultBuilder.MAX_ANSWER_BYTES
                    ? new RequestFailure.Invalid("A replica " + ReplicaStatus.TOO_LARGE.getDescription())
                    : new RequestFailure.ExceedsReservation(oversizeBytes);
            return true;
        }
        return statement.update == null
                ? tryEvaluateRead(statement, statement.read.nowSeconds(), answer.result())
                : tryEvaluateUpdate(statement, statement.update, answer);
    }

    private boolean tryEvaluateRead(QueuedStatement statement, long nowSeconds, ReadResult result) {
        if (!tryPassClockCheck(statement, result) || !tryPassRecentExpiries(statement, result, nowSeconds)) {
            return false;
        }
        if (ExpiryGuard.hasExpiryBetween(result, nowSeconds, transactions.getSettledSeconds(time))) {
            statement.refusal = OUTDATED_TIME;
        } else {
            var response = new ByteWriter(result.rows().length + Long.BYTES);
            result.writeTo(response);
            statement.response = response.takeBytes();
        }
        return true;
    }

    /** The round has checked the clock unless only one of its own updates has a TTL. */
    private boolean tryPassClockCheck(QueuedStatement statement, ReadResult result) {
        long readSeconds = reads.getCommand(statement.readIndex).nowSeconds();
        if (isClockConfirmed || !ExpiryGuard.hasExpiryBetween(result, readSeconds, Long.MAX_VALUE)) {
            return true;
        }
        queue.requeue(statement);
        return false;
    }

    /**
     * A cell counts as live until its expiry by this node's clock, and as expired once it is so by every correct clock.
     * A statement that reads it in between waits, or a later one could find it live again on another node.
     */
    private boolean tryPassRecentExpiries(QueuedStatement statement, ReadResult result, long nowSeconds) {
        if (!hasRecentExpiry(result, nowSeconds)) {
            return true;
        }
        long delayMicros =
                TimeUnit.SECONDS.toMicros(nowSeconds) + 2 * transactions.maxClockOffsetMicros() - time.wallMicros();
        queue.postpone(
                statement,
                TimeUnit.MICROSECONDS.toNanos(Math.min(delayMicros, statement.deadlineMicros + 1 - clusterMicros)));
        return false;
    }

    private boolean hasRecentExpiry(ReadResult result, long nowSeconds) {
        return ExpiryGuard.hasExpiryBetween(result, transactions.getSettledSeconds(time), nowSeconds);
    }

    private ReadResult applyRows(ReadCommand command, ReadResult result, byte[] rows) {
        return transactions
                .resultBuilder()
                .get()
                .build(command, transactions.merger().get().mergeRowLists(result.rows(), rows));
    }

    private boolean tryEvaluateUpdate(QueuedStatement statement, ConditionalUpdate update, PrepareReply.Answer answer) {
        ReadCommand command = reads.getCommand(statement.readIndex).withNowSeconds(time.getSeconds());
        ReadResult current = answer.result();
        if (proposal.length > 0) {
            // The earlier updates may have deleted the rows that filled a limited read.
            if (current.boundary() != null) {
                queue.requeue(statement);
                return false;
            }
            current = applyRows(command, current, proposal);
        }
        if (!tryPassClockCheck(statement, current)) {
            return false;
        }
        ClusterMetadata metadata = transactions.shard().metadata().get();
        long storedTimestamp = Math.max(
                answer.maxTimestamp(),
                reads.getAnswer(statement.overwrittenIndex).maxTimestamp());
        long maxTimestamp = time.wallMicros() + update.maxLeadMicros() + 2 * transactions.maxClockOffsetMicros();
        long timestamp = chooseTimestamp(update, Math.min(storedTimestamp, maxTimestamp), metadata);
        var evaluation = transactions.evaluator().evaluate(metadata, update.program(), command, current, timestamp);
        // No later statement finds a cell that the update replaces, so an expired lease is taken over at once.
        ReadResult remaining = evaluation instanceof ConditionEvaluator.Applied(byte[] rows)
                        && command.liveRowLimit() > 1
                        && hasRecentExpiry(current, time.getSeconds())
                ? applyRows(command, current, rows)
                : current;
        if (!tryPassRecentExpiries(statement, remaining, time.getSeconds())) {
            return false;
        }
        switch (evaluation) {
            case ConditionEvaluator.Rejected(String message) -> statement.refusal = new RequestFailure.Invalid(message);
            case ConditionEvaluator.ConditionFailed() ->
                statement.response = new ConditionalUpdate.Response(
                                false, time.getSeconds(), current.rows().length, current.rows())
                        .encode();
            case ConditionEvaluator.Applied(byte[] rows) -> {
                if (storedTimestamp > maxTimestamp) {
                    statement.refusal = new RequestFailure.Invalid(
                            "The row has a timestamp of " + storedTimestamp
                                    + ", which is more than cql.max_timestamp_lead ahead of the clock and would hide the update, so nothing was written");
                } else {
                    statement.response = new ConditionalUpdate.Response(
                                    true, time.getSeconds(), current.rows().length, Bytes.EMPTY)
                            .encode();
                    statement.appliedRows = rows;
                    proposal = transactions.merger().get().mergeRowLists(proposal, rows);
                    lastTimestamp = timestamp;
                }
            }
        }
        return true;
    }

    /** The timestamp also leaves half of the grace period for the commit, which is refused like any backdated write. */
    private long chooseTimestamp(ConditionalUpdate update, long storedTimestamp, ClusterMetadata metadata) {
        long graceMicros = requireNonNull(metadata.getTable(queue.key.tableId()))
                .gracePolicy()
                .graceMicros();
        long floor = Math.max(
                Math.max(storedTimestamp, lastTimestamp), Math.max(refusalHorizon, clusterMicros - graceMicros / 2));
        return Math.max(update.minTimestamp(), floor + TIMESTAMP_STEP);
    }
}
