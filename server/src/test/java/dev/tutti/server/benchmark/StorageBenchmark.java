package dev.tutti.server.benchmark;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.server.runtime.DiskFileSystem;
import dev.tutti.server.runtime.NodeThreads;
import dev.tutti.server.runtime.ProcessorAffinity;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ReadCallback;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageEngine;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.StorageStatistics;
import dev.tutti.storage.WriteAdmission;
import dev.tutti.storage.WriteCallback;
import dev.tutti.storage.engine.NodeStorage;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.testkit.simulation.ImmediateBackgroundScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Times one storage engine on real threads and a real disk. Arguments: an empty directory, the engine's memory in MiB,
 * the listener count, the rows per library and the operations per phase. With the further argument {@code overwrite}, it
 * measures amplification while uniformly drawn rows are overwritten.
 */
public final class StorageBenchmark implements ReadCallback, WriteCallback {
    private static final int RANGE_COUNT = 4096;
    private static final int BATCH_SIZE = 64;
    private static final int MAX_PENDING_COUNT = 1024;
    private static final int ROUND_COUNT = 3;
    private static final int OVERWRITE_ROUND_COUNT = 50;

    private final EventLoop loop;
    private final StorageEngine engine;
    private final Object[] batch = new Object[BATCH_SIZE];
    private long remainingCount;
    private int pendingCount;
    private long generationNanos;

    StorageBenchmark(EventLoop loop, StorageEngine engine) {
        this.loop = loop;
        this.engine = engine;
    }

    public static void main(String[] arguments) throws StorageException {
        var settings = StorageSettings.createDefault(RANGE_COUNT, Long.parseLong(arguments[1]) << 20);
        boolean isOverwriting = arguments.length > 5 && arguments[5].equals("overwrite");
        var rows = new ZoltRows(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]), isOverwriting);
        long operationCount = Long.parseLong(arguments[4]);
        try (var threads = new NodeThreads("benchmark", 1, ProcessorAffinity.NONE, Throwable::printStackTrace)) {
            EventLoop loop = threads.getShardLoops().getFirst();
            EventLoop logLoop = threads.getLogLoop();
            var storage = new NodeStorage(
                    Path.of(arguments[0]),
                    new DiskFileSystem(),
                    settings,
                    new NodeStorage.Host(logLoop, new ImmediateBackgroundScheduler(logLoop)),
                    List.of(new NodeStorage.Host(loop, new ImmediateBackgroundScheduler(loop))));
            StorageEngine engine =
                    storage.open((old, _, _) -> old.states().getFirst()).join().getFirst();

            var benchmark = new StorageBenchmark(loop, engine);
            benchmark.runPhase("preload", rows.getRowCount(), rows::createPreloadWrite);
            if (isOverwriting) {
                benchmark.measureAmplification(rows, operationCount);
                return;
            }
            for (int round = 0; round < ROUND_COUNT; round++) {
                benchmark.runPhase("point read", operationCount, rows::createPointRead);
                benchmark.runPhase("slice", operationCount, rows::createSliceRead);
                benchmark.runPhase("write", operationCount, rows::createWrite);
            }
            benchmark.runScan();
            benchmark.runScan();
            benchmark.runCompaction(rows.getRowCount());
        }
    }

    /** Reads and file sizes are sampled between many short phases, since they depend on when the last merge ran. */
    private void measureAmplification(ZoltRows rows, long operationCount) {
        StorageStatistics before = callOnLoop(engine::getStatistics);
        long startNanos = getProcessCpuNanos();
        var fileBytes = new LongSummaryStatistics();
        for (int round = 0; round < OVERWRITE_ROUND_COUNT; round++) {
            runPhase("overwrite", operationCount, rows::createWrite);
            runPhase("point read", operationCount, rows::createPointRead);
            fileBytes.accept(callOnLoop(engine::getStatistics).fileBytes());
        }
        long cpuNanos = getProcessCpuNanos() - startNanos;
        StorageStatistics after = callOnLoop(engine::getStatistics);
        Futures.callOn(loop, engine::flush).join();
        Futures.callOn(loop, engine::compact).join();
        double liveBytes = (double) callOnLoop(engine::getStatistics).fileBytes();
        long missCount = after.readCount() - before.readCount() - (after.cacheHitCount() - before.cacheHitCount());
        System.out.printf(
                "times written %.2f  blocks per cache miss %.2f  space mean %.2f max %.2f  CPU per write and read %.1f us%n",
                1
                        + (double) (after.compactedBytes() - before.compactedBytes())
                                / (after.flushedBytes() - before.flushedBytes()),
                (double) (after.readBlockCount() - before.readBlockCount()) / missCount,
                fileBytes.getAverage() / liveBytes,
                fileBytes.getMax() / liveBytes,
                cpuNanos / (1000.0 * OVERWRITE_ROUND_COUNT * operationCount));
    }

    private <T> T callOnLoop(Supplier<T> supplier) {
        return CompletableFuture.supplyAsync(supplier, loop).join();
    }

    private static long getProcessCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private long getLoopCpuNanos() {
        return callOnLoop(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    }

    /** Prints CPU time without that of generating the operations. */
    void runPhase(String name, long operationCount, Supplier<?> generator) {
        StorageStatistics before = callOnLoop(engine::getStatistics);
        long processStartNanos = getProcessCpuNanos();
        long loopStartNanos = getLoopCpuNanos();
        remainingCount = operationCount;
        generationNanos = 0;
        Futures.repeatWhile(loop, () -> runBatch(generator)).join();
        StorageStatistics after = callOnLoop(engine::getStatistics);
        double divisor = 1000.0 * operationCount;
        System.out.printf(
                "%-10s loop %5.2f us  process %5.2f us  cache hits %5.1f%%  blocks/op %.2f  disk reads/op %.2f  files %d%n",
                name,
                (getLoopCpuNanos() - loopStartNanos - generationNanos) / divisor,
                (getProcessCpuNanos() - processStartNanos - generationNanos) / divisor,
                100.0 * (after.cacheHitCount() - before.cacheHitCount()) / operationCount,
                (double) (after.readBlockCount() - before.readBlockCount()) / operationCount,
                (double) (after.diskReadCount() - before.diskReadCount()) / operationCount,
                after.fileCount());
    }

    private CompletableFuture<Boolean> runBatch(Supplier<?> generator) {
        if (remainingCount == 0 || pendingCount > MAX_PENDING_COUNT - BATCH_SIZE) {
            return loop.delay(200_000).thenApply(_ -> remainingCount > 0 || pendingCount > 0);
        }
        int count = (int) Math.min(BATCH_SIZE, remainingCount);
        long startNanos = System.nanoTime();
        for (int index = 0; index < count; index++) {
            batch[index] = generator.get();
        }
        generationNanos += System.nanoTime() - startNanos;
        remainingCount -= count;
        pendingCount += count;
        for (int index = 0; index < count; index++) {
            if (batch[index] instanceof ReadCommand command) {
                engine.read(command, this);
            } else {
                writeUntilAccepted((Mutation) batch[index]);
            }
        }
        return CompletableFuture.completedFuture(true);
    }

    private void writeUntilAccepted(Mutation mutation) {
        if (engine.write(mutation, this) != WriteAdmission.ACCEPTED) {
            loop.schedule(20_000_000, () -> writeUntilAccepted(mutation));
        }
    }

    private void runScan() throws StorageException {
        var request = new ScanRequest(null, KeySelection.createAllRanges(RANGE_COUNT), 0, null);
        long startNanos = System.nanoTime();
        long rowCount = 0;
        try (PartitionScanner scanner = callOnLoop(() -> engine.openScanner(request))) {
            while (scanner.nextPartition()) {
                while (scanner.nextRow()) {
                    rowCount++;
                }
            }
        }
        System.out.printf("scan       %d rows, %d ns each%n", rowCount, (System.nanoTime() - startNanos) / rowCount);
    }

    private void runCompaction(long rowCount) {
        System.out.println(callOnLoop(engine::getStatistics));
        long startNanos = getProcessCpuNanos();
        Futures.callOn(loop, engine::compact).join();
        System.out.printf(
                "compact    %d ns per row, to %d bytes%n",
                (getProcessCpuNanos() - startNanos) / rowCount,
                callOnLoop(engine::getStatistics).fileBytes());
    }

    @Override
    public void onResult(ReadResult result) {
        if (result.rows().length == 0) {
            throw new IllegalStateException("a preloaded row is missing");
        }
        pendingCount--;
    }

    @Override
    public void onDurable() {
        pendingCount--;
    }

    @Override
    public void onFailure(StorageException failure) {
        throw new UncheckedIOException(failure);
    }

    @Override
    public void onFailure(IOException failure) {
        throw new UncheckedIOException(failure);
    }
}
