package dev.tutti.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The complete content of one epoch, in the form that is stored and sent.
 *
 * @param history null while it is empty, so that a member without that feature computes the same bytes
 */
public record MetadataCheckpoint(
        ClusterIdentity identity,
        long epoch,
        Topology topology,
        Schema schema,
        List<Role> roles,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable MemberHistory history) {}
