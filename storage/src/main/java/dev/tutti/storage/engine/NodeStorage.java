package dev.tutti.storage.engine;

import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.StateResharder;
import dev.tutti.storage.StorageEngine;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.compaction.DiskSpace;
import dev.tutti.storage.log.NodeLog;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a node's storage: one engine per shard, and the log that they share.
 *
 * @param directory holds the directories of the log and of the shards
 * @param log runs nothing but the log
 */
public record NodeStorage(
        Path directory, FileSystem fileSystem, StorageSettings settings, Host log, List<Host> shards) {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeStorage.class);

    /** A loop, and the scheduler that is confined to it. */
    public record Host(EventLoop loop, BackgroundScheduler scheduler) {}

    /**
     * Recovers the engines, or creates empty ones. Each is confined to its shard's loop. Damage does not fail the
     * result: see {@link dev.tutti.storage.StorageHealth#getDamage}. Closing the last engine closes the log.
     *
     * @param resharder used if the directory has another shard count, which then changes first
     */
    public CompletableFuture<List<StorageEngine>> open(StateResharder resharder) {
        var resharding = new Resharding(directory, fileSystem);
        return callBlocking(() -> resharding.recoverShardCount(shards.size()))
                .thenCompose(oldCount -> oldCount == shards.size()
                        ? CompletableFuture.completedFuture(null)
                        : flushOldShards(oldCount)
                                .thenCompose(position -> callBlocking(() -> {
                                    resharding.changeShardCount(oldCount, shards.size(), position, resharder);
                                    LOGGER.info("Changed the shard count from {} to {}", oldCount, shards.size());
                                    return null;
                                })))
                .thenCompose(_ -> openEngines());
    }

    /** Moves everything in the log into files, and returns the position at which recovery found its end. */
    private CompletableFuture<Long> flushOldShards(int oldCount) {
        List<Host> hosts = IntStream.range(0, oldCount)
                .mapToObj(shard -> shards.get(shard % shards.size()))
                .toList();
        var old = new NodeStorage(directory, fileSystem, settings, log, hosts);
        return old.openEngines()
                .thenCompose(engines -> old.callOnShards(shard -> {
                            StorageEngine engine = engines.get(shard);
                            return engine.flush().thenCompose(_ -> engine.close());
                        })
                        .thenApply(_ -> engines.getFirst().getRecoveredPosition()));
    }

    private <T> CompletableFuture<T> callBlocking(Callable<T> task) {
        return Futures.callOn(log.loop(), () -> log.loop().submitBlocking(WorkClass.LOG, task));
    }

    private CompletableFuture<List<StorageEngine>> openEngines() {
        var recovery = new NodeRecovery(directory, fileSystem, settings, shards.size());
        return callOnShards(shard ->
                        readShard(recovery.getShard(shard), shards.get(shard).loop()))
                .thenComposeAsync(_ -> commitRecovery(recovery), log.loop());
    }

    private static CompletableFuture<ShardRecovery> readShard(ShardRecovery recovery, EventLoop loop) {
        long randomId = loop.getRandom().nextLong();
        return loop.submitBlocking(WorkClass.LOG, () -> {
            recovery.read(randomId);
            return recovery;
        });
    }

    private CompletableFuture<List<StorageEngine>> commitRecovery(NodeRecovery recovery) {
        int newLogSalt = log.loop().getRandom().nextInt();
        return log.loop()
                .submitBlocking(WorkClass.LOG, () -> recovery.commit(newLogSalt))
                .thenCompose(this::startEngines);
    }

    private CompletableFuture<List<StorageEngine>> startEngines(NodeRecovery.Result recovered) {
        long[] replayPositions = recovered.shards().stream()
                .mapToLong(shard -> shard.manifest().checkpoint().logPosition())
                .toArray();
        var nodeLog = new NodeLog(log.loop(), log.scheduler(), fileSystem, settings, recovered.log(), replayPositions);
        var space = new DiskSpace(fileSystem, directory, settings, recovered.quarantinedFiles());
        return callOnShards(shard -> CompletableFuture.completedFuture(new LsmEngine(
                shards.get(shard), settings, nodeLog, space, recovered.shards().get(shard))));
    }

    private <T> CompletableFuture<List<T>> callOnShards(IntFunction<CompletableFuture<T>> operation) {
        return Futures.collect(IntStream.range(0, shards.size())
                .mapToObj(shard -> Futures.callOn(shards.get(shard).loop(), () -> operation.apply(shard)))
                .toList());
    }
}
