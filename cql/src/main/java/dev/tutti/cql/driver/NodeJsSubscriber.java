package dev.tutti.cql.driver;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.system.RingView;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes the Node.js driver leave each draining node, and reconnect afterwards. The driver closes the pool of a host in
 * another data center, but opens it again only if DOWN arrived meanwhile, no UP did, and any status event follows the
 * restored data center. See journal/bugs/drivers/nodejs-empty-pool.md. Confined to the control connection's loop.
 */
final class NodeJsSubscriber extends EventSubscriber {
    /** A new client has read the node tables and registered within this time after STARTUP. */
    private static final long MIN_POOLED_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The time for the driver to apply the rows of the node tables. A blocked application takes longer, and handles
     * later events before the rows, so each status is repeated at the next read, which proves that they were applied. */
    private static final long ROW_PROCESSING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private enum State {
        /** The node tables show another data center. */
        ANNOUNCED,
        /** The driver has applied that. */
        IGNORED,
        /** The node tables show the true data center again, which the driver has yet to apply. */
        RESTORED,
        /** The driver has read the true data center, and has yet to confirm that by another read. */
        UNCONFIRMED;

        boolean isRestored() {
            return this == RESTORED || this == UNCONFIRMED;
        }
    }

    private static final class Host {
        private NodeInfo node;
        private State state = State.ANNOUNCED;
        private NodeEvent lastStatus = NodeEvent.DOWN;
        private boolean isDraining;

        Host(NodeInfo node) {
            this.node = node;
        }
    }

    private final long startupNanos;
    private final Map<Integer, Host> hostById = new LinkedHashMap<>();
    private final Supplier<List<NodeInfo>> drainedPeers;

    /** The peers that the last read before REGISTER showed in another data center. */
    private List<NodeInfo> peersIgnoredBeforeRegistration = List.of();

    NodeJsSubscriber(Session session, Runnable connectionCloser, Supplier<List<NodeInfo>> drainedPeers) {
        super(session, connectionCloser);
        this.drainedPeers = drainedPeers;
        session.setPeerViewMapper(this::createPeerView);
        startupNanos = loop.getClock().getMonotonicNanos();
        session.setPeerReadListener(this::handlePeerRead);
    }

    @Override
    boolean ignoresDrainingNodes() {
        return true;
    }

    /** The driver also has to stay until it has learned that each drained node belongs to its data center. */
    @Override
    public boolean isExpectedToLeave(boolean hasServingPeer) {
        return hasServingPeer || hostById.values().stream().anyMatch(host -> host.state != State.UNCONFIRMED);
    }

    /** Adds nodes whose pools the driver may have closed on an earlier control connection. */
    @Override
    void announceDrainedPeers(List<NodeInfo> peers) {
        if (isPooled()) {
            // The response to REGISTER goes first.
            loop.execute(() -> {
                // A peer that has served again since the last read also needs its true data center back.
                Stream.concat(peers.stream(), peersIgnoredBeforeRegistration.stream())
                        .forEach(node -> hostById.putIfAbsent(node.id(), new Host(node)));
                updateRingView();
            });
        }
    }

    /** Returns whether the connection belongs to a pool, and is not the first control connection of a new client. */
    private boolean isPooled() {
        return session.hasAccessedData() || loop.getClock().getMonotonicNanos() - startupNanos >= MIN_POOLED_AGE_NANOS;
    }

    /**
     * A control connection that moves to a pooled one reads the peers before REGISTER. The true data center of a drained
     * peer would make the driver select that peer's closed pool, which fails a PREPARE. See
     * journal/bugs/drivers/nodejs-prepare-during-drain.md.
     */
    private RingView createPeerView(RingView view) {
        if (isRegisteredFor(EventType.TOPOLOGY_CHANGE) || !isPooled()) {
            return view;
        }
        peersIgnoredBeforeRegistration = drainedPeers.get();
        return view.withRemoteNodeIds(
                peersIgnoredBeforeRegistration.stream().map(NodeInfo::id).collect(Collectors.toSet()));
    }

    @Override
    void sendDrainEvents(List<NodeInfo> drainingNodes, List<NodeInfo> changedNodes) {
        hostById.values().forEach(host -> host.isDraining = false);
        for (NodeInfo node : drainingNodes) {
            Host host = hostById.computeIfAbsent(node.id(), _ -> new Host(node));
            host.isDraining = true;
            host.state = host.state.isRestored() ? State.ANNOUNCED : host.state;
        }
        updateRingView();
    }

    /** Sends event, except that UP waits until the driver has applied the true data center of node. */
    @Override
    void announceStatusChange(NodeEvent event, NodeInfo node) {
        Host host = hostById.get(node.id());
        if (host != null) {
            host.node = node;
            host.lastStatus = event;
        }
        if (host == null || event != NodeEvent.UP) {
            sendNodeEvent(event, node);
        }
    }

    /** Runs before the response is written, so the driver handles these events with the rows of its previous read. */
    private void handlePeerRead() {
        for (Host host : List.copyOf(hostById.values())) {
            if (host.state == State.RESTORED) {
                sendPeerStatus(NodeEvent.DOWN, host);
            } else if (host.state == State.UNCONFIRMED) {
                sendPeerStatus(host.lastStatus, host);
                hostById.remove(host.node.id());
            }
        }
        var readStates = new LinkedHashMap<Host, State>();
        hostById.values().forEach(host -> readStates.put(host, host.state));
        if (!readStates.isEmpty()) {
            loop.schedule(ROW_PROCESSING_DELAY_NANOS, () -> {
                readStates.forEach(this::recordRowProcessing);
                updateRingView();
            });
        }
    }

    private void recordRowProcessing(Host host, State readState) {
        if (host.state == readState && readState == State.ANNOUNCED) {
            host.state = State.IGNORED;
        } else if (host.state == readState && readState == State.RESTORED) {
            host.state = State.UNCONFIRMED;
            // Any status starts the reconnection, but UP would leave the pool empty if it overtook the rows.
            sendPeerStatus(NodeEvent.DOWN, host);
            sendNodeEvent(NodeEvent.MOVED_NODE, host.node);
        }
    }

    private void updateRingView() {
        var remoteNodeIds = new HashSet<>(session.getRingView().remoteNodeIds());
        NodeInfo changedNode = null;
        for (Host host : hostById.values()) {
            if (!host.isDraining && (host.state == State.IGNORED || isLocal(host))) {
                sendPeerStatus(NodeEvent.DOWN, host);
                host.state = State.RESTORED;
            }
            int nodeId = host.node.id();
            if (host.state.isRestored() ? remoteNodeIds.remove(nodeId) : remoteNodeIds.add(nodeId)) {
                changedNode = host.node;
            }
        }
        if (changedNode != null) {
            session.setRingView(session.getRingView().withRemoteNodeIds(remoteNodeIds));
            sendNodeEvent(NodeEvent.MOVED_NODE, changedNode);
        }
    }

    /** The local node's pool contains the control connection, so it is still open. */
    private void sendPeerStatus(NodeEvent event, Host host) {
        if (!isLocal(host)) {
            sendNodeEvent(event, host.node);
        }
    }

    private boolean isLocal(Host host) {
        return host.node.id() == cluster.getLocalNodeId();
    }
}
