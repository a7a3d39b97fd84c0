package dev.tutti.replication.request;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.ShardContext;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds the replicas that this shard cannot reach, sooner than gossip does and also where only its own links have
 * failed. A suspected replica is probed, and is unresponsive from the first failed probe until one succeeds. A probe
 * queues behind the requests and has their timeout, so a request that is refused on this evidence would have failed.
 * Confined to the shard's event loop.
 */
final class PeerProber {
    private static final RpcMethod<Boolean, Boolean> PROBE =
            new RpcMethod<>("replica.probe", Boolean.class, Boolean.class);

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ShardContext shard;
    private final long timeoutNanos;
    private final Set<Endpoint> probedEndpoints = new HashSet<>();
    private final Set<Endpoint> unresponsiveEndpoints = new HashSet<>();

    PeerProber(ShardContext shard, long timeoutNanos) {
        this.shard = shard;
        this.timeoutNanos = timeoutNanos;
        shard.rpc().register(PROBE, (_, _) -> CompletableFuture.completedFuture(true));
    }

    /** Returns whether neither gossip nor a probe says that the peer is down. */
    boolean isAlive(Peer peer) {
        return shard.cluster().isAlive(peer.nodeId)
                && (unresponsiveEndpoints.isEmpty() || !unresponsiveEndpoints.contains(peer.endpoint));
    }

    /** Probes a peer that is late or has disconnected, unless it is being probed. */
    void suspectPeer(Peer peer) {
        if (probedEndpoints.add(peer.endpoint)) {
            sendProbe(peer);
        }
    }

    private void sendProbe(Peer peer) {
        ClusterMetadata metadata = shard.metadata().get();
        if (metadata.getNode(peer.nodeId) == null || !metadata.hasEndpoint(peer.endpoint)) {
            stopProbing(peer);
            return;
        }
        // Gossip may report the node's return before this shard can connect, so a probe must still confirm it.
        if (!shard.cluster().isAlive(peer.nodeId)) {
            retryProbe(peer);
            return;
        }
        var probe = shard.rpc().call(peer.endpoint, PROBE, true, timeoutNanos);
        shard.loop().requireSuccess(probe.handle((_, failure) -> {
            if (failure == null) {
                stopProbing(peer);
            } else {
                retryProbe(peer);
            }
            return null;
        }));
    }

    private void retryProbe(Peer peer) {
        unresponsiveEndpoints.add(peer.endpoint);
        shard.loop().schedule(RETRY_DELAY_NANOS, () -> sendProbe(peer));
    }

    private void stopProbing(Peer peer) {
        probedEndpoints.remove(peer.endpoint);
        unresponsiveEndpoints.remove(peer.endpoint);
    }
}
