package dev.tutti.storage;

import dev.tutti.core.data.PartitionKey;

/** Tells compaction what it may remove. An immutable snapshot, used off the loop. Times are in microseconds. */
public interface RetentionPolicy {
    /** The watermark or horizon at or below which nothing lies. */
    long NONE = Long.MIN_VALUE;

    /** Removes only what is shadowed. */
    RetentionPolicy RETAIN_ALL = new RetentionPolicy() {
        @Override
        public boolean isTableDropped(int tableId) {
            return false;
        }

        @Override
        public boolean isColumnDropped(int tableId, int columnId) {
            return false;
        }

        @Override
        public long getWatermark(int tableId, int range) {
            return NONE;
        }

        @Override
        public long getPurgeHorizon(int tableId, int range) {
            return NONE;
        }
    };

    /** Returns whether a range is not whole, so that a damaged block which may be readable later must be kept. */
    default boolean hasIncompleteRanges() {
        return false;
    }

    /** Returns true only for a table known to be dropped, never for one that is not known yet. */
    boolean isTableDropped(int tableId);

    /** A dropped column's atoms are removed once their HLC time is at or below the watermark. */
    boolean isColumnDropped(int tableId, int columnId);

    /** Returns the HLC time at or below which every replica has every atom, or {@link #NONE}. */
    long getWatermark(int tableId, int range);

    /**
     * Returns the watermark minus the grace period, or {@link #NONE} to pause purging. A tombstone or expiring cell may
     * be purged if its HLC time, timestamp and expiry are at or below it.
     */
    long getPurgeHorizon(int tableId, int range);

    /**
     * Returns the present minus the grace period, or {@link #NONE}. It advances while a replica lags. A cell whose expiry is
     * at or below it loses its value, and may then be purged like a tombstone.
     */
    default long getExpiryHorizon(int tableId) {
        return NONE;
    }

    /** Reports that a compaction purges atoms of key or erases their values, before any read can see its output. Thread-safe. */
    default void recordRemoval(PartitionKey key, RemovalTimes times) {}
}
