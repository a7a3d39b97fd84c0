package dev.tutti.replication;

import dev.tutti.replication.convergence.ConvergenceStatus;
import dev.tutti.replication.request.BatchStatistics;
import dev.tutti.replication.request.RequestStatistics;
import dev.tutti.replication.request.TransactionStatistics;
import dev.tutti.replication.request.counter.CounterStatistics;
import dev.tutti.storage.StorageStatistics;

/** A snapshot of one shard. */
public record ShardStatus(
        RequestStatistics requests,
        TransactionStatistics transactions,
        CounterStatistics counters,
        BatchStatistics batches,
        ConvergenceStatus convergence,
        StorageStatistics storage) {}
