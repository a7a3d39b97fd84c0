package dev.tutti.cql.driver;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.system.NodeRows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Makes the Python driver leave each draining node. The driver stops selecting a host in another data center, and keeps
 * its pool open. It does not reconnect to such a host, so status events wait until it has read the true data center. See
 * journal/design/draining.md. Confined to the control connection's loop.
 */
final class PythonSubscriber extends EventSubscriber {
    /** The time for the driver to apply the rows of the node tables. */
    private static final long ROW_PROCESSING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A read of the peers may be a check of the schema version. The requested read follows within this time. */
    private static final long RENAMED_RACK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Status(NodeEvent event, NodeInfo node) {}

    /** The nodes that the driver may have in another data center. */
    private final Set<Integer> ignoredNodeIds = new HashSet<>();

    private final Map<Integer, Status> deferredStatusById = new HashMap<>();
    private boolean isRenamedRackUnread;

    PythonSubscriber(Session session, Runnable connectionCloser) {
        super(session, connectionCloser);
        session.setPeerReadListener(this::handlePeerRead);
    }

    @Override
    boolean ignoresDrainingNodes() {
        return true;
    }

    /** The driver also has to stay until it has learned that each drained node belongs to its data center. */
    @Override
    public boolean isExpectedToLeave(boolean hasServingPeer) {
        return hasServingPeer || !ignoredNodeIds.isEmpty();
    }

    /**
     * The driver ignores the move of a live node, and aborts its requests to a removed one. But it rebuilds its ring at
     * each read that finds a peer in another rack, and keeps that peer's pool. So one peer's rack is renamed for a while.
     */
    @Override
    void announceTokenChange(RingDifference difference) {
        difference.newestPeer().ifPresent(peer -> {
            // If the driver has read a renamed rack already, the restored one makes it read the latest tokens.
            if (session.getRingView().renamedRackNodeIds().isEmpty()) {
                isRenamedRackUnread = true;
                showRenamedRacks(Set.of(peer.id()));
            }
        });
    }

    private void showRenamedRacks(Set<Integer> nodeIds) {
        session.setRingView(session.getRingView().withRenamedRackNodeIds(nodeIds));
        requestPeerRead();
    }

    @Override
    void sendDrainEvents(List<NodeInfo> drainingNodes, List<NodeInfo> changedNodes) {
        if (!changedNodes.isEmpty()) {
            Set<Integer> nodeIds = drainingNodes.stream().map(NodeInfo::id).collect(Collectors.toUnmodifiableSet());
            ignoredNodeIds.addAll(nodeIds);
            session.setRingView(session.getRingView().withRemoteNodeIds(nodeIds));
            requestPeerRead();
        }
    }

    @Override
    void announceStatusChange(NodeEvent event, NodeInfo node) {
        if (ignoredNodeIds.contains(node.id())) {
            deferredStatusById.put(node.id(), new Status(event, node));
        } else {
            sendNodeEvent(event, node);
        }
    }

    /** After UP for an unknown address, the driver reads the node tables within 2 s. After a topology event it takes 10 s. */
    private void requestPeerRead() {
        sendAddressEvent(NodeEvent.UP, NodeRows.getAliasAddress(cluster.getLocalNodeId()), clientPort);
    }

    private void handlePeerRead() {
        if (isRenamedRackUnread) {
            isRenamedRackUnread = false;
            loop.schedule(RENAMED_RACK_PERIOD_NANOS, () -> showRenamedRacks(Set.of()));
        }
        if (isShownAsRemote(cluster.getLocalNodeId())) {
            // The driver notices a closed control connection only when it uses it, so one read stays pending.
            requestPeerRead();
        }
        for (int nodeId : ignoredNodeIds) {
            if (!isShownAsRemote(nodeId)) {
                loop.schedule(ROW_PROCESSING_DELAY_NANOS, () -> sendDeferredStatus(nodeId));
            }
        }
    }

    private void sendDeferredStatus(int nodeId) {
        if (isShownAsRemote(nodeId)) {
            return;
        }
        ignoredNodeIds.remove(nodeId);
        Status status = deferredStatusById.remove(nodeId);
        if (status != null) {
            // The driver ignores UP for a host that it has as up, even without a pool. It ignores DOWN if a pool is
            // open.
            sendNodeEvent(NodeEvent.DOWN, status.node());
            if (status.event() == NodeEvent.UP) {
                sendNodeEvent(NodeEvent.UP, status.node());
            }
        }
    }

    private boolean isShownAsRemote(int nodeId) {
        return session.getRingView().remoteNodeIds().contains(nodeId);
    }
}
