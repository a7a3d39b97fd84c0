package dev.tutti.replication.request.routing;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.replica.HealthProtocol;
import dev.tutti.replication.replica.HealthProtocol.KeyspaceQuery;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.routing.CoordinatorPeer.ReadinessReport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows which replicas a coordinator can reach, which have a full disk, and which are not ready to acknowledge. A request
 * that needs one of those is refused unsent, so its outcome is known. A peer is queried only after it has given a reason.
 * The results never make a response count: only the replica decides that. Confined to the shard's event loop.
 */
public final class PeerHealth {
    private static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long DISK_QUERY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Writes are refused on one report for this long. A range that it shows ready stays so until the next doubt. */
    private static final long READINESS_REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final ShardContext shard;
    private final NodeSuspicions suspicions;
    private final long timeoutNanos;

    /** A peer lasts, across epochs, while its member keeps its disk. */
    private final Map<Endpoint, CoordinatorPeer> peers = new HashMap<>();

    public PeerHealth(ShardContext shard, NodeSuspicions suspicions, long timeoutNanos) {
        this.shard = shard;
        this.suspicions = suspicions;
        this.timeoutNanos = timeoutNanos;
        shard.metadata().addListener(() -> peers.values().removeIf(peer -> !isMember(peer)));
    }

    /** @param isReplacement whether the node got an empty disk while it was a replica */
    CoordinatorPeer getPeer(NodeInfo node, Endpoint endpoint, boolean isReplacement) {
        CoordinatorPeer peer = peers.computeIfAbsent(
                endpoint,
                _ -> new CoordinatorPeer(
                        node.id(),
                        node.diskId(),
                        endpoint,
                        shard.cluster().getLocalNodeId(),
                        shard.getMonotonicNanos()));
        if (isReplacement && !peer.isReadinessInDoubt()) {
            peer.doubtReadiness();
        }
        return peer;
    }

    /** Returns null unless the endpoint is a shard of a member. A control loop answers no probe. */
    private @Nullable CoordinatorPeer findPeer(Endpoint endpoint) {
        CoordinatorPeer peer = peers.get(endpoint);
        if (peer != null) {
            return peer;
        }
        ClusterMetadata metadata = shard.metadata().get();
        NodeInfo node = metadata.getNodeByAddress(endpoint.address());
        return node != null && endpoint.shard() != Endpoint.CONTROL_SHARD && metadata.hasEndpoint(endpoint)
                ? getPeer(node, endpoint, false)
                : null;
    }

    private boolean isMember(CoordinatorPeer peer) {
        ClusterMetadata metadata = shard.metadata().get();
        NodeInfo node = metadata.getNode(peer.nodeId);
        return node != null
                && node.diskId() == peer.diskId
                && node.address().equals(peer.endpoint.address())
                && metadata.hasEndpoint(peer.endpoint);
    }

    public void recordReadResponse(Endpoint sender) {
        CoordinatorPeer peer = findPeer(sender);
        if (peer != null) {
            peer.recordResponse();
        }
    }

    /** The peer may be down, and may return with a disk that needs a proof. */
    public void recordDisconnect(Endpoint endpoint) {
        CoordinatorPeer peer = findPeer(endpoint);
        if (peer != null) {
            peer.doubtReadiness();
            suspectPeer(peer);
        }
    }

    public void recordRefusedWrite(Route route, int slot, int range, ReplicaStatus status, long nowNanos) {
        CoordinatorPeer peer = route.peers[slot];
        if (status == ReplicaStatus.NOT_READY && peer.isReady(route.keyspaceId, range, nowNanos)) {
            peer.doubtReadiness();
        } else if (status == ReplicaStatus.DISK_FULL && slot != route.localSlot) {
            recordFullDisk(peer);
        }
    }

    /** Returns the replicas of which neither gossip nor a probe, of any shard, says that they are down. */
    public int findAliveMask(Route route) {
        int aliveMask = 0;
        for (int slot = 0; slot < route.peers.length; slot++) {
            aliveMask |= slot == route.localSlot || isAlive(route.peers[slot]) ? 1 << slot : 0;
        }
        return aliveMask;
    }

    private boolean isAlive(CoordinatorPeer peer) {
        if (suspicions.isSuspected(peer.nodeId)) {
            suspectPeer(peer);
            return false;
        }
        return !peer.hasFailedProbe && shard.cluster().getLiveness().isAlive(peer.nodeId);
    }

    /**
     * Probes the remote replicas in mask, which are late. That finds a failure sooner than gossip does, and also one of
     * this shard's own links. A peer is down from its first failed probe until one succeeds. A probe queues behind the
     * requests and has their timeout, so a request that is refused on this evidence would have failed.
     */
    public void suspectReplicas(Route route, int mask) {
        for (int remaining = mask & route.remoteMask; remaining != 0; remaining &= remaining - 1) {
            suspectPeer(route.getFirstPeer(remaining));
        }
    }

    private void suspectPeer(CoordinatorPeer peer) {
        if (!peer.isBeingProbed) {
            peer.isBeingProbed = true;
            sendProbe(peer);
        }
    }

    private void sendProbe(CoordinatorPeer peer) {
        if (!isMember(peer)) {
            finishProbe(peer, true);
        } else if (shard.cluster().getLiveness().isAlive(peer.nodeId)) {
            queryPeer(peer, HealthProtocol.PROBE, hasAnswered -> finishProbe(peer, hasAnswered));
        } else {
            // Gossip may report the node's return before this shard can connect, so a probe must still confirm it.
            finishProbe(peer, false);
        }
    }

    private void finishProbe(CoordinatorPeer peer, boolean isCleared) {
        if (isCleared) {
            peer.isBeingProbed = false;
            peer.recordResponse();
            suspicions.remove(peer.nodeId);
        } else {
            if (!peer.hasFailedProbe) {
                suspicions.add(peer.nodeId);
            }
            shard.loop().schedule(PROBE_DELAY_NANOS, () -> sendProbe(peer));
        }
        peer.hasFailedProbe = !isCleared;
    }

    public int findFullDiskMask(Route route, long nowNanos) {
        int fullMask = 0;
        for (int slot = 0; slot < route.peers.length; slot++) {
            boolean isFull = slot == route.localSlot
                    ? shard.storageHealth().isDiskFull()
                    : route.peers[slot].hasFullDisk(nowNanos);
            fullMask |= isFull ? 1 << slot : 0;
        }
        return fullMask;
    }

    /** Keeps asking while the disk is full. Without a further report, the last one expires. */
    private void recordFullDisk(CoordinatorPeer peer) {
        peer.recordFullDisk(shard.getMonotonicNanos());
        if (!peer.isDiskBeingQueried) {
            peer.isDiskBeingQueried = true;
            shard.loop().schedule(DISK_QUERY_DELAY_NANOS, () -> queryDisk(peer));
        }
    }

    private void queryDisk(CoordinatorPeer peer) {
        queryPeer(peer, HealthProtocol.IS_DISK_FULL, isFull -> {
            peer.isDiskBeingQueried = false;
            if (isFull) {
                recordFullDisk(peer);
            }
        });
    }

    /** The handler gets false if the call fails. */
    private void queryPeer(CoordinatorPeer peer, RpcMethod<Boolean, Boolean> method, Consumer<Boolean> handler) {
        var answer = shard.rpc().call(peer.endpoint, method, true, timeoutNanos);
        shard.loop().requireSuccess(answer.exceptionally(_ -> false).thenAccept(handler));
    }

    /** Returns the replicas in aliveMask that cannot acknowledge, or are in doubt and have not reported that they can. */
    public int findUnreadyMask(Route route, int range, int aliveMask, long nowNanos) {
        int unreadyMask = 0;
        for (int mask = aliveMask; mask != 0; mask &= mask - 1) {
            int slot = Integer.numberOfTrailingZeros(mask);
            boolean isReady = slot == route.localSlot
                    ? HealthProtocol.isReadyForWrites(shard, route.keyspaceId, range)
                    : route.peers[slot].isReady(route.keyspaceId, range, nowNanos);
            unreadyMask |= isReady ? 0 : 1 << slot;
        }
        return unreadyMask;
    }

    /**
     * Asks the peers in unreadyMask whose reports have expired, and returns null if there is none. The future completes
     * with the first answer or timeout, and never fails.
     */
    @Nullable
    public CompletableFuture<?> refreshReadiness(Route route, int unreadyMask, long nowNanos) {
        List<CompletableFuture<Void>> queries = new ArrayList<>();
        for (int mask = unreadyMask & route.remoteMask; mask != 0; mask &= mask - 1) {
            CoordinatorPeer peer = route.getFirstPeer(mask);
            ReadinessReport report = peer.getReadinessReport(route.keyspaceId, nowNanos);
            if (report != null && nowNanos - report.expiryNanos >= 0) {
                queries.add(queryReadiness(peer, route.keyspaceId, report));
            }
        }
        return queries.isEmpty() ? null : CompletableFuture.anyOf(queries.toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> queryReadiness(CoordinatorPeer peer, int keyspaceId, ReadinessReport report) {
        if (report.query == null) {
            report.query = shard.rpc()
                    .call(peer.endpoint, HealthProtocol.LIST_READY_RANGES, new KeyspaceQuery(keyspaceId), timeoutNanos)
                    .thenApply(ranges -> BitSet.valueOf(ranges.words()))
                    .exceptionally(_ -> report.readyRanges)
                    .thenAccept(readyRanges -> {
                        report.readyRanges = readyRanges;
                        report.expiryNanos = shard.getMonotonicNanos() + READINESS_REPORT_NANOS;
                        report.query = null;
                    });
        }
        return report.query;
    }
}
