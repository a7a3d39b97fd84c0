package dev.tutti.cluster.admission;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.paxos.Proposer;

/**
 * Has the acceptors start the epoch that removes a former acceptor which is leaving without ranges, since no bootstrap
 * report will. Confined to the control loop.
 */
public final class DepartureCompleter {
    private static final double MAX_CHECK_DELAY_INTERVALS = 1;

    private final MemberContext context;
    private final Proposer proposer;
    private boolean isChecking;

    public DepartureCompleter(MemberContext context, Proposer proposer) {
        this.context = context;
        this.proposer = proposer;
    }

    public void start() {
        context.log().addListener(_ -> maybeScheduleCheck());
        maybeScheduleCheck();
    }

    private void maybeScheduleCheck() {
        if (!isChecking && needsEpoch()) {
            isChecking = true;
            double delayIntervals = context.loop().getRandom().nextDouble(MAX_CHECK_DELAY_INTERVALS);
            context.loop().schedule(context.toNanos(delayIntervals), this::proposeEpoch);
        }
    }

    private void proposeEpoch() {
        if (needsEpoch()) {
            var _ = proposer.propose(new RingChange.RefreshAcceptors()).whenComplete((_, _) -> endCheck());
        } else {
            endCheck();
        }
    }

    private void endCheck() {
        isChecking = false;
        maybeScheduleCheck();
    }

    private boolean needsEpoch() {
        ClusterMetadata metadata = context.getMetadata();
        return metadata.getAcceptorIds().contains(context.localNodeId())
                && metadata.getNodes().stream()
                        .anyMatch(node -> node.state() == NodeState.LEAVING
                                && !metadata.getAcceptorIds().contains(node.id())
                                && metadata.countRanges(replicas -> replicas.isMember(node.id())) == 0);
    }
}
