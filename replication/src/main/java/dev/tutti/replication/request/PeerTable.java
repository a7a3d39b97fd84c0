package dev.tutti.replication.request;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.ShardContext;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A shard's peers. Each lasts, across epochs, while its member keeps its disk. Confined to the shard's event loop. */
final class PeerTable {
    private final ShardContext shard;
    private final Map<Endpoint, CoordinatorPeer> peers = new HashMap<>();

    PeerTable(ShardContext shard) {
        this.shard = shard;
        shard.metadata().addListener(() -> peers.values().removeIf(peer -> !isMember(peer)));
    }

    /** Returns null unless a member has the endpoint. */
    @Nullable
    CoordinatorPeer findPeer(Endpoint endpoint) {
        CoordinatorPeer peer = peers.get(endpoint);
        if (peer != null) {
            return peer;
        }
        ClusterMetadata metadata = shard.metadata().get();
        NodeInfo node = metadata.getNodeByAddress(endpoint.address());
        return node != null && metadata.hasEndpoint(endpoint) ? getPeer(node, endpoint) : null;
    }

    CoordinatorPeer getPeer(NodeInfo node, Endpoint endpoint) {
        return peers.computeIfAbsent(
                endpoint,
                _ -> new CoordinatorPeer(
                        node.id(),
                        node.diskId(),
                        endpoint,
                        shard.cluster().getLocalNodeId(),
                        shard.getMonotonicNanos()));
    }

    boolean isMember(CoordinatorPeer peer) {
        ClusterMetadata metadata = shard.metadata().get();
        NodeInfo node = metadata.getNode(peer.nodeId);
        return node != null
                && node.diskId() == peer.diskId
                && node.address().equals(peer.endpoint.address())
                && metadata.hasEndpoint(peer.endpoint);
    }
}
