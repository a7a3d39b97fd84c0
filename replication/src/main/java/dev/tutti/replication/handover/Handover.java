package dev.tutti.replication.handover;

import dev.tutti.cluster.ExclusionException;
import dev.tutti.cluster.log.DurableFile;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.data.Shards;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.replication.NodeEnvironment;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.convergence.recovery.RestoredWrites;
import dev.tutti.replication.handover.HandoverException.Result;
import dev.tutti.replication.handover.HandoverProtocol.Outcome;
import dev.tutti.storage.StorageEngine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The whole start of a node whose stored metadata no longer contains it. It may have acknowledged writes at ONE while it
 * was cut off, so it sends what no other replica is known to have to a {@link HandoverReceiver}. It runs neither gossip
 * nor anti-entropy, serves nobody and removes no data, so a crash only repeats it. Confined to the control loop.
 */
public final class Handover {
    private static final Logger LOGGER = LoggerFactory.getLogger(Handover.class);

    /** A full disk delays the record indefinitely. Without it, the next start repeats the handover. */
    private static final int RECORD_TIMEOUT_INTERVALS = 5;

    private final NodeEnvironment environment;
    private final NodeSettings settings;
    private final EventLoop loop;
    private final ExclusionException exclusion;
    private final HandoverClient client;
    private final DurableFile recordFile;

    /** @param exclusion the failure of the node's start */
    public Handover(NodeEnvironment environment, NodeSettings settings, Rpc controlRpc, ExclusionException exclusion) {
        this.environment = environment;
        this.settings = settings;
        this.exclusion = exclusion;
        loop = environment.control().eventLoop();
        client = new HandoverClient(loop, controlRpc, exclusion.getMetadata(), exclusion.getDiskId(), settings);
        recordFile = new DurableFile(
                loop,
                environment.fileSystem(),
                environment.dataDirectory().resolve("cluster").resolve("handover"));
    }

    /** Always fails, with {@link HandoverException}. openStorage returns one engine per shard. */
    public <T> CompletableFuture<T> run(Supplier<CompletableFuture<List<StorageEngine>>> openStorage) {
        return loop.submitBlocking(WorkClass.LOG, recordFile::read)
                .thenCompose(stored -> stored.content() != null
                        ? CompletableFuture.completedFuture(Cbor.decode(stored.content(), HandoverReport.class))
                        : openStorage.get().thenComposeAsync(this::handOverShards, loop))
                .handle((report, failure) -> {
                    throw failure == null ? describeReport(report) : describeFailure(Futures.unwrap(failure));
                });
    }

    private CompletableFuture<HandoverReport> handOverShards(List<StorageEngine> engines) {
        LOGGER.warn("{}. Handing its unrepaired writes to the members", exclusion.getMessage());
        ClusterMetadata metadata = exclusion.getMetadata();
        List<ShardHandover> shards = IntStream.range(0, engines.size())
                .mapToObj(shard -> new ShardHandover(
                        loop,
                        environment.shards().get(shard).eventLoop(),
                        engines.get(shard),
                        Shards.selectRanges(shard, engines.size(), metadata.getRangeCount()),
                        new UnrepairedScan.Selection(
                                null,
                                () -> RestoredWrites.loadWatermarks(engines.get(shard), metadata.getRangeCount()),
                                false),
                        client))
                .toList();
        long timeoutNanos =
                RECORD_TIMEOUT_INTERVALS * settings.cluster().probeInterval().toNanos();
        return ShardHandover.runUntilComplete(loop, client, shards, () -> false).thenCompose(_ -> {
            var report = HandoverReport.createEmpty();
            shards.forEach(shard -> report.addReport(shard.getReport()));
            return recordFile.write(Cbor.encode(report)).applyToEither(loop.delay(timeoutNanos), _ -> report);
        });
    }

    private HandoverException describeReport(HandoverReport report) {
        long droppedCount = report.countPartitions(Outcome.DROPPED);
        String summary = exclusion.getMessage() + ". It has handed its unrepaired writes to the members, in "
                + report.countPartitions(Outcome.WRITTEN) + " partitions"
                + (droppedCount == 0 ? "" : ", and left out " + droppedCount + " of dropped or truncated tables");
        report.retainedPartitions()
                .forEach(partition -> LOGGER.warn(
                        "Not handed over: the partition of {} with token={}",
                        partition.tableName(),
                        partition.token()));
        List<String> retained = report.listRetainedData();
        return retained.isEmpty()
                ? new HandoverException(
                        Result.COMPLETE,
                        _ -> false,
                        summary + ". To join as a new node, empty the data directory and name a member in --seeds")
                : new HandoverException(
                        Result.PARTIAL,
                        token -> report.mayRetain(token, exclusion.getMetadata().getRangeCount()),
                        summary + ". It could NOT hand over " + String.join("; ", retained)
                                + ". Writes among those that were acknowledged at ONE may exist only in this data"
                                + " directory, which keeps them. Emptying it, as a new join needs, loses them");
    }

    private HandoverException describeFailure(Throwable failure) {
        return new HandoverException(
                Result.INTERRUPTED,
                _ -> true,
                exclusion.getMessage() + ", and has NOT handed all its unrepaired writes to the members: "
                        + failure.getMessage() + ". Keep the data directory, and start the node again with a live"
                        + " member in --seeds");
    }
}
