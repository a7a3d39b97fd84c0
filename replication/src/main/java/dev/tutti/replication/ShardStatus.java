package dev.tutti.replication;

import dev.tutti.replication.convergence.ConvergenceStatus;
import dev.tutti.replication.request.RequestStatistics;
import dev.tutti.replication.request.TransactionStatistics;
import dev.tutti.storage.StorageStatistics;

/** A snapshot of one shard. */
public record ShardStatus(
        RequestStatistics requests,
        TransactionStatistics transactions,
        ConvergenceStatus convergence,
        StorageStatistics storage) {}
