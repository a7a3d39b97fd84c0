package dev.tutti.cluster.metadata;

import java.util.List;

/** The complete content of one epoch, in the form that is stored and sent. */
public record MetadataCheckpoint(
        ClusterIdentity identity, long epoch, Topology topology, Schema schema, List<Role> roles) {}
