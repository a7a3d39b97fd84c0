package dev.tutti.cql.connection;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.execution.CqlShard;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.ResponseWriter;
import dev.tutti.cql.protocol.SchemaEvent;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.system.NodeRows;
import dev.tutti.cql.system.RingView;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the events for which one connection has registered. Confined to the connection's loop.
 *
 * <p>A ring change alters the tokens of nodes that stay, which Cassandra's never does, so drivers need different events
 * to read them again. Protocol v4 cannot ask a client to leave a node, so that too takes different events.
 */
final class EventSubscriber {
    /** The Java driver defers events for a second after the latest one, but at most 20 of them. */
    private static final long MAX_DEBOUNCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The time for a driver's next control node to apply the epoch. */
    private static final long RECONNECTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A connection that registers this long after STARTUP has served requests, and replaces a control connection. */
    private static final long MIN_POOLED_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The Java driver applies a node event after 1 s, and refreshes its schema 1 s after the latest schema event. */
    private static final long REFRESH_POSTPONEMENT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

    /** With this port, an address denotes no node that a driver knows. */
    private static final int UNKNOWN_PORT = 0;

    private final EventLoop loop;
    private final ClusterService cluster;
    private final ResponseWriter responses;
    private final Session session;
    private final Runnable connectionCloser;
    private final DriverKind driver;
    private final int clientPort;
    private final long startupNanos;
    private final @Nullable NodeJsHostTracker nodeJsHosts;
    private final JavaSchemaRefreshTracker schemaRefreshes;
    private final Set<EventType> types = EnumSet.noneOf(EventType.class);

    /** The latest change of tokens, while the Java driver may still be deferring its events. */
    private @Nullable RingDifference pendingDifference;

    private List<NodeInfo> announcedDrainingNodes = List.of();
    private SchemaEvent lastSchemaEvent = SchemaEvent.ofKeyspace(SchemaEvent.Type.UPDATED, "");
    private boolean isClosing;
    private boolean isMoving;

    EventSubscriber(
            CqlShard shard, Session session, ResponseWriter responses, DriverKind driver, Runnable connectionCloser) {
        loop = shard.getLoop();
        cluster = shard.getCluster();
        this.session = session;
        this.connectionCloser = connectionCloser;
        this.responses = responses;
        this.driver = driver;
        clientPort = shard.getSettings().clientPort();
        startupNanos = loop.getClock().getMonotonicNanos();
        nodeJsHosts = driver == DriverKind.NODE_JS
                ? new NodeJsHostTracker(shard, session, (event, node) -> sendNodeEvent(event, node, clientPort))
                : null;
        session.setPeerReadListener(nodeJsHosts == null ? this::removeAliases : nodeJsHosts::handlePeerRead);
        schemaRefreshes = new JavaSchemaRefreshTracker(loop);
        session.setSchemaReadListener(schemaRefreshes::recordSchemaRead);
    }

    EventLoop getLoop() {
        return loop;
    }

    void register(List<String> typeNames) {
        types.addAll(typeNames.stream().map(EventSubscriber::parseType).toList());
    }

    boolean isRegistered() {
        return !types.isEmpty();
    }

    /** Returns whether the driver is shown a draining node in another data center, and so ignores it. */
    boolean ignoresDrainingNodes() {
        return driver == DriverKind.NODE_JS || driver == DriverKind.LEGACY_JAVA;
    }

    /** Returns whether the Node.js driver has yet to learn that a drained node belongs to its data center. */
    boolean hasIgnoredNodes() {
        return nodeJsHosts != null && nodeJsHosts.hasIgnoredNodes();
    }

    boolean hasPendingSchemaRefresh() {
        return schemaRefreshes.isRefreshPending();
    }

    /** Takes, at registration, the peers that have not served since they drained. */
    void announceDrainedPeers(List<NodeInfo> peers) {
        if (nodeJsHosts != null && loop.getClock().getMonotonicNanos() - startupNanos >= MIN_POOLED_AGE_NANOS) {
            // The response to REGISTER goes first.
            loop.execute(() -> nodeJsHosts.addDrainedNodes(peers));
        }
    }

    private static EventType parseType(String name) {
        try {
            return EventType.valueOf(name);
        } catch (IllegalArgumentException _) {
            throw CqlException.protocol("Unknown event type " + name);
        }
    }

    void announceSchemaChange(SchemaEvent event) {
        if (types.contains(EventType.SCHEMA_CHANGE) && session.isLoginRevoked()) {
            // Skipping the event would leave the driver with an old schema if LOGIN is restored.
            connectionCloser.run();
        } else if (types.contains(EventType.SCHEMA_CHANGE) && driver.defersSchemaRefresh()) {
            announceSchemaChangeToJava(event);
        } else {
            sendEvent(EventType.SCHEMA_CHANGE, event::writeTo);
        }
    }

    /** Each event postpones the refresh, and so the close. The driver reads the whole schema on its next connection. */
    private void announceSchemaChangeToJava(SchemaEvent event) {
        lastSchemaEvent = event;
        if (!isClosing && cluster.getNodeStatus(cluster.getLocalNodeId()) != NodeStatus.DRAINING) {
            sendLastSchemaEvent();
        }
    }

    private void sendLastSchemaEvent() {
        schemaRefreshes.recordEvent();
        sendEvent(EventType.SCHEMA_CHANGE, lastSchemaEvent::writeTo);
    }

    /** Returns whether a drain of the local node makes the driver open its next control connection before this one closes. */
    boolean canMoveControlConnection() {
        NodeInfo localNode = cluster.getMetadata().getNode(cluster.getLocalNodeId());
        // After a move, version 4.9 takes each close of its previous connection for a failure, and moves without end.
        return driver == DriverKind.JAVA && localNode != null && NodeRows.isAdvertised(localNode);
    }

    /**
     * The Java driver 4 replaces a closed control connection after over 1 s, but that of a removed node at once. UP makes
     * it add localNode again, even if no other node accepts it.
     */
    private void moveControlConnection(NodeInfo localNode) {
        isMoving = true;
        sendNodeEvent(NodeEvent.REMOVED_NODE, localNode, clientPort);
        sendNodeEvent(NodeEvent.UP, localNode, UNKNOWN_PORT);
        // The refresh follows postponeSchemaRefresh. The close is for a session that has not moved by then.
        schemaRefreshes.recordEvent();
        closeAfterSchemaRefresh();
    }

    /** Keeps a refresh from starting while the control node is removed, which would block all later refreshes. */
    private void postponeSchemaRefresh() {
        loop.schedule(REFRESH_POSTPONEMENT_DELAY_NANOS, this::sendLastSchemaEvent);
    }

    private void closeAfterSchemaRefresh() {
        if (!isClosing) {
            isClosing = true;
            schemaRefreshes.runAfterRefresh(connectionCloser);
        }
    }

    void announceStatusChange(NodeEvent event, NodeInfo node) {
        if (nodeJsHosts != null) {
            nodeJsHosts.announceStatus(event, node);
            return;
        }
        sendNodeEvent(event, node, clientPort);
        // Of the deferred events for one address, the Java driver keeps the last, so this one would cancel the removal.
        if (pendingDifference != null
                && pendingDifference
                        .newestPeer()
                        .filter(peer -> peer.id() == node.id())
                        .isPresent()) {
            forceJavaRebuild(pendingDifference);
        }
    }

    /**
     * Makes the driver finish its requests to the nodes and close its connections, or undoes that. The Java driver 4 does
     * so for a removed node. Version 3 would abort its requests; like the Node.js driver, it stops using a node in another
     * data center. A driver that has removed all nodes never reconnects, so a node's own removal only moves the control
     * connection, and the next control node announces the lasting one.
     */
    void announceDrainingNodes(List<NodeInfo> nodes, int localNodeId) {
        List<NodeInfo> previous = announcedDrainingNodes;
        announcedDrainingNodes = nodes;
        List<NodeInfo> changedNodes = Stream.concat(previous.stream(), nodes.stream())
                .filter(node -> previous.contains(node) != nodes.contains(node))
                .toList();
        if (nodeJsHosts != null) {
            nodeJsHosts.setDrainingNodes(nodes);
        } else if (ignoresDrainingNodes() && !changedNodes.isEmpty()) {
            session.setRingView(session.getRingView().withRemoteNodeIds(collectIds(nodes)));
            sendNodeEvent(NodeEvent.MOVED_NODE, changedNodes.getFirst(), clientPort);
        } else if (driver.isJava()) {
            changedNodes.stream()
                    .filter(node -> node.id() != localNodeId)
                    .forEach(node -> announceStatusChange(
                            nodes.contains(node) ? NodeEvent.REMOVED_NODE : NodeEvent.NEW_NODE, node));
            if (!isClosing && canMoveControlConnection()) {
                nodes.stream().filter(node -> node.id() == localNodeId).forEach(this::moveControlConnection);
            }
        } else if (driver == DriverKind.OTHER && types.contains(EventType.TOPOLOGY_CHANGE)) {
            announceAliases(previous, nodes);
        }
    }

    /**
     * gocql aborts the requests in flight on a node that is down or removed. But it selects nodes by client address and
     * pools connections by host id, so removing an alias only ends the selection of the node, until that is UP again.
     */
    private void announceAliases(List<NodeInfo> previous, List<NodeInfo> nodes) {
        RingView view = session.getRingView();
        Set<Integer> nodeIds = collectIds(nodes.stream()
                .filter(node ->
                        !previous.contains(node) || view.aliasedNodeIds().contains(node.id()))
                .toList());
        session.setRingView(view.withAliasedNodeIds(nodeIds));
        nodeIds.forEach(nodeId -> sendAliasEvent(NodeEvent.NEW_NODE, nodeId));
    }

    /** The driver defers events, so it handles this one after the read that shows it the aliases. */
    private void removeAliases() {
        RingView view = session.getRingView();
        session.setRingView(view.withAliasedNodeIds(Set.of()));
        view.aliasedNodeIds().forEach(nodeId -> loop.execute(() -> sendAliasEvent(NodeEvent.REMOVED_NODE, nodeId)));
    }

    private static Set<Integer> collectIds(List<NodeInfo> nodes) {
        return nodes.stream().map(NodeInfo::id).collect(Collectors.toSet());
    }

    void announceRingChange(RingDifference difference) {
        if (driver == DriverKind.EARLY_JAVA_4 && !difference.hasSameNodes()) {
            // Told of one node, this driver reads only that node's tokens.
            loop.schedule(RECONNECTION_DELAY_NANOS, this::closeAfterSchemaRefresh);
            return;
        }
        if ((driver == DriverKind.JAVA || driver == DriverKind.EARLY_JAVA_4) && difference.hasChangedTokens()) {
            forceJavaRebuild(difference);
            pendingDifference = difference;
            loop.schedule(MAX_DEBOUNCE_NANOS, () -> finishJavaRebuild(difference));
            return;
        }
        difference.removedNodes().forEach(node -> sendNodeEvent(NodeEvent.REMOVED_NODE, node, clientPort));
        difference.addedNodes().forEach(node -> sendNodeEvent(NodeEvent.NEW_NODE, node, clientPort));
        if (difference.hasChangedTokens() && difference.hasSameNodes()) {
            // The Python driver ignores the move of a live node. After a removal it reads all nodes and rebuilds.
            sendPeerEvent(driver == DriverKind.PYTHON ? NodeEvent.REMOVED_NODE : NodeEvent.MOVED_NODE, difference);
        }
    }

    /**
     * The Java driver reads all tokens when an unknown node is UP, and rebuilds its ring only if that read also finds a
     * node added or removed. Announcing a peer as removed first ensures that it does, whatever it knew before.
     */
    private void forceJavaRebuild(RingDifference difference) {
        sendPeerEvent(NodeEvent.REMOVED_NODE, difference);
        sendNodeEvent(NodeEvent.UP, difference.localNode(), UNKNOWN_PORT);
    }

    /** The peer is still missing if the driver's read timed out or overtook the removal. UP then repeats the read. */
    @SuppressWarnings("ReferenceEquality") // A later difference may be equal, and has its own timer.
    private void finishJavaRebuild(RingDifference difference) {
        if (pendingDifference == difference) {
            pendingDifference = null;
            if (driver == DriverKind.EARLY_JAVA_4) {
                closeAfterSchemaRefresh();
            } else {
                sendPeerEvent(NodeEvent.UP, difference);
            }
        }
    }

    private void sendPeerEvent(NodeEvent event, RingDifference difference) {
        difference.newestPeer().ifPresent(peer -> sendNodeEvent(event, peer, clientPort));
    }

    private void sendNodeEvent(NodeEvent event, NodeInfo node, int port) {
        sendAddressEvent(event, NodeRows.getAddress(node).getAddress(), port);
        if (isMoving) {
            // Each node event also defers the removal.
            postponeSchemaRefresh();
        }
    }

    private void sendAliasEvent(NodeEvent event, int nodeId) {
        sendAddressEvent(event, NodeRows.getAliasAddress(nodeId), clientPort);
    }

    private void sendAddressEvent(NodeEvent event, byte[] address, int port) {
        sendEvent(event.getType(), output -> {
            Wire.writeString(output, event.name());
            Wire.writeInet(output, address, port);
        });
    }

    private void sendEvent(EventType type, Consumer<ByteWriter> detailsWriter) {
        if (types.contains(type)) {
            responses.writeFrame(Frame.EVENT_STREAM_ID, Frame.EVENT, output -> {
                Wire.writeString(output, type.name());
                detailsWriter.accept(output);
            });
        }
    }
}
