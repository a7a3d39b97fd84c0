package dev.tutti.replication.request;

import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.memory.Reusable;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.hints.HintService;
import dev.tutti.replication.replica.ReadBatcher;
import dev.tutti.replication.replica.Replica;
import dev.tutti.replication.replica.ReplicaStatus;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates requests for the ranges that map to one shard, whether or not this node replicates them. It admits
 * {@link CoordinatedRequest}s, holds the state that they share, and hands responses to their {@link Attempt}s. Confined
 * to the shard's event loop.
 */
public final class Coordinator {
    /** Below this size, the limit on requests in flight is the tighter one. */
    private static final int MIN_QUEUED_WRITE_BYTES = 2 << 10;

    /** Large writes that run at once get this part of the bytes in flight: 4 MiB at most by default. */
    private static final int STARTED_BYTES_DIVISOR = 16;

    /** One range scan may run per this many of those bytes. */
    private static final int BYTES_PER_RANGE_SCAN = 256 << 10;

    final ShardContext shard;
    final Replica replica;
    final HintService hints;
    final RouteTable routes;
    final AttemptTable attempts;
    final PeerHealth peerHealth;
    final PauseGuard pauseGuard;
    final HybridLogicalClock hybridLogicalClock;
    final HedgePolicy hedgePolicy;
    final long timeoutNanos;
    final Reusable<Reconciler> reconciler = new Reusable<>(Reconciler::new);
    final RequestCounters counters = new RequestCounters();
    final ByteWriter message = new ByteWriter();

    int inFlightCount;
    long inFlightBytes;

    private final RequestSettings settings;

    private final ReadCoalescer coalescer;
    private final AdmissionQueue<WriteAcknowledgement> largeWrites;
    private final AdmissionQueue<PartitionPage> rangeScans;

    public Coordinator(
            ShardContext shard,
            int shardCount,
            Replica replica,
            HintService hints,
            NodeSuspicions suspicions,
            RequestSettings settings,
            long maxClockOffsetMicros) {
        this.shard = shard;
        this.replica = replica;
        this.hints = hints;
        this.settings = settings;
        timeoutNanos = settings.timeout().toNanos();
        peerHealth = new PeerHealth(shard, suspicions, timeoutNanos);
        routes = new RouteTable(shard, peerHealth, shardCount);
        coalescer = new ReadCoalescer(
                new ReadBatcher(shard.loop(), shard.storage()::prefetch),
                (command, consistency, callback) -> startRead(command, null, null, consistency, callback));

        long maxStartedBytes = Math.ceilDiv(settings.maxInFlightBytes(), STARTED_BYTES_DIVISOR);
        largeWrites = new AdmissionQueue<>(shard.loop(), maxStartedBytes, settings.timeout());
        rangeScans = new AdmissionQueue<>(
                shard.loop(), Math.ceilDiv(maxStartedBytes, BYTES_PER_RANGE_SCAN), settings.timeout());
        hybridLogicalClock =
                new HybridLogicalClock(shard.cluster().getTimeService().getClusterClock(), maxClockOffsetMicros);
        pauseGuard = new PauseGuard(shard, timeoutNanos, maxClockOffsetMicros);
        hedgePolicy = new HedgePolicy(settings.minHedgeDelay().toNanos());
        attempts = new AttemptTable(shard.loop(), timeoutNanos, hedgePolicy::getDelayNanos);
        shard.transport().setHandler(MessageType.WRITE_RESPONSE, (_, payload) -> handleResponse(payload));
        shard.transport().setHandler(MessageType.READ_RESPONSE, this::handleReadResponse);
        shard.transport().addDisconnectListener(this::handleDisconnect);
    }

    void write(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        counters.writeCount++;
        long wallOriginMicros = pauseGuard.toWallOriginMicros(time);
        long heldBytes = inFlightBytes + largeWrites.getWaitingWeight();
        if (mutation.rows().length < MIN_QUEUED_WRITE_BYTES) {
            // Their count bounds small writes, so that large ones cannot displace them.
            startWrite(mutation, clockDependency, wallOriginMicros, consistency, callback);
        } else if (heldBytes >= settings.maxInFlightBytes()) {
            callback.onFailure(new RequestFailure.Overloaded("the coordinator has " + heldBytes
                    + " bytes of writes in flight, and its limit is " + settings.maxInFlightBytes()));
        } else {
            largeWrites.add(
                    mutation.rows().length,
                    callback,
                    queuedCallback ->
                            startWrite(mutation, clockDependency, wallOriginMicros, consistency, queuedCallback));
        }
    }

    private void startWrite(
            Mutation mutation,
            ClockDependency clockDependency,
            long wallOriginMicros,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        if (admit(callback)) {
            new WriteRequest(this, mutation, clockDependency, wallOriginMicros, consistency, callback).start();
        }
    }

    void read(
            ReadCommand command,
            @Nullable RangeScanScope rangeScan,
            @Nullable ReplicaBinding binding,
            ConsistencyLevel consistency,
            RequestCallback<ReadResult> callback) {
        counters.readCount++;
        if (rangeScan == null && binding == null) {
            coalescer.add(command, consistency, callback);
        } else {
            startRead(command, rangeScan, binding, consistency, callback);
        }
    }

    private void startRead(
            ReadCommand command,
            @Nullable RangeScanScope rangeScan,
            @Nullable ReplicaBinding binding,
            ConsistencyLevel consistency,
            RequestCallback<ReadResult> callback) {
        if (admit(callback)) {
            new ReadRequest(this, command, rangeScan, binding, consistency, callback).start();
        }
    }

    /** Runs a few range scans at a time, since each holds a page of rows and reads many ranges. */
    void admitRangeScan(RequestCallback<PartitionPage> callback, Consumer<RequestCallback<PartitionPage>> starter) {
        if (rangeScans.getWaitingWeight() < settings.maxInFlightCount()) {
            rangeScans.add(1, callback, starter);
        } else {
            callback.onFailure(new RequestFailure.Overloaded(rangeScans.getWaitingWeight() + " scans are waiting"));
        }
    }

    private boolean admit(RequestCallback<?> callback) {
        if (inFlightCount < settings.maxInFlightCount()) {
            return true;
        }
        callback.onFailure(new RequestFailure.Overloaded(
                "the coordinator has reached its limit of " + settings.maxInFlightCount() + " requests in flight"));
        return false;
    }

    /** Returns whether finished writes should stop waiting for their remaining replicas, and leave hints instead. */
    boolean isRetainingTooMuch() {
        return attempts.size() - inFlightCount > settings.maxInFlightCount()
                || inFlightBytes > settings.maxInFlightBytes() / 2;
    }

    /** Returns whether the route's replica set is still the one in force. */
    boolean isCurrent(Route route, int range) {
        KeyspaceMetadata keyspace = shard.metadata().refresh().getKeyspace(route.keyspaceId);
        return keyspace != null && keyspace.replicaSets().get(range).version() == route.fence.version();
    }

    public RequestStatistics getStatistics() {
        return new RequestStatistics(
                counters.writeCount,
                counters.readCount,
                counters.hedgedReadCount,
                counters.mismatchedReadCount,
                counters.repairedReadCount,
                inFlightCount,
                hints.getMissedCounts(),
                hints.getStoredBytes(),
                hints.getStoredCount(),
                hints.getDeliveredCount(),
                hints.getDroppedCount());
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
            if (payload.hasRemaining()
                    && pauseGuard.isClockBehind(attempt.request.wallOriginMicros, payload.readLong())) {
                attempt.failForUntrustedClock();
            }
            if (payload.hasRemaining()) {
                attempt.request.recordIncarnation(slot, payload.readLong());
            }
            attempt.receive(slot, status, detail, result);
        }
    }

    private void handleDisconnect(Endpoint endpoint) {
        peerHealth.recordDisconnect(endpoint);
        attempts.failRequestsTo(endpoint);
    }
}
