package dev.tutti.cluster.paxos;

import dev.tutti.cluster.change.ChangeScope;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ChangeIntent;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Detects whether a delayed change would invalidate writes that began after a deadline, but before the members had its
 * intent. A table also counts as written when this process first sees it, since a restore or an earlier process may
 * have filled it; no restore fills a truncated one. Confined to the control loop, but for {@link #recordWrite}.
 */
public final class LateWriteDetector {
    /** Write times are rounded up by this much, so that the shards seldom store to shared memory. */
    private static final double RESOLUTION_INTERVALS = 0.05;

    record IdleTimeRequest(UUID clusterId, ChangeIntent intent) implements MemberContext.Request {}

    /** @param idleNanos the age of the last write that the intent would invalidate and did not delay */
    record IdleTimeResponse(long idleNanos) {}

    private static final RpcMethod<IdleTimeRequest, IdleTimeResponse> GET_IDLE_TIME =
            new RpcMethod<>("intent.idleTime", IdleTimeRequest.class, IdleTimeResponse.class);

    private final MemberContext context;
    private final Map<Integer, AtomicLong> lastWriteNanosByTableId = new ConcurrentHashMap<>();

    /** As of each intent's publication, since later writes wait for its end. */
    private final Map<ChangeIntent, OptionalLong> lastWriteNanosByIntent = new HashMap<>();

    private final long startNanos;
    private Set<Integer> memberIds = Set.of();
    private Set<UUID> tableUuids = Set.of();

    public LateWriteDetector(MemberContext context) {
        this.context = context;
        startNanos = context.getNowNanos();
    }

    public void start() {
        context.register(
                GET_IDLE_TIME,
                (_, request) ->
                        CompletableFuture.completedFuture(new IdleTimeResponse(computeIdleNanos(request.intent()))));
        context.log().addListener(this::handleMetadata);
        handleMetadata(context.getMetadata());
    }

    /** See {@link dev.tutti.cluster.ClusterService#recordWrite}. */
    public void recordWrite(int tableId, long arrivalNanos) {
        AtomicLong lastWriteNanos = getLastWriteNanos(tableId);
        if (arrivalNanos - lastWriteNanos.get() > 0) {
            lastWriteNanos.accumulateAndGet(
                    arrivalNanos + context.toNanos(RESOLUTION_INTERVALS), LateWriteDetector::selectLaterNanos);
        }
    }

    private AtomicLong getLastWriteNanos(int tableId) {
        AtomicLong lastWriteNanos = lastWriteNanosByTableId.get(tableId);
        return lastWriteNanos != null
                ? lastWriteNanos
                : lastWriteNanosByTableId.computeIfAbsent(tableId, _ -> new AtomicLong(context.getNowNanos()));
    }

    private static long selectLaterNanos(long firstNanos, long secondNanos) {
        return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
    }

    private void handleMetadata(ClusterMetadata metadata) {
        lastWriteNanosByTableId.keySet().removeIf(metadata::isTableDropped);
        metadata.getTables()
                .forEach(table -> lastWriteNanosByTableId.computeIfAbsent(
                        table.id(),
                        _ -> new AtomicLong(tableUuids.contains(table.uuid()) ? startNanos : context.getNowNanos())));
        tableUuids = metadata.getTables().stream().map(TableMetadata::uuid).collect(Collectors.toSet());
        Set<Integer> newMemberIds = metadata.getNodes().stream()
                .filter(node -> node.state() != NodeState.REMOVING)
                .map(NodeInfo::id)
                .collect(Collectors.toSet());
        if (!newMemberIds.containsAll(memberIds)) {
            // A member that has left can no longer report its writes.
            metadata.getTables().forEach(table -> recordWrite(table.id(), context.getNowNanos()));
        }
        memberIds = newMemberIds;
        lastWriteNanosByIntent.keySet().retainAll(metadata.getIntents());
        metadata.getIntents()
                .forEach(intent -> lastWriteNanosByIntent.computeIfAbsent(intent, this::findLastWriteNanos));
    }

    private OptionalLong findLastWriteNanos(ChangeIntent intent) {
        ClusterMetadata metadata = context.getMetadata();
        return metadata.getKeyspaces().stream()
                .flatMap(keyspace -> metadata.getTables(keyspace.id()).stream()
                        .filter(table -> intent.coversAnyPath(ChangeScope.createWritePaths(
                                keyspace.name(),
                                table.name(),
                                table.columns().stream().map(ColumnMetadata::name)))))
                .mapToLong(table -> getLastWriteNanos(table.id()).get())
                .reduce(LateWriteDetector::selectLaterNanos);
    }

    private long computeIdleNanos(ChangeIntent intent) {
        OptionalLong recordedNanos = lastWriteNanosByIntent.get(intent);
        // A member with a full disk has not published the intent, and refuses writes instead.
        OptionalLong lastWriteNanos = recordedNanos == null ? findLastWriteNanos(intent) : recordedNanos;
        return lastWriteNanos.isPresent() ? context.getNowNanos() - lastWriteNanos.getAsLong() : Long.MAX_VALUE;
    }

    /**
     * Completes with whether one of nodeIds, which all delay or refuse the writes that intent would invalidate, fails
     * to confirm that it has coordinated none since deadlineNanos. Asks nobody before that deadline. Throws if one of
     * them is no longer a member.
     */
    CompletableFuture<Boolean> mayHaveLateWrites(ChangeIntent intent, List<Integer> nodeIds, long deadlineNanos) {
        if (context.getNowNanos() - deadlineNanos < 0) {
            return CompletableFuture.completedFuture(false);
        }
        return Futures.collect(nodeIds.stream()
                        .map(nodeId -> context.rpc()
                                .call(
                                        context.getControlEndpoint(context.getMetadata(), nodeId),
                                        GET_IDLE_TIME,
                                        new IdleTimeRequest(context.getClusterId(), intent),
                                        context.toNanos(PaxosProtocol.PHASE_TIMEOUT_INTERVALS))
                                .handle((response, failure) -> failure != null
                                        || response.idleNanos() <= context.getNowNanos() - deadlineNanos))
                        .toList())
                .thenApply(results -> results.contains(true));
    }
}
