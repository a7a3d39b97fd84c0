package dev.tutti.replication.request.batch;

import dev.tutti.cluster.metadata.BatchRetention;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestGroup;
import dev.tutti.replication.request.WriteAcknowledgement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the finished entries that only completed snapshots have needed, so that later snapshots do not scan them. An entry
 * whose deletion fails still expires. Confined to the shard's event loop.
 */
final class FinishedEntryDeleter {
    private final BatchCoordinator coordinator;
    private final List<Mutation> deletions = new ArrayList<>();

    FinishedEntryDeleter(BatchCoordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** A retention that this node lacks is newer than those that it has, so it needs no entry that they do not need. */
    void addIfUnretained(PartitionKey logKey, BatchRows.Header header) {
        List<BatchRetention> retentions = coordinator.getMetadata().getBatchRetentions();
        if (header.state() == BatchState.FINISHED
                && !retentions.isEmpty()
                && retentions.stream()
                        .allMatch(retention -> header.expirySeconds() < retention.computeExpirySeconds())) {
            long clusterMicros = coordinator.getTimeService().getClusterClock().getMicros();
            deletions.add(
                    new Mutation(logKey, BatchRows.encodeDeletion(Math.max(header.timestamp() + 1, clusterMicros))));
        }
    }

    /** Deletes the entries that were added since the last call. Never fails. */
    CompletableFuture<Void> deleteEntries() {
        List<Mutation> mutations = List.copyOf(deletions);
        deletions.clear();
        RequestTime time = coordinator.getTimeService().readRequestTime();
        if (time == null) {
            return CompletableFuture.completedFuture(null);
        }
        var completion = new CompletableFuture<Void>();
        new RequestGroup<Mutation, WriteAcknowledgement>(
                        coordinator.context.settings,
                        mutations,
                        (deletion, answer) -> coordinator.data.write(
                                deletion, time, ClockDependency.NONE, ConsistencyLevel.ONE, answer),
                        () -> completion.complete(null),
                        _ -> completion.complete(null))
                .start();
        return completion;
    }
}
