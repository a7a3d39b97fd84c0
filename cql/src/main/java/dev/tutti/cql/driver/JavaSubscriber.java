package dev.tutti.cql.driver;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.protocol.SchemaEvent;
import dev.tutti.cql.system.NodeRows;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The events for the Java driver 4, which defers them, and its schema refresh too; see {@link JavaSchemaRefreshTracker}. */
final class JavaSubscriber extends EventSubscriber {
    /** The Java driver defers events for a second after the latest one, but at most 20 of them. */
    private static final long MAX_DEBOUNCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The time for a driver's next control node to apply the epoch. */
    private static final long RECONNECTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The Java driver applies a node event after 1 s, and refreshes its schema 1 s after the latest schema event. */
    private static final long REFRESH_POSTPONEMENT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

    /** With this port, an address denotes no node that a driver knows. */
    private static final int UNKNOWN_PORT = 0;

    /** True from version 4.15. Earlier ones read all nodes only on a new control connection. */
    private final boolean readsAllNodesOnUnknownUp;

    private final JavaSchemaRefreshTracker schemaRefreshes;

    /** The latest change of tokens, while the Java driver may still be deferring its events. */
    private @Nullable RingDifference pendingDifference;

    private SchemaEvent lastSchemaEvent = SchemaEvent.ofKeyspace(SchemaEvent.Type.UPDATED, "");
    private boolean isClosing;
    private boolean isMoving;

    JavaSubscriber(Session session, Runnable connectionCloser, boolean readsAllNodesOnUnknownUp) {
        super(session, connectionCloser);
        this.readsAllNodesOnUnknownUp = readsAllNodesOnUnknownUp;
        schemaRefreshes = new JavaSchemaRefreshTracker(loop);
        session.setSchemaReadListener(schemaRefreshes::recordSchemaRead);
    }

    @Override
    public boolean isExpectedToLeave(boolean hasServingPeer) {
        return schemaRefreshes.isRefreshPending()
                || (hasServingPeer && (!isControlConnection() || canMoveControlConnection()));
    }

    /** Each event postpones the refresh, and so the close. The driver reads the whole schema on its next connection. */
    @Override
    void sendSchemaEvent(SchemaEvent event) {
        lastSchemaEvent = event;
        if (!isClosing && cluster.getLiveness().getNodeStatus(cluster.getLocalNodeId()) != NodeStatus.DRAINING) {
            sendLastSchemaEvent();
        }
    }

    private void sendLastSchemaEvent() {
        schemaRefreshes.recordEvent();
        super.sendSchemaEvent(lastSchemaEvent);
    }

    /** Returns whether a drain of the local node makes the driver open its next control connection before this one closes. */
    private boolean canMoveControlConnection() {
        NodeInfo localNode = cluster.getMetadata().getNode(cluster.getLocalNodeId());
        // After a move, version 4.9 takes each close of its previous connection for a failure, and moves without end.
        return readsAllNodesOnUnknownUp && localNode != null && NodeRows.isAdvertised(localNode);
    }

    /**
     * The Java driver 4 replaces a closed control connection after over 1 s, but that of a removed node at once. UP makes
     * it add localNode again, even if no other node accepts it.
     */
    private void moveControlConnection(NodeInfo localNode) {
        isMoving = true;
        sendNodeEvent(NodeEvent.REMOVED_NODE, localNode);
        announceUnknownNode(localNode);
        // These events schedule a refresh. The close is for a session that has not moved by then.
        schemaRefreshes.recordEvent();
        closeAfterSchemaRefresh();
    }

    private void closeAfterSchemaRefresh() {
        if (!isClosing) {
            isClosing = true;
            schemaRefreshes.runAfterRefresh(connectionCloser);
        }
    }

    @Override
    void announceStatusChange(NodeEvent event, NodeInfo node) {
        sendNodeEvent(event, node);
        // Of the deferred events for one address, the Java driver keeps the last, so this one would cancel the removal.
        if (pendingDifference != null
                && pendingDifference
                        .newestPeer()
                        .filter(peer -> peer.id() == node.id())
                        .isPresent()) {
            forceRingRebuild(pendingDifference);
        }
    }

    /**
     * The driver finishes its requests to a removed node. A driver that has removed all nodes never reconnects, so a node's
     * own removal only moves the control connection, and the next control node announces the lasting one.
     */
    @Override
    void sendDrainEvents(List<NodeInfo> drainingNodes, List<NodeInfo> changedNodes) {
        int localNodeId = cluster.getLocalNodeId();
        changedNodes.stream()
                .filter(node -> node.id() != localNodeId)
                .forEach(node -> announceStatusChange(
                        drainingNodes.contains(node) ? NodeEvent.REMOVED_NODE : NodeEvent.NEW_NODE, node));
        if (!isClosing && canMoveControlConnection()) {
            drainingNodes.stream().filter(node -> node.id() == localNodeId).forEach(this::moveControlConnection);
        }
    }

    /** The driver finishes its requests to a removed node, so no node is retained. */
    @Override
    void announceDepartures(Departures departures) {}

    @Override
    void announceRingChange(RingDifference difference) {
        if (!readsAllNodesOnUnknownUp && !difference.hasSameNodes()) {
            // Told of one node, the driver reads only that node's tokens.
            loop.schedule(RECONNECTION_DELAY_NANOS, this::closeAfterSchemaRefresh);
        } else if (difference.hasChangedTokens()) {
            forceRingRebuild(difference);
            pendingDifference = difference;
            loop.schedule(MAX_DEBOUNCE_NANOS, () -> finishRingRebuild(difference));
        } else {
            super.announceRingChange(difference);
        }
    }

    /**
     * The Java driver reads all tokens when an unknown node is UP, and rebuilds its ring only if that read also finds a
     * node added or removed. Announcing a peer as removed first ensures that it does, whatever it knew before.
     */
    private void forceRingRebuild(RingDifference difference) {
        sendPeerEvent(NodeEvent.REMOVED_NODE, difference);
        announceUnknownNode(difference.localNode());
    }

    /** The peer is still missing if the driver's read timed out or overtook the removal. UP then repeats the read. */
    @SuppressWarnings("ReferenceEquality") // A later difference may be equal, and has its own timer.
    private void finishRingRebuild(RingDifference difference) {
        if (pendingDifference == difference) {
            pendingDifference = null;
            if (readsAllNodesOnUnknownUp) {
                sendPeerEvent(NodeEvent.UP, difference);
            } else {
                closeAfterSchemaRefresh();
            }
        }
    }

    private void announceUnknownNode(NodeInfo localNode) {
        sendAddressEvent(NodeEvent.UP, NodeRows.getAddress(localNode).getAddress(), UNKNOWN_PORT);
    }

    @Override
    void sendAddressEvent(NodeEvent event, byte[] address, int port) {
        super.sendAddressEvent(event, address, port);
        if (isMoving) {
            // Each node event defers the removal of the control node. A refresh during it would block all later ones.
            loop.schedule(REFRESH_POSTPONEMENT_DELAY_NANOS, this::sendLastSchemaEvent);
        }
    }
}
