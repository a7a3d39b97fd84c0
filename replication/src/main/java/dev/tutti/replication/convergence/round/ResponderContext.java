package dev.tutti.replication.convergence.round;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.convergence.purge.PurgeRules;
import dev.tutti.replication.convergence.recovery.ReplicaEligibility;
import dev.tutti.replication.convergence.recovery.RollbackDetector;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.ReplicaTable;
import org.jspecify.annotations.Nullable;

/** The state from which a shard answers its peers' rounds and pulls. Confined to the shard's event loop. */
public record ResponderContext(
        ConvergenceContext context,
        ReplicaTable table,
        ClosedTimestampPublisher closedTimestampPublisher,
        PurgeRules purgeRules,
        RollbackDetector rollbacks,
        ReplicaEligibility eligibility) {

    /** Records the incarnation in a request, and returns its sender, or null if that shares no range with this shard. */
    public @Nullable PeerShard recordRequest(Endpoint sender, long incarnation) {
        PeerShard peer = table.getPeer(sender);
        if (peer != null) {
            peer.recordIncarnation(incarnation);
        }
        return peer;
    }
}
