package dev.tutti.replication.request;

/**
 * The lightweight transactions that one shard has executed as a replica, since its start.
 *
 * @param roundCount Paxos rounds, each of which serves all statements that wait for its partition
 * @param preemptedRoundCount rounds that started over because another replica had a later ballot
 * @param recoveredProposalCount updates that their own round left unfinished, and a later one committed
 */
public record TransactionStatistics(
        long appliedCount,
        long failedConditionCount,
        long roundCount,
        long preemptedRoundCount,
        long recoveredProposalCount) {}
