package dev.tutti.replication.convergence.state;

import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import java.util.EnumMap;
import java.util.Map;

/** Which exclusions a shard enforces, and which the acceptors have confirmed to it. Confined to the shard's event loop. */
public final class ExclusionState {
    private record Confirmation(long epoch, long startNanos) {}

    private final Map<Phase, Confirmation> confirmations = new EnumMap<>(Phase.class);
    private long enforcedEpoch;

    ExclusionState(long startEpoch) {
        enforcedEpoch = startEpoch;
    }

    /**
     * Returns the epoch up to which this shard refuses the coordinators that lack an exclusion. It trails the applied epoch,
     * so that they have normally applied it too and no request is refused.
     */
    public long getEnforcedEpoch() {
        return enforcedEpoch;
    }

    public void raiseEnforcedEpoch(long epoch) {
        enforcedEpoch = Math.max(enforcedEpoch, epoch);
    }

    /** Returns whether a request of a coordinator at coordinatorEpoch is refused, since it may count an excluded member. */
    public boolean refusesCoordinator(ReplicaSet replicas, long coordinatorEpoch) {
        return coordinatorEpoch < Math.min(replicas.exclusionEpoch(), enforcedEpoch);
    }

    /** Records, for the replicas in phase, that epoch was the latest at some time after startNanos. */
    public void recordConfirmation(Phase phase, long epoch, long startNanos) {
        confirmations.put(phase, new Confirmation(epoch, startNanos));
    }

    /**
     * Returns whether the replica's exclusion was still in force after the replica last may have lost a write. No quorum
     * that relied on such a write has then counted an excluded member since the exclusion.
     */
    public boolean isConfirmed(RangeReplica replica) {
        Confirmation confirmation = confirmations.get(replica.getPhase());
        return confirmation != null
                && confirmation.epoch() >= replica.getReplicaSet().exclusionEpoch()
                && confirmation.startNanos() - replica.getSuspicionNanos() > 0;
    }
}
