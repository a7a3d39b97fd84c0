package dev.tutti.replication.request;

import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.ShardContext;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Keeps asking a replica that has reported a full disk whether it still has one. Writes that need it are thus refused
 * unsent for as long as it does, and none has to find that out at the price of an unknown outcome. Confined to the
 * shard's event loop.
 */
final class FullDiskMonitor {
    private static final RpcMethod<Boolean, Boolean> QUERY =
            new RpcMethod<>("replica.isDiskFull", Boolean.class, Boolean.class);

    private static final long QUERY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ShardContext shard;
    private final long timeoutNanos;
    private final Set<CoordinatorPeer> monitoredPeers = new HashSet<>();

    FullDiskMonitor(ShardContext shard, long timeoutNanos) {
        this.shard = shard;
        this.timeoutNanos = timeoutNanos;
        shard.rpc()
                .register(
                        QUERY,
                        (_, _) -> CompletableFuture.completedFuture(
                                shard.storage().isDiskFull()));
    }

    void recordFullDisk(CoordinatorPeer peer) {
        peer.recordFullDisk(shard.getMonotonicNanos());
        if (monitoredPeers.add(peer)) {
            shard.loop().schedule(QUERY_DELAY_NANOS, () -> queryPeer(peer));
        }
    }

    /** Without a further report, the last one expires. */
    private void queryPeer(CoordinatorPeer peer) {
        shard.loop()
                .requireSuccess(shard.rpc()
                        .call(peer.endpoint, QUERY, true, timeoutNanos)
                        .exceptionally(_ -> false)
                        .thenAccept(isFull -> {
                            monitoredPeers.remove(peer);
                            if (isFull) {
                                recordFullDisk(peer);
                            }
                        }));
    }
}
