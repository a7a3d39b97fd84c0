package dev.tutti.replication.request;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.Convergence;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Caches the routes and peers of the current epoch. Confined to the shard's event loop. */
final class RouteTable {
    private record RouteKey(ReplicaSet replicas, List<Endpoint> endpoints) {}

    private final ShardContext shard;
    private final Int2ObjectHashMap<KeyspaceRoutes> routesByKeyspaceId = new Int2ObjectHashMap<>();
    private final Map<Endpoint, Peer> peers = new HashMap<>();

    RouteTable(ShardContext shard) {
        this.shard = shard;
        shard.metadata().addListener(() -> {
            routesByKeyspaceId.clear();
            peers.clear();
        });
    }

    /** Returns the route of a range in a keyspace of the current epoch. */
    Route getRoute(int keyspaceId, int range) {
        KeyspaceRoutes routes = routesByKeyspaceId.get(keyspaceId);
        if (routes == null) {
            routes = new KeyspaceRoutes(shard.metadata().get(), keyspaceId);
            routesByKeyspaceId.put(keyspaceId, routes);
        }
        Route route = routes.routesByRange[range];
        return route != null ? route : routes.createRoute(range);
    }

    @Nullable
    Peer getPeer(Endpoint endpoint) {
        return peers.get(endpoint);
    }

    /** Ranges with equal replicas share one route, which therefore stays in the processor's cache. */
    private final class KeyspaceRoutes {
        private final ClusterMetadata metadata;
        private final KeyspaceMetadata keyspace;
        private final @Nullable Route[] routesByRange;
        private final long[] watermarks;
        private final Map<RouteKey, Route> distinctRoutes = new HashMap<>();

        KeyspaceRoutes(ClusterMetadata metadata, int keyspaceId) {
            this.metadata = metadata;
            keyspace = Objects.requireNonNull(metadata.getKeyspace(keyspaceId));
            routesByRange = new Route[metadata.getRangeCount()];
            watermarks = new long[metadata.getRangeCount()];
            Arrays.fill(watermarks, Convergence.NO_WATERMARK);
        }

        Route createRoute(int range) {
            ReplicaSet replicas = keyspace.replicaSets().get(range);
            List<Endpoint> endpoints = Arrays.stream(replicas.members())
                    .mapToObj(nodeId -> metadata.getEndpoint(nodeId, range))
                    .toList();
            Route route = distinctRoutes.computeIfAbsent(new RouteKey(replicas, endpoints), this::createRoute);
            routesByRange[range] = route;
            return route;
        }

        private Route createRoute(RouteKey key) {
            int localNodeId = shard.cluster().getLocalNodeId();
            var members = new Peer[key.endpoints().size()];
            Arrays.setAll(
                    members,
                    slot -> peers.computeIfAbsent(
                            key.endpoints().get(slot),
                            endpoint -> new Peer(
                                    key.replicas().members()[slot], endpoint, localNodeId, shard.getMonotonicNanos())));
            return new Route(metadata.getEpoch(), keyspace, key.replicas(), members, localNodeId, watermarks);
        }
    }
}
