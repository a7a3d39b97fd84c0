package dev.tutti.replication.handover;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.CounterPolicy;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.time.ClusterClock;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.RpcException;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.handover.HandoverProtocol.Outcome;
import dev.tutti.replication.handover.HandoverProtocol.Request;
import dev.tutti.replication.handover.HandoverProtocol.Response;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.counter.CounterCells;
import dev.tutti.replication.snapshot.BulkWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A member's side of a {@link Handover}. It coordinates each partition as an ordinary write with the original timestamps
 * and a new HLC time, so the replicas apply every rule for late writes. Confined to one shard's loop.
 */
public final class HandoverReceiver {
    private final ShardContext shard;
    private final BulkWriter writer;

    private HandoverReceiver(ShardContext shard, DataService data) {
        this.shard = shard;
        writer = new BulkWriter(shard.loop(), data, shard.cluster());
    }

    /** Call it on the control loop. data is confined to the loop of shard. */
    public static void register(Rpc controlRpc, ShardContext shard, DataService data) {
        var receiver = new HandoverReceiver(shard, data);
        controlRpc.register(
                HandoverProtocol.WRITE,
                (_, request) -> Futures.callOn(shard.loop(), () -> receiver.writePartitions(request)));
    }

    private CompletableFuture<Response> writePartitions(Request request) {
        ClusterMetadata metadata = shard.metadata().refresh();
        if (!metadata.getIdentity().id().equals(request.clusterId()) || metadata.getEpoch() < request.epoch()) {
            throw new RpcException("the node has epoch=" + metadata.getEpoch() + " of clusterId="
                    + metadata.getIdentity().id());
        }
        var refusedTimestamps = new TreeMap<Integer, Long>();
        List<CompletableFuture<Outcome>> writes = request.partitions().stream()
                .map(partition -> writePartition(metadata, request.diskId(), partition, refusedTimestamps))
                .toList();
        return Futures.collect(writes)
                .handle((_, failure) -> new Response(
                        writes.stream()
                                .map(write -> write.isCompletedExceptionally() ? Outcome.FAILED : write.join())
                                .toList(),
                        failure == null
                                ? ""
                                : String.valueOf(Futures.unwrap(failure).getMessage()),
                        refusedTimestamps));
    }

    /** The coordinator and the replicas also enforce the first two checks, which here tell a final refusal from a transient one. */
    private CompletableFuture<Outcome> writePartition(
            ClusterMetadata metadata, long diskId, Mutation partition, Map<Integer, Long> refusedTimestamps) {
        TableMetadata table = metadata.getTable(partition.key().tableId());
        if (table == null) {
            return CompletableFuture.completedFuture(Outcome.DROPPED);
        }
        long minTimestamp = partition.computeTimes().minTimestamp();
        long hlcTime = getClock().getMicros();
        long refusedTimestamp = Math.max(
                table.gracePolicy().getRefusalHorizonMicros(hlcTime),
                shard.convergence().getTimestampFloor(table.id()));
        if (minTimestamp <= refusedTimestamp) {
            refusedTimestamps.put(table.id(), refusedTimestamp);
            return CompletableFuture.completedFuture(Outcome.BACKDATED);
        }
        long maxHlcTime =
                table.hasCounters() ? findCounterDeadline(metadata, diskId, partition, minTimestamp) : Long.MAX_VALUE;
        if (getHlcTimeBound() > maxHlcTime) {
            return CompletableFuture.completedFuture(Outcome.BACKDATED);
        }
        return writer.write(partition)
                .thenApply(_ -> getHlcTimeBound() > maxHlcTime ? Outcome.BACKDATED : Outcome.WRITTEN);
    }

    /** Returns the latest HLC time at which no fold of the members can cover the partition's cells, nor one in it theirs. */
    private static long findCounterDeadline(
            ClusterMetadata metadata, long diskId, Mutation partition, long minTimestamp) {
        CounterPolicy policy = CounterPolicy.of(metadata.getIdentity());
        int range = Tokens.getRange(partition.key().token(), metadata.getRangeCount());
        long foldTimestamp = CounterCells.findLatestFold(partition.rows());
        return MemberHistory.of(metadata).handoverPeriods().stream()
                .filter(period -> period.diskId() == diskId
                        && period.containsRange(range)
                        && foldTimestamp <= period.startMicros())
                .mapToLong(policy::getHandoverEndMicros)
                .findFirst()
                .orElse(minTimestamp + policy.writeWindowMicros());
    }

    private long getHlcTimeBound() {
        return getClock().getHlcTimeBound(shard.getMonotonicNanos());
    }

    private ClusterClock getClock() {
        return shard.cluster().getTimeService().getClusterClock();
    }
}
