package dev.tutti.replication.request.transaction;

import dev.tutti.cluster.time.RequestTime;
import dev.tutti.cluster.time.TimeService;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.memory.Reusable;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConditionEvaluator;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import dev.tutti.replication.request.clock.HybridLogicalClock;
import dev.tutti.replication.request.read.ReadCoordinator;
import dev.tutti.replication.request.write.BatchWriteMode;
import dev.tutti.replication.request.write.WriteCoordinator;
import java.util.concurrent.TimeUnit;

/** What the Paxos rounds of one shard share. Confined to the shard's event loop. */
record TransactionContext(
        CoordinatorContext context,
        WriteCoordinator writes,
        ReadCoordinator reads,
        PartitionAcceptor acceptor,
        ConditionEvaluator evaluator,
        HybridLogicalClock clock,
        long maxClockOffsetMicros,
        BackdatedProposals backdatedProposals,
        TransactionCounters counters,
        Reusable<RowMerger> merger,
        Reusable<ReadResultBuilder> resultBuilder) {
    ShardContext shard() {
        return context.shard;
    }

    /** Returns whether every node runs a release that has feature. */
    boolean isEnabled(ClusterFeature feature) {
        return context.shard.metadata().get().isEnabled(feature);
    }

    TimeService timeService() {
        return context.shard.cluster().getTimeService();
    }

    /** Returns the latest second that has begun on every correct clock when this node's shows time. */
    long getSettledSeconds(RequestTime time) {
        return TimeUnit.MICROSECONDS.toSeconds(time.wallMicros()
                - time.uncertaintyMicros()
                + Math.min(0, time.step().micros())
                - 2 * maxClockOffsetMicros);
    }

    /** Returns the latest second that any correct clock can show when this node's shows time, which is certain. */
    long getLatestSeconds(RequestTime time) {
        return TimeUnit.MICROSECONDS.toSeconds(time.wallMicros() + 2 * maxClockOffsetMicros);
    }

    /** Replicates decided rows, or their recovery record, as an ordinary write or, with isLate, as a {@link BatchWriteMode#LATE_COMMIT}. */
    void commit(
            PartitionKey key,
            byte[] rows,
            ConsistencyLevel consistency,
            boolean isLate,
            RequestCallback<WriteAcknowledgement> callback) {
        var time = new RequestTime(timeService().readMaxSharedWallMicros(), shard().getMonotonicNanos(), 0);
        var mutation = new Mutation(key, rows.clone());
        if (isLate) {
            writes.writeForBatch(
                    mutation, time, ClockDependency.NONE, consistency, BatchWriteMode.LATE_COMMIT, callback);
        } else {
            writes.write(mutation, time, ClockDependency.NONE, consistency, callback);
        }
    }
}
