package dev.tutti.storage;

import java.util.List;

/** A policy that is the same for all tables and ranges. */
record TestPolicy(
        long watermark,
        long purgeHorizon,
        List<Integer> droppedTableIds,
        List<Integer> droppedColumnIds,
        long expiryHorizon)
        implements RetentionPolicy {
    TestPolicy(long watermark, long purgeHorizon, List<Integer> droppedTableIds, List<Integer> droppedColumnIds) {
        this(watermark, purgeHorizon, droppedTableIds, droppedColumnIds, NONE);
    }

    TestPolicy(long watermark, long purgeHorizon) {
        this(watermark, purgeHorizon, List.of(), List.of());
    }

    @Override
    public long getExpiryHorizon(int tableId) {
        return expiryHorizon;
    }

    @Override
    public boolean isTableDropped(int tableId) {
        return droppedTableIds.contains(tableId);
    }

    @Override
    public boolean isColumnDropped(int tableId, int columnId) {
        return droppedColumnIds.contains(columnId);
    }

    @Override
    public long getWatermark(int tableId, int range) {
        return watermark;
    }

    @Override
    public long getPurgeHorizon(int tableId, int range) {
        return purgeHorizon;
    }
}
