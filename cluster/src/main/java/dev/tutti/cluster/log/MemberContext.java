package dev.tutti.cluster.log;

import dev.tutti.cluster.Liveness;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.time.TimeService;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.RpcException;
import dev.tutti.core.runtime.RpcMethod;
import java.util.Comparator;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * What the protocols of one member share. Confined to the control loop.
 *
 * @param intervalNanos the probe interval, the unit of every timeout
 */
public record MemberContext(
        EventLoop loop,
        Rpc rpc,
        MetadataLog log,
        AddressBook addresses,
        Liveness liveness,
        TimeService time,
        int localNodeId,
        long intervalNanos) {
    /** A request that only members of the same cluster may make. */
    public interface Request {
        UUID clusterId();
    }

    public ClusterMetadata getMetadata() {
        return log.getMetadata();
    }

    public ClusterMetadata getPlanningMetadata() {
        return log.getPlanningMetadata();
    }

    /** Returns where a member of metadata runs, which may not be recorded yet. */
    public Endpoint getControlEndpoint(ClusterMetadata metadata, int nodeId) {
        return Endpoint.ofControl(addresses.getAddress(metadata.requireNode(nodeId)));
    }

    /** Calls a member of metadata where it runs. */
    public <Q, R> CompletableFuture<R> callMember(
            ClusterMetadata metadata, int nodeId, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        return rpc.call(getControlEndpoint(metadata, nodeId), method, request, timeoutNanos);
    }

    public boolean isAlive(int nodeId) {
        return liveness.isAlive(nodeId);
    }

    /**
     * Returns the live acceptor with the lowest id, which does the work that needs only one node. Starting acceptors come
     * last, because a start may hang or keep failing while gossip reports the node as alive.
     */
    public Optional<Integer> findFirstLiveAcceptor() {
        return getMetadata().getAcceptorIds().stream()
                .filter(this::isAlive)
                .min(Comparator.<Integer, Boolean>comparing(
                                nodeId -> liveness.getNodeStatus(nodeId) == NodeStatus.STARTING)
                        .thenComparing(Comparator.naturalOrder()));
    }

    public boolean isFirstLiveAcceptor() {
        return findFirstLiveAcceptor().equals(Optional.of(localNodeId));
    }

    public UUID getClusterId() {
        return getMetadata().getIdentity().id();
    }

    public long getNowNanos() {
        return loop.getClock().getMonotonicNanos();
    }

    /** Returns the duration of a number of probe intervals. */
    public long toNanos(double intervalCount) {
        return (long) (intervalCount * intervalNanos);
    }

    /** Serves a method to this cluster only. */
    public <Q extends Request, R> void register(RpcMethod<Q, R> method, Rpc.Handler<Q, R> handler) {
        rpc.register(
                method,
                (sender, request) -> getClusterId().equals(request.clusterId())
                        ? handler.handleRequest(sender, request)
                        : refuse("the node belongs to clusterId=" + getClusterId()));
    }

    public static <R> CompletableFuture<R> refuse(String reason) {
        return CompletableFuture.failedFuture(new RpcException(reason));
    }
}
