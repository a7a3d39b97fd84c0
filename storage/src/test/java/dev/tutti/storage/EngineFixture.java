package dev.tutti.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowFragments;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.engine.NodeStorage;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.testkit.simulation.ImmediateBackgroundScheduler;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedMachine;
import dev.tutti.testkit.simulation.SimulatedProcess;
import dev.tutti.testkit.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** An engine on a simulated machine, with operations that run the simulation until they complete. */
final class EngineFixture {
    static final int RANGE_COUNT = 16;
    static final Path DIRECTORY = Path.of("/data/shard0");
    private static final Path LINK_DIRECTORY = Path.of("/data/snapshot");
    static final BitSet ALL_RANGES = KeySelection.createAllRanges(RANGE_COUNT);

    final Simulation simulation;
    final SimulatedMachine machine;
    SimulatedProcess process;
    final SimulatedDisk disk;
    RetentionPolicy policy = RetentionPolicy.RETAIN_ALL;
    StorageEngine engine;

    /** Compaction slices wait for this. */
    CompletableFuture<Void> compactionGate = CompletableFuture.completedFuture(null);

    /** Slices of other kinds wait for this long. */
    Duration sliceDelay = Duration.ZERO;

    private final StorageSettings settings;
    private FileSystem fileSystem;

    EngineFixture() {
        this(1, StorageSettings.createTiny(RANGE_COUNT));
    }

    EngineFixture(long seed, StorageSettings settings) {
        this.settings = settings;
        simulation = new Simulation(seed);
        machine = simulation.addMachine("127.0.11.1");
        disk = machine.getDisk();
        engine = await(openEngine());
    }

    /** Returns tiny settings, but with a memtable and a log that only an explicit flush empties. */
    static StorageSettings createManualFlushSettings() {
        return new StorageSettings(
                RANGE_COUNT, 64 << 20, 4096, 2048, 256, 32 << 10, 64 << 20, 8 << 20, 0, 0, 500_000_000);
    }

    /** Like {@link #createManualFlushSettings}, with caches that hold all of a test's data. */
    static StorageSettings createCachingSettings() {
        return new StorageSettings(
                RANGE_COUNT, 64 << 20, 4 << 20, 1 << 20, 256, 32 << 10, 64 << 20, 8 << 20, 0, 0, 500_000_000);
    }

    /** Starts a process, after the previous one has ended. */
    CompletableFuture<StorageEngine> openEngine() {
        process = machine.startProcess();
        fileSystem = process.getFileSystem();
        EventLoop loop = process.getLoop(0);
        var log = new NodeStorage.Host(process.getLogLoop(), createScheduler(process.getLogLoop()));
        var shard = new NodeStorage.Host(loop, createScheduler(loop));
        return new NodeStorage(DIRECTORY.getParent(), fileSystem, settings, log, List.of(shard))
                .open((old, _, _) -> old.states().getFirst())
                .thenApply(engines -> {
                    StorageEngine opened = engines.getFirst();
                    opened.setRetentionPolicySource(() -> policy);

                    engine = opened;
                    return opened;
                });
    }

    private BackgroundScheduler createScheduler(EventLoop loop) {
        var scheduler = new ImmediateBackgroundScheduler(loop);
        return new BackgroundScheduler() {
            @Override
            public <T> CompletableFuture<T> runBlocking(JobKind kind, Callable<T> slice) {
                if (kind == JobKind.COMPACTION) {
                    return compactionGate.thenCompose(_ -> scheduler.runBlocking(kind, slice));
                }
                return sliceDelay.isZero()
                        ? scheduler.runBlocking(kind, slice)
                        : loop.delay(sliceDelay.toNanos()).thenCompose(_ -> scheduler.runBlocking(kind, slice));
            }

            @Override
            public <T> CompletableFuture<T> runOnLoop(JobKind kind, Callable<T> slice) {
                return scheduler.runOnLoop(kind, slice);
            }
        };
    }

    void restartAfterPowerLoss() {
        machine.losePower();
        await(openEngine());
    }

    <T> T await(CompletableFuture<T> future) {
        return simulation.await(future);
    }

    /** Waits for admission, and returns the future of the write's durability. */
    CompletableFuture<Void> startWrite(Mutation mutation) {
        var result = new CompletableFuture<Void>();
        simulation.runUntil(() -> engine.write(mutation, WriteCallback.completing(result)) == WriteAdmission.ACCEPTED);
        return result;
    }

    void write(Mutation mutation) {
        await(startWrite(mutation));
    }

    /** Writes the mutations and flushes them to a file. */
    void writeFile(List<Mutation> mutations) {
        mutations.forEach(mutation -> assertThat(startWrite(mutation)).isNotCompletedExceptionally());
        await(engine.flush());
    }

    /** Returns an ingest of the mutations, which are in key order, that is not committed yet. */
    Ingest stage(List<Mutation> mutations) {
        Ingest ingest = engine.beginIngest(ALL_RANGES);
        try {
            for (Mutation mutation : mutations) {
                ingest.append(mutation.key(), mutation.rows(), 0, mutation.rows().length);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ingest;
    }

    CompletableFuture<ReadResult> startRead(ReadCommand command) {
        return captureResult(callback -> engine.read(command, callback));
    }

    CompletableFuture<ReadResult> startRangeScan(ReadCommand command, RangeScanScope scope) {
        return captureResult(callback -> engine.listPartitions(command, scope, callback));
    }

    private static CompletableFuture<ReadResult> captureResult(Consumer<ReadCallback> read) {
        var result = new CompletableFuture<ReadResult>();
        read.accept(ReadCallback.completing(result));
        return result;
    }

    static ReadCommand createFullRead(PartitionKey key) {
        return new ReadCommand(key, List.of(RowSlice.ALL), false, Integer.MAX_VALUE, 0);
    }

    /** Returns the timestamps of the partition's live cells. */
    List<Long> readTimestamps(PartitionKey key) {
        var timestamps = new ArrayList<Long>();
        for (RowCursor row = new RowCursor()
                        .reset(await(startRead(createFullRead(key))).rows());
                row.next(); ) {
            for (AtomCursor atom = new AtomCursor().reset(row); atom.next(); ) {
                if (atom.isLive(0)) {
                    timestamps.add(atom.timestamp());
                }
            }
        }
        return timestamps;
    }

    SortedMap<PartitionKey, byte[]> scanAll() throws StorageException {
        return scan(new ScanRequest(null, ALL_RANGES, ScanRequest.ALL_HLC_TIMES, null));
    }

    SortedMap<PartitionKey, byte[]> scan(ScanRequest request) throws StorageException {
        return drainScanner(engine.openScanner(request));
    }

    static SortedMap<PartitionKey, byte[]> drainScanner(PartitionScanner scanner) throws StorageException {
        var partitions = new TreeMap<PartitionKey, byte[]>();
        try (scanner) {
            while (scanner.nextPartition()) {
                var rows = new ByteWriter();
                while (scanner.nextRow()) {
                    RowCursor row = scanner.getRow();
                    rows.writeBytes(row.array(), row.rowOffset(), row.rowLength());
                }
                assertThat(partitions.tailMap(scanner.getPartitionKey())).isEmpty();
                partitions.put(scanner.getPartitionKey(), RowFragments.join(rows.toByteArray()));
            }
        }
        return partitions;
    }

    /** Gives each sorted file a further hard link, as a snapshot does, and returns the links. */
    List<Path> linkDataFiles() throws IOException {
        fileSystem.createDirectories(LINK_DIRECTORY);
        var links = new ArrayList<Path>();
        for (Path file : listFiles("data-")) {
            links.add(LINK_DIRECTORY.resolve("link-" + file.getFileName()));
            // A power loss may have undone the deletion of an earlier link.
            if (fileSystem.exists(links.getLast())) {
                fileSystem.delete(links.getLast());
            }
            fileSystem.createLink(links.getLast(), file);
        }
        return links;
    }

    void deleteFiles(List<Path> files) throws IOException {
        for (Path file : files) {
            fileSystem.delete(file);
        }
    }

    List<Path> listFiles(String namePrefix) {
        return disk.listFiles().stream()
                .filter(file -> file.getFileName().toString().startsWith(namePrefix))
                .toList();
    }
}
