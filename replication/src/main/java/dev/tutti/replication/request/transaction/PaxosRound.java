package dev.tutti.replication.request.transaction;

import static dev.tutti.replication.request.RequestFailure.NotCoordinating.UNTRUSTED_CLOCK;
import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.request.ConditionalUpdate;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.clock.PauseGuard;
import dev.tutti.replication.request.forward.ForwardingServer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One ballot on one partition, for the statements that were queued before it began. See
 * docs/internals/transactions.md. Confined to the shard's event loop.
 *
 * <pre>
 * prepare ─► an unfinished update ─────────────────────────────► accept ─► commit ─► the next round
 *    ├─────► different markers ─► prepare without a ballot ─┐
 *    └─────► equal markers ─────────────────────────────────┴► different rows ─► QUORUM read
 *                                                                  │                 │
 *                                         answer ◄── no update and no doubt ── evaluate ─► accept ─► commit ─► answer
 * </pre>
 */
final class PaxosRound implements RequestCallback<VoteRequest> {
    private enum Stage {
        PREPARING,
        READING_AGAIN,
        ACCEPTING
    }

    private final TransactionContext transactions;
    private final PartitionQueue queue;
    private final long knownCommittedBallot;
    private List<QueuedStatement> statements;
    private @Nullable RoundReads reads;
    private @Nullable VoteRequest prepare;
    private Stage stage = Stage.PREPARING;
    private long refusalHorizon = Long.MIN_VALUE;
    private byte[] proposal = Bytes.EMPTY;
    /** Whether the reads count only once a proposal is accepted, because another ballot may have overlapped them. */
    private boolean needsProposal;
    /** Whether the proposal is that of an earlier round, so that the statements still wait. */
    private boolean isRecovery;

    /** The time of an earlier round until isClockConfirmed, and then this round's. The accept stores it. */
    private long judgedSeconds = BallotRow.NO_TIME;

    private boolean isClockConfirmed;

    private int pendingReadCount;
    private @Nullable RequestFailure readFailure;

    PaxosRound(
            TransactionContext transactions,
            PartitionQueue queue,
            List<QueuedStatement> statements,
            long knownCommittedBallot) {
        this.transactions = transactions;
        this.queue = queue;
        this.statements = statements;
        this.knownCommittedBallot = knownCommittedBallot;
    }

    /** @param minBallot {@link BallotRow#NO_BALLOT} to try without a promise, which suffices for reads unless a ballot is open */
    void start(long minBallot) {
        transactions.counters().roundCount++;
        RequestTime time = transactions.timeService().readRequestTime();
        if (time == null || !transactions.timeService().getClusterClock().isSet()) {
            refuseStatements(UNTRUSTED_CLOCK);
            return;
        }
        ClusterMetadata metadata = transactions.shard().metadata().get();
        TableMetadata table = metadata.getTable(queue.key.tableId());
        if (table == null) {
            refuseStatements(ForwardingServer.OUTDATED_PLAN);
            return;
        }
        reads = new RoundReads(
                statements,
                table,
                Tokens.getRange(queue.key.token(), metadata.getRangeCount()),
                transactions.getSettledSeconds(time));
        prepare = VoteRequest.createPrepare(transactions, queue.key, minBallot, knownCommittedBallot, reads, this);
        prepare.start();
    }

    @Override
    public void onSuccess(VoteRequest request) {
        switch (stage) {
            case PREPARING -> handlePromises(request);
            case READING_AGAIN -> handleRows(request.getReplies());
            case ACCEPTING -> commit();
        }
    }

    @Override
    public void onFailure(RequestFailure failure) {
        long preemptingBallot = requireNonNull(prepare).getPreemptingBallot();
        if (stage == Stage.ACCEPTING) {
            abandonProposal(failure, failure.isOutcomeUnknown());
        } else if (preemptingBallot != BallotRow.NO_BALLOT) {
            queue.recordPreemption(preemptingBallot);
            requeueStatements();
            queue.backOff();
        } else {
            refuseStatements(failure);
        }
    }

    private void handlePromises(VoteRequest request) {
        List<PrepareReply> replies = request.getReplies();
        BallotRow latest = replies.getFirst().ballots();
        long committedBallot = latest.committedBallot();
        long promisedBallot = BallotRow.NO_BALLOT;
        boolean haveEqualMarkers = true;
        for (PrepareReply reply : replies) {
            BallotRow ballots = reply.ballots();
            haveEqualMarkers &= ballots.committedBallot() == committedBallot;
            committedBallot = Math.max(committedBallot, ballots.committedBallot());
            promisedBallot = Math.max(promisedBallot, ballots.promisedBallot());
            latest = ballots.acceptedBallot() > latest.acceptedBallot() ? ballots : latest;
            refusalHorizon = Math.max(refusalHorizon, reply.refusalHorizon());
            judgedSeconds = Math.max(judgedSeconds, ballots.judgedSeconds());
        }
        boolean hasOpenProposal = latest.acceptedBallot() > committedBallot;
        // The proposer of an open promise may have been given up for dead, and must not succeed after this round.
        needsProposal = promisedBallot > committedBallot;
        // Otherwise a reply may have been read before an update that only the other's ballots reveal as committed.
        boolean areRowsCurrent = haveEqualMarkers && !hasOpenProposal;
        Mutation openUpdate =
                hasOpenProposal && latest.proposal().length > 0 ? new Mutation(queue.key, latest.proposal()) : null;
        if (openUpdate == null || openUpdate.computeTimes().minTimestamp() > refusalHorizon) {
            transactions.backdatedProposals().removeRefusal(queue.key);
        } else if (transactions.backdatedProposals().isVoid(openUpdate, request.getHlcTime(), request.getWatermark())) {
            openUpdate = null;
        } else {
            requeueStatements();
            queue.backOff();
            return;
        }
        if (request.getBallot() == BallotRow.NO_BALLOT
                && (needsProposal || !areRowsCurrent || statements.stream().anyMatch(QueuedStatement::needsPromise))) {
            startOverWithPromise();
        } else if (openUpdate != null) {
            recoverProposal(openUpdate.rows());
        } else if (areRowsCurrent) {
            handleRows(replies);
        } else {
            readAgain();
        }
    }

    private void startOverWithPromise() {
        requeueStatements();
        queue.finishRound(true);
    }

    /** Repair copies acceptances, so even one that all replies show may not be decided. It is proposed again. */
    private void recoverProposal(byte[] rows) {
        isRecovery = true;
        propose(rows);
    }

    /** Unlike an ordinary read, a prepare without a ballot reports the timestamps of all tombstones. */
    private void readAgain() {
        stage = Stage.READING_AGAIN;
        needsProposal = true;
        VoteRequest.createPrepare(
                        transactions, queue.key, BallotRow.NO_BALLOT, BallotRow.NO_BALLOT, requireNonNull(reads), this)
                .start();
    }

    private void handleRows(List<PrepareReply> replies) {
        List<Integer> differingIndexes = requireNonNull(reads).addReplies(replies);
        if (differingIndexes.isEmpty()) {
            checkClock();
        } else if (requireNonNull(prepare).getBallot() == BallotRow.NO_BALLOT) {
            startOverWithPromise();
        } else {
            needsProposal = true;
            pendingReadCount = differingIndexes.size();
            differingIndexes.forEach(this::readAtQuorum);
        }
    }

    private void readAtQuorum(int index) {
        RoundReads roundReads = requireNonNull(reads);
        transactions
                .reads()
                .read(roundReads.getCommand(index), null, null, ConsistencyLevel.QUORUM, new RequestCallback<>() {
                    @Override
                    public void onSuccess(ReadResult result) {
                        roundReads.setResult(index, result, 0);
                        finishRead();
                    }

                    @Override
                    public void onFailure(RequestFailure failure) {
                        if (failure instanceof RequestFailure.ExceedsReservation(int resultBytes)) {
                            roundReads.setResult(index, ReadResult.EMPTY, resultBytes);
                        } else {
                            readFailure = failure;
                        }
                        finishRead();
                    }
                });
    }

    private void finishRead() {
        if (--pendingReadCount > 0) {
            return;
        }
        if (readFailure == null) {
            checkClock();
        } else {
            refuseStatements(readFailure);
        }
    }

    private void checkClock() {
        if (isClockConfirmed || !requireNonNull(reads).hasExpiryUntil(Long.MAX_VALUE)) {
            evaluate();
            return;
        }
        PauseGuard pauseGuard = transactions.context().pauseGuard;
        pauseGuard.checkClockUnlessIsolated(pauseGuard.readWallOriginMicros(), verdict -> {
            if (verdict == PauseGuard.Verdict.CONFIRMED) {
                chooseTime();
            } else {
                refuseStatements(UNTRUSTED_CLOCK);
            }
        });
    }

    /**
     * Correct clocks disagree on a value that expires about now. So the round takes no earlier time than its
     * predecessors, reads at that time, and has it accepted before it answers. No later round then finds the value live.
     */
    private void chooseTime() {
        RequestTime time = transactions.timeService().readRequestTime();
        if (time == null || time.isUncertain()) {
            refuseStatements(UNTRUSTED_CLOCK);
            return;
        }
        isClockConfirmed = true;
        long latestSeconds = transactions.getLatestSeconds(time);
        // A time beyond latestSeconds is from before a correction of the clocks.
        judgedSeconds = judgedSeconds > latestSeconds ? time.getSeconds() : Math.max(judgedSeconds, time.getSeconds());
        if (!requireNonNull(reads).hasExpiryUntil(latestSeconds)) {
            evaluate();
        } else if (requireNonNull(prepare).getBallot() == BallotRow.NO_BALLOT) {
            startOverWithPromise();
        } else {
            reads = reads.copyAt(statements, judgedSeconds);
            readAgain();
        }
    }

    private void evaluate() {
        RequestTime time = transactions.timeService().readRequestTime();
        if (time == null) {
            refuseStatements(UNTRUSTED_CLOCK);
            return;
        }
        var evaluation = new RoundEvaluation(
                transactions,
                queue,
                requireNonNull(reads),
                time,
                isClockConfirmed ? judgedSeconds : BallotRow.NO_TIME,
                refusalHorizon);
        var evaluated = new ArrayList<QueuedStatement>(statements.size());
        for (QueuedStatement statement : statements) {
            if (evaluation.tryEvaluate(statement)) {
                evaluated.add(statement);
            }
        }
        statements = evaluated;
        if (needsProposal || evaluation.getProposal().length > 0) {
            propose(evaluation.getProposal());
        } else {
            finish();
        }
    }

    private void propose(byte[] rows) {
        stage = Stage.ACCEPTING;
        proposal = rows;
        VoteRequest.createAccept(
                        transactions, queue.key, requireNonNull(prepare).getBallot(), rows, judgedSeconds, this)
                .start();
    }

    /** The marker follows only a QUORUM of the commit, since ballots and rows are repaired separately. */
    private void commit() {
        if (proposal.length == 0) {
            finish();
            return;
        }
        transactions.commit(queue.key, proposal, ConsistencyLevel.QUORUM, new RequestCallback<>() {
            @Override
            public void onSuccess(WriteAcknowledgement acknowledgement) {
                finish();
            }

            @Override
            public void onFailure(RequestFailure failure) {
                abandonProposal(failure, true);
            }
        });
    }

    private void finish() {
        long ballot = requireNonNull(prepare).getBallot();
        if (ballot != BallotRow.NO_BALLOT) {
            queue.recordCommit(ballot);
        }
        if (isRecovery) {
            transactions.counters().recoveredProposalCount++;
            requeueStatements();
        } else {
            for (QueuedStatement statement : statements) {
                answer(statement);
            }
        }
        queue.finishRound(false);
    }

    private void answer(QueuedStatement statement) {
        if (statement.refusal != null) {
            queue.fail(statement, statement.refusal);
            return;
        }
        byte[] response = requireNonNull(statement.response);
        ConditionalUpdate update = statement.update;
        if (update != null && statement.appliedRows == null) {
            transactions.counters().failedConditionCount++;
        } else if (update != null && statement.appliedRows != null) {
            transactions.counters().appliedCount++;
            if (statement.appliedRows.length > 0 && update.commitConsistency() != ConsistencyLevel.QUORUM) {
                commitFurther(statement, statement.appliedRows, update.commitConsistency(), response);
                return;
            }
        }
        queue.succeed(statement, response);
    }

    /** The other statements of the round do not wait for the replicas that only this one needs. */
    private void commitFurther(QueuedStatement statement, byte[] rows, ConsistencyLevel consistency, byte[] response) {
        transactions.commit(queue.key, rows, consistency, new RequestCallback<>() {
            @Override
            public void onSuccess(WriteAcknowledgement acknowledgement) {
                queue.succeed(statement, response);
            }

            @Override
            public void onFailure(RequestFailure failure) {
                queue.fail(statement, toUnknownOutcome(failure));
            }
        });
    }

    /** An update that an acceptor may have is never proposed anew. The statements without an effect start over. */
    private void abandonProposal(RequestFailure failure, boolean mayBeAccepted) {
        for (QueuedStatement statement : statements.reversed()) {
            if (mayBeAccepted && !isRecovery && statement.appliedRows != null) {
                queue.fail(statement, toUnknownOutcome(failure));
            } else {
                queue.requeue(statement);
            }
        }
        queue.backOff();
    }

    /** Applications expect a timeout, on which they read at SERIAL to learn the outcome. */
    private static RequestFailure toUnknownOutcome(RequestFailure failure) {
        return switch (failure) {
            case RequestFailure.TimedOut timeout -> timeout;
            case RequestFailure.Failed failed ->
                new RequestFailure.TimedOut(failed.requiredCount(), failed.receivedCount(), failed.message());
            default -> new RequestFailure.TimedOut(1, 0, failure.message());
        };
    }

    private void requeueStatements() {
        statements.reversed().forEach(queue::requeue);
    }

    /** Ends a round that has proposed nothing. */
    private void refuseStatements(RequestFailure failure) {
        statements.forEach(statement -> queue.fail(statement, failure));
        queue.finishRound(false);
    }
}
