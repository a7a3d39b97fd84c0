package dev.tutti.cluster.paxos;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.placement.AcceptorSelector;
import java.util.List;

/** Replaces the acceptors that are down. Confined to the control loop. */
public final class AcceptorMaintenance {
    /** Long enough for a routine restart to pass without an epoch. */
    private static final double REFRESH_DELAY_INTERVALS = 30;

    private final MemberContext context;
    private final Proposer proposer;
    private boolean isCheckScheduled;

    public AcceptorMaintenance(MemberContext context, Proposer proposer) {
        this.context = context;
        this.proposer = proposer;
    }

    /** Schedules a check of the acceptors. Call it when liveness or membership changes. */
    public void scheduleCheck() {
        if (!isCheckScheduled && context.getMetadata().getAcceptorIds().contains(context.localNodeId())) {
            isCheckScheduled = true;
            double delayIntervals =
                    REFRESH_DELAY_INTERVALS * context.loop().getRandom().nextDouble(1, 1.5);
            context.loop().schedule(context.toNanos(delayIntervals), this::checkAcceptors);
        }
    }

    private void checkAcceptors() {
        isCheckScheduled = false;
        ClusterMetadata metadata = context.getMetadata();
        List<Integer> preferredIds = new AcceptorSelector(
                        metadata.getCheckpoint().topology(), node -> !context.isAlive(node.id()))
                .selectAcceptors(metadata.getNodes());
        if (!preferredIds.equals(metadata.getAcceptorIds())) {
            var _ = proposer.propose(new RingChange.RefreshAcceptors()).whenComplete((_, _) -> scheduleCheck());
        }
    }
}
