package dev.tutti.replication.request.transaction;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.memory.Reusable;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.replica.ReplicaServer;
import dev.tutti.replication.request.ConditionEvaluator;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.replication.request.TransactionStatistics;
import dev.tutti.replication.request.attempt.AdmissionQueue;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import dev.tutti.replication.request.clock.HybridLogicalClock;
import dev.tutti.replication.request.forward.ConfirmingHandler;
import dev.tutti.replication.request.forward.ForwardingServer;
import dev.tutti.replication.request.forward.StatementForwarder;
import dev.tutti.replication.request.forward.StatementOrigin;
import dev.tutti.replication.request.read.ReadCoordinator;
import dev.tutti.replication.request.routing.Route;
import dev.tutti.replication.request.scan.InternalTableScanner;
import dev.tutti.replication.request.write.WriteCoordinator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Executes the conditional updates and SERIAL reads that are forwarded to one shard, in a {@link PartitionQueue} per
 * partition. Forwarding only avoids conflicts: any replica may propose at any time. Confined to the shard's event loop.
 */
public final class TransactionCoordinator implements ConfirmingHandler {
    /** Below this size, the limit on the count of statements is the tighter one. */
    private static final int MIN_QUEUED_STATEMENT_BYTES = 2 << 10;

    private final TransactionContext transactions;
    /** Votes do not pass the queue of large writes, and a burst of them would overload the replicas. */
    private final AdmissionQueue<byte[]> largeStatements;

    private final Map<PartitionKey, PartitionQueue> queues = new HashMap<>();
    private int statementCount;

    /** @param replicaShard has the durable metadata, by which the acceptor votes */
    public TransactionCoordinator(
            ShardContext replicaShard,
            CoordinatorContext context,
            WriteCoordinator writes,
            ReadCoordinator reads,
            ConditionEvaluator evaluator,
            long maxClockOffsetMicros) {
        transactions = new TransactionContext(
                context,
                writes,
                reads,
                new PartitionAcceptor(replicaShard, context.replica, context.timeoutNanos),
                evaluator,
                new HybridLogicalClock(
                        context.shard.cluster().getTimeService().getClusterClock(), maxClockOffsetMicros),
                maxClockOffsetMicros,
                new BackdatedProposals(),
                new TransactionCounters(),
                new Reusable<>(RowMerger::new),
                new Reusable<>(ReadResultBuilder::new));
        largeStatements = new AdmissionQueue<>(
                context.shard.loop(), context.settings.getMaxStartedBytes(), context.settings.timeout());
    }

    /** Starts to serve statements and votes. */
    public void start(StatementForwarder forwarder, ReplicaServer replicaServer) {
        forwarder.getLocalServer().setConfirmingHandler(ForwardedStatement.Kind.CONDITIONAL_UPDATE, this);
        forwarder.getLocalServer().setConfirmingHandler(ForwardedStatement.Kind.SERIAL_READ, this);
        replicaServer.serveOperations(MessageType.VOTE_REQUEST, transactions.acceptor()::decodeOperation);
        transactions
                .shard()
                .loop()
                .scheduleRepeatedly(
                        transactions.context().timeoutNanos / 2, transactions.acceptor()::expireWaitingVotes);
    }

    /** Starts to settle the ballots that stay open, and returns the recipient of those that a scan finds. */
    public InternalTableScanner.Listener startSettler(StatementForwarder forwarder) {
        var settler = new BallotSettler(
                transactions.shard(), transactions.acceptor(), forwarder, transactions.context().timeoutNanos);
        settler.start();
        return settler;
    }

    public TransactionStatistics getStatistics() {
        return transactions.counters().getStatistics();
    }

    @Override
    public void execute(ForwardedStatement forwarded, long deadlineMicros, StatementOrigin origin) {
        RequestSettings settings = transactions.context().settings;
        if (statementCount >= settings.maxInFlightCount()
                || largeStatements.getWaitingWeight() >= settings.maxInFlightBytes()) {
            origin.onFailure(new RequestFailure.Overloaded(
                    "the replica has " + statementCount + " conditional statements in progress, and "
                            + largeStatements.getWaitingWeight() + " bytes of them waiting"));
        } else if (forwarded.body().length < MIN_QUEUED_STATEMENT_BYTES) {
            admit(new QueuedStatement(forwarded, deadlineMicros, origin, origin));
        } else {
            largeStatements.add(
                    forwarded.body().length,
                    origin,
                    admitted -> admit(new QueuedStatement(forwarded, deadlineMicros, origin, admitted)));
        }
    }

    private void admit(QueuedStatement statement) {
        RequestFailure refusal = checkCommitConsistency(statement);
        if (refusal == null) {
            recordAdmission();
            enqueue(statement);
        } else {
            statement.callback.onFailure(refusal);
        }
    }

    /** Refuses an update before it is proposed if too few replicas are alive to acknowledge its commit. */
    private @Nullable RequestFailure checkCommitConsistency(QueuedStatement statement) {
        if (statement.update == null || statement.update.commitConsistency() == ConsistencyLevel.QUORUM) {
            return null;
        }
        ConsistencyLevel consistency = statement.update.commitConsistency();
        CoordinatorContext context = transactions.context();
        ClusterMetadata metadata = context.shard.metadata().get();
        PartitionKey key = statement.statement.key();
        TableMetadata table = metadata.getTable(key.tableId());
        if (table == null) {
            return ForwardingServer.OUTDATED_PLAN;
        }
        Route route =
                context.routes.getRoute(table.keyspaceId(), Tokens.getRange(key.token(), metadata.getRangeCount()));
        return route.checkAvailability(consistency, context.peerHealth.findAliveMask(route));
    }

    void enqueue(QueuedStatement statement) {
        PartitionKey key = statement.statement.key();
        PartitionQueue queue = queues.get(key);
        if (queue == null) {
            queue = new PartitionQueue(this, transactions, key);
            queues.put(key, queue);
        }
        queue.add(statement);
    }

    void recordAdmission() {
        statementCount++;
    }

    void recordAnswer() {
        statementCount--;
    }

    void removeQueue(PartitionQueue queue) {
        queues.remove(queue.key, queue);
    }
}
