package dev.tutti.replication.request;

import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.scheduler.RequestPacer;
import org.jspecify.annotations.Nullable;

/** Coordinates requests for any partition of the cluster. Each shard loop has its own instance, confined to it. */
public interface DataService {
    default RequestPacer getPacer() {
        return RequestPacer.UNLIMITED;
    }

    default SlowReplicas getSlowReplicas() {
        return SlowReplicas.EMPTY;
    }

    /** Returns a timestamp for a write whose client gave none: the wall time, made strictly increasing on this loop. */
    long generateTimestamp(RequestTime time);

    /**
     * Succeeds with true once a peer has confirmed that time is not behind, as it is after a pause of
     * the machine with its clocks. The only node of a cluster succeeds at once.
     *
     * @param maxLagMicros how far time may be behind the peer's; at most twice cluster.max_clock_offset is allowed anyway
     */
    void confirmClock(RequestTime time, long maxLagMicros, RequestCallback<Boolean> callback);

    /**
     * HLC times and replicates a mutation, whose rows it takes ownership of and modifies. A timestamp that the
     * table's grace period refuses fails with {@link RequestFailure.Invalid}. No other is refused, so that a restore can
     * write what a snapshot holds.
     *
     * @param time the reading that peers may refute, and from which the mutation has taken what clockDependency says
     */
    void write(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback);

    /**
     * Like {@link #write}, for mutations that are applied all or not at all, without isolation. Each needs a majority of
     * its replicas at any consistency level.
     */
    void writeBatch(
            LoggedBatch batch,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback);

    /**
     * Returns the merge of the replicas' answers, once it is durable on as many replicas as consistency requires. The
     * result shows each write whole, but may end at a {@link ReadResult#boundary} before it has enough live rows.
     *
     * @param binding if not null, ties the read to the earlier ones with the same binding, key and consistency
     */
    void read(
            ReadCommand command,
            ConsistencyLevel consistency,
            @Nullable ReplicaBinding binding,
            RequestCallback<ReadResult> callback);

    /** The same without a binding. */
    default void read(ReadCommand command, ConsistencyLevel consistency, RequestCallback<ReadResult> callback) {
        read(command, consistency, null, callback);
    }

    /**
     * Returns the first page of a range scan; follow {@link PartitionPage#next} for the rest. The span may be the whole
     * ring: sparse ranges are read with growing concurrency, so a page is empty only if it is the last.
     */
    void listPartitions(
            RangeScanCommand command, ConsistencyLevel consistency, RequestCallback<PartitionPage> callback);

    /**
     * Has one live replica of the statement's partition execute it, at most once, and succeeds with that replica's
     * response. Unless a failure {@link RequestFailure#isOutcomeUnknown}, the statement has no effect.
     *
     * @param ageNanos the time that the statement has already waited, by which its deadline is earlier
     */
    void forward(ForwardedStatement statement, long ageNanos, RequestCallback<byte[]> callback);

    /**
     * Registers an attempt at the replicas of key, and succeeds with true if it may repeat another one with fingerprint that
     * was not refused. Any failure is a refusal.
     */
    void detectRepeat(
            PartitionKey key,
            long fingerprint,
            ClientAttempt attempt,
            ConsistencyLevel consistency,
            RequestCallback<Boolean> callback);
}
