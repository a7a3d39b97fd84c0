package dev.tutti.replication.request;

import dev.tutti.replication.hints.HintCause;
import java.util.Map;

/**
 * One shard's counters since the node started.
 *
 * @param repairedReadCount the replicas that reads had to repair
 * @param sampleMismatchCount the sampled reads in which replicas differed although their summaries proved them equal
 * @param missedWriteCounts the copies of acknowledged writes that a replica missed, each of which is offered as a hint
 * @param droppedHintCount hints that were left to anti-entropy
 */
public record RequestStatistics(
        long hedgedReadCount,

        long repairedReadCount,
        Map<ConfirmationOutcome, Long> confirmationCounts,
        long sampleMismatchCount,
        int inFlightCount,
        Map<HintCause, Long> missedWriteCounts,
        long hintBytes,
        long storedHintCount,
        long deliveredHintCount,
        long droppedHintCount) {}
