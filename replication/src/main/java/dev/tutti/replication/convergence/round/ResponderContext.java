package dev.tutti.replication.convergence.round;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.convergence.purge.PurgeRules;
import dev.tutti.replication.convergence.recovery.RollbackDetector;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaState.Step;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.SourceFlags;
import org.jspecify.annotations.Nullable;

/** The state from which a shard answers its peers' rounds and pulls. Confined to the shard's event loop. */
public record ResponderContext(
        ConvergenceContext context,
        ReplicaTable table,
        ClosedTimestampPublisher closedTimestampPublisher,
        PurgeRules purgeRules,
        RollbackDetector rollbacks) {
    /** Returns the {@link SourceFlags} that peers are told. */
    public int getSourceFlags(RangeReplica replica) {
        boolean isNoSource = replica.getPhase() == Phase.BOOTSTRAPPING || replica.getStep() != Step.ROUNDS;
        int flags = replica.getSourceFlags()
                | (isNoSource ? SourceFlags.NO_SOURCE : 0)
                | (replica.hasOldRows() ? SourceFlags.HAS_OLD_ROWS : 0);
        return flags & ~(rollbacks.mayHaveLostOnlyEpochApplication(replica) ? SourceFlags.INTACT : 0);
    }

    /** Records the incarnation in a request, and returns its sender, or null if that shares no range with this shard. */
    public @Nullable PeerShard recordRequest(Endpoint sender, long incarnation) {
        PeerShard peer = table.getPeer(sender);
        if (peer != null) {
            peer.recordIncarnation(incarnation);
        }
        return peer;
    }
}
