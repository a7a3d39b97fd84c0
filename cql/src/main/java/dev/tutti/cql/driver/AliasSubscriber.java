package dev.tutti.cql.driver;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.system.NodeRows;
import dev.tutti.cql.system.RingView;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The events for gocql and unknown drivers. gocql aborts the requests in flight on a node that is down or removed. But it
 * selects nodes by client address and pools connections by host id, so removing an alias only ends the selection of the
 * node, until that is UP again.
 */
final class AliasSubscriber extends EventSubscriber {
    AliasSubscriber(Session session, Runnable connectionCloser) {
        super(session, connectionCloser);
        session.setRingView(RingView.DEFAULT.withTokensPerRange());
        session.setPeerReadListener(this::removeAliases);
    }

    @Override
    void sendDrainEvents(List<NodeInfo> drainingNodes, List<NodeInfo> changedNodes) {
        if (isRegisteredFor(EventType.TOPOLOGY_CHANGE)) {
            RingView view = session.getRingView();
            Set<Integer> nodeIds = drainingNodes.stream()
                    .filter(node ->
                            changedNodes.contains(node) || view.aliasedNodeIds().contains(node.id()))
                    .map(NodeInfo::id)
                    .collect(Collectors.toSet());
            session.setRingView(view.withAliasedNodeIds(nodeIds));
            nodeIds.forEach(nodeId -> sendAliasEvent(NodeEvent.NEW_NODE, nodeId));
        }
    }

    /** The driver defers events, so it handles this one after the read that shows it the aliases. */
    private void removeAliases() {
        RingView view = session.getRingView();
        session.setRingView(view.withAliasedNodeIds(Set.of()));
        view.aliasedNodeIds().forEach(nodeId -> loop.execute(() -> sendAliasEvent(NodeEvent.REMOVED_NODE, nodeId)));
    }

    private void sendAliasEvent(NodeEvent event, int nodeId) {
        sendAddressEvent(event, NodeRows.getAliasAddress(nodeId), clientPort);
    }
}
