package dev.tutti.cql.execution;

/**
 * Predicts a request's cost from its connection's {@link CostEstimate} and its {@link RequestShape}. A shape that the
 * connection has not yet run cheaply is expected to cost at least what it has recently cost any connection of the shard.
 * Only expensive shapes are stored, and each replaces the one that has its index. Confined to the shard's loop.
 */
final class ShapeCosts {
    private static final int CAPACITY = 1024;

    private final int[] shapes = new int[CAPACITY];
    private final long[] costNanos = new long[CAPACITY];
    private final boolean[] dataStatementFlags = new boolean[CAPACITY];

    long getNanos(CostEstimate connection, int shape) {
        return Math.max(connection.getNanos(), getSharedNanos(connection, shape));
    }

    int getSlotCount(CostEstimate connection, int shape) {
        return CostEstimate.computeSlotCount(getNanos(connection, shape));
    }

    int getClassIndex(CostEstimate connection, int shape) {
        boolean isControlRequest = shape == RequestShape.PREPARE
                || (!connection.hasFinishedDataStatement() && CostEstimate.isCheap(getSharedNanos(connection, shape)));
        return isControlRequest ? 0 : CostEstimate.computeClassIndex(getNanos(connection, shape));
    }

    /** A control connection's schema queries may be expensive, but its driver cannot start without them. */
    private long getSharedNanos(CostEstimate connection, int shape) {
        int index = shape & (CAPACITY - 1);
        boolean applies = shapes[index] == shape
                && !connection.wasCheap(shape)
                && (dataStatementFlags[index] || connection.hasFinishedDataStatement());
        return applies ? costNanos[index] : 0;
    }

    /** Records that a running read or write has cost nanos so far, and returns whether the class of shape has risen. */
    boolean tryRaiseClass(int shape, long nanos) {
        int index = shape & (CAPACITY - 1);
        if (shapes[index] == shape
                && CostEstimate.computeClassIndex(costNanos[index]) >= CostEstimate.computeClassIndex(nanos)) {
            return false;
        }
        storeCost(shape, nanos, true);
        return true;
    }

    private void storeCost(int shape, long nanos, boolean isDataStatement) {
        int index = shape & (CAPACITY - 1);
        shapes[index] = shape;
        costNanos[index] = nanos;
        dataStatementFlags[index] = isDataStatement;
    }

    /** The estimate of a shape is a mean with half of the weight on the last statement. */
    void recordCost(CostEstimate connection, int shape, long nanos, boolean isDataStatement) {
        int index = shape & (CAPACITY - 1);
        if (CostEstimate.isCheap(nanos)) {
            connection.recordCheapShape(shape);
        }
        if (shapes[index] == shape) {
            costNanos[index] = (costNanos[index] + nanos) >> 1;
        } else if (!CostEstimate.isCheap(nanos) && shape != RequestShape.PREPARE) {
            storeCost(shape, nanos, isDataStatement);
        }
    }
}
