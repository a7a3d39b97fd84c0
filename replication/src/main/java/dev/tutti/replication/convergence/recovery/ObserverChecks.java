package dev.tutti.replication.convergence.recovery;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcException;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.convergence.recovery.DiskMarkerChecks.UncheckedNode;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.ObservedLogPosition;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.ReplicaState;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells {@link DiskMarkerChecks} which observers have yet to check a shard's disk, and fetches their observed log
 * positions where a round would be too late or has no link. Confined to the shard's event loop.
 */
public final class ObserverChecks {
    /** A shard that may have recorded a position of this one, as a peer or else as one of {@link RackObservers}. */
    record Observer(int nodeId, long diskId, Endpoint endpoint, boolean isPeer) {}

    /**
     * Asks observer what it has recorded of the shard at origin. Any other shard that receives it forwards it.
     *
     * @param incarnation see {@link ReplicaTable#getIncarnation}
     */
    record Query(Observer observer, Endpoint origin, long originDiskId, long incarnation) {}

    /** @param closedTimestamp see {@link RackObservers.Entry}; 0 from a peer */
    record Observation(@Nullable ObservedLogPosition position, long closedTimestamp) {}

    private static final RpcMethod<Query, Observation> GET_OBSERVATION =
            new RpcMethod<>("round.observation", Query.class, Observation.class);

    private static final RpcMethod<Query, Observation> RELAY_QUERY =
            new RpcMethod<>("round.observation.relay", Query.class, Observation.class);

    /** Has the sender's disk id, and is answered once the receiver has checked its disk against the sender. */
    private static final RpcMethod<Long, Boolean> OFFER_OBSERVATION =
            new RpcMethod<>("round.observation.offer", Long.class, Boolean.class);

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final RackObservers rackObservers;
    private final RollbackDetector rollbacks;
    private final DiskMarkerChecks markerChecks;

    /** Each completes once what the fetched position proves is durable. One that fails is removed. */
    private final Map<Observer, CompletableFuture<Void>> checks = new HashMap<>();

    public ObserverChecks(
            ConvergenceContext context,
            ReplicaTable table,
            RackObservers rackObservers,
            RollbackDetector rollbacks,
            DiskMarkerChecks markerChecks) {
        this.context = context;
        this.table = table;
        this.rackObservers = rackObservers;
        this.rollbacks = rollbacks;
        this.markerChecks = markerChecks;
    }

    /**
     * Call this once the start is durable. It has the live shards that this one observes check their disks, and the future
     * completes when each has answered or timed out. Until then no shard of this node may send a round, which would
     * withdraw the marker's proof of all the receiver's shards.
     */
    public CompletableFuture<?> start() {
        context.rpc().register(GET_OBSERVATION, (_, query) -> getObservation(query));
        context.rpc()
                .register(
                        RELAY_QUERY,
                        (_, query) -> context.callPeer(query.observer().endpoint(), GET_OBSERVATION, query));
        context.rpc().register(OFFER_OBSERVATION, this::acceptOffer);
        Stream<Endpoint> observedEndpoints = Stream.concat(
                table.getPeers().stream().map(peer -> peer.endpoint), rackObservers.streamObservedEndpoints());
        return Futures.collect(observedEndpoints
                .distinct()
                .filter(endpoint -> isEnabled() && isAlive(context.getMetadata().getNodeByAddress(endpoint.address())))
                .map(endpoint -> tolerateFailure(context.callPeer(endpoint, OFFER_OBSERVATION, table.getDiskId())))
                .toList());
    }

    /** Queries each unchecked observer that gossip reports alive, directly and through another node. */
    public void onTick() {
        publishNodes();
        for (Observer observer : listUncheckedObservers()) {
            if (isEnabled()
                    && !checks.containsKey(observer)
                    && context.cluster().getLiveness().isAlive(observer.nodeId())) {
                context.loop().requireSuccess(fetchObservation(observer, observer.endpoint(), GET_OBSERVATION));
                drawRelays(observer)
                        .forEach(
                                relay -> context.loop().requireSuccess(fetchObservation(observer, relay, RELAY_QUERY)));
            }
        }
    }

    public void publishNodes() {
        markerChecks.setUncheckedNodes(
                context.rpc().getLocalEndpoint().shard(),
                listUncheckedObservers().stream()
                        .map(observer -> new UncheckedNode(
                                observer.nodeId(), observer.endpoint().address()))
                        .distinct()
                        .toList(),
                table.getPeers().stream().anyMatch(PeerShard::hasCheckedDisk));
    }

    /** Once its peers have confirmed or rebuilt every range, the shard needs no further check of the marker. */
    private List<Observer> listUncheckedObservers() {
        boolean isConfirmed = !table.getReplicas().isEmpty()
                && table.countReplicas(state -> state != ReplicaState.READY && state.getPhase() != Phase.BOOTSTRAPPING)
                        == 0;
        if (isConfirmed) {
            return List.of();
        }
        Stream<Observer> peers = table.getPeers().stream()
                .filter(peer -> !peer.hasCheckedDisk() && !peer.isDeclaredDead())
                .map(peer -> new Observer(peer.nodeId, peer.diskId, peer.endpoint, true));
        return Stream.concat(peers, rackObservers.streamUncheckedObservers())
                .filter(observer -> !hasChecked(observer))
                .toList();
    }

    private boolean hasChecked(Observer observer) {
        CompletableFuture<Void> check = checks.get(observer);
        return check != null && check.state() == CompletableFuture.State.SUCCESS;
    }

    /** Returns a reachable peer, and any live member, since gossip may reach observer only through one that is no peer. */
    private List<Endpoint> drawRelays(Observer observer) {
        List<Endpoint> peers = table.getPeers().stream()
                .filter(peer -> peer.isReachable() && peer.nodeId != observer.nodeId())
                .map(peer -> peer.endpoint)
                .toList();
        List<Endpoint> members = context.getMetadata().getNodes().stream()
                .filter(node -> node.id() != observer.nodeId() && node.id() != table.getNodeId() && isAlive(node))
                .map(node -> new Endpoint(node.address(), 0))
                .toList();
        return Stream.of(peers, members)
                .filter(candidates -> !candidates.isEmpty())
                .map(candidates -> candidates.get(context.getRandom().nextInt(candidates.size())))
                .distinct()
                .toList();
    }

    private CompletableFuture<Boolean> acceptOffer(Endpoint sender, long senderDiskId) {
        return Futures.collect(listUncheckedObservers().stream()
                        .filter(observer -> observer.endpoint().equals(sender) && observer.diskId() == senderDiskId)
                        .map(observer -> fetchObservation(observer, sender, GET_OBSERVATION))
                        .toList())
                .thenApply(_ -> true);
    }

    private CompletableFuture<Boolean> fetchObservation(
            Observer observer, Endpoint target, RpcMethod<Query, Observation> method) {
        var query = new Query(observer, context.rpc().getLocalEndpoint(), table.getDiskId(), table.getIncarnation());
        return tolerateFailure(context.callPeer(target, method, query).thenCompose(observation -> {
            CompletableFuture<Void> check = checks.computeIfAbsent(observer, _ -> checkDisk(observer, observation));
            return check.whenComplete((_, failure) -> {
                if (failure != null) {
                    checks.remove(observer, check);
                }
                publishNodes();
            });
        }));
    }

    private CompletableFuture<Void> checkDisk(Observer observer, Observation observation) {
        ObservedLogPosition position = observation.position();
        if (position == null) {
            return CompletableFuture.completedFuture(null);
        }
        if (!observer.isPeer()) {
            return rollbacks.checkRackObservation(
                    observer.endpoint().address(), position, observation.closedTimestamp());
        }
        PeerShard peer =
                table.getPeerByDisk(observer.diskId(), observer.endpoint().shard());
        return peer == null
                ? CompletableFuture.failedFuture(new RpcException(observer.endpoint() + " is no longer a peer"))
                : rollbacks.checkObservedPosition(peer, position);
    }

    private CompletableFuture<Observation> getObservation(Query query) {
        if (!table.isReceiver(query.observer().diskId())) {
            return CompletableFuture.failedFuture(new RpcException("the address has diskId=" + table.getDiskId()));
        }
        if (!query.observer().isPeer()) {
            RackObservers.Entry entry =
                    rackObservers.findEntry(query.originDiskId(), query.origin().shard());
            return CompletableFuture.completedFuture(
                    entry == null
                            ? new Observation(null, 0)
                            : new Observation(entry.position(), entry.closedTimestamp()));
        }
        PeerShard peer =
                table.getPeerByDisk(query.originDiskId(), query.origin().shard());
        if (peer != null && peer.endpoint.equals(query.origin())) {
            // As in a round: a running pull from an earlier start must not raise the position after this response.
            peer.recordIncarnation(query.incarnation());
        }
        return CompletableFuture.completedFuture(new Observation(peer == null ? null : peer.getObservedPosition(), 0));
    }

    private boolean isEnabled() {
        return context.getMetadata().isEnabled(ClusterFeature.OBSERVATION_QUERIES);
    }

    private boolean isAlive(@Nullable NodeInfo node) {
        return node != null && context.cluster().getLiveness().isAlive(node.id());
    }

    /** Returns whether call has succeeded. The result fails only for a bug. */
    private static CompletableFuture<Boolean> tolerateFailure(CompletableFuture<?> call) {
        return call.handle((_, failure) -> {
            if (failure != null) {
                var _ = ConvergenceContext.describeTransientFailure(failure);
            }
            return failure == null;
        });
    }
}
