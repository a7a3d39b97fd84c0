package dev.tutti.cql.schema;

import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.RequestCallback;

/** The read side of a {@link DataService}, which system tables provide too. */
public interface PartitionSource {
    void read(ReadCommand command, RequestCallback<ReadResult> callback);

    /** Returns whether another read may start while earlier results are not consumed. */
    default boolean tryReserveReadAhead() {
        return true;
    }

    /** Declares that a result of {@link #read} is consumed. */
    default void releaseResult(ReadResult result) {}

    void listPartitions(RangeScanCommand command, RequestCallback<PartitionPage> callback);
}
