package dev.tutti.cluster.schema;

/**
 * The front end's settings that bear on schema changes.
 *
 * @param maxLeadMicros how far ahead of this node's clock a client's timestamp may be
 * @param toleranceMicros two statements whose timestamps differ by at most this are applied in either order
 * @param allowsUnresponsiveMembers whether a change that invalidates writes may succeed once quorums know it
 */
public record SchemaChangeSettings(long maxLeadMicros, long toleranceMicros, boolean allowsUnresponsiveMembers) {}
