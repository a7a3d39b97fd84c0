package dev.tutti.cql.schema;

import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.ReplicaBinding;
import dev.tutti.replication.request.RequestCallback;
import org.jspecify.annotations.Nullable;

/** The read side of a {@link DataService}, which system tables provide too. */
public interface PartitionSource {
    void read(ReadCommand command, @Nullable ReplicaBinding binding, RequestCallback<ReadResult> callback);

    /** Returns the {@link ReadCommand#reservedBytes} that {@link #read} would set now. A command that has it is not copied. */
    default int getReadLimitBytes() {
        return ReadCommand.UNLIMITED_BYTES;
    }

    /** Makes later reads admit a result of resultBytes, which exceeded the reservation of an earlier one. */
    default void raiseReadLimit(int resultBytes) {}

    /** The same for range scans. */
    default void raiseRangeScanLimit(int resultBytes) {}

    /** Returns whether another read may start while earlier results are not consumed. */
    default boolean tryReserveReadAhead() {
        return true;
    }

    /** Declares that a result of {@link #read} is consumed. */
    default void releaseResult(ReadResult result) {}

    /** Returns null unless the content is immutable. */
    default @Nullable PageCache getPageCache() {
        return null;
    }

    void listPartitions(RangeScanCommand command, RequestCallback<PartitionPage> callback);
}
