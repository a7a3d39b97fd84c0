package dev.tutti.server.benchmark;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.memtable.Memtable;
import dev.tutti.storage.memtable.MemtableScan;
import dev.tutti.storage.rows.KeySelection;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;

/**
 * Fills memtables with zolt's writes, looks partitions up in them, and scans them as a flush does. It prints the CPU time
 * and allocation of each step, and the CPU time of the collector. Its arguments are the listener count, and {@code uniform}
 * or {@code zipf}.
 */
public final class MemtableBenchmark {
    private static final int RANGE_COUNT = 4096;
    private static final long HEAP_BYTES = 400L << 20;
    private static final int BATCH_SIZE = 4096;
    private static final int WRITES_PER_FRAME = 4;
    private static final int WRITES_PER_ROUND = 256 * BATCH_SIZE;
    private static final int ROUND_COUNT = 4;
    private static final com.sun.management.ThreadMXBean THREADS =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** The CPU time and allocation of one kind of step. */
    private static final class Cost {
        long nanos;
        long bytes;

        void measureStep(Runnable step) {
            nanos -= THREADS.getCurrentThreadCpuTime();
            bytes -= THREADS.getCurrentThreadAllocatedBytes();
            step.run();
            nanos += THREADS.getCurrentThreadCpuTime();
            bytes += THREADS.getCurrentThreadAllocatedBytes();
        }

        @Override
        public String toString() {
            return nanos / WRITES_PER_ROUND + " ns, " + bytes / WRITES_PER_ROUND + " B";
        }
    }

    private final StorageSettings settings = StorageSettings.createDefault(RANGE_COUNT, HEAP_BYTES);
    private final ZoltRows rows;
    private Memtable memtable = new Memtable(settings);
    long resultSink;

    private MemtableBenchmark(ZoltRows rows) {
        this.rows = rows;
    }

    public static void main(String[] arguments) {
        var benchmark =
                new MemtableBenchmark(new ZoltRows(Integer.parseInt(arguments[0]), 50, arguments[1].equals("uniform")));
        for (int round = 0; round < ROUND_COUNT; round++) {
            benchmark.runRound();
        }
    }

    private void runRound() {
        var writeCost = new Cost();
        var lookupCost = new Cost();
        var scanCost = new Cost();
        int flushCount = 0;
        long startNanos = getOtherThreadsCpuNanos();
        for (int count = 0; count < WRITES_PER_ROUND; count += BATCH_SIZE) {
            List<Mutation> writes =
                    Stream.generate(rows::createWrite).limit(BATCH_SIZE).toList();
            List<PartitionKey> writtenKeys = writes.stream().map(Mutation::key).toList();
            writeCost.measureStep(() -> applyWrites(writes, writtenKeys));
            List<PartitionKey> readKeys = Stream.generate(
                            () -> rows.createPointRead().key())
                    .limit(BATCH_SIZE)
                    .toList();
            lookupCost.measureStep(
                    () -> readKeys.forEach(key -> resultSink += memtable.openSnapshot(key) == null ? 0 : 1));
            if (memtable.getSizeBytes() >= settings.memtableBytes()) {
                scanCost.measureStep(this::scanMemtable);
                memtable = new Memtable(settings);
                flushCount++;
            }
        }
        System.out.printf(
                "write %s; lookup %s; scan %s; other threads %d ns; %d flushes%n",
                writeCost,
                lookupCost,
                scanCost,
                (getOtherThreadsCpuNanos() - startNanos) / WRITES_PER_ROUND,
                flushCount);
    }

    private void applyWrites(List<Mutation> writes, List<PartitionKey> keys) {
        for (int index = 0; index < writes.size(); index++) {
            if (index % WRITES_PER_FRAME == 0) {
                resultSink += memtable.prefetch(keys.subList(index, index + WRITES_PER_FRAME));
            }
            resultSink += memtable.apply(writes.get(index));
        }
    }

    private void scanMemtable() {
        MemtableScan scan = memtable.scan(KeySelection.selectTables(null, RANGE_COUNT));
        while (scan.nextPartition() != null) {
            while (scan.nextRow()) {
                resultSink++;
            }
        }
    }

    private static long getOtherThreadsCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
                - THREADS.getCurrentThreadCpuTime();
    }
}
