package dev.tutti.replication.convergence.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sums the hashes of the writes that a shard has admitted to one keyspace since it started, per range and up to any
 * recent closed timestamp. Two replicas admitted the same writes between two closed timestamps exactly if their totals
 * grew by the same amount. Memory is bounded by a fixed number of buckets, and by the writes that a stalled log holds.
 * Confined to the shard's event loop.
 */
public final class WriteSums {
    private static final int OPEN_BUCKET_COUNT = 64;
    private static final int MAX_CLOSED_BUCKET_COUNT = 24;

    private record Bucket(long endHlcTime, long[] sums) {}

    private final long bucketMicros;
    private final long[] totals;
    /** Indexed by bucket number modulo the length. Bucket b holds the HLC times in ((b - 1) * width, b * width]. */
    private final long[] @Nullable [] openBuckets = new long[OPEN_BUCKET_COUNT][];

    /**
     * The sums by slot of the buckets beyond the open ones. Empty unless the closed timestamp stalls or is about to
     * jump.
     */
    private final NavigableMap<Long, Map<Integer, Long>> overflowBuckets = new TreeMap<>();

    /** The latest closed buckets that are not empty, newest first. */
    private final Deque<Bucket> closedBuckets = new ArrayDeque<>();

    private long lastClosedBucket;
    private long minAvailableHlcTime;

    WriteSums(int slotCount, long bucketMicros, long closedTimestamp) {
        this.bucketMicros = bucketMicros;
        totals = new long[slotCount];
        lastClosedBucket = closedTimestamp / bucketMicros;
        minAvailableHlcTime = closedTimestamp;
    }

    /**
     * No total below HLC time may count the write. It can follow that closed timestamp in the log, so a pull would
     * report the total with a scan that lacks the write.
     */
    public void add(int slot, long hlcTime, long hash) {
        long bucket = Math.max(Math.ceilDiv(hlcTime, bucketMicros), lastClosedBucket + 1);
        if (bucket > lastClosedBucket + OPEN_BUCKET_COUNT) {
            overflowBuckets.computeIfAbsent(bucket, _ -> new HashMap<>()).merge(slot, hash, Long::sum);
            return;
        }
        int index = (int) (bucket % OPEN_BUCKET_COUNT);
        long[] sums = openBuckets[index];
        if (sums == null) {
            sums = new long[totals.length];
            openBuckets[index] = sums;
        }
        sums[slot] += hash;
    }

    /**
     * Adds the buckets up to closed timestamp to the totals. No write at or below closed timestamp may be admitted
     * afterwards.
     */
    public void closeUpTo(long closedTimestamp) {
        long closeBucket = closedTimestamp / bucketMicros;
        while (!overflowBuckets.isEmpty() && overflowBuckets.firstKey() <= closeBucket + OPEN_BUCKET_COUNT) {
            var overflow = Objects.requireNonNull(overflowBuckets.pollFirstEntry());
            long bucket = overflow.getKey();
            // This opens the bucket.
            closeOpenBuckets(bucket - OPEN_BUCKET_COUNT);
            overflow.getValue().forEach((slot, sum) -> add(slot, bucket * bucketMicros, sum));
        }
        closeOpenBuckets(closeBucket);
    }

    private void closeOpenBuckets(long closeBucket) {
        long lastBucket = Math.min(closeBucket, lastClosedBucket + OPEN_BUCKET_COUNT);
        for (long bucket = lastClosedBucket + 1; bucket <= lastBucket; bucket++) {
            int index = (int) (bucket % OPEN_BUCKET_COUNT);
            long[] sums = openBuckets[index];
            if (sums != null) {
                openBuckets[index] = null;
                addClosedBucket(new Bucket(bucket * bucketMicros, sums));
            }
        }
        lastClosedBucket = Math.max(lastClosedBucket, closeBucket);
    }

    /** Returns whether {@link #getTotal} can still tell the writes up to HLC time from later ones. */
    public boolean hasTotalAt(long hlcTime) {
        return hlcTime >= minAvailableHlcTime
                && hlcTime % bucketMicros == 0
                && hlcTime / bucketMicros <= lastClosedBucket;
    }

    long getBucketMicros() {
        return bucketMicros;
    }

    long getTotal(int slot, long hlcTime) {
        long total = totals[slot];
        for (Bucket bucket : closedBuckets) {
            if (bucket.endHlcTime() <= hlcTime) {
                break;
            }
            total -= bucket.sums()[slot];
        }
        return total;
    }

    /** Returns the least HLC time whose total counts every write to slot so far. */
    long getLastWriteHlcTime(int slot) {
        for (var overflow : overflowBuckets.descendingMap().entrySet()) {
            if (overflow.getValue().containsKey(slot)) {
                return overflow.getKey() * bucketMicros;
            }
        }
        for (long bucket = lastClosedBucket + OPEN_BUCKET_COUNT; bucket > lastClosedBucket; bucket--) {
            long[] sums = openBuckets[(int) (bucket % OPEN_BUCKET_COUNT)];
            if (sums != null && sums[slot] != 0) {
                return bucket * bucketMicros;
            }
        }
        for (Bucket bucket : closedBuckets) {
            if (bucket.sums()[slot] != 0) {
                return bucket.endHlcTime();
            }
        }
        return minAvailableHlcTime;
    }

    private void addClosedBucket(Bucket bucket) {
        for (int slot = 0; slot < totals.length; slot++) {
            totals[slot] += bucket.sums()[slot];
        }
        closedBuckets.addFirst(bucket);
        if (closedBuckets.size() > MAX_CLOSED_BUCKET_COUNT) {
            minAvailableHlcTime = closedBuckets.removeLast().endHlcTime();
        }
    }
}
