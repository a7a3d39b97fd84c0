package dev.tutti.cql.driver;

/** The events for which a connection can register, under their names in the protocol. */
enum EventType {
    TOPOLOGY_CHANGE,
    STATUS_CHANGE,
    SCHEMA_CHANGE
}
