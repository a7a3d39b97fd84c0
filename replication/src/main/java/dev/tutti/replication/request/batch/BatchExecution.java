package dev.tutti.replication.request.batch;

import dev.tutti.cluster.metadata.BatchRetention;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestGroup;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.write.BatchWriteMode;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to finish a logged batch: stores the entry, writes the mutations, and deletes the entry. Any number of attempts
 * may overlap, since all write the same timestamps. Confined to the shard's event loop.
 */
abstract sealed class BatchExecution permits CoordinatedBatch, BatchReplay {
    /** The mutations of one such group are refused or accepted alike. */
    private record Destination(int keyspaceId, int range, boolean isDeletion) {}

    final BatchCoordinator coordinator;
    final BatchEntry entry;
    final long[] minTimestamps;
    long entryTimestamp = Long.MIN_VALUE;
    boolean isLogged;

    private final byte[] encodedEntry;
    private final ConsistencyLevel consistency;
    private final RequestCallback<WriteAcknowledgement> callback;
    private @Nullable RequestFailure refusal;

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

    BatchWriteMode getDryRunMode() {
        return BatchWriteMode.DRY_RUN;
    }

    /** Returns a limit on the requests in flight, besides that of any {@link RequestGroup}. */
    int getMaxRequestCount() {
        return Integer.MAX_VALUE;
    }

    /** Fails the attempt if some mutation would be refused unsent, because too few replicas are alive, ready or have space. */
    final void checkAvailability(Runnable successHandler) {
        if (!coordinator.getTimeService().getClusterClock().isSet()) {
            fail(RequestFailure.NotCoordinating.UNTRUSTED_CLOCK);
            return;
        }
        ClusterMetadata metadata = coordinator.getMetadata();
        var destinations = new HashSet<Destination>();
        List<Mutation> samples = entry.mutations().stream()
                .filter(mutation -> {
                    TableMetadata table = metadata.getTable(mutation.key().tableId());
                    int range = Tokens.getRange(mutation.key().token(), metadata.getRangeCount());
                    return table != null
                            && destinations.add(new Destination(table.keyspaceId(), range, mutation.isDeletion()));
                })
                .toList();
        RequestTime time = readTime();
        // The group's own failure would say that the other mutations were written.
        runGroup(
                samples,
                (mutation, answer) -> write(
                        mutation,
                        time,
                        ClockDependency.NONE,
                        consistency,
                        getDryRunMode(),
                        createCallback(answer::onSuccess, failure -> {
                            refusal = failure;
                            answer.onFailure(failure);
                        })),
                successHandler,
                failure -> fail(refusal == null ? failure : refusal));
    }

    /** In a cluster of protocol version 5, keeps its nodes from abandoning the entry after half a grace period. */
    final void markStarted(Runnable successHandler) {
        long startNanos = coordinator.context.shard.getMonotonicNanos();
        long maxDurationNanos = TimeUnit.SECONDS.toNanos(
                        InternalTable.getGraceSeconds(coordinator.getMetadata().getIdentity()))
                / 4;
        writeMark(() -> {
            if (coordinator.context.shard.getMonotonicNanos() - startNanos > maxDurationNanos
                    && !coordinator.hasUnlimitedReplays()) {
                // An abandonment that has missed a slow mark may outrank it, but not a mark that follows its
                // acknowledgement.
                writeMark(successHandler);
            } else {
                successHandler.run();
            }
        });
    }

    private void writeMark(Runnable successHandler) {
        writeEntry(
                encodeRows(BatchState.STARTED, advanceTimestamp(), Atoms.NO_EXPIRY),
                readTime(),
                ClockDependency.NONE,
                BatchWriteMode.createTimed(coordinator.admission.reserveDeadline()),
                successHandler,
                this::fail);
    }

    final void writeMutation(
            Mutation mutation, RequestTime time, BatchWriteMode mode, RequestCallback<WriteAcknowledgement> answer) {
        write(mutation, time, ClockDependency.NONE, consistency, mode, answer);
    }

    /** Every mutation now has a majority. If the deletion fails, a replay repeats the batch. */
    final void finish() {
        long retentionMicros = Long.MIN_VALUE;
        for (BatchRetention retention : coordinator.getMetadata().getBatchRetentions()) {
            retentionMicros = Math.max(retentionMicros, retention.expiryMicros());
        }
        byte[] rows = retentionMicros > coordinator.getClusterMicros()
                ? encodeRows(BatchState.FINISHED, advanceTimestamp(), TimeUnit.MICROSECONDS.toSeconds(retentionMicros))
                : BatchRows.encodeDeletion(advanceTimestamp());
        writeEntry(rows, readTime(), ClockDependency.NONE, BatchWriteMode.ORDINARY, () -> {}, _ -> {});
        callback.onSuccess(WriteAcknowledgement.DURABLE);
    }

    final void fail(RequestFailure failure) {
        callback.onFailure(isLogged ? failure.toUnknownOutcome("the writes were logged") : failure);
    }

    final byte[] encodeRows(BatchState state, long timestamp, long expirySeconds) {
        return BatchRows.encodeEntry(
                new BatchRows.Header(state, encodedEntry.length, timestamp, expirySeconds), encodedEntry);
    }

    final long advanceTimestamp() {
        entryTimestamp = Math.max(entryTimestamp + 1, coordinator.getClusterMicros());
        return entryTimestamp;
    }

    final void writeEntry(
            byte[] rows,
            RequestTime time,
            ClockDependency clockDependency,
            BatchWriteMode mode,
            Runnable successHandler,
            Consumer<RequestFailure> failureHandler) {
        // A write takes ownership of its rows.
        List<Mutation> copies = entry.logKeys().size() == 1
                ? List.of(new Mutation(entry.logKeys().getFirst(), rows))
                : entry.logKeys().stream()
                        .map(key -> new Mutation(key, rows.clone()))
                        .toList();
        runGroup(
                copies,
                (copy, answer) -> write(copy, time, clockDependency, ConsistencyLevel.ONE, mode, answer),
                successHandler,
                failureHandler);
    }

    final void runGroup(
            List<Mutation> mutations,
            BiConsumer<Mutation, RequestCallback<WriteAcknowledgement>> starter,
            Runnable successHandler,
            Consumer<RequestFailure> failureHandler) {
        new RequestGroup<Mutation, WriteAcknowledgement>(
                        coordinator.context.settings,
                        getMaxRequestCount(),
                        mutations,
                        starter,
                        successHandler,
                        failureHandler)
                .start();
    }

    /** Writes to a majority at least. */
    private void write(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel minConsistency,
            BatchWriteMode mode,
            RequestCallback<WriteAcknowledgement> answer) {
        ConsistencyLevel level = minConsistency.raiseToMajority(coordinator.getMetadata(), mutation.key());
        Consumer<WriteAcknowledgement> successHandler = acknowledgement -> {
            if (level.impliesMajority(coordinator.getMetadata(), mutation.key())) {
                answer.onSuccess(acknowledgement);
            } else {
                var copy = new Mutation(mutation.key(), mutation.rows().clone());
                Consumer<RequestFailure> failureHandler = failure -> answer.onFailure(
                        mode.isDryRun() ? failure : failure.toUnknownOutcome("a minority has the write"));
                write(
                        copy,
                        time,
                        clockDependency,
                        ConsistencyLevel.QUORUM,
                        mode,
                        createCallback(answer::onSuccess, failureHandler));
            }
        };
        Consumer<RequestCallback<WriteAcknowledgement>> starter =
                outcome -> coordinator.writer.writeForBatch(mutation, time, clockDependency, level, mode, outcome);
        RequestCallback<WriteAcknowledgement> recipient = createCallback(successHandler, failure -> {
            if (coordinator.getMetadata().isTableDropped(mutation.key().tableId())) {
                // The batch precedes the TRUNCATE or DROP, which would have deleted the mutation.
                answer.onSuccess(WriteAcknowledgement.DURABLE);
            } else {
                answer.onFailure(failure);
            }
        });
        // A refusal is free only until the entry is stored. After that it would leave the whole batch to a replay.
        if (isLogged) {
            new RetriedRequest<>(coordinator.context, starter, recipient).start();
        } else {
            starter.accept(recipient);
        }
    }

    static RequestCallback<WriteAcknowledgement> createCallback(
            Consumer<WriteAcknowledgement> successHandler, Consumer<RequestFailure> failureHandler) {
        return new RequestCallback<>() {
            @Override
            public void onSuccess(WriteAcknowledgement acknowledgement) {
                successHandler.accept(acknowledgement);
            }

            @Override
            public void onFailure(RequestFailure failure) {
                failureHandler.accept(failure);
            }
        };
    }

    /** Replicas have checked the request's time with the entry, so later writes do not depend on this node's clock. */
    final RequestTime readTime() {
        return new RequestTime(
                coordinator.getTimeService().readMaxSharedWallMicros(),
                coordinator.context.shard.getMonotonicNanos(),
                0);
    }
}
