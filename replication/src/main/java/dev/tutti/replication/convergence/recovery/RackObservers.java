package dev.tutti.replication.convergence.recovery;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcException;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.convergence.recovery.ObserverChecks.Observer;
import dev.tutti.replication.convergence.round.ClosedTimestampPublisher;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.ObservedLogPosition;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.StateStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has two nodes of this node's rack record the shard's position, and records those of others. Replicas are in other
 * racks, so a partition between racks hides them all. Confined to the shard's event loop.
 */
public final class RackObservers {
    /** @param closedTimestamp the shard's closed timestamp at position */
    record Entry(
            long diskId,
            int shard,
            ObservedLogPosition position,
            @JsonProperty("seal") long closedTimestamp) {}

    record Entries(List<Entry> entries) {}

    /**
     * @param hasCheckedDisk whether the sender has durably acted on the recorded entry, which may then be replaced
     * @param receiverDiskId see {@link ReplicaTable#isReceiver}
     */
    record Request(Entry entry, boolean hasCheckedDisk, long receiverDiskId) {}

    record Response(@Nullable Entry recorded) {}

    private static final RpcMethod<Request, Response> RECORD_POSITION =
            new RpcMethod<>("round.witness", Request.class, Response.class);

    private static final StateStore.Key<Entries> ENTRIES = new StateStore.Key<>("rack-witnesses", Entries.class);
    private static final int OBSERVER_COUNT = 2;
    private static final int INTERVAL_TICKS = 2;

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final StateStore store;
    private final ClosedTimestampPublisher closedTimestampPublisher;
    private final RollbackDetector rollbacks;
    private final List<Entry> entries;
    private final Set<Long> checkedDiskIds = new HashSet<>();
    private final Set<Long> awaitedDiskIds = new HashSet<>();
    private List<NodeInfo> observers = List.of();
    private boolean hasUnsavedEntry;
    private long tickCount;

    public RackObservers(
            ConvergenceContext context,
            ReplicaTable table,
            StateStore store,
            ClosedTimestampPublisher closedTimestampPublisher,
            RollbackDetector rollbacks) {
        this.context = context;
        this.table = table;
        this.store = store;
        this.closedTimestampPublisher = closedTimestampPublisher;
        this.rollbacks = rollbacks;
        entries =
                new ArrayList<>(store.loadRecord(ENTRIES).map(Entries::entries).orElse(List.of()));
        onMetadataChanged();
    }

    /** Call this once the start is durable. */
    public void start() {
        context.rpc()
                .register(
                        RECORD_POSITION,
                        (_, request) -> table.isReceiver(request.receiverDiskId())
                                ? CompletableFuture.completedFuture(recordEntry(request))
                                : CompletableFuture.failedFuture(
                                        new RpcException("the address has diskId=" + table.getDiskId())));
    }

    /** Selects the next nodes of the rack in the cyclic order of node ids, so that each observes equally many. */
    public void onMetadataChanged() {
        ClusterMetadata metadata = context.getMetadata();
        hasUnsavedEntry |= entries.removeIf(entry -> metadata.getNodeByDiskId(entry.diskId()) == null);
        observers = listRackSuccessors().stream().limit(OBSERVER_COUNT).toList();
    }

    /** Returns the other nodes of the rack in the cyclic order of node ids, beginning after this one. */
    private List<NodeInfo> listRackSuccessors() {
        ClusterMetadata metadata = context.getMetadata();
        NodeInfo local = metadata.getNode(context.cluster().getLocalNodeId());
        return local == null
                ? List.of()
                : metadata.getNodes().stream()
                        .filter(node -> node.id() != local.id() && node.rack().equals(local.rack()))
                        .sorted(Comparator.comparingLong(node -> Integer.toUnsignedLong(node.id() - local.id())))
                        .toList();
    }

    /** Returns the shards that report their positions to this one. */
    Stream<Endpoint> streamObservedEndpoints() {
        int localShard = context.rpc().getLocalEndpoint().shard();
        return listRackSuccessors().reversed().stream().limit(OBSERVER_COUNT).flatMap(node -> {
            int localShardCount =
                    context.getMetadata().requireNode(table.getNodeId()).shardCount();
            return IntStream.range(0, node.shardCount())
                    .filter(shard -> shard % localShardCount == localShard)
                    .mapToObj(shard -> new Endpoint(node.address(), shard));
        });
    }

    /** Returns the observers that have not checked the disk since the start. */
    Stream<Observer> streamUncheckedObservers() {
        return observers.stream()
                .filter(observer ->
                        !checkedDiskIds.contains(observer.diskId()) && observer.state() != NodeState.REMOVING)
                .map(observer -> new Observer(observer.id(), observer.diskId(), getEndpoint(observer), false));
    }

    private Endpoint getEndpoint(NodeInfo observer) {
        return new Endpoint(observer.address(), context.rpc().getLocalEndpoint().shard() % observer.shardCount());
    }

    public void onTick() {
        if (++tickCount % INTERVAL_TICKS == 0) {
            context.loop().requireSuccess(reportPosition());
        }
    }

    public CompletableFuture<Void> saveEntries() {
        boolean isChanged = hasUnsavedEntry;
        hasUnsavedEntry = false;
        return isChanged ? store.saveRecord(ENTRIES, new Entries(entries)) : CompletableFuture.completedFuture(null);
    }

    /** The future completes when each observer has answered or timed out. */
    public CompletableFuture<?> reportPosition() {
        return Futures.collect(observers.stream()
                .filter(observer -> !awaitedDiskIds.contains(observer.diskId()))
                .map(this::reportPosition)
                .toList());
    }

    private CompletableFuture<Boolean> reportPosition(NodeInfo observer) {
        int shard = context.rpc().getLocalEndpoint().shard();
        var entry = new Entry(
                table.getDiskId(),
                shard,
                rollbacks.getDurablePosition(),
                closedTimestampPublisher.getDurableClosedTimestamp());
        var request = new Request(entry, checkedDiskIds.contains(observer.diskId()), observer.diskId());

        awaitedDiskIds.add(observer.diskId());
        return context.callPeer(getEndpoint(observer), RECORD_POSITION, request)
                .thenCompose(response -> request.hasCheckedDisk() || response.recorded() == null
                        ? CompletableFuture.completedFuture(null)
                        : rollbacks.checkRackObservation(
                                observer.address(),
                                response.recorded().position(),
                                response.recorded().closedTimestamp()))
                .handle((_, failure) -> {
                    awaitedDiskIds.remove(observer.diskId());
                    if (failure != null) {
                        var _ = ConvergenceContext.describeTransientFailure(failure);
                        return false;
                    }
                    return checkedDiskIds.add(observer.diskId());
                });
    }

    @Nullable
    Entry findEntry(long diskId, int shard) {
        return entries.stream()
                .filter(entry -> entry.diskId() == diskId && entry.shard() == shard)
                .findFirst()
                .orElse(null);
    }

    private Response recordEntry(Request request) {
        Entry reported = request.entry();
        Entry recorded = findEntry(reported.diskId(), reported.shard());
        if (recorded == null || isReplacedBy(recorded, request)) {
            entries.remove(recorded);
            entries.add(reported);
            hasUnsavedEntry = true;
        }
        return new Response(recorded);
    }

    /** A delayed request must not replace a later position. */
    private static boolean isReplacedBy(Entry recorded, Request request) {
        Entry reported = request.entry();
        return reported.position().bootId() == recorded.position().bootId()
                ? reported.position().position() > recorded.position().position()
                : request.hasCheckedDisk() && reported.closedTimestamp() >= recorded.closedTimestamp();
    }
}
