package dev.tutti.cluster.log;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the smallest heap among the members. An unresponsive one counts with its last answer, if any. Confined to the
 * control loop.
 */
public final class HeapSurvey {
    private static final double TIMEOUT_INTERVALS = 1;

    record Query(UUID clusterId) implements MemberContext.Request {}

    private static final RpcMethod<Query, Long> GET_HEAP_BYTES =
            new RpcMethod<>("cluster.heapBytes", Query.class, Long.class);

    private final MemberContext context;
    private final long localHeapBytes = Runtime.getRuntime().maxMemory();
    private final Map<Long, Long> heapBytesByDiskId = new HashMap<>();

    public HeapSurvey(MemberContext context) {
        this.context = context;
        context.register(GET_HEAP_BYTES, (_, _) -> CompletableFuture.completedFuture(localHeapBytes));
    }

    /** Asks every live member. Never fails. */
    public CompletableFuture<?> queryMembers() {
        return Futures.collect(context.getMetadata().getNodes().stream()
                .filter(node -> node.id() != context.localNodeId() && context.isAlive(node.id()))
                .map(this::queryMember)
                .toList());
    }

    private CompletableFuture<Void> queryMember(NodeInfo node) {
        return context.callMember(
                        context.getMetadata(),
                        node.id(),
                        GET_HEAP_BYTES,
                        new Query(context.getClusterId()),
                        context.toNanos(TIMEOUT_INTERVALS))
                .thenAccept(heapBytes -> heapBytesByDiskId.put(node.diskId(), heapBytes))
                .exceptionally(_ -> null);
    }

    /** @param departingIds the members whose departures are being proposed, and whose heaps therefore do not count */
    public long getMinHeapBytes(List<Integer> departingIds) {
        return context.getMetadata().getNodes().stream()
                .filter(node -> !node.state().isDeparting() && !departingIds.contains(node.id()))
                .map(node -> node.id() == context.localNodeId()
                        ? Long.valueOf(localHeapBytes)
                        : heapBytesByDiskId.get(node.diskId()))
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue)
                .min()
                .orElse(localHeapBytes);
    }
}
