package dev.tutti.replication.request;

import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.ShardContext;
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
    private final PeerTable peers;
    private final NodeSuspicions suspicions;
    private final long timeoutNanos;

    PeerProber(ShardContext shard, PeerTable peers, NodeSuspicions suspicions, long timeoutNanos) {
        this.shard = shard;
        this.peers = peers;
        this.suspicions = suspicions;
        this.timeoutNanos = timeoutNanos;
        shard.rpc().register(PROBE, (_, _) -> CompletableFuture.completedFuture(true));
    }

    /** Returns whether neither gossip nor a probe, of any shard, says that the peer is down. */
    boolean isAlive(CoordinatorPeer peer) {
        if (suspicions.isSuspected(peer.nodeId)) {
            suspectPeer(peer);
            return false;
        }
        return !peer.isUnresponsive && shard.cluster().isAlive(peer.nodeId);
    }

    /** Probes a peer that is late or has disconnected, unless it is being probed. */
    void suspectPeer(CoordinatorPeer peer) {
        if (!peer.isBeingProbed) {
            peer.isBeingProbed = true;
            sendProbe(peer);
        }
    }

    private void sendProbe(CoordinatorPeer peer) {
        if (!peers.isMember(peer)) {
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

    private void retryProbe(CoordinatorPeer peer) {
        if (!peer.isUnresponsive) {
            peer.isUnresponsive = true;
            suspicions.add(peer.nodeId);
        }
        shard.loop().schedule(RETRY_DELAY_NANOS, () -> sendProbe(peer));
    }

    private void stopProbing(CoordinatorPeer peer) {
        peer.isBeingProbed = false;
        peer.isUnresponsive = false;
        peer.recordResponse();
        suspicions.remove(peer.nodeId);
    }
}
