package dev.tutti.cluster.log;

import dev.tutti.cluster.log.MetadataLog.Delta;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.RpcException;
import dev.tutti.core.runtime.RpcMethod;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Pulls missing epochs from a peer that has them, and serves such pulls. Confined to the control loop. */
public final class EpochFetcher {
    private static final double FETCH_TIMEOUT_INTERVALS = 4;
    /** More than one, so that a stalled source delays nobody; few, so that many callers share one transfer. */
    private static final int MAX_CONCURRENT_FETCH_COUNT = 3;

    record FetchRequest(UUID clusterId, long knownEpoch, boolean needsSnapshot) implements MemberContext.Request {}

    private record PlanningWaiter(long epoch, CompletableFuture<ClusterMetadata> result) {}

    private static final RpcMethod<FetchRequest, Delta> FETCH =
            new RpcMethod<>("metadata.fetch", FetchRequest.class, Delta.class);

    private final MemberContext context;
    private final MetadataLog log;
    private final Map<String, CompletableFuture<Void>> fetchesBySource = new HashMap<>();
    private final Set<PlanningWaiter> planningWaiters = new LinkedHashSet<>();
    private CompletableFuture<Void> latestFetch = CompletableFuture.completedFuture(null);

    public EpochFetcher(MemberContext context) {
        this.context = context;
        log = context.log();
        log.addPlanningListener(metadata -> planningWaiters.stream()
                .filter(waiter -> waiter.epoch() <= metadata.getEpoch())
                .toList()
                .forEach(waiter -> waiter.result().complete(metadata)));
        context.register(
                FETCH,
                (_, request) -> CompletableFuture.completedFuture(
                        log.createDelta(request.knownEpoch(), request.needsSnapshot())));
    }

    /** Returns published metadata of at least this epoch, or fails with {@link RpcException}. */
    public CompletableFuture<ClusterMetadata> fetchEpoch(long epoch, String sourceAddress) {
        if (log.getMetadata().getEpoch() >= epoch) {
            return CompletableFuture.completedFuture(log.getMetadata());
        }
        // The first attempt may share a fetch that began before the epoch existed, or one from another source.
        return fetchIfBehind(epoch, sourceAddress)
                .exceptionally(_ -> null)
                .thenCompose(_ -> fetchIfBehind(epoch, sourceAddress))
                .thenCompose(_ -> waitUntilPublished(epoch, sourceAddress));
    }

    /** Like {@link #fetchEpoch} for {@link MetadataLog#getPlanningMetadata}, which may reach epoch without the disk. */
    public CompletableFuture<ClusterMetadata> fetchPlanningEpoch(long epoch, String sourceAddress) {
        if (log.getPlanningMetadata().getEpoch() >= epoch) {
            return CompletableFuture.completedFuture(log.getPlanningMetadata());
        }
        var waiter = new PlanningWaiter(epoch, new CompletableFuture<>());
        planningWaiters.add(waiter);
        return fetchEpoch(epoch, sourceAddress)
                .applyToEither(waiter.result(), metadata -> metadata)
                .whenComplete((_, _) -> planningWaiters.remove(waiter));
    }

    /** Starts to catch up if a peer has a later epoch. A failure is left to the next contact. */
    public void noticeEpoch(long epoch, String sourceAddress) {
        var _ = fetchIfBehind(epoch, sourceAddress);
    }

    /** Applies whatever a peer has, by a fetch that starts now. Fails with {@link RpcException}. */
    public CompletableFuture<Void> fetchLatest(String sourceAddress) {
        return fetch(sourceAddress, false);
    }

    private CompletableFuture<ClusterMetadata> waitUntilPublished(long epoch, String sourceAddress) {
        var result = new CompletableFuture<ClusterMetadata>();
        if (log.getHeadEpoch() < epoch) {
            throw new CompletionException(new RpcException(sourceAddress + " did not supply epoch=" + epoch));
        }
        var timeout = context.loop()
                .schedule(
                        context.toNanos(FETCH_TIMEOUT_INTERVALS),
                        () -> result.completeExceptionally(new RpcException("epoch=" + epoch + " is not durable yet")));
        context.loop().requireSuccess(log.waitUntilPublished().thenRun(() -> {
            timeout.cancel();
            result.complete(log.getMetadata());
        }));
        return result;
    }

    private CompletableFuture<Void> fetchIfBehind(long epoch, String sourceAddress) {
        if (log.getHeadEpoch() >= epoch) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> running = fetchesBySource.get(sourceAddress);
        if (running != null) {
            return running;
        }
        if (fetchesBySource.size() < MAX_CONCURRENT_FETCH_COUNT) {
            latestFetch = fetch(sourceAddress, false).whenComplete((_, _) -> fetchesBySource.remove(sourceAddress));
            fetchesBySource.put(sourceAddress, latestFetch);
        }
        return latestFetch;
    }

    private CompletableFuture<Void> fetch(String sourceAddress, boolean needsSnapshot) {
        var request = new FetchRequest(context.getClusterId(), log.getHeadEpoch(), needsSnapshot);
        return context.rpc()
                .call(Endpoint.ofControl(sourceAddress), FETCH, request, context.toNanos(FETCH_TIMEOUT_INTERVALS))
                .thenCompose(delta -> log.applyDelta(delta) || needsSnapshot
                        ? CompletableFuture.completedFuture(null)
                        : fetch(sourceAddress, true));
    }
}
