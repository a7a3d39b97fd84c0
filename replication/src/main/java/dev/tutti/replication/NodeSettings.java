package dev.tutti.replication;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.storage.StorageSettings;
import java.util.function.IntFunction;

/**
 * The settings of a node's modules. All but cluster apply to each shard.
 *
 * @param storageByRangeCount takes the ring's range count, which a node learns only when it has joined
 */
public record NodeSettings(
        ClusterSettings cluster,
        IntFunction<StorageSettings> storageByRangeCount,
        ConvergenceSettings convergence,
        RequestSettings request) {}
