package dev.tutti.replication.request.transaction;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.memory.Reusable;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.replica.ReplicaServer;
import dev.tutti.replication.request.ConditionEvaluator;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.replication.request.TransactionStatistics;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import dev.tutti.replication.request.clock.HybridLogicalClock;
import dev.tutti.replication.request.forward.ForwardedHandler;
import dev.tutti.replication.request.forward.StatementForwarder;
import dev.tutti.replication.request.read.ReadCoordinator;
import dev.tutti.replication.request.routing.Route;
import dev.tutti.replication.request.write.WriteCoordinator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Executes the conditional updates and SERIAL reads that are forwarded to one shard, in a {@link PartitionQueue} per
 * partition. Forwarding only avoids conflicts: any replica may propose at any time. Confined to the shard's event loop.
 */
public final class TransactionCoordinator implements ForwardedHandler {
    private final TransactionContext transactions;
    private final Map<PartitionKey, PartitionQueue> queues = new HashMap<>();
    private int statementCount;
    private long statementBytes;

    public TransactionCoordinator(
            CoordinatorContext context,
            WriteCoordinator writes,
            ReadCoordinator reads,
            ConditionEvaluator evaluator,
            long maxClockOffsetMicros) {
        transactions = new TransactionContext(
                context,
                writes,
                reads,
                new PartitionAcceptor(context.shard, context.replica, context.timeoutNanos),
                evaluator,
                new HybridLogicalClock(
                        context.shard.cluster().getTimeService().getClusterClock(), maxClockOffsetMicros),
                maxClockOffsetMicros,
                new BackdatedProposals(),
                new TransactionCounters(),
                new Reusable<>(RowMerger::new),
                new Reusable<>(ReadResultBuilder::new));
    }

    /** Starts to serve statements and votes, and to settle the ballots that stay open. */
    public void start(StatementForwarder forwarder, ReplicaServer replicaServer) {
        forwarder.getLocalServer().setHandler(ForwardedStatement.Kind.CONDITIONAL_UPDATE, this);
        forwarder.getLocalServer().setHandler(ForwardedStatement.Kind.SERIAL_READ, this);
        replicaServer.serveOperations(MessageType.VOTE_REQUEST, transactions.acceptor()::decodeOperation);
        new BallotSettler(transactions.shard(), transactions.acceptor(), forwarder, transactions.context().timeoutNanos)
                .start();
    }

    public TransactionStatistics getStatistics() {
        return transactions.counters().getStatistics();
    }

    @Override
    public void execute(ForwardedStatement forwarded, long deadlineMicros, RequestCallback<byte[]> callback) {
        var statement = new QueuedStatement(forwarded, deadlineMicros, callback);
        RequestSettings settings = transactions.context().settings;
        RequestFailure refusal =
                statementCount >= settings.maxInFlightCount() || statementBytes >= settings.maxInFlightBytes()
                        ? new RequestFailure.Overloaded("the replica has " + statementCount
                                + " conditional statements of " + statementBytes + " bytes waiting")
                        : checkCommitConsistency(statement);
        if (refusal != null) {
            callback.onFailure(refusal);
            return;
        }
        statementCount++;
        statementBytes += forwarded.body().length;
        enqueue(statement);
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
        Route route = context.routes.getRoute(
                requireNonNull(metadata.getTable(key.tableId())).keyspaceId(),
                Tokens.getRange(key.token(), metadata.getRangeCount()));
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

    void release(QueuedStatement statement) {
        statementCount--;
        statementBytes -= statement.statement.body().length;
    }

    void removeQueue(PartitionQueue queue) {
        queues.remove(queue.key, queue);
    }
}
