package dev.tutti.storage;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes and reads the partitions and the small state of one {@link StorageEngine}. */
public interface PartitionStore {
    /**
     * Logs the mutation and makes it visible, atomically, once it is durable. Callbacks run in the order of the calls,
     * never inline. If the write is refused, nothing was logged and callback never runs.
     */
    WriteAdmission write(Mutation mutation, WriteCallback callback);

    /** Like {@link #write}, but may use the reserve of a full disk, as a deletion does. For repairs that reads wait for. */
    WriteAdmission writeUrgently(Mutation mutation, WriteCallback callback);

    /** Completes once all earlier writes and state changes are durable and visible; at once if none is pending. */
    CompletableFuture<Void> awaitDurable();

    /**
     * Stores a small value, or removes it if value is null. The change is ordered with writes: if it survives a crash,
     * so do all earlier writes. It is never refused, but waits while the log has no space.
     */
    CompletableFuture<Void> putState(String key, byte @Nullable [] value);

    /** Returns the last durable value of key. */
    byte @Nullable [] getState(String key);

    /** Returns a copy of the durable values whose keys start with prefix. */
    SortedMap<String, byte[]> listState(String prefix);

    /** Announces the partitions that are read next, so that their memory is loaded in parallel. */
    void prefetch(List<PartitionKey> keys);

    /** The part of {@link #prefetch} that serves {@link #getMaxHlcTime}. */
    void prefetchMaxHlcTimes(List<PartitionKey> keys);

    /**
     * Returns, from memory, an upper bound of the HLC times of the atoms that {@link #read} sees now. It is
     * {@link Long#MAX_VALUE} if the read would be refused.
     */
    long getMaxHlcTime(PartitionKey key);

    /** Reads the partition as it is now. The callback runs inline unless the read needs the disk or is long. */
    void read(ReadCommand command, ReadCallback callback);

    /**
     * Answers with a {@link dev.tutti.core.data.RangeScan} of the partitions above command's key in scope. Each
     * has the result of command, which must select all rows in ascending order, for a limit of at least one row. The
     * range scan ends at scope's row limit or earlier. The callback runs as for {@link #read}.
     */
    void listPartitions(ReadCommand command, RangeScanScope scope, ReadCallback callback);

    /** Like {@link #listPartitions}, as a slice of the background scheduler. The callback runs inline only for a refusal. */
    void listPartitionsInBackground(ReadCommand command, RangeScanScope scope, ReadCallback callback);
}
