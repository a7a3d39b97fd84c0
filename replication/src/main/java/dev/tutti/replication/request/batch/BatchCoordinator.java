package dev.tutti.replication.request.batch;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.cluster.time.TimeService;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.LoggedBatch;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestGroup;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts the logged batches that one shard's connections receive, and holds what they share with its replays. See
 * docs/internals/batches.md. Confined to the shard's event loop.
 */
public final class BatchCoordinator {
    private static final RequestFailure OUTDATED_PLAN =
            new RequestFailure.OutdatedPlan("a table of the batch has changed since the batch was planned");

    final CoordinatorContext context;
    final DataService data;
    final BatchWriter writer;
    final BatchAdmission admission;
    long loggedCount;

    /** Whether the replay floors of this shard are at least those that any member had after the upgrade. */
    boolean hasClusterFloors;

    /** @param data routes to all shards, as does writer */
    public BatchCoordinator(
            CoordinatorContext context, DataService data, BatchWriter writer, long maxClockOffsetMicros) {
        this.context = context;
        this.data = data;
        this.writer = writer;
        admission = new BatchAdmission(context.shard, context.timeoutNanos, maxClockOffsetMicros);
    }

    /** See {@link DataService#writeBatch}. */
    public void write(
            LoggedBatch batch,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        Runnable log = () -> {
            RequestFailure refusal = checkPlan(batch);
            if (refusal != null) {
                callback.onFailure(refusal);
                return;
            }
            // The entry has the expiry times inside a value, where the replicas' clock check would not see them.
            boolean hasExpiry = batch.mutations().stream().anyMatch(Mutation::hasExpiringAtom);
            var entry =
                    BatchEntry.create(batch, getMetadata(), context.shard.loop().getRandom());
            new CoordinatedBatch(this, entry, consistency, callback)
                    .start(time, hasExpiry ? ClockDependency.VALUE : clockDependency, batch.logListener());
        };
        if (batch.confirmsSchema()) {
            confirmSchema(batch, time, log, callback);
        } else {
            log.run();
        }
    }

    private @Nullable RequestFailure checkPlan(LoggedBatch batch) {
        ClusterMetadata metadata = getMetadata();
        for (Mutation mutation : batch.mutations()) {
            TableMetadata table = metadata.getTable(mutation.key().tableId());
            if (table == null || table.modificationEpoch() > batch.plannedEpoch()) {
                return OUTDATED_PLAN;
            }
        }
        return null;
    }

    /**
     * A replay skips a truncated table, which is right only if the batch began before the TRUNCATE succeeded. A majority
     * that still reads the table shows that.
     */
    private void confirmSchema(
            LoggedBatch batch, RequestTime time, Runnable log, RequestCallback<WriteAcknowledgement> callback) {
        var keysByTableId = new LinkedHashMap<Integer, PartitionKey>();
        batch.mutations()
                .forEach(mutation -> keysByTableId.putIfAbsent(mutation.key().tableId(), mutation.key()));
        new RequestGroup<PartitionKey, ReadResult>(
                        context.settings,
                        List.copyOf(keysByTableId.values()),
                        (key, answer) ->
                                readAtMajority(new ReadCommand(key, List.of(), false, 1, time.getSeconds()), answer),
                        log,
                        failure -> callback.onFailure(Objects.requireNonNullElseGet(
                                checkPlan(batch),
                                () -> new RequestFailure.Unavailable(
                                        1,
                                        0,
                                        "The replicas have not confirmed the batch's schema: " + failure.message()))))
                .start();
    }

    private void readAtMajority(ReadCommand command, RequestCallback<ReadResult> callback) {
        data.read(command, ConsistencyLevel.findMajority(getMetadata(), command.key()), callback);
    }

    ClusterMetadata getMetadata() {
        return context.shard.metadata().refresh();
    }

    boolean hasUnlimitedReplays() {
        return getMetadata().isEnabled(ClusterFeature.UNLIMITED_BATCH_REPLAYS);
    }

    long getClusterMicros() {
        return getTimeService().getClusterClock().getMicros();
    }

    TimeService getTimeService() {
        return context.shard.cluster().getTimeService();
    }

    long getWallSeconds() {
        return TimeUnit.MICROSECONDS.toSeconds(context.shard.getWallMicros());
    }
}
