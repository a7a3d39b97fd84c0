package dev.tutti.replication.request.transaction;

import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.attempt.Attempt;
import dev.tutti.replication.request.attempt.CoordinatedRequest;
import dev.tutti.replication.request.routing.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects a QUORUM of votes for one step. Each attempt has its own HLC time and version of the replica set, and counts
 * only its own votes: a replica that has lost an earlier vote is rebuilt by that time and version.
 */
final class VoteRequest extends CoordinatedRequest<VoteRequest> {
    private static final RequestFailure NO_MEMORY = new RequestFailure.Overloaded(
            "the statement was not executed: the replica has no memory to finish an earlier conditional write");

    private final TransactionContext transactions;
    private final VoteMessage.Step step;
    private final PartitionKey key;
    private final long committedBallot;
    private final byte[] proposal;
    private final long judgedSeconds;
    private final Function<Route, List<VoteMessage.RowRead>> readPlanner;
    private final long minBallot;
    private long ballot;
    private long hlcTime;
    private long preemptingBallot;
    private long watermark = Convergence.NO_WATERMARK;
    private List<PrepareReply> replies = List.of();
    private IntPredicate proposalReserver = _ -> true;
    private boolean servesDeletion;

    /** @param minBallot the ballot of an ACCEPT, the least that a PREPARE may draw, or {@link BallotRow#NO_BALLOT} */
    private VoteRequest(
            TransactionContext transactions,
            VoteMessage.Step step,
            PartitionKey key,
            long minBallot,
            long committedBallot,
            byte[] proposal,
            long judgedSeconds,
            Function<Route, List<VoteMessage.RowRead>> readPlanner,
            RequestCallback<VoteRequest> callback) {
        super(
                transactions.context(),
                key,
                transactions.context().pauseGuard.readWallOriginMicros(),
                ConsistencyLevel.QUORUM,
                callback);
        this.transactions = transactions;
        this.step = step;
        this.key = key;
        this.minBallot = minBallot;
        this.committedBallot = committedBallot;
        this.proposal = proposal;
        this.judgedSeconds = judgedSeconds;
        this.readPlanner = readPlanner;
    }

    /**
     * With {@link BallotRow#NO_BALLOT} as minBallot, the acceptors only report their state and rows.
     *
     * @param proposalReserver returns whether the caller has memory for a reply with a proposal of that many bytes
     */
    static VoteRequest createPrepare(
            TransactionContext transactions,
            PartitionKey key,
            long minBallot,
            long committedBallot,
            Function<Route, List<VoteMessage.RowRead>> readPlanner,
            IntPredicate proposalReserver,
            RequestCallback<VoteRequest> callback) {
        var prepare = new VoteRequest(
                transactions,
                VoteMessage.Step.PREPARE,
                key,
                minBallot,
                committedBallot,
                Bytes.EMPTY,
                BallotRow.NO_TIME,
                readPlanner,
                callback);
        prepare.proposalReserver = proposalReserver;
        return prepare;
    }

    /** Unless a failure {@link RequestFailure#isOutcomeUnknown}, no acceptor has got the proposal. */
    static VoteRequest createAccept(
            TransactionContext transactions,
            PartitionKey key,
            long ballot,
            byte[] proposal,
            long judgedSeconds,
            RequestCallback<VoteRequest> callback) {
        return new VoteRequest(
                transactions,
                VoteMessage.Step.ACCEPT,
                key,
                ballot,
                BallotRow.NO_BALLOT,
                proposal,
                judgedSeconds,
                _ -> List.of(),
                callback);
    }

    static VoteRequest createMark(
            TransactionContext transactions,
            PartitionKey key,
            long committedBallot,
            RequestCallback<VoteRequest> callback) {
        return new VoteRequest(
                transactions,
                VoteMessage.Step.MARK,
                key,
                BallotRow.NO_BALLOT,
                committedBallot,
                Bytes.EMPTY,
                BallotRow.NO_TIME,
                _ -> List.of(),
                callback);
    }

    /** Like {@link #start}; see {@link VoteMessage#servesDeletion}. */
    void startVote(boolean isForDeletion) {
        servesDeletion = isForDeletion;
        start();
    }

    long getBallot() {
        return ballot;
    }

    long getHlcTime() {
        return hlcTime;
    }

    /** Returns the ballot for which a PREPARE has failed, or {@link BallotRow#NO_BALLOT} if it failed otherwise. */
    long getPreemptingBallot() {
        return preemptingBallot;
    }

    /** Returns the highest range watermark in the replies to a PREPARE. */
    long getWatermark() {
        return watermark;
    }

    List<PrepareReply> getReplies() {
        return replies;
    }

    @Override
    protected @Nullable RequestFailure startAttempt(TableMetadata table, Route route, int aliveMask, long nowNanos) {
        hlcTime = transactions.clock().generateHlcTime();
        ballot = step == VoteMessage.Step.PREPARE && minBallot != BallotRow.NO_BALLOT
                ? Math.max(minBallot, hlcTime)
                : minBallot;
        var message = new VoteMessage(
                step,
                key,
                hlcTime,
                ballot,
                committedBallot,
                proposal,
                judgedSeconds,
                readPlanner.apply(route),
                servesDeletion);
        new VoteAttempt(route, message, nowNanos).start(aliveMask);
        return null;
    }

    @Override
    protected String describeShortfall(String cause) {
        return (step == VoteMessage.Step.PREPARE
                        ? "too few replicas have answered the Paxos prepare: "
                        : "too few replicas have accepted the Paxos proposal: ")
                + cause;
    }

    /** Only the evaluation of the statements depends on the time. */
    @Override
    protected boolean dependsOnTime(ReadResult result) {
        return false;
    }

    @Override
    protected RequestFailure describeUntrustedClock() {
        RequestFailure refusal = RequestFailure.NotCoordinating.UNTRUSTED_CLOCK;
        return step == VoteMessage.Step.PREPARE
                ? refusal
                : new RequestFailure.Failed(1, 0, 1, describeShortfall(refusal.message()));
    }

    @Override
    protected @Nullable RequestFailure describeUnconfirmedClock() {
        return null;
    }

    /** Goes to all live replicas but learners, so that they admit the same writes and repair finds nothing to do. */
    private final class VoteAttempt extends Attempt {
        private final VoteMessage message;
        private final List<PrepareReply> received;

        VoteAttempt(Route route, VoteMessage message, long nowNanos) {
            super(VoteRequest.this, route, route.getPolicy(ConsistencyLevel.QUORUM), 0, nowNanos);
            this.message = message;
            received = step == VoteMessage.Step.PREPARE ? new ArrayList<>(route.peers.length) : List.of();
        }

        void start(int aliveMask) {
            activate();
            recordRequest(route.voterMask);
            for (int mask = route.remoteMask & route.voterMask; mask != 0 && isActive(); mask &= mask - 1) {
                int slot = Integer.numberOfTrailingZeros(mask);
                if ((aliveMask & (1 << slot)) == 0 || !send(slot)) {
                    receive(slot, ReplicaStatus.UNREACHABLE, 0, ReadResult.EMPTY);
                }
            }
            if (route.localSlot != Route.NO_SLOT && isAwaiting(route.localSlot)) {
                transactions.acceptor().vote(route.fence, message, this);
            }
        }

        private boolean send(int slot) {
            message.writeTo(beginMessage(slot));
            return sendMessage(slot, MessageType.VOTE_REQUEST);
        }

        @Override
        protected void handleResponse(int slot, ReplicaStatus status, long detail, ReadResult result) {
            if (status != ReplicaStatus.OK) {
                handleRefusal(slot, status, detail);
                return;
            }
            if (step == VoteMessage.Step.PREPARE) {
                PrepareReply reply = PrepareReply.decode(result, message.reads().size());
                int proposalBytes = reply.ballots().proposal().length;
                if (proposalBytes > 0 && !proposalReserver.test(proposalBytes)) {
                    deactivate();
                    fail(NO_MEMORY);
                    return;
                }
                received.add(reply);
                route.watermarks[range] = Math.max(route.watermarks[range], detail);
                watermark = Math.max(watermark, detail);
            }
            if (recordSuccess(slot) == Status.SUCCEEDED) {
                deactivate();
                replies = received;
                succeed(VoteRequest.this, context.shard.getMonotonicNanos());
            }
        }

        private void handleRefusal(int slot, ReplicaStatus status, long detail) {
            if (status == ReplicaStatus.STALE_METADATA) {
                retryAtEpoch(slot, detail);
                return;
            }
            Status progress = recordRefusal(slot, status);
            if (status == ReplicaStatus.TIMESTAMP_CLOSED && transactions.clock().advancePast(detail)) {
                deactivate();
                retry(describeFailure());
                return;
            }
            // A ballot that this node's clock cannot reach is not overtaken, or one wrong clock would spread.
            if (status == ReplicaStatus.PREEMPTED
                    && step == VoteMessage.Step.PREPARE
                    && context.shard
                            .cluster()
                            .getTimeService()
                            .getClusterClock()
                            .tryReach(detail + 1)) {
                preemptingBallot = detail;
                progress = Status.FAILED;
            }
            if (progress == Status.FAILED) {
                deactivate();
                fail(step == VoteMessage.Step.PREPARE ? describeFailedPrepare() : describeFailure());
            }
        }

        /** A prepare applies nothing, so its failure leaves no outcome unknown. */
        private RequestFailure describeFailedPrepare() {
            RequestFailure.Failed failure = describeFailure();
            return getRefusal() == ReplicaStatus.OVERLOADED || getRefusal() == ReplicaStatus.DISK_FULL
                    ? new RequestFailure.Overloaded(failure.message())
                    : new RequestFailure.Unavailable(
                            failure.requiredCount(), failure.receivedCount(), failure.message());
        }
    }
}
