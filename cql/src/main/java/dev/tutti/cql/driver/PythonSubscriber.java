package dev.tutti.cql.driver;

import dev.tutti.cql.execution.Session;

/** The events for the Python driver, which no event can send away from a draining node. */
final class PythonSubscriber extends EventSubscriber {
    PythonSubscriber(Session session, Runnable connectionCloser) {
        super(session, connectionCloser);
    }

    @Override
    public boolean isExpectedToLeave(boolean hasServingPeer) {
        return false;
    }

    /** The driver ignores the move of a live node. After a removal it reads all nodes and rebuilds. */
    @Override
    NodeEvent getTokenChangeEvent() {
        return NodeEvent.REMOVED_NODE;
    }
}
