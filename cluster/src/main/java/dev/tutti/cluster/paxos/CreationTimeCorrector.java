package dev.tutti.cluster.paxos;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.time.TimeService;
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
    private final TimeService time;

    private CreationTimeCorrector(MemberContext context, Proposer proposer, IntPredicate isAlive, TimeService time) {
        this.context = context;
        this.proposer = proposer;
        this.isAlive = isAlive;
        this.time = time;
    }

    public static void start(MemberContext context, Proposer proposer, IntPredicate isAlive, TimeService time) {
        var corrector = new CreationTimeCorrector(context, proposer, isAlive, time);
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
                && time.isWallTimeTrusted(wallMicros)) {
            // The next check repeats a proposal that fails.
            var _ = proposer.propose(new SchemaChange.CorrectCreationTimes());
        }
    }
}
