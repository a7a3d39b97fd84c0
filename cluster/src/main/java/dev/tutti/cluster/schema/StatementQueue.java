package dev.tutti.cluster.schema;

import dev.tutti.cluster.log.MemberContext;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the schema and role statements that each role runs at once through this node. Their work is on the control
 * loop of every member, which also renews the metadata lease. Confined to the control loop.
 */
final class StatementQueue {
    static final int MAX_RUNNING_COUNT = 16;

    private static final double MAX_WAIT_INTERVALS = 10;

    private record Waiter(CompletableFuture<Boolean> isAcquired) {}

    private final Map<Optional<String>, Queue<Waiter>> waitersByRole = new HashMap<>();
    private final Map<Optional<String>, Integer> runningCountsByRole = new HashMap<>();
    private final MemberContext context;

    StatementQueue(MemberContext context) {
        this.context = context;
    }

    /**
     * Returns the result of statement, or that of refusal if the statement has waited for MAX_WAIT_INTERVALS.
     *
     * @param decision completes once the statement only waits for other members, which frees its slot
     */
    <T> CompletableFuture<T> submitStatement(
            @Nullable String roleName,
            Supplier<CompletableFuture<T>> statement,
            CompletableFuture<?> decision,
            Supplier<CompletableFuture<T>> refusal) {
        Optional<String> role = Optional.ofNullable(roleName);
        return acquireSlot(role).thenCompose(isAcquired -> {
            if (!isAcquired) {
                return refusal.get();
            }
            CompletableFuture<T> result =
                    CompletableFuture.completedFuture(null).thenCompose(_ -> statement.get());
            var _ = CompletableFuture.anyOf(decision, result)
                    .whenComplete((_, _) -> context.loop().execute(() -> releaseSlot(role)));
            return result;
        });
    }

    private CompletableFuture<Boolean> acquireSlot(Optional<String> role) {
        if (runningCountsByRole.getOrDefault(role, 0) < MAX_RUNNING_COUNT) {
            runningCountsByRole.merge(role, 1, Integer::sum);
            return CompletableFuture.completedFuture(true);
        }
        var waiter = new Waiter(new CompletableFuture<>());
        Queue<Waiter> waiters = waitersByRole.computeIfAbsent(role, _ -> new ArrayDeque<>());
        waiters.add(waiter);
        var timeout = context.loop().schedule(context.toNanos(MAX_WAIT_INTERVALS), () -> {
            waiters.remove(waiter);
            waiter.isAcquired().complete(false);
        });
        return waiter.isAcquired().whenComplete((_, _) -> timeout.cancel());
    }

    private void releaseSlot(Optional<String> role) {
        Queue<Waiter> waiters = waitersByRole.get(role);
        if (waiters != null && !waiters.isEmpty()) {
            waiters.remove().isAcquired().complete(true);
        } else {
            waitersByRole.remove(role);
            runningCountsByRole.computeIfPresent(role, (_, count) -> count == 1 ? null : count - 1);
        }
    }
}
