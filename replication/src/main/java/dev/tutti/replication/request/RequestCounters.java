package dev.tutti.replication.request;

/** The mutable part of {@link RequestStatistics}. Confined to the shard's event loop. */
final class RequestCounters {
    long writeCount;
    long readCount;
    long hedgedReadCount;
    long mismatchedReadCount;
    long repairedReadCount;
}
