package dev.tutti.cluster.schema;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.GracePolicy;
import dev.tutti.cluster.metadata.StatementRecord;
import dev.tutti.cluster.paxos.Proposer;
import dev.tutti.cluster.time.TimeService;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * Has the first live acceptor correct the creation times and statement timestamps that clocks recorded while all of them were ahead. Confined to
 * the control loop.
 */
final class CreationTimeCorrector {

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

    static void start(MemberContext context, Proposer proposer, IntPredicate isAlive, TimeService time) {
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
                && LongStream.concat(
                                metadata.getTables().stream()
                                        .mapToLong(table -> table.gracePolicy().creationMicros()),
                                metadata.getStatementRecords().stream().mapToLong(StatementRecord::timestampMicros))
                        .anyMatch(recordedMicros -> GracePolicy.isInFuture(recordedMicros, wallMicros))
                && time.isWallTimeTrusted(wallMicros)) {
            // The next check repeats a proposal that fails.
            var _ = proposer.propose(new SchemaChange.CorrectCreationTimes());
        }
    }
}
