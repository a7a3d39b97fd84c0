package dev.tutti.cluster.paxos;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import java.util.function.IntPredicate;

/**
 * Has the first live acceptor correct the creation times that clocks recorded while all of them were ahead. Confined to
 * the control loop.
 */
public final class CreationTimeCorrector {

    private static final double CHECK_INTERVALS = 5;

    private final MemberContext context;
    private final Proposer proposer;
    private final IntPredicate isAlive;

    private CreationTimeCorrector(MemberContext context, Proposer proposer, IntPredicate isAlive) {
        this.context = context;
        this.proposer = proposer;
        this.isAlive = isAlive;
    }

    public static void start(MemberContext context, Proposer proposer, IntPredicate isAlive) {
        var corrector = new CreationTimeCorrector(context, proposer, isAlive);
        context.loop().scheduleRepeatedly(context.toNanos(CHECK_INTERVALS), corrector::checkTables);
    }

    private void checkTables() {
        ClusterMetadata metadata = context.getMetadata();
        long wallMicros = context.loop().getClock().getWallMicros();
        boolean isResponsible = metadata.getAcceptorIds().stream()
                .filter(isAlive::test)
                .limit(1)
                .anyMatch(nodeId -> nodeId == context.localNodeId());
        if (isResponsible
                && metadata.getTables().stream()
                        .anyMatch(table -> table.gracePolicy().isCreatedInFuture(wallMicros))
                && proposer.isWallTimeTrusted(wallMicros)) {
            // The next check repeats a proposal that fails.
            var _ = proposer.propose(new SchemaChange.CorrectCreationTimes());
        }
    }
}
