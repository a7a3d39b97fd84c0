package dev.tutti.replication;

import dev.tutti.cluster.ClusterService;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.Transport;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.recovery.ReplicaEligibility;
import dev.tutti.replication.scheduler.PacedScheduler;
import dev.tutti.storage.PartitionStore;
import dev.tutti.storage.StorageEngine;
import dev.tutti.storage.StorageHealth;
import dev.tutti.storage.StorageMaintenance;
import dev.tutti.storage.TransferStore;

/** The services of one shard, all confined to loop except cluster and diskHealth. */
public record ShardContext(
        EventLoop loop,
        Transport transport,
        Rpc rpc,
        ClusterService cluster,
        ShardMetadata metadata,
        PacedScheduler scheduler,
        StorageEngine engine,
        Convergence convergence,
        DiskHealth diskHealth) {

    /** Returns the services of the shard's coordinator; see {@link ClusterService#getPlanningView}. */
    public ShardContext createPlanningContext() {
        ClusterService view = cluster.getPlanningView();
        var planningMetadata = new ShardMetadata(loop, view, metadata);
        return new ShardContext(
                loop, transport, rpc, view, planningMetadata, scheduler, engine, convergence, diskHealth);
    }

    public PartitionStore storage() {
        return engine;
    }

    public TransferStore transferStore() {
        return engine;
    }

    public StorageMaintenance storageMaintenance() {
        return engine;
    }

    public StorageHealth storageHealth() {
        return engine;
    }

    public ReplicaEligibility eligibility() {
        return convergence.getEligibility();
    }

    public long getMonotonicNanos() {
        return loop.getClock().getMonotonicNanos();
    }

    public long getWallMicros() {
        return loop.getClock().getWallMicros();
    }
}
