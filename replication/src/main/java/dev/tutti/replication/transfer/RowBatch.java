package dev.tutti.replication.transfer;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.Mutation;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Rows on the wire: an LZ4 block of {@code (partition key, sized row list)*} in ascending order.
 *
 * @param sizeBytes the uncompressed size
 * @param checksum the CRC32C of the uncompressed bytes
 */
public record RowBatch(int rowCount, int sizeBytes, int checksum, byte[] compressed) {
    private static final int MAX_COMPRESSION_RATIO = 255;
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    /** Returns a batch with the rows of one partition. */
    public static RowBatch of(Mutation partition, int rowCount) {
        var output = new ByteWriter();
        if (rowCount > 0) {
            partition.writeTo(output);
        }
        return compress(output, rowCount);
    }

    static RowBatch compress(ByteWriter partitions, int rowCount) {
        int sizeBytes = partitions.length();
        return new RowBatch(
                rowCount,
                sizeBytes,
                Bytes.computeChecksum(partitions.array(), 0, sizeBytes),
                LZ4.fastCompressor().compress(partitions.array(), 0, sizeBytes));
    }

    RowBatch withCompressed(byte[] newCompressed) {
        return new RowBatch(rowCount, sizeBytes, checksum, newCompressed);
    }

    /** @throws MalformedDataException if the batch is damaged */
    ByteReader decompress() {
        if (sizeBytes < 0 || sizeBytes > (long) compressed.length * MAX_COMPRESSION_RATIO) {
            throw new MalformedDataException("row batch has an invalid sizeBytes=" + sizeBytes);
        }
        var partitions = new byte[sizeBytes];
        try {
            if (LZ4.safeDecompressor().decompress(compressed, partitions) != sizeBytes
                    || Bytes.computeChecksum(partitions, 0, sizeBytes) != checksum) {
                throw new MalformedDataException("row batch does not match sizeBytes=" + sizeBytes + " and checksum");
            }
        } catch (LZ4Exception e) {
            throw new MalformedDataException("row batch is not an LZ4 block", e);
        }
        return new ByteReader(partitions);
    }
}
