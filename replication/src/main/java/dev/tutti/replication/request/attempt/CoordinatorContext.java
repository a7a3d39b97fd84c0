package dev.tutti.replication.request.attempt;

import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.replica.Replica;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.replication.request.clock.PauseGuard;
import dev.tutti.replication.request.routing.DemotionRequester;
import dev.tutti.replication.request.routing.HedgePolicy;
import dev.tutti.replication.request.routing.NodeSuspicions;
import dev.tutti.replication.request.routing.PeerHealth;
import dev.tutti.replication.request.routing.Route;
import dev.tutti.replication.request.routing.RouteTable;
import dev.tutti.replication.request.routing.SlowReplicaTracker;

/**
 * Holds what one shard's reads and writes share, and hands the replicas' responses to their {@link Attempt}s. Confined to
 * the shard's event loop.
 */
public final class CoordinatorContext {
    public final ShardContext shard;
    public final RequestSettings settings;
    public final Replica replica;

    public final RouteTable routes;
    public final AttemptTable attempts;
    public final PeerHealth peerHealth;
    public final SlowReplicaTracker slowReplicas;
    public final PauseGuard pauseGuard;

    public final HedgePolicy hedgePolicy;
    public final long timeoutNanos;

    final int rangeCount;
    final DemotionRequester demotions;
    final ByteWriter message = new ByteWriter();

    int inFlightCount;

    public CoordinatorContext(
            ShardContext shard,
            int shardCount,
            Replica replica,
            NodeSuspicions suspicions,
            RequestSettings settings,
            long maxClockOffsetMicros) {
        this.shard = shard;
        this.replica = replica;

        this.settings = settings;
        timeoutNanos = settings.timeout().toNanos();
        rangeCount = shard.metadata().get().getRangeCount();
        peerHealth = new PeerHealth(shard, suspicions, timeoutNanos);
        routes = new RouteTable(shard, peerHealth, shardCount);

        slowReplicas = new SlowReplicaTracker(shard, suspicions, routes, peerHealth, timeoutNanos);
        demotions = new DemotionRequester(shard, this::isCurrent);
        pauseGuard = new PauseGuard(shard, timeoutNanos, maxClockOffsetMicros);
        hedgePolicy = new HedgePolicy(settings.minHedgeDelay().toNanos());
        attempts = new AttemptTable(
                shard.loop(), timeoutNanos, hedgePolicy::getDelayNanos, slowReplicas.getLateAgeNanos());
        shard.transport().setHandler(MessageType.WRITE_RESPONSE, (_, payload) -> handleResponse(payload));
        shard.transport().setHandler(MessageType.READ_RESPONSE, this::handleReadResponse);
        shard.transport().addDisconnectListener(this::handleDisconnect);
    }

    public int getInFlightCount() {
        return inFlightCount;
    }

    /** Returns whether the route's replica set is still the one in force. */
    public boolean isCurrent(Route route, int range) {
        KeyspaceMetadata keyspace = shard.metadata().refresh().getKeyspace(route.keyspaceId);
        return keyspace != null && keyspace.replicaSets().get(range).version() == route.fence.version();
    }

    private void handleReadResponse(Endpoint sender, ByteReader payload) {
        peerHealth.recordReadResponse(sender);
        handleResponse(payload);
    }

    private void handleResponse(ByteReader payload) {
        Attempt attempt = attempts.get(payload.readLong());
        if (attempt != null) {
            int slot = payload.readUnsignedByte();
            ReplicaStatus status = ReplicaStatus.readFrom(payload);
            long detail = payload.readVarLong();
            ReadResult result = ReadResult.readFrom(payload);
            long peerMinWallMicros = payload.readLong();
            attempt.request.hasAnswerWithoutTime |= peerMinWallMicros == Long.MIN_VALUE;
            if (pauseGuard.isClockBehind(attempt.request.wallOriginMicros, peerMinWallMicros, attempt.startNanos)) {
                attempt.failForUntrustedClock();
            }
            attempt.readTrailer(slot, payload);
            attempt.receive(slot, status, detail, result);
        }
    }

    private void handleDisconnect(Endpoint endpoint) {
        peerHealth.recordDisconnect(endpoint);
        attempts.failRequestsTo(endpoint);
    }
}
