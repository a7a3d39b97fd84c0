package dev.tutti.storage;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.engine.NodeStorage;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.testkit.simulation.ImmediateBackgroundScheduler;
import dev.tutti.testkit.simulation.SimulatedMachine;
import dev.tutti.testkit.simulation.SimulatedProcess;
import dev.tutti.testkit.simulation.Simulation;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Several engines that share a log, on a simulated machine. */
final class NodeFixture {
    static final Path DIRECTORY = Path.of("/data");

    final Simulation simulation;
    final SimulatedMachine machine;
    List<StorageEngine> engines = List.of();
    int shardCount;

    /** Creates the scheduler of a shard index and its loop. */
    BiFunction<Integer, EventLoop, BackgroundScheduler> schedulerFactory =
            (_, loop) -> new ImmediateBackgroundScheduler(loop);

    private final StorageSettings settings;

    NodeFixture(long seed, int shardCount, StorageSettings settings) {
        this.shardCount = shardCount;
        this.settings = settings;
        simulation = new Simulation(seed);
        machine = simulation.addMachine("127.0.11.1");
        machine.getDisk().setSectorBytes(seed % 2 == 0 ? FileSystem.MIN_SECTOR_BYTES : FileSystem.MAX_SECTOR_BYTES);
    }

    /** Starts a process, after the previous one has ended. */
    CompletableFuture<?> startOpening() {
        SimulatedProcess process = machine.startProcess();
        var log = new NodeStorage.Host(process.getLogLoop(), new ImmediateBackgroundScheduler(process.getLogLoop()));
        List<NodeStorage.Host> shards = IntStream.range(0, shardCount)
                .mapToObj(shard -> new NodeStorage.Host(
                        process.getLoop(shard), schedulerFactory.apply(shard, process.getLoop(shard))))
                .toList();
        return new NodeStorage(DIRECTORY, process.getFileSystem(), settings, log, shards)
                .open((old, _, _) -> old.states().getFirst())
                .thenAccept(opened -> {
                    engines = opened;
                });
    }

    void open() {
        simulation.await(startOpening());
    }

    void restartAfterPowerLoss() {
        machine.losePower();
        open();
    }

    /** Waits for admission, and returns the future of the write's durability. */
    CompletableFuture<Void> startWrite(int shard, Mutation mutation) {
        var result = new CompletableFuture<Void>();
        simulation.runUntil(
                () -> engines.get(shard).write(mutation, WriteCallback.completing(result)) == WriteAdmission.ACCEPTED);
        return result;
    }

    void write(int shard, Mutation mutation) {
        simulation.await(startWrite(shard, mutation));
    }

    SortedMap<PartitionKey, byte[]> scanAll(int shard) {
        try {
            return EngineFixture.drainScanner(engines.get(shard)
                    .openScanner(new ScanRequest(
                            null,
                            KeySelection.createAllRanges(settings.rangeCount()),
                            ScanRequest.ALL_HLC_TIMES,
                            null)));
        } catch (StorageException e) {
            throw new UncheckedIOException(e);
        }
    }
}
