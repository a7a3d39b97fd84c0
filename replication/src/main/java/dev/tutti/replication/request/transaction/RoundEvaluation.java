package dev.tutti.replication.request.transaction;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.StatementRecord;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.ConditionEvaluator;
import dev.tutti.replication.request.ConditionalUpdate;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.clock.ExpiryGuard;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Runs a round's statements one after another on its reads, each seeing the updates before it. All of them were in
 * progress together, so any order is linearizable. SERIAL reads come first.
 */
final class RoundEvaluation {
    /** An update also uses the timestamp before its own, for the tombstone of a collection that it replaces. */
    private static final int TIMESTAMP_STEP = 2;

    /** Is below the default request timeouts of the drivers, the shortest of which is 600 ms. */
    private static final long MAX_OVERTAKING_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

    private final TransactionContext transactions;
    private final PartitionQueue queue;
    private final RoundReads reads;
    private final RequestTime time;
    private final boolean isClockConfirmed;
    private final long nowSeconds;
    private final long refusalHorizon;
    private final long clusterMicros;
    private final List<QueuedStatement> deferredStatements = new ArrayList<>(0);
    private byte[] proposal = Bytes.EMPTY;
    private long lastTimestamp = Atoms.NO_DELETION;

    /** @param judgedSeconds the time that decides expiry, or {@link BallotRow#NO_TIME} if no value in reads can expire */
    RoundEvaluation(
            TransactionContext transactions,
            PartitionQueue queue,
            RoundReads reads,
            RequestTime time,
            long judgedSeconds,
            long refusalHorizon) {
        this.transactions = transactions;
        this.queue = queue;
        this.reads = reads;
        this.time = time;
        isClockConfirmed = judgedSeconds != BallotRow.NO_TIME;
        nowSeconds = isClockConfirmed ? judgedSeconds : reads.nowSeconds;
        this.refusalHorizon = refusalHorizon;
        clusterMicros = transactions.timeService().getClusterClock().getMicros();
    }

    byte[] getProposal() {
        return proposal;
    }

    /** Returns the statements whose outcome it has set, and hands the others back to the queue. */
    List<QueuedStatement> evaluateStatements(List<QueuedStatement> statements) {
        var evaluated = new ArrayList<QueuedStatement>(statements.size());
        for (QueuedStatement statement : statements) {
            if (tryEvaluate(statement)) {
                evaluated.add(statement);
            }
        }
        queue.requeue(deferredStatements);
        return evaluated;
    }

    private boolean tryEvaluate(QueuedStatement statement) {
        statement.response = null;
        statement.appliedRows = null;
        // For a coordinator that cannot confirm its statements, only this deadline stops a late one.
        statement.refusal = queue.checkStatement(
                statement, transactions.timeService().getClusterClock().getLocalMicros());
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

    /** The coordinator interprets the result at coordinatorSeconds, and must find the values that are live at nowSeconds. */
    private boolean tryEvaluateRead(QueuedStatement statement, long coordinatorSeconds, ReadResult result) {
        if (ExpiryGuard.hasExpiryBetween(result, nowSeconds, coordinatorSeconds)) {
            long delayMicros = Math.min(
                    TimeUnit.SECONDS.toMicros(coordinatorSeconds) - time.wallMicros(),
                    statement.deadlineMicros + 1 - clusterMicros);
            queue.postpone(statement, TimeUnit.MICROSECONDS.toNanos(Math.max(0, delayMicros)));
            return false;
        }
        var response = new ByteWriter(result.rows().length + Long.BYTES);
        (ExpiryGuard.hasExpiryBetween(result, coordinatorSeconds, nowSeconds) ? removeDeadAtoms(result) : result)
                .writeTo(response);
        statement.response = response.takeBytes();
        return true;
    }

    private ReadResult removeDeadAtoms(ReadResult result) {
        var writer = new RowListWriter();
        for (RowCursor row = new RowCursor().reset(result.rows()); row.next(); ) {
            writer.copyRow(row, atom -> atom.isLive(nowSeconds));
        }
        return new ReadResult(writer.output().takeBytes(), result.boundary(), result.isAtWorkLimit());
    }

    private ReadResult applyRows(ReadCommand command, ReadResult result, byte[] rows) {
        return transactions
                .resultBuilder()
                .get()
                .build(command, transactions.merger().get().mergeRowLists(result.rows(), rows));
    }

    private boolean tryEvaluateUpdate(QueuedStatement statement, ConditionalUpdate update, PrepareReply.Answer answer) {
        ReadCommand command = reads.getCommand(statement.readIndex).withNowSeconds(nowSeconds);
        ReadResult current = answer.result();
        if (proposal.length > 0) {
            current = applyRows(command, current, proposal);
            // The earlier updates may have deleted the rows that filled a limited read, or written the round's only
            // TTL.
            byte[] boundary = answer.result().boundary();
            if ((boundary != null && !hasFirstRowBelow(command, current, boundary))
                    || (!isClockConfirmed && ExpiryGuard.hasExpiryBetween(current, nowSeconds, Long.MAX_VALUE))) {
                deferredStatements.add(statement);
                return false;
            }
        }
        ClusterMetadata metadata = transactions.shard().metadata().get();
        long storedTimestamp = Math.max(
                answer.maxTimestamp(),
                reads.getAnswer(statement.overwrittenIndex).maxTimestamp());
        long maxTimestamp = time.wallMicros() + update.maxLeadMicros() + 2 * transactions.maxClockOffsetMicros();
        long timestamp = chooseTimestamp(update, Math.min(storedTimestamp, maxTimestamp), metadata);
        var evaluation = transactions.evaluator().evaluate(metadata, update.program(), command, current, timestamp);
        switch (evaluation) {
            case ConditionEvaluator.Rejected(String message) -> statement.refusal = new RequestFailure.Invalid(message);
            case ConditionEvaluator.ConditionFailed() ->
                statement.response = new ConditionalUpdate.Response(
                                false, nowSeconds, current.rows().length, current.rows())
                        .encode();
            case ConditionEvaluator.Applied(byte[] rows) -> {
                if (storedTimestamp > maxTimestamp) {
                    statement.refusal = new RequestFailure.Invalid(
                            "The row has a timestamp of " + storedTimestamp
                                    + ", which is more than cql.max_timestamp_lead ahead of the clock and would hide the update, so nothing was written");
                } else if (isOvertaken(statement, update, Math.max(storedTimestamp, lastTimestamp))) {
                    statement.refusal = describeOvertaking(statement, update);
                } else {
                    statement.response = new ConditionalUpdate.Response(
                                    true, nowSeconds, current.rows().length, Bytes.EMPTY)
                            .encode();
                    statement.appliedRows = rows;
                    proposal = transactions.merger().get().mergeRowLists(proposal, rows);
                    lastTimestamp = timestamp;
                }
            }
        }
        return true;
    }

    /** Returns whether command asks for one row, and result has a live one among the keys that were read. */
    private boolean hasFirstRowBelow(ReadCommand command, ReadResult result, byte[] boundary) {
        if (command.liveRowLimit() > 1) {
            return false;
        }
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(result.rows()); row.next() && row.compareKey(boundary) < 0; ) {
            for (atom.reset(row); row.isRegular() && atom.next(); ) {
                if (atom.isLive(nowSeconds)) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Returns whether the update is late, and rowTimestamp is of a write that its client may have sent after giving up on
     * it. See journal/design/late-conditional-writes.md.
     */
    private boolean isOvertaken(QueuedStatement statement, ConditionalUpdate update, long rowTimestamp) {
        // An older timestamp is that of an import, and does not tell when the statement was sent.
        long arrivalMicros = computeArrivalMicros(statement);
        long sentMicros = update.minTimestamp() < arrivalMicros - StatementRecord.RETENTION_MICROS
                ? arrivalMicros
                : update.minTimestamp();
        // This node's clocks may have stood still, so the coordinator's counts too.
        long nowMicros = Math.max(Math.max(time.wallMicros(), clusterMicros), getClusterArrivalMicros(statement));
        return nowMicros > sentMicros + transactions.maxClockOffsetMicros()
                && rowTimestamp > sentMicros + MAX_OVERTAKING_MICROS;
    }

    private RequestFailure describeOvertaking(QueuedStatement statement, ConditionalUpdate update) {
        long lagMicros = computeArrivalMicros(statement) - update.minTimestamp();
        String refusal = "The conditional write was not applied, because it could undo a later write to its rows: ";
        return lagMicros > transactions.maxClockOffsetMicros() && lagMicros <= StatementRecord.RETENTION_MICROS
                ? new RequestFailure.Invalid(refusal + "it arrived " + TimeUnit.MICROSECONDS.toMillis(lagMicros)
                        + " ms after its default timestamp. It was delayed or repeated, or the client's clock is behind."
                        + " Send it again with a new timestamp if it is still needed")
                : new RequestFailure.Overloaded(refusal + "it has waited for a busy or paused node");
    }

    /** Returns the wall time at which the statement reached its coordinator. */
    private long computeArrivalMicros(QueuedStatement statement) {
        return time.wallMicros() + getClusterArrivalMicros(statement) - clusterMicros;
    }

    private long getClusterArrivalMicros(QueuedStatement statement) {
        return statement.deadlineMicros
                - TimeUnit.NANOSECONDS.toMicros(transactions.context().timeoutNanos)
                - transactions.maxClockOffsetMicros();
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
