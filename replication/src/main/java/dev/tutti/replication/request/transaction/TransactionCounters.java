package dev.tutti.replication.request.transaction;

import dev.tutti.replication.request.TransactionStatistics;

/** Counts what one shard's proposer has done since its start. Confined to the shard's event loop. */
final class TransactionCounters {
    long appliedCount;
    long failedConditionCount;
    long roundCount;
    long preemptedRoundCount;
    long recoveredProposalCount;

    TransactionStatistics getStatistics() {
        return new TransactionStatistics(
                appliedCount, failedConditionCount, roundCount, preemptedRoundCount, recoveredProposalCount);
    }
}
