package dev.tutti.cluster.admission;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.paxos.Proposer;
import java.util.List;

/**
 * Gives ranges to admitted nodes once they serve, because requests to a moving range wait for its new replicas. The
 * acceptors do this, so that nodes started together get their ranges in one epoch. Confined to the control loop.
 */
public final class Activator {
    private static final double CHECK_DELAY_INTERVALS = 0.5;
    /**
     * For how many checks serving nodes wait for the next one that is still starting; a later epoch would redo
     * bootstraps.
     */
    private static final int MAX_DEFERRAL_COUNT = 20;

    /** Each proposer would plan the ring and add an epoch, so an acceptor leaves those with lower ids time to do it. */
    private static final int CHECKS_PER_PRECEDING_ACCEPTOR = 6;

    private final MemberContext context;
    private final Proposer proposer;
    private boolean isChecking;
    private int servingCount;
    private int deferralCount;

    /** The consecutive checks that found nodes to activate. */
    private int readyCount;

    public Activator(MemberContext context, Proposer proposer) {
        this.context = context;
        this.proposer = proposer;
    }

    public void start() {
        context.log().addListener(_ -> maybeScheduleCheck());
        maybeScheduleCheck();
    }

    private void maybeScheduleCheck() {
        ClusterMetadata metadata = context.getMetadata();
        if (!isChecking
                && metadata.getAcceptorIds().contains(context.localNodeId())
                && metadata.getNodes().stream().anyMatch(node -> node.state() == NodeState.ADMITTED)) {
            isChecking = true;
            double delayIntervals =
                    CHECK_DELAY_INTERVALS * context.loop().getRandom().nextDouble(1, 2);
            context.loop().schedule(context.toNanos(delayIntervals), this::activateServingNodes);
        }
    }

    private void activateServingNodes() {
        List<Integer> servingIds = findAdmittedIds(NodeStatus.SERVING);
        deferralCount = servingIds.size() == servingCount ? deferralCount + 1 : 0;
        servingCount = servingIds.size();
        boolean waitsForOthers = !findAdmittedIds(NodeStatus.STARTING).isEmpty() && deferralCount <= MAX_DEFERRAL_COUNT;
        readyCount = servingIds.isEmpty() || waitsForOthers ? 0 : readyCount + 1;
        if (readyCount <= CHECKS_PER_PRECEDING_ACCEPTOR * countPrecedingAcceptors()) {
            endCheck();
        } else {
            var _ = proposer.propose(new RingChange.Activate(servingIds)).whenComplete((_, _) -> endCheck());
        }
    }

    private long countPrecedingAcceptors() {
        return context.getMetadata().getAcceptorIds().stream()
                .filter(id -> id < context.localNodeId() && context.liveness().getNodeStatus(id) != NodeStatus.DOWN)
                .count();
    }

    private void endCheck() {
        isChecking = false;
        maybeScheduleCheck();
    }

    private List<Integer> findAdmittedIds(NodeStatus status) {
        return context.getMetadata().getNodes().stream()
                .filter(node ->
                        node.state() == NodeState.ADMITTED && context.liveness().getNodeStatus(node.id()) == status)
                .map(NodeInfo::id)
                .toList();
    }
}
