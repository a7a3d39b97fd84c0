package dev.tutti.cql.trace;

import dev.tutti.cluster.MetadataView;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the latest traces that this node has coordinated in memory, and fetches any other from its coordinator, whose node
 * id is the last 32 bits of the trace's id. Thread-safe.
 */
public final class TraceStore {
    private static final long MAX_BYTES = 4 << 20;

    /** Fetches run on the control loops, which clients must not be able to saturate. */
    private static final int MAX_FETCH_COUNT = 64;

    private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NODE_ID_MASK = 0xFFFF_FFFFL;

    record FetchResponse(@Nullable StatementTrace trace) {}

    private static final RpcMethod<UUID, FetchResponse> FETCH =
            new RpcMethod<>("cql.trace", UUID.class, FetchResponse.class);

    private final MetadataView cluster;
    private final EventLoop controlLoop;
    private final Rpc rpc;
    private final String localAddress;
    private final Semaphore fetchPermits = new Semaphore(MAX_FETCH_COUNT);
    private final SequencedMap<UUID, StatementTrace> tracesById = new LinkedHashMap<>();
    private long byteCount;

    /** Call it on controlLoop, to which rpc is confined. */
    public TraceStore(MetadataView cluster, EventLoop controlLoop, Rpc rpc) {
        this.cluster = cluster;
        this.controlLoop = controlLoop;
        this.rpc = rpc;
        localAddress = rpc.getLocalEndpoint().address();
        rpc.register(FETCH, (_, id) -> CompletableFuture.completedFuture(new FetchResponse(findLocalTrace(id))));
    }

    String getLocalAddress() {
        return localAddress;
    }

    UUID createId(byte[] timeUuid) {
        long lowBits = Bytes.getLong(timeUuid, Long.BYTES);
        return new UUID(Bytes.getLong(timeUuid, 0), (lowBits & ~NODE_ID_MASK) | cluster.getLocalNodeId());
    }

    synchronized void add(StatementTrace trace) {
        tracesById.putLast(trace.id(), trace);
        byteCount += trace.estimateBytes();
        while (byteCount > MAX_BYTES) {
            byteCount -= tracesById.pollFirstEntry().getValue().estimateBytes();
        }
    }

    private synchronized @Nullable StatementTrace findLocalTrace(UUID id) {
        return tracesById.get(id);
    }

    public synchronized List<StatementTrace> listLocalTraces() {
        return List.copyOf(tracesById.values());
    }

    /** Gives callback, on loop, the trace of any node. Call it on loop. */
    public void fetchTrace(UUID id, EventLoop loop, RequestCallback<Optional<StatementTrace>> callback) {
        NodeInfo coordinator = cluster.getMetadata().getNode((int) id.getLeastSignificantBits());
        if (coordinator == null || coordinator.id() == cluster.getLocalNodeId()) {
            callback.onSuccess(Optional.ofNullable(findLocalTrace(id)));
        } else if (!fetchPermits.tryAcquire()) {
            callback.onFailure(new RequestFailure.Overloaded("this node is fetching " + MAX_FETCH_COUNT + " traces"));
        } else {
            fetchRemoteTrace(id, coordinator.address(), loop, callback);
        }
    }

    private void fetchRemoteTrace(
            UUID id, String address, EventLoop loop, RequestCallback<Optional<StatementTrace>> callback) {
        loop.requireSuccess(CompletableFuture.completedFuture(Endpoint.ofControl(address))
                .thenComposeAsync(target -> rpc.call(target, FETCH, id, FETCH_TIMEOUT_NANOS), controlLoop)
                .exceptionally(_ -> null)
                .thenAcceptAsync(
                        response -> {
                            fetchPermits.release();
                            if (response == null) {
                                callback.onFailure(new RequestFailure.Unavailable(
                                        1,
                                        0,
                                        "Only its coordinator " + address + " has the trace, and does not answer"));
                            } else {
                                callback.onSuccess(Optional.ofNullable(response.trace()));
                            }
                        },
                        loop));
    }
}
