package dev.tutti.replication.request.dispatch;

import dev.tutti.replication.ShardContext;
import dev.tutti.replication.hints.HintService;
import dev.tutti.replication.replica.Replica;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.replication.request.RequestStatistics;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import dev.tutti.replication.request.counter.CounterWriter;
import dev.tutti.replication.request.forward.ForwardingServer;
import dev.tutti.replication.request.forward.StatementForwarder;
import dev.tutti.replication.request.read.ReadCoordinator;
import dev.tutti.replication.request.repeat.RepeatDetector;
import dev.tutti.replication.request.routing.NodeSuspicions;
import dev.tutti.replication.request.write.WriteCoordinator;

/**
 * Coordinates requests for the ranges that map to one shard, whether or not this node replicates them. Confined to the
 * shard's event loop.
 */
public record Coordinator(
        CoordinatorContext context,
        WriteCoordinator writes,
        ReadCoordinator reads,
        StatementForwarder forwarder,
        CounterWriter counters,
        RepeatDetector repeats,
        HintService hints) {
    public static Coordinator create(
            ShardContext shard,
            int shardCount,
            Replica replica,
            HintService hints,
            NodeSuspicions suspicions,
            RequestSettings settings,
            long maxClockOffsetMicros) {
        var context = new CoordinatorContext(
                shard.createPlanningContext(), shardCount, replica, suspicions, settings, maxClockOffsetMicros);
        var writes = new WriteCoordinator(context, hints, maxClockOffsetMicros);
        var reads = new ReadCoordinator(context);
        var server = new ForwardingServer(shard);
        var counters = new CounterWriter(context, reads, writes);
        server.setHandler(ForwardedStatement.Kind.COUNTER_UPDATE, counters);
        return new Coordinator(
                context,
                writes,
                reads,
                new StatementForwarder(context, server, maxClockOffsetMicros),
                counters,
                new RepeatDetector(context),
                hints);
    }

    public RequestStatistics getStatistics() {
        return new RequestStatistics(
                reads.getHedgedReadCount(),
                reads.getRepairedReadCount(),
                reads.getConfirmationCounts(),
                reads.getSampleMismatchCount(),
                context.getInFlightCount(),
                hints.getMissedCounts(),
                hints.getStoredBytes(),
                hints.getStoredCount(),
                hints.getDeliveredCount(),
                hints.getDroppedCount());
    }
}
