package dev.tutti.server.backup;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.snapshot.SnapshotBatches;
import dev.tutti.replication.snapshot.SnapshotService;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.AdminJson;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Carries the requests of a scheduled snapshot over the internode port, because no node has the admin password. */
final class RpcNodeCaller implements NodeCaller {
    /** @param body the JSON request of the admin endpoint at path */
    record Call(String id, String path, byte[] body) {}

    private static final RpcMethod<Call, byte[]> CALL = new RpcMethod<>("backup.call", Call.class, byte[].class);
    private static final RpcMethod<String, Boolean> IS_RUNNING =
            new RpcMethod<>("backup.is_running", String.class, Boolean.class);

    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);

    /** A response may be in flight during one probe, and one probe may be lost. */
    private static final int MAX_FAILED_PROBE_COUNT = 2;

    private final EventLoop controlLoop;
    private final Rpc rpc;
    private final Map<String, Function<byte[], byte[]>> handlersByPath = new HashMap<>();
    private final Set<String> runningCallIds = ConcurrentHashMap.newKeySet();

    /** Starts to answer other nodes. */
    RpcNodeCaller(EventLoop controlLoop, Rpc rpc, SnapshotService snapshots, SnapshotBatches batches) {
        this.controlLoop = controlLoop;
        this.rpc = rpc;
        addHandler(AdminEndpoint.SNAPSHOT_SOURCE, _ -> snapshots.describeSource());
        addHandler(AdminEndpoint.PLAN_SNAPSHOT, snapshots::createPlan);
        addHandler(AdminEndpoint.RETAIN_BATCHES, batches::retainBatches);
        addHandler(AdminEndpoint.EXPORT_BATCHES, batches::exportBatches);
        addHandler(
                AdminEndpoint.RELEASE_BATCHES,
                request -> batches.releaseBatches(request).thenApply(_ -> new AdminEndpoint.Empty()));
        addHandler(AdminEndpoint.CAPTURE_SNAPSHOT, snapshots::capture);
        addHandler(
                AdminEndpoint.RELEASE_PARTS,
                request -> snapshots.releaseParts(request).thenApply(_ -> new AdminEndpoint.Empty()));
        addHandler(AdminEndpoint.UPLOAD_SNAPSHOT, snapshots::upload);
        controlLoop.execute(() -> {
            rpc.register(CALL, (_, call) -> answerCall(call));
            rpc.register(IS_RUNNING, (_, id) -> CompletableFuture.completedFuture(runningCallIds.contains(id)));
        });
    }

    private <Q, R> void addHandler(AdminEndpoint<Q, R> endpoint, Function<Q, CompletableFuture<R>> operation) {
        handlersByPath.put(
                endpoint.path(),
                body -> AdminJson.encode(operation
                        .apply(AdminJson.decode(body, endpoint.requestType()))
                        .join()));
    }

    private CompletableFuture<byte[]> answerCall(Call call) {
        runningCallIds.add(call.id());
        return CompletableFuture.supplyAsync(
                        () -> Objects.requireNonNull(handlersByPath.get(call.path()), "unknown path=" + call.path())
                                .apply(call.body()),
                        Thread::startVirtualThread)
                .whenComplete((_, _) -> runningCallIds.remove(call.id()));
    }

    @Override
    public <Q extends Record, R> R call(String address, AdminEndpoint<Q, R> endpoint, Q request, Duration timeout) {
        var call = new Call(UUID.randomUUID().toString(), endpoint.path(), AdminJson.encode(request));
        CompletableFuture<byte[]> response = send(address, CALL, call, timeout);
        try {
            for (int failedProbeCount = 0; failedProbeCount < MAX_FAILED_PROBE_COUNT; ) {
                try {
                    return AdminJson.decode(
                            response.get(PROBE_INTERVAL.toNanos(), TimeUnit.NANOSECONDS), endpoint.responseType());
                } catch (TimeoutException _) {
                    boolean isRunning = send(address, IS_RUNNING, call.id(), PROBE_INTERVAL)
                            .exceptionally(_ -> false)
                            .get();
                    failedProbeCount = isRunning || response.isDone() ? 0 : failedProbeCount + 1;
                }
            }
            throw new AdminException(address + " is unresponsive, or has lost the request for " + endpoint.path());
        } catch (ExecutionException e) {
            throw new AdminException(
                    String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage()), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new AdminException("interrupted while waiting for " + address, e);
        }
    }

    private <Q, R> CompletableFuture<R> send(String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return Futures.callOn(
                controlLoop, () -> rpc.call(Endpoint.ofControl(address), method, request, timeout.toNanos()));
    }
}
