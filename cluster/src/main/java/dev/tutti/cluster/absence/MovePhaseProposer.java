package dev.tutti.cluster.absence;

import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.paxos.Proposer;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the first live acceptor start an epoch once a member's failure or return changes the phase of a move. Every epoch
 * derives the phases, but no report would start one then. Confined to the control loop.
 */
public final class MovePhaseProposer {
    private static final Logger LOGGER = LoggerFactory.getLogger(MovePhaseProposer.class);

    private final MemberContext context;
    private final Proposer proposer;
    private int promotedRangeCount;

    public MovePhaseProposer(MemberContext context, Proposer proposer) {
        this.context = context;
        this.proposer = proposer;
    }

    public void start() {
        context.log().addListener(this::logPhaseChange);
        runCheck();
    }

    private void logPhaseChange(ClusterMetadata metadata) {
        int count = metadata.countRanges(ReplicaSet::isPromoted);
        if (count != promotedRangeCount) {
            promotedRangeCount = count;
            LOGGER.info(
                    "epoch {} has {} ranges with promoted replicas, and {} with learners",
                    metadata.getEpoch(),
                    count,
                    metadata.countRanges(ReplicaSet::hasLearners));
        }
    }

    private void runCheck() {
        boolean needsEpoch = context.isFirstLiveAcceptor()
                && MetadataEditor.changesMovePhase(
                        context.getMetadata(), context.liveness().getDownNodeIds());
        CompletableFuture<?> proposal = needsEpoch
                ? proposer.propose(new RingChange.RefreshAcceptors())
                : CompletableFuture.completedFuture(null);
        var _ = proposal.whenComplete((_, _) -> context.loop().schedule(context.intervalNanos(), this::runCheck));
    }
}
