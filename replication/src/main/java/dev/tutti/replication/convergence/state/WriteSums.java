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
 * recent seal. Two replicas admitted the same writes between two seals exactly if their totals grew by the same
 * amount. Memory is bounded by a fixed number of buckets, and by the writes that a stalled log holds. Confined to the shard's event loop.
 */
public final class WriteSums {
    private static final int OPEN_BUCKET_COUNT = 64;
    private static final int MAX_SEALED_BUCKET_COUNT = 24;

    private record Bucket(long endStamp, long[] sums) {}

    private final long bucketMicros;
    private final long[] totals;
    /** Indexed by bucket number modulo the length. Bucket b holds the stamps in ((b - 1) * width, b * width]. */
    private final long[] @Nullable [] openBuckets = new long[OPEN_BUCKET_COUNT][];

    /** The sums by slot of the buckets beyond the open ones. Empty unless the seal stalls or is about to jump. */
    private final NavigableMap<Long, Map<Integer, Long>> overflowBuckets = new TreeMap<>();

    /** The latest sealed buckets that are not empty, newest first. */
    private final Deque<Bucket> sealedBuckets = new ArrayDeque<>();

    private long lastSealedBucket;
    private long minAvailableStamp;

    WriteSums(int slotCount, long bucketMicros, long seal) {
        this.bucketMicros = bucketMicros;
        totals = new long[slotCount];
        lastSealedBucket = seal / bucketMicros;
        minAvailableStamp = seal;
    }

    /**
     * No total below stamp may count the write. It can follow that seal in the log, so a pull would report the total
     * with a scan that lacks the write.
     */
    public void add(int slot, long stamp, long hash) {
        long bucket = Math.max(Math.ceilDiv(stamp, bucketMicros), lastSealedBucket + 1);
        if (bucket > lastSealedBucket + OPEN_BUCKET_COUNT) {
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

    /** Adds the buckets up to seal to the totals. No write at or below seal may be admitted afterwards. */
    public void seal(long seal) {
        long sealBucket = seal / bucketMicros;
        while (!overflowBuckets.isEmpty() && overflowBuckets.firstKey() <= sealBucket + OPEN_BUCKET_COUNT) {
            var overflow = Objects.requireNonNull(overflowBuckets.pollFirstEntry());
            long bucket = overflow.getKey();
            // This opens the bucket.
            sealOpenBuckets(bucket - OPEN_BUCKET_COUNT);
            overflow.getValue().forEach((slot, sum) -> add(slot, bucket * bucketMicros, sum));
        }
        sealOpenBuckets(sealBucket);
    }

    private void sealOpenBuckets(long sealBucket) {
        long lastBucket = Math.min(sealBucket, lastSealedBucket + OPEN_BUCKET_COUNT);
        for (long bucket = lastSealedBucket + 1; bucket <= lastBucket; bucket++) {
            int index = (int) (bucket % OPEN_BUCKET_COUNT);
            long[] sums = openBuckets[index];
            if (sums != null) {
                openBuckets[index] = null;
                addSealedBucket(new Bucket(bucket * bucketMicros, sums));
            }
        }
        lastSealedBucket = Math.max(lastSealedBucket, sealBucket);
    }

    /** Returns whether {@link #getTotal} can still tell the writes up to stamp from later ones. */
    public boolean hasTotalAt(long stamp) {
        return stamp >= minAvailableStamp && stamp % bucketMicros == 0 && stamp / bucketMicros <= lastSealedBucket;
    }

    long getTotal(int slot, long stamp) {
        long total = totals[slot];
        for (Bucket bucket : sealedBuckets) {
            if (bucket.endStamp() <= stamp) {
                break;
            }
            total -= bucket.sums()[slot];
        }
        return total;
    }

    /** Returns the least stamp whose total counts every write to slot so far. */
    long getLastWriteStamp(int slot) {
        for (var overflow : overflowBuckets.descendingMap().entrySet()) {
            if (overflow.getValue().containsKey(slot)) {
                return overflow.getKey() * bucketMicros;
            }
        }
        for (long bucket = lastSealedBucket + OPEN_BUCKET_COUNT; bucket > lastSealedBucket; bucket--) {
            long[] sums = openBuckets[(int) (bucket % OPEN_BUCKET_COUNT)];
            if (sums != null && sums[slot] != 0) {
                return bucket * bucketMicros;
            }
        }
        for (Bucket bucket : sealedBuckets) {
            if (bucket.sums()[slot] != 0) {
                return bucket.endStamp();
            }
        }
        return minAvailableStamp;
    }

    private void addSealedBucket(Bucket bucket) {
        for (int slot = 0; slot < totals.length; slot++) {
            totals[slot] += bucket.sums()[slot];
        }
        sealedBuckets.addFirst(bucket);
        if (sealedBuckets.size() > MAX_SEALED_BUCKET_COUNT) {
            minAvailableStamp = sealedBuckets.removeLast().endStamp();
        }
    }
}
