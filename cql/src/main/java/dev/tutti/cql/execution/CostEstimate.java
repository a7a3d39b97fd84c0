package dev.tutti.cql.execution;

/**
 * The processor time that one connection's next statement is expected to take, on this node and its replicas. It is the
 * mean of the recent ones, with half of the weight on the last. Confined to the shard's loop.
 */
final class CostEstimate {
    /** Class 0 has the connections on which no read or write has ended, such as drivers' control connections, and each PREPARE. */
    static final int CLASS_COUNT = 5;

    /** The class of the cheapest reads and writes. */
    static final int CHEAP_CLASS_INDEX = 1;

    /** The cost of reading or writing one partition at its replicas. */
    static final long REQUEST_NANOS = 10_000;

    /** The cost of a byte of a request, of a replica's result, or of an evaluated expression. */
    static final long BYTE_NANOS = 4;

    /** The cost of a row that a replica reads and the coordinator examines. */
    static final long ROW_NANOS = 500;

    /** The cost of a byte of a description or of a system table. */
    static final long METADATA_BYTE_NANOS = 20;

    /** A statement holds a further slot for each 131 µs of its expected cost. The cheapest class ends there. */
    private static final int SLOT_NANOS_BITS = 17;

    /** Each class's statements cost 8 times as much as those of the class before. */
    private static final int BITS_PER_CLASS = 3;

    /** A measured time may include a pause of the thread, so it counts for at most this many times the estimate. */
    private static final int MAX_LOOP_TIME_FACTOR = 4;

    /** Expensive statements are outliers if this many of the cheapest class came first, until the estimate is reset. */
    private static final int MIN_CHEAP_COUNT_BEFORE_OUTLIER = 16;

    private static final int CHEAP_SHAPE_CAPACITY = 64;

    /** Each {@link RequestShape} that was cheap on this connection. A shape replaces the one that has its index. */
    private final int[] cheapShapes = new int[CHEAP_SHAPE_CAPACITY];

    private long consecutiveCheapCount;
    private boolean hasOutlier;
    private long loopNanos;
    private long workNanos = REQUEST_NANOS;
    private boolean hasFinishedDataStatement;

    long getNanos() {
        return loopNanos + workNanos;
    }

    boolean hasFinishedDataStatement() {
        return hasFinishedDataStatement;
    }

    boolean wasCheap(int shape) {
        return cheapShapes[shape & (CHEAP_SHAPE_CAPACITY - 1)] == shape;
    }

    void recordCheapShape(int shape) {
        cheapShapes[shape & (CHEAP_SHAPE_CAPACITY - 1)] = shape;
    }

    static boolean isCheap(long nanos) {
        return nanos >> SLOT_NANOS_BITS == 0;
    }

    /** Returns the class of a read or write that is expected to cost nanos. */
    static int computeClassIndex(long nanos) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(nanos >> SLOT_NANOS_BITS);
        return Math.min(CHEAP_CLASS_INDEX + (bitCount + BITS_PER_CLASS - 1) / BITS_PER_CLASS, CLASS_COUNT - 1);
    }

    static int computeSlotCount(long nanos) {
        return (int) Math.min(1 + (nanos >> SLOT_NANOS_BITS), SlotHolder.MAX_SLOT_COUNT);
    }

    /** Records the measured time of a step that a statement has run on the loop. */
    void recordLoopTime(long nanos) {
        loopNanos = (loopNanos + Math.min(nanos, MAX_LOOP_TIME_FACTOR * getNanos())) >> 1;
    }

    /** Records that a running statement will make requestCount requests, which the pipelined ones probably do too. */
    void recordWidth(int requestCount) {
        workNanos = Math.max(workNanos, requestCount * REQUEST_NANOS / 2);
    }

    /** Records the cost of a finished statement's requests and bytes. */
    void recordWork(long nanos, boolean isDataStatement) {
        workNanos = (workNanos + nanos) >> 1;
        hasFinishedDataStatement |= isDataStatement;
        if (!isCheap(nanos)) {
            hasOutlier |= consecutiveCheapCount >= MIN_CHEAP_COUNT_BEFORE_OUTLIER;
            consecutiveCheapCount = 0;
        } else if (isDataStatement) {
            consecutiveCheapCount++;
        }
    }

    /** Returns to the estimate for cheap statements if the last expensive ones were outliers. */
    void discardOutlier() {
        if (hasOutlier) {
            hasOutlier = false;
            loopNanos = 0;
            workNanos = REQUEST_NANOS;
        }
    }
}
