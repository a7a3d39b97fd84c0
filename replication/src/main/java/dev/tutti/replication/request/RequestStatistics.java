package dev.tutti.replication.request;

/**
 * One shard's counters since the node started.
 *
 * @param mismatchedReadCount reads whose replicas answered differently, mostly because a write was in flight
 * @param repairedReadCount the replicas that such reads had to repair
 * @param droppedHintCount hints that were left to anti-entropy
 */
public record RequestStatistics(
        long writeCount,
        long readCount,
        long hedgedReadCount,
        long mismatchedReadCount,
        long repairedReadCount,
        int inFlightCount,
        long hintBytes,
        long storedHintCount,
        long deliveredHintCount,
        long droppedHintCount) {}
