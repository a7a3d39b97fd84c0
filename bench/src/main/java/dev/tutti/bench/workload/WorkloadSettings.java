package dev.tutti.bench.workload;

import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import dev.tutti.bench.check.RowChecker.ReadMode;
import dev.tutti.bench.client.RingSlice;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * The parameters of a workload.
 *
 * @param seed selects the {@code varied} schema and mix, the keys, the values and the request sequence
 * @param listenerCount the listeners of this generator process; for {@code varied}, the scale of its data
 * @param zipfExponent 0 draws listeners uniformly
 * @param writeShare the fraction of operations that are writes or deletes
 * @param hotPlaylistShare the fraction of all reads, and of playlist edits, that go to one playlist
 * @param maxPartitionRows 0 for 20 rows; otherwise likes and playlists have a long-tailed size up to this
 * @param maxValueBytes notes have a long-tailed size from {@link #MIN_VALUE_BYTES} up to this
 * @param generatorIndex generator processes with different indexes use disjoint listeners
 * @param ringSlice the part of the token ring that holds this generator's partitions
 * @param preload false starts from whatever an earlier run with the same seed and sizes left
 * @param isAged whether the preloaded rows have varied timestamps, overwrites and deletes
 */
public record WorkloadSettings(
        Family family,
        long seed,
        int listenerCount,
        double zipfExponent,
        double writeShare,
        double hotPlaylistShare,
        int maxPartitionRows,
        int maxValueBytes,
        DefaultConsistencyLevel consistency,
        int generatorIndex,
        RingSlice ringSlice,
        boolean preload,
        boolean isAged,
        ReadBack readBack) {
    public static final int MIN_VALUE_BYTES = 24;
    public static final int MAX_VALUE_BYTES = 1 << 20;
    public static final int MAX_GENERATOR_INDEX = 4095;

    private static final int SEED_SHIFT = 44;

    public enum Family {
        ZOLT,
        VARIED
    }

    /** The rows that are read and checked at the end of a run. */
    public enum ReadBack {
        ALL,
        WRITTEN,
        NONE
    }

    public WorkloadSettings {
        checkRange("listenerCount", listenerCount, 1, 25_000_000);
        checkRange("zipfExponent", zipfExponent, 0, 10);
        checkRange("writeShare", writeShare, 0, 1);
        checkRange("hotPlaylistShare", hotPlaylistShare, 0, 1);
        checkRange("maxPartitionRows", maxPartitionRows, 0, 1_000_000);
        checkRange("maxValueBytes", maxValueBytes, MIN_VALUE_BYTES, MAX_VALUE_BYTES);
        checkRange("generatorIndex", generatorIndex, 0, MAX_GENERATOR_INDEX);
        if (family == Family.VARIED
                && (hotPlaylistShare > 0
                        || maxPartitionRows > 0
                        || maxValueBytes > MIN_VALUE_BYTES
                        || isAged
                        || ringSlice.count() > 1)) {
            throw new IllegalArgumentException(
                    "hotPlaylistShare, maxPartitionRows, maxValueBytes, isAged and ringSliceCount apply only to the zolt workload");
        }
    }

    /** Returns the standard workload: Zipf 0.99, 27% writes, QUORUM, preloaded and read back in full. */
    public static WorkloadSettings createDefault(long seed, int listenerCount) {
        return new WorkloadSettings(
                Family.ZOLT,
                seed,
                listenerCount,
                0.99,
                0.27,
                0,
                0,
                MIN_VALUE_BYTES,
                DefaultConsistencyLevel.QUORUM,
                0,
                RingSlice.WHOLE_RING,
                true,
                false,
                ReadBack.ALL);
    }

    /**
     * Returns the partition key of {@code index}: 20 bits of seed, 12 of generator index and 32 of index. The seed's
     * bits are incremented until the key lies in {@code ringSlice}.
     */
    public long computePartitionKey(long index) {
        // Other partition sizes get other keys, or the rows of an earlier run would look like wrong answers.
        long key = ((seed + maxPartitionRows) << SEED_SHIFT) + ((long) generatorIndex << Integer.SIZE) + index;
        while (!ringSlice.containsKey(key)) {
            key += 1L << SEED_SHIFT;
        }
        return key;
    }

    public ReadMode getReadMode() {
        return switch (consistency) {
            case QUORUM, LOCAL_QUORUM, ALL -> ReadMode.QUORUM;
            default -> ReadMode.WEAK;
        };
    }

    /** Returns a level at which the read-back sees every acknowledged write. */
    public DefaultConsistencyLevel getFinalConsistency() {
        return getReadMode() == ReadMode.WEAK ? DefaultConsistencyLevel.ALL : consistency;
    }

    /** Returns a source of indexes below count, of which 0 is the most popular. */
    public IntSupplier createSampler(RandomGenerator random, int count) {
        if (zipfExponent == 0) {
            return () -> random.nextInt(count);
        }
        var ranks = RejectionInversionZipfSampler.of(random::nextLong, count, zipfExponent);
        return () -> ranks.sample() - 1;
    }

    private static void checkRange(String name, Number value, int minimum, int maximum) {
        if (!(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
            throw new IllegalArgumentException("%s=%s is outside [%d, %d]".formatted(name, value, minimum, maximum));
        }
    }
}
