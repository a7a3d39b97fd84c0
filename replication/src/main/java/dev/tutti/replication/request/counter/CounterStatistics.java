package dev.tutti.replication.request.counter;

/**
 * What one shard has done as a writer of counters since the node started.
 *
 * @param updateCount the updates of one partition each that it has received
 * @param writeCount the mutations into which it has combined them
 */
public record CounterStatistics(long updateCount, long writeCount, long openedCellCount, long foldedCellCount) {}
