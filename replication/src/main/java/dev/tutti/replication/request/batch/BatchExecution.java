package dev.tutti.replication.request.batch;

import dev.tutti.cluster.metadata.BatchRetention;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestGroup;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import dev.tutti.replication.request.routing.Route;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to finish a logged batch, by its coordinator or by a replica of its entry: stores the entry, writes the
 * mutations, and deletes the entry. Any number of attempts may overlap, since all write the same timestamps. Confined to
 * the shard's event loop.
 */
final class BatchExecution {
    private static final Logger LOGGER = LoggerFactory.getLogger(BatchExecution.class);
    private static final long ABANDONED_RETENTION_SECONDS = TimeUnit.DAYS.toSeconds(1);
    private static final int MAX_LOGGED_KEY_COUNT = 20;

    private record AgedMutation(String tableName, long timestamp) {}

    private final BatchCoordinator coordinator;
    private final BatchEntry entry;
    private final byte[] encodedEntry;
    private final long[] minTimestamps;
    private final ConsistencyLevel consistency;
    private final RequestCallback<WriteAcknowledgement> callback;
    private long entryTimestamp = Long.MIN_VALUE;

    /** A mark that was acknowledged before this time is known to this attempt. */
    private long observationNanos;

    private boolean isLogged;
    private @Nullable RequestFailure backdatedRefusal;

    BatchExecution(
            BatchCoordinator coordinator,
            BatchEntry entry,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        this.coordinator = coordinator;
        this.entry = entry;
        this.consistency = consistency;
        this.callback = callback;
        encodedEntry = entry.encode();
        minTimestamps = new long[entry.mutations().size()];
        Arrays.setAll(
                minTimestamps,
                index -> entry.mutations().get(index).computeTimes().minTimestamp());
    }

    void startAsCoordinator(RequestTime time, ClockDependency clockDependency, Runnable logListener) {
        RequestFailure refusal = checkAvailability();
        refusal = refusal != null ? refusal : checkStartAge();
        if (refusal != null) {
            callback.onFailure(refusal);
            return;
        }
        observationNanos = getNowNanos();
        writeEntry(
                encodeRows(BatchState.LOGGED, advanceTimestamp(), Atoms.NO_EXPIRY),
                time,
                clockDependency,
                () -> handleLogged(logListener),
                this::fail);
    }

    /** The age of an unmarked batch shortens the outage that it survives, so one older than a timeout is marked first. */
    private void handleLogged(Runnable logListener) {
        isLogged = true;
        coordinator.loggedCount++;
        Runnable writer = () -> {
            logListener.run();
            writeMutations();
        };
        long timeoutMicros = TimeUnit.NANOSECONDS.toMicros(coordinator.context.timeoutNanos);
        if (findAgedMutation(_ -> timeoutMicros) == null) {
            writer.run();
        } else {
            markStarted(BatchState.LOGGED, writer);
        }
    }

    /** @param header as a majority has returned it to a read that began at readStartNanos */
    void startAsReplica(BatchRows.Header header, long readStartNanos) {
        observationNanos = readStartNanos;
        isLogged = true;
        entryTimestamp = header.timestamp();
        RequestFailure refusal = checkAvailability();
        if (refusal == null) {
            markStarted(header.state(), this::writeMutations);
        } else {
            fail(refusal);
        }
    }

    /** An entry that reached only a minority can appear much later, when some of its tables would refuse their mutations. */
    private void markStarted(BatchState state, Runnable writer) {
        RequestFailure refusal = state == BatchState.STARTED ? null : checkStartAge();
        if (refusal != null) {
            abandon(refusal, chooseTimestampBelowMarks());
            return;
        }
        long startNanos = getNowNanos();
        Runnable successHandler = () -> {
            boolean isSlow = TimeUnit.NANOSECONDS.toMicros(getNowNanos() - startNanos) > getAbandonmentLagMicros() / 2;
            if (isSlow && state != BatchState.STARTED) {
                // An attempt that has missed this mark may outrank it, but not a mark that follows its acknowledgement.
                markStarted(BatchState.STARTED, writer);
            } else {
                writer.run();
            }
        };
        rewriteEntry(encodeRows(BatchState.STARTED, advanceTimestamp(), Atoms.NO_EXPIRY), successHandler, this::fail);
    }

    /**
     * Returns the timestamp that abandons an unstarted entry. It is below that of any mark that this attempt has missed, and
     * after which mutations are written. See journal/bugs/replication/batch-abandoned-while-started.md.
     */
    private long chooseTimestampBelowMarks() {
        long observationMicros = getClusterMicros() - TimeUnit.NANOSECONDS.toMicros(getNowNanos() - observationNanos);
        return Math.max(entryTimestamp + 1, observationMicros - getAbandonmentLagMicros());
    }

    /** The batch log accepts a timestamp of this age. One half covers a mark's duration, and the other the clocks' offset. */
    private long getAbandonmentLagMicros() {
        return TimeUnit.SECONDS.toMicros(
                        InternalTable.getGraceSeconds(coordinator.getMetadata().getIdentity()))
                / 2;
    }

    private @Nullable RequestFailure checkAvailability() {
        if (!coordinator.getTimeService().getClusterClock().isSet()) {
            return RequestFailure.NotCoordinating.UNTRUSTED_CLOCK;
        }
        ClusterMetadata metadata = coordinator.getMetadata();
        CoordinatorContext context = coordinator.context;
        for (Mutation mutation : entry.mutations()) {
            PartitionKey key = mutation.key();
            TableMetadata table = metadata.getTable(key.tableId());
            if (table != null) {
                Route route = context.routes.getRoute(
                        table.keyspaceId(), Tokens.getRange(key.token(), metadata.getRangeCount()));
                RequestFailure refusal = route.checkAvailability(
                        consistency.raiseToMajority(metadata, key), context.peerHealth.findAliveMask(route));
                if (refusal != null) {
                    return refusal;
                }
            }
        }
        return null;
    }

    /** A batch does not start once a timestamp is half its table's grace period old. */
    private @Nullable RequestFailure checkStartAge() {
        AgedMutation aged = findAgedMutation(graceMicros -> graceMicros / 2);
        return aged == null
                ? null
                : new RequestFailure.Invalid("timestamp " + aged.timestamp()
                        + " is older than half the grace period of table "
                        + aged.tableName()
                        + ", so a logged batch might not be finished in time. Use an UNLOGGED batch");
    }

    /**
     * Returns a mutation that has used up some part of its table's grace period.
     *
     * @param getMaxAgeMicros maps the grace period to that part
     */
    private @Nullable AgedMutation findAgedMutation(LongUnaryOperator getMaxAgeMicros) {
        ClusterMetadata metadata = coordinator.getMetadata();
        long nowMicros = getClusterMicros();
        for (int index = 0; index < minTimestamps.length; index++) {
            TableMetadata table =
                    metadata.getTable(entry.mutations().get(index).key().tableId());
            if (table != null) {
                long graceMicros = table.gracePolicy().graceMicros();
                long remainingMicros = Math.max(0, graceMicros - getMaxAgeMicros.applyAsLong(graceMicros));
                if (table.gracePolicy().isBackdated(minTimestamps[index], nowMicros + remainingMicros)) {
                    return new AgedMutation(table.name(), minTimestamps[index]);
                }
            }
        }
        return null;
    }

    private void writeMutations() {
        RequestTime time = readTime();
        new RequestGroup<Mutation, WriteAcknowledgement>(
                        coordinator.context.settings,
                        entry.mutations(),
                        (mutation, answer) -> write(mutation, time, ClockDependency.NONE, consistency, answer),
                        this::finish,
                        this::fail)
                .start();
    }

    /** Every mutation now has a majority, or is refused for good. If the deletion fails, a replay repeats the batch. */
    private void finish() {
        if (backdatedRefusal != null) {
            abandon(backdatedRefusal, advanceTimestamp());
            return;
        }
        long retentionMicros = Long.MIN_VALUE;
        for (BatchRetention retention : coordinator.getMetadata().getBatchRetentions()) {
            retentionMicros = Math.max(retentionMicros, retention.expiryMicros());
        }
        byte[] rows = retentionMicros > getClusterMicros()
                ? encodeRows(BatchState.FINISHED, advanceTimestamp(), TimeUnit.MICROSECONDS.toSeconds(retentionMicros))
                : BatchRows.encodeDeletion(advanceTimestamp());
        rewriteEntry(rows, () -> {}, _ -> {});
        callback.onSuccess(WriteAcknowledgement.DURABLE);
    }

    private void abandon(RequestFailure cause, long timestamp) {
        List<PartitionKey> keys = entry.mutations().stream()
                .map(Mutation::key)
                .limit(MAX_LOGGED_KEY_COUNT)
                .toList();
        rewriteEntry(
                encodeRows(BatchState.ABANDONED, timestamp, coordinator.getWallSeconds() + ABANDONED_RETENTION_SECONDS),
                () -> {
                    LOGGER.warn(
                            "A logged batch of {} partitions may be partial, because it could not be finished in time: {}. It writes {}",
                            entry.mutations().size(),
                            cause.message(),
                            keys);
                    fail(cause);
                },
                this::fail);
    }

    private void fail(RequestFailure failure) {
        callback.onFailure(isLogged ? failure.toUnknownOutcome("the writes were logged") : failure);
    }

    private byte[] encodeRows(BatchState state, long timestamp, long expirySeconds) {
        return BatchRows.encodeEntry(
                new BatchRows.Header(state, encodedEntry.length, timestamp, expirySeconds), encodedEntry);
    }

    private long advanceTimestamp() {
        entryTimestamp = Math.max(entryTimestamp + 1, getClusterMicros());
        return entryTimestamp;
    }

    private void rewriteEntry(byte[] rows, Runnable successHandler, Consumer<RequestFailure> failureHandler) {
        writeEntry(rows, readTime(), ClockDependency.NONE, successHandler, failureHandler);
    }

    private void writeEntry(
            byte[] rows,
            RequestTime time,
            ClockDependency clockDependency,
            Runnable successHandler,
            Consumer<RequestFailure> failureHandler) {
        // A write takes ownership of its rows.
        List<Mutation> copies = entry.logKeys().size() == 1
                ? List.of(new Mutation(entry.logKeys().getFirst(), rows))
                : entry.logKeys().stream()
                        .map(key -> new Mutation(key, rows.clone()))
                        .toList();
        new RequestGroup<Mutation, WriteAcknowledgement>(
                        coordinator.context.settings,
                        copies,
                        (copy, answer) -> write(copy, time, clockDependency, ConsistencyLevel.ONE, answer),
                        successHandler,
                        failureHandler)
                .start();
    }

    /** Writes to a majority at least. A refusal that no later attempt can overcome does not keep the other writes back. */
    private void write(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel minConsistency,
            RequestCallback<WriteAcknowledgement> answer) {
        int tableId = mutation.key().tableId();
        ConsistencyLevel level = minConsistency.raiseToMajority(coordinator.getMetadata(), mutation.key());
        coordinator.data.write(mutation, time, clockDependency, level, new RequestCallback<>() {
            @Override
            public void onSuccess(WriteAcknowledgement acknowledgement) {
                answer.onSuccess(acknowledgement);
            }

            @Override
            public void onFailure(RequestFailure failure) {
                if (coordinator.getMetadata().isTableDropped(tableId)) {
                    // The batch precedes the TRUNCATE or DROP, which would have deleted the mutation.
                    answer.onSuccess(WriteAcknowledgement.DURABLE);
                } else if (failure instanceof RequestFailure.Invalid && InternalTable.findKind(tableId) == null) {
                    backdatedRefusal = failure;
                    answer.onSuccess(WriteAcknowledgement.DURABLE);
                } else {
                    answer.onFailure(failure);
                }
            }
        });
    }

    /** Replicas have checked the request's time with the entry, so later writes do not depend on this node's clock. */
    private RequestTime readTime() {
        return new RequestTime(coordinator.getTimeService().readMaxSharedWallMicros(), getNowNanos(), 0);
    }

    private long getNowNanos() {
        return coordinator.context.shard.getMonotonicNanos();
    }

    private long getClusterMicros() {
        return coordinator.getTimeService().getClusterClock().getMicros();
    }
}
