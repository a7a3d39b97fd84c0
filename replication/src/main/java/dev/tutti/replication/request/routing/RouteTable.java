package dev.tutti.replication.request.routing;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.Shards;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.Convergence;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Caches the routes of the current epoch. Confined to the shard's event loop. */
public final class RouteTable {
    private record RouteKey(ReplicaSet replicas, List<Endpoint> endpoints) {}

    private record GroupKey(RouteKey route, int localShard) {}

    private final ShardContext shard;
    private final int shardCount;
    private final Int2ObjectHashMap<KeyspaceRoutes> routesByKeyspaceId = new Int2ObjectHashMap<>();
    private final PeerHealth peerHealth;

    public RouteTable(ShardContext shard, PeerHealth peerHealth, int shardCount) {
        this.peerHealth = peerHealth;
        this.shard = shard;
        this.shardCount = shardCount;
        shard.metadata().addFirstListener(routesByKeyspaceId::clear);
    }

    /** Returns the route of a range in a keyspace of the current epoch. */
    public Route getRoute(int keyspaceId, int range) {
        KeyspaceRoutes routes = getRoutes(keyspaceId);
        Route route = routes.routesByRange[range];
        return route != null ? route : routes.createRoute(range);
    }

    /**
     * Returns the ranges that have the same route as range and the same shard of this node, so that one request can
     * list them. The caller must not modify the result.
     */
    public BitSet getGroup(int keyspaceId, int range) {
        return getRoutes(keyspaceId).getGroups()[range];
    }

    /** Returns whether the non-empty set of ranges lies within one group. */
    public boolean isOneGroup(int keyspaceId, BitSet ranges) {
        var outsideRanges = (BitSet) ranges.clone();
        outsideRanges.andNot(getGroup(keyspaceId, ranges.nextSetBit(0)));
        return outsideRanges.isEmpty();
    }

    private KeyspaceRoutes getRoutes(int keyspaceId) {
        KeyspaceRoutes routes = routesByKeyspaceId.get(keyspaceId);
        if (routes == null) {
            routes = new KeyspaceRoutes(shard.metadata().get(), keyspaceId);
            routesByKeyspaceId.put(keyspaceId, routes);
        }
        return routes;
    }

    /** Ranges with equal replicas share one route, which therefore stays in the processor's cache. */
    private final class KeyspaceRoutes {
        private final ClusterMetadata metadata;
        private final KeyspaceMetadata keyspace;
        private final @Nullable Route[] routesByRange;
        private final long[] watermarks;
        private final Map<RouteKey, Route> distinctRoutes = new HashMap<>();
        private BitSet @Nullable [] groupsByRange;

        KeyspaceRoutes(ClusterMetadata metadata, int keyspaceId) {
            this.metadata = metadata;
            keyspace = Objects.requireNonNull(metadata.getKeyspace(keyspaceId));
            routesByRange = new Route[metadata.getRangeCount()];
            watermarks = new long[metadata.getRangeCount()];
            Arrays.fill(watermarks, Convergence.NO_WATERMARK);
        }

        Route createRoute(int range) {
            Route route = distinctRoutes.computeIfAbsent(createKey(range), this::createRoute);
            routesByRange[range] = route;
            return route;
        }

        BitSet[] getGroups() {
            if (groupsByRange == null) {
                groupsByRange = new BitSet[routesByRange.length];
                var groups = new HashMap<GroupKey, BitSet>();
                for (int range = 0; range < groupsByRange.length; range++) {
                    var key = new GroupKey(createKey(range), Shards.getShard(range, shardCount));
                    groupsByRange[range] = groups.computeIfAbsent(key, _ -> new BitSet());
                    groupsByRange[range].set(range);
                }
            }
            return groupsByRange;
        }

        private RouteKey createKey(int range) {
            ReplicaSet replicas = keyspace.replicaSets().get(range);
            return new RouteKey(
                    replicas,
                    Arrays.stream(replicas.members())
                            .mapToObj(nodeId -> metadata.getEndpoint(nodeId, range))
                            .toList());
        }

        private Route createRoute(RouteKey key) {
            int localNodeId = shard.cluster().getLocalNodeId();
            var members = new CoordinatorPeer[key.endpoints().size()];
            for (int slot = 0; slot < members.length; slot++) {
                NodeInfo node = metadata.requireNode(key.replicas().members()[slot]);

                boolean isReplacement = key.replicas().getAdmissionEpoch(node.id()) == node.incarnationEpoch();
                members[slot] = peerHealth.getPeer(node, key.endpoints().get(slot), isReplacement);
            }
            return new Route(
                    shard.metadata().createFence(key.replicas()),
                    keyspace,
                    key.replicas(),
                    members,
                    localNodeId,
                    watermarks);
        }
    }
}
