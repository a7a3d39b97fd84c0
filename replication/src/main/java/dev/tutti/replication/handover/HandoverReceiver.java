package dev.tutti.replication.handover;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.CounterPolicy;
import dev.tutti.cluster.metadata.HandoverPeriod;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.cluster.metadata.NodeInfo;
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
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.counter.CounterCells;
import dev.tutti.replication.request.counter.LateCounterRows;
import dev.tutti.replication.request.dispatch.ShardRouter;
import dev.tutti.replication.request.write.BatchWriteMode;
import dev.tutti.replication.request.write.DeliveryTracker;
import dev.tutti.replication.snapshot.BulkWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A member's side of a {@link Handover}. It coordinates each partition as an ordinary write with the original timestamps
 * and a new HLC time, so the replicas apply every rule for late writes. Confined to one shard's loop.
 */
public final class HandoverReceiver {
    private final ShardContext shard;
    private final ShardRouter router;
    private final BulkWriter writer;

    private HandoverReceiver(ShardContext shard, ShardRouter router) {
        this.shard = shard;
        this.router = router;
        writer = new BulkWriter(shard.loop(), router, shard.cluster());
    }

    /** Call it on the control loop. router is confined to the loop of shard. */
    public static void register(Rpc controlRpc, ShardContext shard, ShardRouter router) {
        var receiver = new HandoverReceiver(shard, router);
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
        SliceTracker slice = request.recipientIds() == null ? null : new SliceTracker(request.recipientIds());
        List<CompletableFuture<Outcome>> writes = IntStream.range(
                        0, request.partitions().size())
                .mapToObj(index -> writePartition(
                        metadata, request, index, refusedTimestamps, slice == null ? DeliveryTracker.NONE : slice))
                .toList();
        return Futures.collect(writes)
                .handle((_, failure) -> new Response(
                        writes.stream()
                                .map(write -> write.isCompletedExceptionally() ? Outcome.FAILED : write.join())
                                .toList(),
                        failure == null
                                ? ""
                                : String.valueOf(Futures.unwrap(failure).getMessage()),
                        refusedTimestamps,
                        slice == null ? null : slice.listAcknowledgedIds()));
    }

    /** The coordinator and the replicas also enforce the first two checks, which here tell a final refusal from a transient one. */
    private CompletableFuture<Outcome> writePartition(
            ClusterMetadata metadata,
            Request request,
            int index,
            Map<Integer, Long> refusedTimestamps,
            DeliveryTracker tracker) {
        Mutation partition = request.partitions().get(index);
        TableMetadata table = metadata.getTable(partition.key().tableId());
        if (table == null) {
            return CompletableFuture.completedFuture(Outcome.DROPPED);
        }
        long minTimestamp = partition.computeTimes().minTimestamp();
        long hlcTime = getClock().getMicros();
        long refusedTimestamp = Math.max(
                table.gracePolicy().getRefusalHorizonMicros(hlcTime),
                shard.convergence().getTimestampFloor(table.id()));
        CounterPolicy policy = CounterPolicy.of(metadata.getIdentity());
        HandoverPeriod period = findPeriod(metadata, request.diskId(), partition);
        Long watermark = request.watermarks().get(index);
        // The watermark of a last replica advances even after its replacement. Two clocks may be off in opposite
        // directions.
        long maxOffsetMicros = 2 * (getHlcTimeBound() - hlcTime);
        long completeHlcTime = period == null || watermark == null
                ? BatchWriteMode.NO_HLC_TIME
                : Math.min(watermark, period.startMicros() - maxOffsetMicros);
        NodeInfo member = metadata.getNodes().stream()
                .filter(node -> node.diskId() == request.diskId())
                .findFirst()
                .orElse(null);
        // A rolled-back replica stops the range's watermark, and so every fold of the cells that it has opened since.
        boolean isFromReplica = member != null
                && metadata.getReplicaSet(
                                table.keyspaceId(),
                                Tokens.getRange(partition.key().token(), metadata.getRangeCount()))
                        .isMember(member.id());
        var mode = BatchWriteMode.createHandover(completeHlcTime, tracker);
        // A member that rebuilds cannot acknowledge, and had promised only one copy of a write that no other replica
        // has.
        BulkWriter.Sender sender = (mutation, time, dependency, consistency, callback) -> router.writeForBatch(
                mutation, time, dependency, member != null ? ConsistencyLevel.ONE : consistency, mode, callback);
        // A rolled-back disk has the old cells of its image beside those that it has opened since.
        long foldableTimestamp = isFromReplica ? Long.MIN_VALUE : getHlcTimeBound() - policy.writeWindowMicros();
        if (member != null
                && table.hasCounters()
                && request.recipientIds() == null
                && minTimestamp <= Math.max(refusedTimestamp, foldableTimestamp)) {
            byte[] rows = LateCounterRows.selectAtoms(partition.rows(), refusedTimestamp, foldableTimestamp);
            return rows.length == 0
                    ? CompletableFuture.completedFuture(Outcome.BACKDATED)
                    : writer.write(new Mutation(partition.key(), rows), sender).thenApply(_ -> Outcome.BACKDATED);
        }
        if (Math.max(minTimestamp, completeHlcTime) <= refusedTimestamp) {
            refusedTimestamps.put(table.id(), refusedTimestamp);
            return CompletableFuture.completedFuture(Outcome.BACKDATED);
        }
        long maxHlcTime = !isFromReplica && table.hasCounters()
                ? findCounterDeadline(policy, period, partition, minTimestamp)
                : Long.MAX_VALUE;
        if (getHlcTimeBound() > maxHlcTime || hasUnorderedCounterDelete(metadata, table, period, partition)) {
            return CompletableFuture.completedFuture(Outcome.BACKDATED);
        }
        return writer.write(partition, sender)
                .thenApply(_ -> getHlcTimeBound() > maxHlcTime ? Outcome.BACKDATED : Outcome.WRITTEN);
    }

    /** Returns the latest HLC time at which no fold of the members can cover the partition's cells, nor one in it theirs. */
    private static long findCounterDeadline(
            CounterPolicy policy, @Nullable HandoverPeriod period, Mutation partition, long minTimestamp) {
        return period != null && CounterCells.findLatestFold(partition.rows()) <= period.startMicros()
                ? policy.getHandoverEndMicros(period)
                : minTimestamp + policy.writeWindowMicros();
    }

    /**
     * Returns whether partition has a delete that the former replicas may have acknowledged without any member. The members'
     * writers have not seen it, so it could cover the cells of increments that followed it.
     */
    private static boolean hasUnorderedCounterDelete(
            ClusterMetadata metadata, TableMetadata table, @Nullable HandoverPeriod period, Mutation partition) {
        KeyspaceMetadata keyspace = metadata.getKeyspace(table.keyspaceId());
        if (period == null || keyspace == null || !table.hasCounters()) {
            return false;
        }
        MemberHistory history = MemberHistory.of(metadata);
        boolean mayHaveHadQuorum = history.wasLastReplica(period.diskId(), keyspace)
                || !history.dataLosses().isEmpty()
                || period.hasClearedDataLoss();
        return mayHaveHadQuorum && CounterCells.findLatestTombstone(partition.rows()) >= period.startMicros();
    }

    private static @Nullable HandoverPeriod findPeriod(ClusterMetadata metadata, long diskId, Mutation partition) {
        int range = Tokens.getRange(partition.key().token(), metadata.getRangeCount());
        return MemberHistory.of(metadata).handoverPeriods().stream()
                .filter(period -> period.diskId() == diskId && period.containsRange(range))
                .findFirst()
                .orElse(null);
    }

    private long getHlcTimeBound() {
        return getClock().getHlcTimeBound(shard.getMonotonicNanos());
    }

    private ClusterClock getClock() {
        return shard.cluster().getTimeService().getClusterClock();
    }
}
