package dev.tutti.replication.request.routing;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.SlowReplicas;
import java.util.concurrent.TimeUnit;

/** One shard's access to the slow nodes in {@link NodeSuspicions}. Confined to the shard's event loop. */
public final class SlowReplicaTracker implements SlowReplicas {
    private static final long MAX_LATE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long REFRESH_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ShardContext shard;
    private final NodeSuspicions suspicions;
    private final RouteTable routes;
    private final PeerHealth peerHealth;
    private final long timeoutNanos;
    private long refreshNanos;
    private long liveNodeCount;

    public SlowReplicaTracker(
            ShardContext shard,
            NodeSuspicions suspicions,
            RouteTable routes,
            PeerHealth peerHealth,
            long timeoutNanos) {
        this.shard = shard;
        this.suspicions = suspicions;
        this.routes = routes;
        this.peerHealth = peerHealth;
        this.timeoutNanos = timeoutNanos;
        refreshNanos = shard.getMonotonicNanos();
    }

    /** Returns the age at which an attempt's awaited replicas are slow. */
    public long getLateAgeNanos() {
        return Math.min(MAX_LATE_AGE_NANOS, timeoutNanos / 8);
    }

    /**
     * Marks the replicas in mask as slow. The mark outlasts the requests that wait for them now, since no further one may
     * be sent, and renew it, until those have ended.
     */
    public void recordSlowReplicas(Route route, int mask) {
        long expiryNanos = shard.getMonotonicNanos() + timeoutNanos + timeoutNanos / 2;
        for (int remaining = mask; remaining != 0; remaining &= remaining - 1) {
            suspicions.markSlow(route.getFirstPeer(remaining).nodeId, expiryNanos);
        }
    }

    @Override
    public boolean isEmpty() {
        return !suspicions.hasSlowNodes();
    }

    @Override
    public long findRequiredSet(PartitionKey key, ConsistencyLevel consistency) {
        if (isEmpty()) {
            return NONE;
        }
        ClusterMetadata metadata = shard.metadata().get();
        TableMetadata table = metadata.getTable(key.tableId());
        if (table == null) {
            return NONE;
        }
        refreshIfDue(metadata);
        Route route = routes.getRoute(table.keyspaceId(), Tokens.getRange(key.token(), metadata.getRangeCount()));
        int aliveMask = peerHealth.findAliveMask(route);
        // If every live node is a replica, the same holds for the other ranges, and there is nothing to isolate.
        if (Integer.bitCount(aliveMask) >= liveNodeCount && consistency != ConsistencyLevel.ALL) {
            return NONE;
        }
        int slowMask = 0;
        long setId = NONE;
        for (int mask = aliveMask; mask != 0; mask &= mask - 1) {
            int nodeId = route.getFirstPeer(mask).nodeId;
            if (suspicions.isSlow(nodeId)) {
                slowMask |= Integer.lowestOneBit(mask);
                setId = Bytes.combineHashes(setId + 1, nodeId) | 1;
            }
        }
        return route.getPolicy(consistency).isQuorum(aliveMask & ~slowMask) ? NONE : setId;
    }

    private void refreshIfDue(ClusterMetadata metadata) {
        long nowNanos = shard.getMonotonicNanos();
        if (nowNanos - refreshNanos >= 0) {
            refreshNanos = nowNanos + REFRESH_PERIOD_NANOS;
            suspicions.expireSlowMarks(nowNanos);
            liveNodeCount = metadata.getNodes().stream()
                    .filter(node -> shard.cluster().getLiveness().isAlive(node.id()))
                    .count();
        }
    }
}
