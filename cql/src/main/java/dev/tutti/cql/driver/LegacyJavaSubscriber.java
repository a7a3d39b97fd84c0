package dev.tutti.cql.driver;

import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cql.execution.Session;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The events for the Java driver 3. It aborts its requests to a removed node, but only stops using one in another data center. */
final class LegacyJavaSubscriber extends EventSubscriber {
    LegacyJavaSubscriber(Session session, Runnable connectionCloser) {
        super(session, connectionCloser);
    }

    @Override
    public boolean isExpectedToLeave(boolean hasServingPeer) {
        return hasServingPeer && !isControlConnection();
    }

    @Override
    boolean ignoresDrainingNodes() {
        return true;
    }

    @Override
    void sendDrainEvents(List<NodeInfo> drainingNodes, List<NodeInfo> changedNodes) {
        if (!changedNodes.isEmpty()) {
            Set<Integer> nodeIds = drainingNodes.stream().map(NodeInfo::id).collect(Collectors.toSet());
            session.setRingView(session.getRingView().withRemoteNodeIds(nodeIds));
            sendNodeEvent(NodeEvent.MOVED_NODE, changedNodes.getFirst());
        }
    }
}
