package dev.tutti.replication.replica;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects the reads that arrive in one iteration of the loop and starts them together, so that the processor waits for
 * their partitions' memory once and not for each in turn. Callers bound the number of reads. Confined to the shard's
 * event loop.
 */
public final class ReadBatcher {
    /** A read of the partition with key. */
    public abstract static class Read {
        private final PartitionKey key;

        protected Read(PartitionKey key) {
            this.key = key;
        }

        protected abstract void start();
    }

    /** The partitions of this many reads fit the processor's first-level cache. */
    private static final int MAX_PREFETCHED_COUNT = 24;

    private final EventLoop loop;
    private final Consumer<List<PartitionKey>> prefetcher;
    private final Runnable startTask = this::startReads;
    private final List<PartitionKey> prefetchedKeys = new ArrayList<>(MAX_PREFETCHED_COUNT);
    private List<Read> waitingReads = new ArrayList<>();

    /** Empty outside of {@link #startReads}. */
    private List<Read> startingReads = new ArrayList<>();

    /** @param prefetcher gets the keys of the reads that start next, in a list that is valid only during the call */
    public ReadBatcher(EventLoop loop, Consumer<List<PartitionKey>> prefetcher) {
        this.loop = loop;
        this.prefetcher = prefetcher;
    }

    /** Starts read once the loop has handled the input that is ready now. */
    public void add(Read read) {
        if (waitingReads.isEmpty()) {
            loop.execute(startTask);
        }
        waitingReads.add(read);
    }

    private void startReads() {
        List<Read> reads = waitingReads;
        waitingReads = startingReads;
        startingReads = reads;
        for (int start = 0; start < reads.size(); start += MAX_PREFETCHED_COUNT) {
            int end = Math.min(reads.size(), start + MAX_PREFETCHED_COUNT);
            for (int index = start; index < end; index++) {
                prefetchedKeys.add(reads.get(index).key);
            }
            prefetcher.accept(prefetchedKeys);
            prefetchedKeys.clear();
            for (int index = start; index < end; index++) {
                reads.get(index).start();
            }
        }
        reads.clear();
    }
}
