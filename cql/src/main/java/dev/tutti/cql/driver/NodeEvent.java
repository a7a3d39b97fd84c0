package dev.tutti.cql.driver;

/** The events that carry a node's client address, under their names in the protocol. */
enum NodeEvent {
    NEW_NODE,
    REMOVED_NODE,
    MOVED_NODE,
    UP,
    DOWN;

    EventType getType() {
        return this == UP || this == DOWN ? EventType.STATUS_CHANGE : EventType.TOPOLOGY_CHANGE;
    }
}
