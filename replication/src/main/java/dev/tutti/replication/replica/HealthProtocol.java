package dev.tutti.replication.replica;

import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.ShardContext;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/** The queries by which a coordinator learns whether a replica can take its requests, and the replica's answers. */
public final class HealthProtocol {
    public record KeyspaceQuery(int keyspaceId) {}

    /** @param words the ranges for which the replica's acknowledgements count, as by {@link BitSet#toLongArray} */
    public record ReadyRanges(long[] words) {}

    public static final RpcMethod<Boolean, Boolean> PROBE =
            new RpcMethod<>("replica.probe", Boolean.class, Boolean.class);
    public static final RpcMethod<Boolean, Boolean> IS_DISK_FULL =
            new RpcMethod<>("replica.isDiskFull", Boolean.class, Boolean.class);
    public static final RpcMethod<KeyspaceQuery, ReadyRanges> LIST_READY_RANGES =
            new RpcMethod<>("replica.readyRanges", KeyspaceQuery.class, ReadyRanges.class);

    private HealthProtocol() {}

    static void registerHandlers(ShardContext shard) {
        shard.rpc().register(PROBE, (_, _) -> CompletableFuture.completedFuture(true));
        shard.rpc()
                .register(
                        IS_DISK_FULL,
                        (_, _) -> CompletableFuture.completedFuture(
                                shard.storageHealth().isDiskFull()));
        shard.rpc().register(LIST_READY_RANGES, (_, query) -> {
            var ranges = new BitSet();
            for (int range = shard.metadata().refresh().getRangeCount() - 1; range >= 0; range--) {
                ranges.set(range, isReadyForWrites(shard, query.keyspaceId(), range));
            }
            return CompletableFuture.completedFuture(new ReadyRanges(ranges.toLongArray()));
        });
    }

    /** A shard that does not know yet that it replicates the range counts as ready, and decides when the write arrives. */
    public static boolean isReadyForWrites(ShardContext shard, int keyspaceId, int range) {
        var keyspace = shard.metadata().get().getKeyspace(keyspaceId);
        return keyspace == null
                || shard.eligibility().canAcknowledge(keyspaceId, range)
                || shard.eligibility().isDiskCheckPending(keyspaceId, range)
                || !keyspace.replicaSets().get(range).isMember(shard.cluster().getLocalNodeId());
    }
}
