package dev.tutti.replication.request.routing;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.replication.ShardContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/**
 * Has the incoming replicas of a joint move made learners again, for requests that fail or wait only because of them. Confined
 * to the shard's event loop.
 */
public final class DemotionRequester {
    /** @param range one of those that had the route when it was created */
    private record Wait(int range, CompletableFuture<Void> completion) {}

    private final ShardContext shard;
    private final BiPredicate<Route, Integer> isRouteCurrent;
    private final Map<Route, Wait> waitsByRoute = new LinkedHashMap<>();
    private final Map<List<Integer>, CompletableFuture<?>> proposalsByNodeIds = new HashMap<>();

    /** @param isRouteCurrent returns whether a range still has the route's replica set */
    public DemotionRequester(ShardContext shard, BiPredicate<Route, Integer> isRouteCurrent) {
        this.shard = shard;
        this.isRouteCurrent = isRouteCurrent;
        // A proposal completes only after every member has had time to apply its epoch, the slow ones too.
        shard.metadata().addListener(() -> {
            if (!waitsByRoute.isEmpty()) {
                shard.loop().execute(this::endObsoleteWaits);
            }
        });
    }

    /** Completes in a later task, once the range's replica set has another version or the proposal has failed. */
    public CompletableFuture<Void> demoteIncomingReplicas(Route route, int range) {
        if (!isRouteCurrent.test(route, range)) {
            return CompletableFuture.runAsync(() -> {}, shard.loop());
        }
        Wait wait = waitsByRoute.get(route);
        if (wait == null) {
            wait = new Wait(range, new CompletableFuture<>());
            waitsByRoute.put(route, wait);
            CompletableFuture<?> proposal =
                    proposalsByNodeIds.computeIfAbsent(route.listIncomingNodeIds(), this::proposeDemotion);
            shard.loop().requireSuccess(proposal.thenRun(() -> endWait(route)));
        }
        return wait.completion();
    }

    private CompletableFuture<?> proposeDemotion(List<Integer> nodeIds) {
        return shard.cluster()
                .propose(new RingChange.DemoteNodes(nodeIds))
                .handleAsync((_, _) -> proposalsByNodeIds.remove(nodeIds) != null, shard.loop());
    }

    private void endObsoleteWaits() {
        waitsByRoute.entrySet().stream()
                .filter(entry ->
                        !isRouteCurrent.test(entry.getKey(), entry.getValue().range()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::endWait);
    }

    private void endWait(Route route) {
        Wait wait = waitsByRoute.remove(route);
        if (wait != null) {
            wait.completion().complete(null);
        }
    }
}
