package dev.tutti.cluster.schema;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.GracePolicy;
import dev.tutti.cluster.metadata.StatementRecord;
import dev.tutti.cluster.paxos.Proposer;
import java.util.stream.LongStream;

/**
 * Has the first live acceptor correct the creation times and statement timestamps that clocks recorded while all of them were ahead. Confined to
 * the control loop.
 */
record CreationTimeCorrector(MemberContext context, Proposer proposer) {
    private static final double CHECK_INTERVALS = 5;

    void start() {
        context.loop().scheduleRepeatedly(context.toNanos(CHECK_INTERVALS), this::checkTables);
    }

    private void checkTables() {
        ClusterMetadata metadata = context.getMetadata();
        long wallMicros = context.loop().getClock().getWallMicros();
        if (context.isFirstLiveAcceptor()
                && LongStream.concat(
                                metadata.getTables().stream()
                                        .mapToLong(table -> table.gracePolicy().creationMicros()),
                                metadata.getStatementRecords().stream().mapToLong(StatementRecord::timestampMicros))
                        .anyMatch(recordedMicros -> GracePolicy.isInFuture(recordedMicros, wallMicros))
                && context.time().isWallTimeTrusted(wallMicros)) {
            // The next check repeats a proposal that fails.
            var _ = proposer.propose(new SchemaChange.CorrectCreationTimes());
        }
    }
}
