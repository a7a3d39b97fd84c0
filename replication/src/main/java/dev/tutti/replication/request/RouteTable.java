package dev.tutti.replication.request;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.ShardContext;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Caches the routes and peers of the current epoch. Confined to the shard's event loop. */
final class RouteTable {
    private final ShardContext shard;
    private final Int2ObjectHashMap<@Nullable Route[]> routesByKeyspaceId = new Int2ObjectHashMap<>();
    private final Map<Endpoint, Peer> peers = new HashMap<>();

    RouteTable(ShardContext shard) {
        this.shard = shard;
        shard.metadata().addListener(() -> {
            routesByKeyspaceId.clear();
            peers.clear();
        });
    }

    /** Returns the route of a token in a table of the current epoch. */
    Route getRoute(TableMetadata table, long token) {
        ClusterMetadata metadata = shard.metadata().get();
        @Nullable Route[] routes = routesByKeyspaceId.get(table.keyspaceId());
        if (routes == null) {
            routes = new Route[metadata.getRangeCount()];
            routesByKeyspaceId.put(table.keyspaceId(), routes);
        }
        int range = Tokens.getRange(token, routes.length);
        Route route = routes[range];
        if (route == null) {
            route = createRoute(metadata, Objects.requireNonNull(metadata.getKeyspace(table.keyspaceId())), range);
            routes[range] = route;
        }
        return route;
    }

    @Nullable
    Peer getPeer(Endpoint endpoint) {
        return peers.get(endpoint);
    }

    private Route createRoute(ClusterMetadata metadata, KeyspaceMetadata keyspace, int range) {
        int localNodeId = shard.cluster().getLocalNodeId();
        Peer[] members = Arrays.stream(keyspace.replicaSets().get(range).members())
                .mapToObj(nodeId -> peers.computeIfAbsent(
                        metadata.getEndpoint(nodeId, range),
                        endpoint -> new Peer(nodeId, endpoint, localNodeId, shard.getMonotonicNanos())))
                .toArray(Peer[]::new);
        return new Route(metadata.getEpoch(), keyspace, range, members, localNodeId);
    }
}
