package dev.tutti.server.benchmark;

import com.sun.management.ThreadMXBean;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.runtime.BlockLoader;
import dev.tutti.core.runtime.CacheMemory;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.Futures;
import dev.tutti.server.runtime.DiskFileSystem;
import dev.tutti.server.runtime.NettyEventLoop;
import dev.tutti.server.runtime.NodeThreads;
import dev.tutti.server.runtime.ProcessorAffinity;
import dev.tutti.server.tuning.HeapPageCollapser;
import dev.tutti.storage.ReadCallback;
import dev.tutti.storage.StorageEngine;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.engine.NodeStorage;
import dev.tutti.testkit.simulation.ImmediateBackgroundScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times the loop's share of reads whose blocks are on the disk, without the I/O. Between small batches it evicts the
 * processor's L2 cache, as the rest of a node does. Arguments: the data directory of a node with one shard that {@code
 * bench/load-files} has filled, which is modified; its first table id; its listener count; {@code uniform} or {@code zipf};
 * the number of rounds; and the KiB to evict.
 */
public final class UncachedReadBenchmark implements BlockLoader, CacheMemory, ReadCallback {
    private static final int RANGE_COUNT = 4096;
    private static final int BATCH_SIZE = 4;
    private static final int BATCHES_PER_ROUND = 10_000;
    private static final int LISTENERS_PER_FLUSHED_WRITE = 40;
    private static final int CACHE_LINE_BYTES = 64;

    private final ThreadMXBean threadBean = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final List<Read> queuedLoads = new ArrayList<>();
    private final byte[] evictionBuffer;
    private final long[] planNanos = new long[BATCHES_PER_ROUND];
    private final long[] mergeNanos = new long[BATCHES_PER_ROUND];
    private int batchIndex;
    private long allocatedBytes;
    private long loadCount;
    private long resultBytes;

    private UncachedReadBenchmark(int evictedBytes) {
        evictionBuffer = new byte[evictedBytes];
    }

    public static void main(String[] arguments) throws ReflectiveOperationException {
        int listenerCount = Integer.parseInt(arguments[2]);
        var rows =
                ZoltRows.ofLoadedFiles(Integer.parseInt(arguments[1]), listenerCount, arguments[3].equals("uniform"));
        var benchmark = new UncachedReadBenchmark(Integer.parseInt(arguments[5]) << 10);
        try (var threads = new NodeThreads("benchmark", 1, ProcessorAffinity.NONE, Throwable::printStackTrace)) {
            NettyEventLoop loop = threads.getShardLoops().getFirst();
            Method setter = NettyEventLoop.class.getDeclaredMethod("setBlockLoader", BlockLoader.class);
            setter.setAccessible(true);
            setter.invoke(loop, benchmark);
            var storage = new NodeStorage(
                    Path.of(arguments[0]),
                    createUncachedFileSystem(),
                    StorageSettings.createDefault(RANGE_COUNT, 80 << 20),
                    new NodeStorage.Host(threads.getLogLoop(), new ImmediateBackgroundScheduler(threads.getLogLoop())),
                    List.of(new NodeStorage.Host(loop, new ImmediateBackgroundScheduler(loop))));
            StorageEngine engine =
                    storage.open((old, _, _) -> old.states().getFirst()).join().getFirst();
            var writer = new StorageBenchmark(loop, engine);
            for (int run = 0; run < 3; run++) {
                Futures.callOn(loop, engine::flush).join();
                writer.runPhase("write", listenerCount / LISTENERS_PER_FLUSHED_WRITE, rows::createWrite);
            }
            if (HeapPageCollapser.isEnabled()) {
                new HeapPageCollapser().collapseNewPages();
            }
            for (int round = Integer.parseInt(arguments[4]); round > 0; round--) {
                Futures.repeatWhile(
                                loop, () -> CompletableFuture.supplyAsync(() -> benchmark.runBatch(engine, rows), loop))
                        .join();
                benchmark.printRound();
            }
        }
    }

    private boolean runBatch(StorageEngine engine, ZoltRows rows) {
        evictCaches();
        List<ReadCommand> commands =
                Stream.generate(rows::createRead).limit(BATCH_SIZE).toList();
        var keys = commands.stream().map(ReadCommand::key).toList();
        planNanos[batchIndex] = measureNanos(() -> {
            engine.prefetch(keys);
            for (int index = 0; index < BATCH_SIZE; index++) {
                engine.read(commands.get(index), this);
            }
        });
        mergeNanos[batchIndex] = 0;
        while (!queuedLoads.isEmpty()) {
            Read[] loads = queuedLoads.toArray(Read[]::new);
            queuedLoads.clear();
            evictCaches();
            Arrays.stream(loads).forEach(this::fillTarget);
            mergeNanos[batchIndex] += measureNanos(() -> {
                for (Read load : loads) {
                    load.complete(null);
                }
            });
        }
        return ++batchIndex < BATCHES_PER_ROUND;
    }

    private long measureNanos(Runnable task) {
        long startBytes = threadBean.getCurrentThreadAllocatedBytes();
        long startNanos = System.nanoTime();
        task.run();
        long elapsedNanos = System.nanoTime() - startNanos;
        allocatedBytes += threadBean.getCurrentThreadAllocatedBytes() - startBytes;
        return elapsedNanos;
    }

    private void evictCaches() {
        for (int offset = 0; offset < evictionBuffer.length; offset += CACHE_LINE_BYTES) {
            evictionBuffer[offset]++;
        }
    }

    private void fillTarget(Read load) {
        loadCount++;
        try {
            load.getFile().read(load.getPosition(), load.getTarget(), 0, load.getLength());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void printRound() {
        double readCount = BATCHES_PER_ROUND * BATCH_SIZE;
        double planMicros = computeMicrosPerRead(planNanos);
        double mergeMicros = computeMicrosPerRead(mergeNanos);
        System.out.printf(
                "per read: %5.2f us = %5.2f before + %5.2f after the load; %4.0f bytes allocated, %.2f loads, %.0f bytes of result%n",
                planMicros + mergeMicros,
                planMicros,
                mergeMicros,
                allocatedBytes / readCount,
                loadCount / readCount,
                resultBytes / readCount);
        batchIndex = 0;
        allocatedBytes = 0;
        loadCount = 0;
        resultBytes = 0;
    }

    /** Omits the slowest 1% of the batches, during which the thread was probably preempted. */
    private static double computeMicrosPerRead(long[] batchNanos) {
        return Arrays.stream(batchNanos)
                        .sorted()
                        .limit(BATCHES_PER_ROUND / 100 * 99)
                        .average()
                        .orElseThrow()
                / (1000.0 * BATCH_SIZE);
    }

    @Override
    public void loadBlocks(List<? extends Read> reads) {
        for (int index = 0; index < reads.size(); index++) {
            queuedLoads.add(reads.get(index));
        }
    }

    @Override
    public CacheMemory getCacheMemory() {
        return this;
    }

    @Override
    public int getChunkBytes() {
        return 2 << 20;
    }

    @Override
    public int getMaxChunkCount() {
        return 8;
    }

    @Override
    public @Nullable MemorySegment allocateChunk(int heldChunkCount) {
        return heldChunkCount < getMaxChunkCount() ? Arena.global().allocate(getChunkBytes()) : null;
    }

    @Override
    public void releaseChunk(MemorySegment chunk) {}

    @Override
    public void onResult(ReadResult result) {
        resultBytes += result.rows().length;
    }

    @Override
    public void onFailure(StorageException failure) {
        throw new UncheckedIOException(failure);
    }

    private static FileSystem createUncachedFileSystem() {
        var disk = new DiskFileSystem();
        return (FileSystem) Proxy.newProxyInstance(
                FileSystem.class.getClassLoader(), new Class<?>[] {FileSystem.class}, (_, method, arguments) -> {
                    try {
                        Object result = method.invoke(disk, arguments);
                        return result instanceof FileHandle file && arguments[1] == FileSystem.Mode.READ
                                ? new UncachedFile(file)
                                : result;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    /** A file of which the page cache has nothing. */
    private record UncachedFile(FileHandle file) implements FileHandle {
        @Override
        public boolean tryRead(long position, byte[] target, int offset, int length) {
            return false;
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            file.read(position, target, offset, length);
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            file.write(position, source, offset, length);
        }

        @Override
        public void sync() throws IOException {
            file.sync();
        }

        @Override
        public long getSize() throws IOException {
            return file.getSize();
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
