package dev.tutti.core.bytes;

import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The format of a small file that must survive local damage: two equal halves, each {@code checksum (4), version (4),
 * content}.
 *
 * @param minVersion the oldest version that is read
 * @param version the version that is written
 */
public record MirroredFormat(int minVersion, int version) {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    public MirroredFormat(int version) {
        this(version, version);
    }

    public MirroredFormat(FormatVersion format) {
        this(format.getOldest(), format.getCurrent());
    }

    public byte[] encode(byte[] content) {
        var output = new ByteWriter(2 * (HEADER_BYTES + content.length))
                .writeInt(0)
                .writeInt(version)
                .writeBytes(content);
        Bytes.putInt(output.array(), 0, computeChecksum(output.array(), 0, output.length()));
        return output.writeBytes(output.array(), 0, output.length()).toByteArray();
    }

    /**
     * Returns the content of the first intact half of encoded, or null if both are damaged.
     *
     * @param file names the source of encoded in the exception
     * @throws UnsupportedFormatException if that half has a version that is not read
     */
    public byte @Nullable [] decode(byte[] encoded, Path file) throws UnsupportedFormatException {
        int length = encoded.length / 2;
        for (int start = 0; length >= HEADER_BYTES && start <= length; start += length) {
            if (Bytes.getInt(encoded, start) == computeChecksum(encoded, start, length)) {
                int actualVersion = Bytes.getInt(encoded, start + Integer.BYTES);
                if (actualVersion < minVersion || actualVersion > version) {
                    throw new UnsupportedFormatException(file, actualVersion, version);
                }
                return Arrays.copyOfRange(encoded, start + HEADER_BYTES, start + length);
            }
        }
        return null;
    }

    /**
     * Returns a file of the even sizeBytes whose content is that of encoded, followed by zeros. Every content is a CBOR
     * value, after which {@link Cbor} reads nothing.
     *
     * @param encoded a result of {@link #encode} of at most sizeBytes
     */
    public static byte[] padToSize(byte[] encoded, int sizeBytes) {
        byte[] content = Arrays.copyOfRange(encoded, HEADER_BYTES, encoded.length / 2);
        return new MirroredFormat(Bytes.getInt(encoded, Integer.BYTES))
                .encode(Arrays.copyOf(content, sizeBytes / 2 - HEADER_BYTES));
    }

    private static int computeChecksum(byte[] encoded, int start, int length) {
        return Bytes.computeChecksum(encoded, start + Integer.BYTES, length - Integer.BYTES);
    }
}
