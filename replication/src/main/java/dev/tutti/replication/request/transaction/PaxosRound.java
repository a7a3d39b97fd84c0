package dev.tutti.replication.request.transaction;

import static dev.tutti.replication.request.RequestFailure.NotCoordinating.UNTRUSTED_CLOCK;
import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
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
import java.util.Collections;
import java.util.Comparator;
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
    private final boolean servesDeletion;
    private List<QueuedStatement> statements;
    private @Nullable RoundReads reads;
    private @Nullable VoteRequest prepare;
    private Stage stage = Stage.PREPARING;
    private long refusalHorizon = Long.MIN_VALUE;
    private Proposal proposal = Proposal.EMPTY;
    /** Whether the reads count only once a proposal is accepted, because another ballot may have overlapped them. */
    private boolean needsProposal;
    /** Whether the proposal is that of an earlier round, so that the statements still wait. */
    private boolean isRecovery;
    /** Whether that proposal is older than the grace period. */
    private boolean isCommitLate;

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
        servesDeletion = hasOnlyDeletions(statements);
    }

    /** Returns whether statements have an update, and all updates only delete. */
    private static boolean hasOnlyDeletions(List<QueuedStatement> statements) {
        boolean hasDeletion = false;
        for (QueuedStatement statement : statements) {
            if (statement.update != null && !statement.update.isDeletion()) {
                return false;
            }
            hasDeletion |= statement.update != null;
        }
        return hasDeletion;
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
                transactions.getSettledSeconds(time),
                transactions.isEnabled(ClusterFeature.OMITTED_ELEMENT_TOMBSTONES));
        prepare = VoteRequest.createPrepare(
                transactions, queue.key, minBallot, knownCommittedBallot, reads, queue::tryReserveProposal, this);
        prepare.startVote(servesDeletion);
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
        Proposal openProposal = hasOpenProposal ? Proposal.decode(latest.proposal()) : Proposal.EMPTY;
        Mutation openUpdate = openProposal.rows().length > 0 ? new Mutation(queue.key, openProposal.rows()) : null;
        if (openUpdate == null || openUpdate.computeTimes().minTimestamp() > refusalHorizon) {
            transactions.backdatedProposals().removeRefusal(queue.key);
        } else {
            var verdict = transactions
                    .backdatedProposals()
                    .judgeProposal(openUpdate, computeMaxHlcTime(request), request.getWatermark());
            isCommitLate = verdict == BackdatedProposals.Verdict.MAY_COMMIT
                    && mayAdmitLateCommit(openUpdate, request.getWatermark());
            if (verdict == BackdatedProposals.Verdict.VOID) {
                openUpdate = null;
            } else if (!isCommitLate) {
                requeueStatements();
                queue.backOff();
                return;
            }
        }
        if (request.getBallot() == BallotRow.NO_BALLOT
                && (needsProposal || !areRowsCurrent || statements.stream().anyMatch(QueuedStatement::needsPromise))) {
            startOverWithPromise();
        } else if (openUpdate != null) {
            recoverProposal(openProposal);
        } else if (areRowsCurrent) {
            handleRows(replies);
        } else {
            readAgain();
        }
    }

    private long computeMaxHlcTime(VoteRequest request) {
        long clusterMicros = transactions.timeService().getClusterClock().getMicros();
        return Math.max(request.getHlcTime(), clusterMicros) + 2 * transactions.maxClockOffsetMicros();
    }

    /** Each replica judges that again, by a time that is at least watermark. */
    private boolean mayAdmitLateCommit(Mutation update, long watermark) {
        TableMetadata table = transactions.shard().metadata().get().getTable(queue.key.tableId());
        return table != null
                && transactions.isEnabled(ClusterFeature.LATE_COMMITS)
                && !table.gracePolicy().isBackdated(update.computeTimes().minTimestamp(), watermark);
    }

    private void startOverWithPromise() {
        requeueStatements();
        queue.finishRound(true);
    }

    /** Repair copies acceptances, so even one that all replies show may not be decided. It is proposed again. */
    private void recoverProposal(Proposal openProposal) {
        isRecovery = true;
        propose(openProposal);
    }

    /** Unlike an ordinary read, a prepare without a ballot reports the timestamps of all tombstones. */
    private void readAgain() {
        stage = Stage.READING_AGAIN;
        needsProposal = true;
        VoteRequest.createPrepare(
                        transactions,
                        queue.key,
                        BallotRow.NO_BALLOT,
                        BallotRow.NO_BALLOT,
                        requireNonNull(reads),
                        queue::tryReserveProposal,
                        this)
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
            confirmOrigins();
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
            confirmOrigins();
        } else if (requireNonNull(prepare).getBallot() == BallotRow.NO_BALLOT) {
            startOverWithPromise();
        } else {
            reads = reads.copyAt(statements, judgedSeconds);
            readAgain();
        }
    }

    private void confirmOrigins() {
        new OriginConfirmations(transactions, queue, statements, this::evaluate).start();
    }

    private void evaluate(List<QueuedStatement> confirmedStatements) {
        statements = confirmedStatements;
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
        statements = evaluation.evaluateStatements(statements);
        byte[] rows = evaluation.getProposal();
        if (rows.length > 0) {
            boolean hasId = transactions.isEnabled(ClusterFeature.PROPOSAL_IDS);
            propose(new Proposal(hasId ? requireNonNull(prepare).getBallot() : Proposal.NO_ID, rows));
        } else if (needsProposal) {
            propose(Proposal.EMPTY);
        } else {
            finish();
        }
    }

    private void propose(Proposal value) {
        stage = Stage.ACCEPTING;
        proposal = value;
        VoteRequest.createAccept(
                        transactions,
                        queue.key,
                        requireNonNull(prepare).getBallot(),
                        value.encode(),
                        judgedSeconds,
                        this)
                .startVote(servesDeletion && new Mutation(queue.key, value.rows()).isDeletion());
    }

    /** The marker follows only a QUORUM of the commit, since ballots and rows are repaired separately. */
    private void commit() {
        if (proposal.rows().length == 0) {
            finish();
        } else {
            writeAtQuorum(queue.key, proposal.rows(), isCommitLate, this::recordRecovery);
        }
    }

    /** The first proposer may be waiting to learn the outcome; see {@link ProposalResolver}. */
    private void recordRecovery() {
        if (isRecovery && proposal.id() != Proposal.NO_ID) {
            byte[] record = BallotRow.encodeRecoveryRecord(
                    proposal.id(), requireNonNull(prepare).getBallot());
            writeAtQuorum(BallotRow.toBallotKey(queue.key), record, false, this::finish);
        } else {
            finish();
        }
    }

    private void writeAtQuorum(PartitionKey key, byte[] rows, boolean isLate, Runnable continuation) {
        transactions.commit(key, rows, ConsistencyLevel.QUORUM, isLate, new RequestCallback<>() {
            @Override
            public void onSuccess(WriteAcknowledgement acknowledgement) {
                continuation.run();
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
        transactions.commit(queue.key, rows, consistency, false, new RequestCallback<>() {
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

    /** The statements without an effect start over. An update that an acceptor may have must first be resolved. */
    private void abandonProposal(RequestFailure failure, boolean mayBeAccepted) {
        var proposedUpdates = new ArrayList<QueuedStatement>();
        var unappliedStatements = new ArrayList<QueuedStatement>();
        for (QueuedStatement statement : statements) {
            if (mayBeAccepted && !isRecovery && statement.appliedRows != null) {
                proposedUpdates.add(statement);
            } else {
                unappliedStatements.add(statement);
            }
        }
        queue.requeue(unappliedStatements);
        if (proposal.id() == Proposal.NO_ID || proposedUpdates.isEmpty()) {
            proposedUpdates.forEach(update -> queue.fail(update, toUnknownOutcome(failure)));
        } else {
            resolveUpdates(proposedUpdates, failure);
        }
        queue.backOff();
    }

    private void resolveUpdates(List<QueuedStatement> updates, RequestFailure failure) {
        QueuedStatement lastUpdate =
                Collections.max(updates, Comparator.comparingLong(update -> update.deadlineMicros));
        new ProposalResolver(transactions, queue, proposal, lastUpdate, outcome -> {
                    for (QueuedStatement update : updates) {
                        switch (outcome) {
                            case APPLIED -> answer(update);
                            case DISCARDED -> queue.postpone(update, 0);
                            case UNKNOWN -> queue.fail(update, toUnknownOutcome(failure));
                        }
                    }
                })
                .start();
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
        queue.requeue(statements);
    }

    /** Ends a round that has proposed nothing. */
    private void refuseStatements(RequestFailure failure) {
        statements.forEach(statement -> queue.fail(statement, failure));
        queue.finishRound(false);
    }
}
