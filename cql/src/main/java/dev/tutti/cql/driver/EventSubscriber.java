package dev.tutti.cql.driver;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.SchemaEvent;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.system.NodeRows;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Writes the events for which one connection has registered. Confined to the connection's loop.
 *
 * <p>A ring change alters the tokens of nodes that stay, which Cassandra's never does, so drivers need different events
 * to read them again. Protocol v4 cannot ask a client to leave a node, so that too takes different events. Each driver
 * has a subclass.
 */
public abstract class EventSubscriber {
    final Session session;
    final EventLoop loop;
    final ClusterService cluster;
    final Runnable connectionCloser;
    final int clientPort;
    private final Set<EventType> types = EnumSet.noneOf(EventType.class);
    private List<NodeInfo> drainingMembers = List.of();
    private List<NodeInfo> departedNodes = List.of();
    private List<NodeInfo> announcedDrainingNodes = List.of();

    EventSubscriber(Session session, Runnable connectionCloser) {
        this.session = session;
        this.connectionCloser = connectionCloser;
        loop = session.getShard().getLoop();
        cluster = session.getShard().getCluster();
        clientPort = session.getShard().getSettings().clientPort();
    }

    public final void register(List<String> typeNames) {
        types.addAll(typeNames.stream().map(EventSubscriber::parseType).toList());
    }

    private static EventType parseType(String name) {
        try {
            return EventType.valueOf(name);
        } catch (IllegalArgumentException _) {
            throw CqlException.protocol("Unknown event type " + name);
        }
    }

    final boolean isRegisteredFor(EventType type) {
        return types.contains(type);
    }

    /** Returns whether the connection serves only for events and system tables. */
    final boolean isControlConnection() {
        return !types.isEmpty() && !session.hasAccessedData();
    }

    /** See {@link dev.tutti.cql.CqlConnection#isExpectedToLeave}. */
    public boolean isExpectedToLeave(boolean hasServingPeer) {
        return hasServingPeer;
    }

    /** Returns whether the driver is shown a draining node in another data center, and so ignores it. */
    boolean ignoresDrainingNodes() {
        return false;
    }

    /** Takes, at registration, the peers that have not served since they drained. */
    void announceDrainedPeers(List<NodeInfo> peers) {}

    final void announceSchemaChange(SchemaEvent event) {
        if (!isRegisteredFor(EventType.SCHEMA_CHANGE)) {
            return;
        }
        if (session.isLoginRevoked()) {
            // Skipping the event would leave the driver with an old schema if LOGIN is restored.
            connectionCloser.run();
        } else {
            sendSchemaEvent(event);
        }
    }

    void sendSchemaEvent(SchemaEvent event) {
        sendEvent(EventType.SCHEMA_CHANGE, event::writeTo);
    }

    void announceStatusChange(NodeEvent event, NodeInfo node) {
        sendNodeEvent(event, node);
    }

    /** Makes the driver finish its requests to the nodes and close its connections, or undoes that. */
    final void announceDrainingNodes(List<NodeInfo> nodes) {
        drainingMembers = nodes;
        updateDrainingNodes();
    }

    /** Drains each node that has left the ring, and announces its removal only at the end of its retention. */
    void announceDepartures(Departures departures) {
        List<NodeInfo> previous = departedNodes;
        departedNodes = departures.listDepartedNodes(loop.getClock().getMonotonicNanos());
        session.setRingView(session.getRingView()
                .withRetainedNodes(Stream.concat(departures.leavingNodes().stream(), departedNodes.stream())
                        .toList()));
        if (!departedNodes.equals(previous)) {
            // The response to REGISTER goes first.
            loop.execute(this::updateDrainingNodes);
            previous.stream().filter(node -> !departedNodes.contains(node)).forEach(this::sendRemoval);
        }
    }

    /** Sends nothing if a member has the node's address, since the driver would abort its requests to that member. */
    private void sendRemoval(NodeInfo node) {
        if (cluster.getMetadata().getNodes().stream()
                .noneMatch(member -> member.address().equals(node.address()))) {
            sendNodeEvent(NodeEvent.REMOVED_NODE, node);
        }
    }

    private void updateDrainingNodes() {
        List<NodeInfo> nodes = Stream.concat(drainingMembers.stream(), departedNodes.stream())
                .distinct()
                .toList();
        List<NodeInfo> previous = announcedDrainingNodes;
        announcedDrainingNodes = nodes;
        sendDrainEvents(
                nodes,
                Stream.concat(previous.stream(), nodes.stream())
                        .filter(node -> previous.contains(node) != nodes.contains(node))
                        .toList());
    }

    /** @param changedNodes those that have started or stopped draining since the previous call */
    void sendDrainEvents(List<NodeInfo> drainingNodes, List<NodeInfo> changedNodes) {}

    void announceRingChange(RingDifference difference) {
        difference.removedNodes().stream()
                .filter(node -> !session.getRingView().isRetained(node.id()))
                .forEach(this::sendRemoval);
        difference.addedNodes().forEach(node -> sendNodeEvent(NodeEvent.NEW_NODE, node));
        if (difference.hasChangedTokens()) {
            announceTokenChange(difference);
        }
    }

    /** Makes the driver read the tokens of the nodes that it knows. */
    void announceTokenChange(RingDifference difference) {
        if (difference.hasSameNodes()) {
            sendPeerEvent(NodeEvent.MOVED_NODE, difference);
        }
    }

    final void sendPeerEvent(NodeEvent event, RingDifference difference) {
        difference.newestPeer().ifPresent(peer -> sendNodeEvent(event, peer));
    }

    final void sendNodeEvent(NodeEvent event, NodeInfo node) {
        sendAddressEvent(event, NodeRows.getAddress(node).getAddress(), clientPort);
    }

    void sendAddressEvent(NodeEvent event, byte[] address, int port) {
        sendEvent(event.getType(), output -> {
            Wire.writeString(output, event.name());
            Wire.writeInet(output, address, port);
        });
    }

    private void sendEvent(EventType type, Consumer<ByteWriter> detailsWriter) {
        if (isRegisteredFor(type)) {
            session.getResponses().writeFrame(Frame.EVENT_STREAM_ID, Frame.EVENT, output -> {
                Wire.writeString(output, type.name());
                detailsWriter.accept(output);
            });
        }
    }
}
