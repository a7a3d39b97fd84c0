package dev.tutti.replication.request.transaction;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.forward.ForwardingServer;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds out what has become of a proposal whose accept or commit has failed. Whoever finishes another round's proposal
 * stores a recovery record at QUORUM before any commit marker covers it. So once a later round has ended, the record
 * exists exactly if the proposal was applied. Confined to the shard's event loop.
 */
final class ProposalResolver {
    enum Outcome {
        /** A QUORUM has the rows. */
        APPLIED,
        /** No round has committed the rows, and none will. */
        DISCARDED,
        UNKNOWN
    }

    private final TransactionContext transactions;
    private final PartitionQueue queue;
    private final long proposalId;
    private final long minTimestamp;
    private final QueuedStatement lastUpdate;
    private final Consumer<Outcome> listener;

    /** @param lastUpdate the proposal's statement with the latest deadline */
    ProposalResolver(
            TransactionContext transactions,
            PartitionQueue queue,
            Proposal proposal,
            QueuedStatement lastUpdate,
            Consumer<Outcome> listener) {
        this.transactions = transactions;
        this.queue = queue;
        proposalId = proposal.id();
        minTimestamp = new Mutation(queue.key, proposal.rows()).computeTimes().minTimestamp();
        this.lastUpdate = lastUpdate;
        this.listener = listener;
    }

    /** Call it before the proposal's round ends. */
    void start() {
        var settlement = new ForwardedStatement(
                ForwardedStatement.Kind.SERIAL_READ, queue.key, lastUpdate.statement.plannedEpoch(), Bytes.EMPTY);
        queue.addSettlement(
                new QueuedStatement(settlement, lastUpdate.deadlineMicros, null, createCallback(_ -> readRecord())));
    }

    /** The replies to the settling round's own prepare may be from before the record. */
    private void readRecord() {
        var read = new VoteMessage.RowRead(BallotRow.createRecoveryRead(queue.key, proposalId), true);
        VoteRequest.createPrepare(
                        transactions,
                        queue.key,
                        BallotRow.NO_BALLOT,
                        BallotRow.NO_BALLOT,
                        _ -> List.of(read),
                        _ -> true,
                        createCallback(request -> listener.accept(judgeReplies(request))))
                .start();
    }

    private Outcome judgeReplies(VoteRequest request) {
        List<PrepareReply> replies = request.getReplies();
        if (replies.stream().anyMatch(reply -> BallotRow.hasRecoveryRecord(reply.answers()[0].result()))) {
            return Outcome.APPLIED;
        }
        // A backdated proposal ends without a record even if replicas have its rows; see BackdatedProposals.
        boolean mayBeVoid = ForwardingServer.checkPlan(transactions.shard(), lastUpdate.statement) != null
                || replies.stream().anyMatch(reply -> reply.refusalHorizon() >= minTimestamp);
        return mayBeVoid || mayHavePurgedRecord(request) ? Outcome.UNKNOWN : Outcome.DISCARDED;
    }

    /** A record's timestamp is above proposalId. */
    private boolean mayHavePurgedRecord(VoteRequest request) {
        PartitionKey ballotKey = BallotRow.toBallotKey(queue.key);
        TableMetadata ballots =
                requireNonNull(transactions.shard().metadata().get().getTable(ballotKey.tableId()));
        return ballots.gracePolicy().isBackdated(proposalId, Math.max(request.getHlcTime(), request.getWatermark()));
    }

    private <T> RequestCallback<T> createCallback(Consumer<T> continuation) {
        return new RequestCallback<>() {
            @Override
            public void onSuccess(T result) {
                continuation.accept(result);
            }

            @Override
            public void onFailure(RequestFailure failure) {
                listener.accept(Outcome.UNKNOWN);
            }
        };
    }
}
