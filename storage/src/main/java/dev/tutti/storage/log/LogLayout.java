package dev.tutti.storage.log;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The log is one stream of frames, cut into segment files of equal size. A frame is one group commit. It starts on a
 * new sector, so a torn write cannot harm an earlier frame, and it may span segments.
 *
 * <pre>
 * position (8), payload length (4), payload checksum (4), header checksum (4), payload, zero padding
 * </pre>
 *
 * The position tells a frame from the old content of a recycled segment.
 *
 * @param salt random, and part of the header checksum, so that a stored value cannot imitate a header
 * @param startPosition that of the first frame ever written
 */
public record LogLayout(Path directory, int segmentBytes, int sectorBytes, int salt, long startPosition) {
    static final int HEADER_BYTES = 20;
    static final String UNFINISHED_SEGMENT_NAME = "log.tmp";
    static final String SYNCED_POSITION_NAME = "synced-position";

    private static final int ZEROING_STEP_BYTES = 1 << 20;
    private static final int PAYLOAD_LENGTH = 8;
    private static final int PAYLOAD_CHECKSUM = 12;
    private static final int HEADER_CHECKSUM = 16;
    private static final Pattern FILE_NAME = Pattern.compile("log-(\\d{1,18})\\.wal");

    /** Returns the index of the segment with that name, if it names one. */
    public static OptionalLong parseSegment(String name) {
        Matcher matcher = FILE_NAME.matcher(name);
        return matcher.matches() ? OptionalLong.of(Long.parseLong(matcher.group(1))) : OptionalLong.empty();
    }

    public static NavigableSet<Long> listSegments(FileSystem fileSystem, Path directory) throws IOException {
        var segments = new TreeSet<Long>();
        if (fileSystem.exists(directory)) {
            for (String name : fileSystem.list(directory)) {
                parseSegment(name).ifPresent(segments::add);
            }
        }
        return segments;
    }

    public static void deleteSegments(FileSystem fileSystem, Path directory) throws IOException {
        for (String name : fileSystem.list(directory)) {
            if (parseSegment(name).isPresent() || name.equals(UNFINISHED_SEGMENT_NAME)) {
                fileSystem.delete(directory.resolve(name));
            }
        }
    }

    /** Creates the segment of the first frame, unless it exists. Blocks. */
    public void createFirstSegment(FileSystem fileSystem) throws IOException {
        Path file = getPath(getSegment(startPosition));
        if (!fileSystem.exists(file)) {
            fileSystem.rename(createZeroedFile(fileSystem), file);
            fileSystem.syncDirectory(directory);
        }
    }

    /** Returns a file that becomes a segment by a rename. Blocks. */
    Path createZeroedFile(FileSystem fileSystem) throws IOException {
        Path file = directory.resolve(UNFINISHED_SEGMENT_NAME);
        fileSystem.delete(file);
        var zeros = new byte[Math.min(ZEROING_STEP_BYTES, segmentBytes)];
        try (FileHandle handle = fileSystem.open(file, FileSystem.Mode.WRITE)) {
            for (int offset = 0; offset < segmentBytes; offset += zeros.length) {
                handle.write(offset, zeros, 0, Math.min(zeros.length, segmentBytes - offset));
                handle.sync();
            }
        } catch (IOException e) {
            // A flush may need the space, and frees segments.
            fileSystem.delete(file);
            throw e;
        }
        return file;
    }

    Path getPath(long segment) {
        return directory.resolve("log-" + segment + ".wal");
    }

    long getSegment(long position) {
        return position / segmentBytes;
    }

    int getOffset(long position) {
        return (int) (position % segmentBytes);
    }

    long getFrameLength(int payloadLength) {
        return Math.ceilDiv((long) HEADER_BYTES + payloadLength, sectorBytes) * sectorBytes;
    }

    /** Fills in the header, for which frame has reserved space before the payload, and pads the frame. */
    void sealFrame(ByteWriter frame, long position) {
        int payloadLength = frame.length() - HEADER_BYTES;
        int paddingStart = frame.reserve((int) getFrameLength(payloadLength) - frame.length());
        byte[] array = frame.array();
        Arrays.fill(array, paddingStart, frame.length(), (byte) 0);
        Bytes.putLong(array, 0, position);
        Bytes.putInt(array, PAYLOAD_LENGTH, payloadLength);
        Bytes.putInt(array, PAYLOAD_CHECKSUM, Bytes.computeChecksum(array, HEADER_BYTES, payloadLength));
        Bytes.putInt(array, HEADER_CHECKSUM, Bytes.computeChecksum(array, 0, HEADER_CHECKSUM) ^ salt);
    }

    boolean isValidHeader(byte[] header, long position) {
        return Bytes.getLong(header, 0) == position
                && Bytes.getInt(header, HEADER_CHECKSUM) == (Bytes.computeChecksum(header, 0, HEADER_CHECKSUM) ^ salt);
    }

    static int getPayloadLength(byte[] header) {
        return Bytes.getInt(header, PAYLOAD_LENGTH);
    }

    static boolean isValidPayload(byte[] header, ByteWriter payload) {
        return Bytes.getInt(header, PAYLOAD_CHECKSUM) == Bytes.computeChecksum(payload.array(), 0, payload.length());
    }
}
