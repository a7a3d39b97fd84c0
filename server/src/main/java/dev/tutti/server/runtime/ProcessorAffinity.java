package dev.tutti.server.runtime;

import java.util.BitSet;

/**
 * Divides the processors between the shards' loops and all other threads, the workers. Left alone, Linux runs a thread
 * that a loop wakes on the loop's own processor, and the loop then waits or migrates and loses its caches; see
 * journal/design/affinity.md. Thread-safe.
 */
public final class ProcessorAffinity {
    public static final ProcessorAffinity NONE = new ProcessorAffinity(new BitSet(), 0);

    private final BitSet processors;
    private final int minReservedCount;
    private volatile int reservedCount;

    private ProcessorAffinity(BitSet processors, int minReservedCount) {
        this.processors = processors;
        this.minReservedCount = minReservedCount;
        reservedCount = minReservedCount;
    }

    /** Reserves at most half of the processors, and none under a CPU quota, whose processors are shared. */
    public static ProcessorAffinity reserveForLoops(int loopCount) {
        BitSet processors = Linux.IS_AVAILABLE ? Linux.getAffinity() : new BitSet();
        return processors.cardinality() == Runtime.getRuntime().availableProcessors()
                ? reserveForLoops(Math.clamp(processors.cardinality() / 2, 1, loopCount), processors)
                : NONE;
    }

    static ProcessorAffinity reserveForLoops(int loopCount, BitSet processors) {
        return processors.cardinality() < 2 * loopCount
                ? NONE
                : new ProcessorAffinity((BitSet) processors.clone(), loopCount);
    }

    /** Returns whether a thread may spend idle time on latency: the node has four or more processors to itself. */
    public boolean hasSpareProcessors() {
        return processors.cardinality() >= 4;
    }

    public boolean isActive() {
        return !processors.isEmpty();
    }

    /**
     * Reserves a processor for each of threadCount loop threads, but at least the initial count, and leaves one to the
     * workers. Returns whether the workers' processors have changed; the caller must then restrict every worker again.
     */
    synchronized boolean resizeReservation(int threadCount) {
        int previousCount = reservedCount;
        reservedCount = computeReservedCount(threadCount);
        return reservedCount != previousCount;
    }

    private int computeReservedCount(int threadCount) {
        return Math.max(minReservedCount, Math.min(threadCount, processors.cardinality() - 1));
    }

    /** @param threadId the kernel's, or {@link Linux#CURRENT_THREAD} */
    public synchronized void restrictWorker(int threadId) {
        if (isActive()) {
            Linux.setAffinity(threadId, getWorkerProcessors());
        }
    }

    /** Confines the current thread, one of threadCount loop threads, to the reserved processors if each can have one. */
    void restrictLoop(int threadIndex, int threadCount) {
        if (isActive()) {
            Linux.setAffinity(Linux.CURRENT_THREAD, getLoopProcessors(threadIndex, threadCount));
        }
    }

    /** Lets the current thread run on every processor. */
    void releaseLoop() {
        releaseThread(Linux.CURRENT_THREAD);
    }

    void releaseThread(int threadId) {
        if (isActive()) {
            Linux.setAffinity(threadId, processors);
        }
    }

    BitSet getWorkerProcessors() {
        return selectProcessors(reservedCount, processors.cardinality());
    }

    /** If the threads need all reserved processors, each gets one. Linux may otherwise wake two on the same. */
    BitSet getLoopProcessors(int threadIndex, int threadCount) {
        int count = computeReservedCount(threadCount);
        if (threadCount == count && threadIndex < count) {
            return selectProcessors(threadIndex, threadIndex + 1);
        }
        return selectProcessors(0, threadCount <= count ? count : processors.cardinality());
    }

    private BitSet selectProcessors(int startIndex, int endIndex) {
        var selected = new BitSet();
        int processor = processors.nextSetBit(0);
        for (int index = 0; index < endIndex; index++, processor = processors.nextSetBit(processor + 1)) {
            selected.set(processor, index >= startIndex);
        }
        return selected;
    }
}
