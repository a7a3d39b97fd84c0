package dev.tutti.replication.request;

/**
 * The logged batches of one shard.
 *
 * @param loggedCount batches that it has logged as their coordinator, since its start
 * @param replayedCount batches that it has finished in place of their coordinator, since its start
 * @param overdueCount stored batches whose replay has failed so far
 * @param abandonedCount stored batches whose timestamp a table had purged past, so that they may be partial
 */
public record BatchStatistics(long loggedCount, long replayedCount, int overdueCount, int abandonedCount) {}
