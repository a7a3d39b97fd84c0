package dev.tutti.server.runtime;

import java.util.BitSet;

/**
 * Keeps threads off the processors that the shards' loops need. Left alone, Linux runs a thread that a loop wakes on
 * the loop's own processor, and the loop then waits or migrates and loses its caches; see journal/design/affinity.md.
 * Thread-safe.
 */
public final class ProcessorAffinity {
    public static final ProcessorAffinity NONE = new ProcessorAffinity(new BitSet(), 0);

    private final BitSet workerProcessors;
    private final int reservedCount;

    private ProcessorAffinity(BitSet workerProcessors, int reservedCount) {
        this.reservedCount = reservedCount;
        this.workerProcessors = workerProcessors;
    }

    /** Reserves at most half of the processors, and none under a CPU quota, whose processors are shared. */
    public static ProcessorAffinity reserveForLoops(int loopCount) {
        BitSet processors = Linux.IS_AVAILABLE ? Linux.getAffinity() : new BitSet();
        return processors.cardinality() == Runtime.getRuntime().availableProcessors()
                ? reserveForLoops(Math.clamp(processors.cardinality() / 2, 1, loopCount), processors)
                : NONE;
    }

    static ProcessorAffinity reserveForLoops(int loopCount, BitSet processors) {
        if (processors.cardinality() < 2 * loopCount) {
            return NONE;
        }
        var workerProcessors = new BitSet();
        processors.stream().skip(loopCount).forEach(workerProcessors::set);
        return new ProcessorAffinity(workerProcessors, loopCount);
    }

    /** Returns whether a thread may spend idle time on latency: the node has four or more processors to itself. */
    public boolean hasSpareProcessors() {
        return workerProcessors.cardinality() + reservedCount >= 4;
    }

    public boolean isActive() {
        return !workerProcessors.isEmpty();
    }

    /** @param threadId the kernel's, or {@link Linux#CURRENT_THREAD} */
    public void restrictWorker(int threadId) {
        if (isActive()) {
            Linux.setAffinity(threadId, workerProcessors);
        }
    }
}
