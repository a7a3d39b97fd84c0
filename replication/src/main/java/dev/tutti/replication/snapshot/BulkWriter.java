package dev.tutti.replication.snapshot;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestFuture;
import dev.tutti.replication.request.WriteAcknowledgement;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Writes stored atoms again, to a majority of their replicas, with their original timestamps and expiry times. Confined
 * to the loop of the {@link DataService}.
 */
public record BulkWriter(EventLoop loop, DataService data, ClusterService cluster) {
    static final int MAX_BATCH_BYTES = 512 << 10;
    private static final int MAX_BATCH_MUTATION_COUNT = 512;

    /** A bulk load outruns flushes now and then, and its writes can be repeated. */
    private static final int MAX_WRITE_ATTEMPT_COUNT = 6;

    private static final long FIRST_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Starts one attempt, like {@link DataService#write}. */
    public interface Sender {
        void write(
                Mutation mutation,
                RequestTime time,
                ClockDependency clockDependency,
                ConsistencyLevel consistency,
                RequestCallback<WriteAcknowledgement> callback);
    }

    public static boolean isBatchFull(int mutationCount, long byteCount) {
        return mutationCount >= MAX_BATCH_MUTATION_COUNT || byteCount >= MAX_BATCH_BYTES;
    }

    /** Returns the longest time that {@link #write} takes. */
    public static long computeTimeoutNanos(long requestTimeoutNanos) {
        return MAX_WRITE_ATTEMPT_COUNT * requestTimeoutNanos + (FIRST_RETRY_DELAY_NANOS << MAX_WRITE_ATTEMPT_COUNT);
    }

    /** Appends the current atom as one of columnId, without its HLC time. Callable from any thread. */
    public static void writeAtom(AtomCursor atom, int columnId, RowListWriter target) {
        byte[] path = atom.hasPath()
                ? Arrays.copyOfRange(atom.array(), atom.pathOffset(), atom.pathOffset() + atom.pathLength())
                : null;
        if (atom.isTombstone()) {
            target.writeTombstone(columnId, path, atom.timestamp());
        } else {
            target.writeCell(
                    columnId,
                    path,
                    atom.timestamp(),
                    atom.expirySeconds(),
                    atom.array(),
                    atom.valueOffset(),
                    atom.valueLength());
        }
    }

    public CompletableFuture<WriteAcknowledgement> write(Mutation mutation) {
        return write(mutation, data::write);
    }

    /** The same, with sender in place of the data service. */
    public CompletableFuture<WriteAcknowledgement> write(Mutation mutation, Sender sender) {
        return write(mutation, sender, 0);
    }

    private CompletableFuture<WriteAcknowledgement> write(Mutation mutation, Sender sender, int failureCount) {
        CompletableFuture<WriteAcknowledgement> attempt = RequestFuture.startRequest(callback -> {
            RequestTime time = cluster.getTimeService().readRequestTime();
            if (time == null) {
                callback.onFailure(RequestFailure.NotCoordinating.UNTRUSTED_CLOCK);
            } else {
                sender.write(
                        mutation,
                        time,
                        ClockDependency.NONE,
                        ConsistencyLevel.findMajority(cluster.getMetadata(), mutation.key()),
                        callback);
            }
        });
        // A replica may still hold the rows of the failed attempt, which the next one would assign another HLC time.
        return failureCount + 1 == MAX_WRITE_ATTEMPT_COUNT
                ? attempt
                : attempt.exceptionallyCompose(_ -> loop.delay(FIRST_RETRY_DELAY_NANOS << failureCount)
                        .thenCompose(_ -> write(
                                new Mutation(mutation.key(), mutation.rows().clone()), sender, failureCount + 1)));
    }
}
