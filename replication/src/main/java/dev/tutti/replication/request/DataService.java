package dev.tutti.replication.request;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;

/** Coordinates requests for any partition of the cluster. Each shard loop has its own instance, confined to it. */
public interface DataService {
    /** Returns a timestamp for a write whose client gave none: the wall clock, strictly increasing on this loop. */
    long generateTimestamp();

    /**
     * Succeeds with true once a peer has confirmed that the wall clock was not behind at this call, as it is after a pause of
     * the machine with its clocks. The only node of a cluster succeeds at once.
     */
    void confirmClock(RequestCallback<Boolean> callback);

    /**
     * HLC times and replicates a mutation, whose rows it takes ownership of and modifies. Timestamps too far in the
     * future or past fail with {@link RequestFailure.Invalid}.
     */
    void write(
            Mutation mutation,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback);

    /** The same for a mutation with {@link ClockDependency#NONE}. */
    default void write(
            Mutation mutation, ConsistencyLevel consistency, RequestCallback<WriteAcknowledgement> callback) {
        write(mutation, ClockDependency.NONE, consistency, callback);
    }

    /**
     * Returns the merge of the replicas' answers, once it is durable on as many replicas as consistency requires. The
     * result shows each write whole, but may end at a {@link ReadResult#boundary} before it has enough live rows.
     */
    void read(ReadCommand command, ConsistencyLevel consistency, RequestCallback<ReadResult> callback);

    /**
     * Returns the first page of a range scan; follow {@link PartitionPage#next} for the rest. The span may be the whole
     * ring: sparse ranges are read with growing concurrency, so a page is empty only if it is the last.
     */
    void listPartitions(
            RangeScanCommand command, ConsistencyLevel consistency, RequestCallback<PartitionPage> callback);
}
