package dev.tutti.replication;

import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.ObjectStore;
import dev.tutti.core.runtime.Transport;
import dev.tutti.replication.request.ConditionEvaluator;
import dev.tutti.replication.snapshot.BucketLocation;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Everything nondeterministic that a node uses. The server supplies real threads, sockets and files; the simulator
 * supplies seeded ones.
 *
 * @param logLoop runs only the write-ahead log, so it may run blocking log writes on its own thread
 * @param shards indexed by shard; if dataDirectory has another count, the start changes it
 * @param pendingSyncNanos returns for how long the oldest running task of {@link dev.tutti.core.runtime.WorkClass#LOG} has
 *     run, or 0. Any thread may call it
 * @param objectStores does not block
 * @param clusterIdListener is told before any shard starts, so that the transports keep other clusters away from them
 * @param evaluatorFactory is called once per shard; its implementation belongs to the CQL front end
 */
public record NodeEnvironment(
        Loop control,
        EventLoop logLoop,
        List<Loop> shards,
        FileSystem fileSystem,
        LongSupplier pendingSyncNanos,
        Function<BucketLocation, ObjectStore> objectStores,
        Path dataDirectory,
        DiskMarker marker,
        Consumer<UUID> clusterIdListener,
        Supplier<ConditionEvaluator> evaluatorFactory) {
    /** An event loop and its messaging. */
    public record Loop(EventLoop eventLoop, Transport transport) {}
}
