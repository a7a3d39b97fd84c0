package dev.tutti.bench.workload;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tutti.bench.check.Versions;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Derives every cell from (partition key, row, version), so that a read is verified without storing values. Immutable.
 */
public final class RowValues {
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final int CHECKSUM_BITS = 11;
    private static final int DEVICE_BYTES = 8;
    /** Far larger than a compression block, so that neighbouring values share no text. */
    private static final int TEXT_OFFSET_COUNT = 1 << 18;

    private final byte[] text;
    private final int maxValueBytes;

    RowValues(long seed, int maxValueBytes) {
        this.maxValueBytes = maxValueBytes;
        this.text = new byte[TEXT_OFFSET_COUNT + maxValueBytes];
        var random = new SplittableRandom(seed);
        for (int index = 0; index < text.length; index++) {
            text[index] = (byte) random.nextInt('a', 'z' + 1);
        }
    }

    public static long hashRow(long partitionKey, int row, long version) {
        return HASHER.hashLongLongLongToLong(partitionKey, row, version);
    }

    /** Maps {@code hash} to a Pareto-distributed size with the given tail exponent, capped at {@code maximum}. */
    public static int computeLongTailedSize(long hash, int minimum, int maximum, double exponent) {
        double uniform = ((hash >>> 11) + 1) * 0x1p-53;
        return minimum == maximum ? minimum : (int) Math.min(maximum, minimum * Math.pow(uniform, -1 / exponent));
    }

    ByteBuffer encodeCell(BenchTable.Content content, long version, long rowHash) {
        int offset = (int) rowHash & (TEXT_OFFSET_COUNT - 1);
        return switch (content) {
            case VERSION -> encodeVersion(version, rowHash);
            case NUMBER -> encodeLong(rowHash >>> 38);
            case DEVICE -> ByteBuffer.wrap(text, offset, DEVICE_BYTES);
            case NOTE ->
                ByteBuffer.wrap(
                        text,
                        offset,
                        computeLongTailedSize(rowHash, WorkloadSettings.MIN_VALUE_BYTES, maxValueBytes, 1));
        };
    }

    /**
     * Returns the version of which {@code cells}, by column index, are the exact content, or {@link Versions#CORRUPT}.
     */
    long decodeVersion(BenchTable table, long partitionKey, int row, IntFunction<@Nullable ByteBuffer> cells) {
        long version = readVersion(cells.apply(0));
        long rowHash = hashRow(partitionKey, row, version);
        for (int index = 0; index < table.columns.size(); index++) {
            if (!encodeCell(table.columns.get(index).content(), version, rowHash)
                    .equals(cells.apply(index))) {
                return Versions.CORRUPT;
            }
        }
        return version;
    }

    /** Returns a bigint that holds version and a checksum. */
    public static ByteBuffer encodeVersion(long version, long rowHash) {
        return encodeLong((version << CHECKSUM_BITS) | (rowHash & ((1 << CHECKSUM_BITS) - 1)));
    }

    /** Returns the version in a cell without verifying it, or {@link Versions#CORRUPT} if the cell is no bigint. */
    public static long readVersion(@Nullable ByteBuffer cell) {
        return cell == null || cell.remaining() != Long.BYTES
                ? Versions.CORRUPT
                : cell.getLong(cell.position()) >>> CHECKSUM_BITS;
    }

    public static ByteBuffer encodeLong(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(0, value);
    }
}
