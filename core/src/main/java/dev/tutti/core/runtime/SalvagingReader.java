package dev.tutti.core.runtime;

import dev.tutti.core.bytes.MirroredFormat;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads data that has checksums, and turns sectors that stay unreadable into zeros, so that the checksums decide what is
 * lost. Methods block.
 */
public final class SalvagingReader {
    public static final int SECTOR_BYTES = 512;

    private static final Logger LOGGER = LoggerFactory.getLogger(SalvagingReader.class);
    private static final int ATTEMPT_COUNT = 3;

    /** More in one read means that the device has failed, and not its sectors. */
    private static final int MAX_UNREADABLE_SECTOR_COUNT = 64;

    private SalvagingReader() {}

    /** Like {@link FileHandle#read}, and returns the position of the first requested byte of each unreadable sector. */
    public static NavigableSet<Long> read(FileHandle handle, long position, byte[] target, int offset, int length)
            throws IOException {
        var unreadablePositions = new TreeSet<Long>();
        readSpan(handle, position, target, offset, length, unreadablePositions);
        return unreadablePositions;
    }

    /**
     * Like {@link FileHandle#read}, with retries.
     *
     * @param file the path of handle
     * @throws UnreadableSectorException if a sector stays unreadable
     */
    public static void readFully(FileHandle handle, Path file, long position, byte[] target) throws IOException {
        NavigableSet<Long> unreadablePositions = read(handle, position, target, 0, target.length);
        if (!unreadablePositions.isEmpty()) {
            throw new UnreadableSectorException(file, unreadablePositions.first());
        }
    }

    /**
     * Returns the encoded content of file.
     *
     * @throws UnreadableSectorException if no half is intact, but an unreadable one may be
     */
    public static byte[] readMirroredFile(FileSystem fileSystem, Path file, MirroredFormat format) throws IOException {
        try (FileHandle handle = fileSystem.open(file, FileSystem.Mode.READ)) {
            var content = new byte[Math.toIntExact(handle.getSize())];
            NavigableSet<Long> unreadablePositions = read(handle, 0, content, 0, content.length);
            if (!unreadablePositions.isEmpty() && format.decode(content, file) == null) {
                throw new UnreadableSectorException(file, unreadablePositions.first());
            }
            return content;
        }
    }

    private static void readSpan(
            FileHandle handle, long position, byte[] target, int offset, int length, NavigableSet<Long> unreadable)
            throws IOException {
        long firstSector = position / SECTOR_BYTES;
        long sectorCount = Math.ceilDiv(position + length, SECTOR_BYTES) - firstSector;
        for (int attempt = 1; ; attempt++) {
            try {
                handle.read(position, target, offset, length);
                return;
            } catch (EOFException | ClosedChannelException e) {
                throw e;
            } catch (IOException e) {
                if (sectorCount > 1) {
                    int firstLength = (int) ((firstSector + sectorCount / 2) * SECTOR_BYTES - position);
                    readSpan(handle, position, target, offset, firstLength, unreadable);
                    readSpan(
                            handle,
                            position + firstLength,
                            target,
                            offset + firstLength,
                            length - firstLength,
                            unreadable);
                    return;
                }
                if (unreadable.size() == MAX_UNREADABLE_SECTOR_COUNT) {
                    throw e;
                }
                if (attempt == ATTEMPT_COUNT) {
                    LOGGER.warn("A sector is unreadable: {}", e.getMessage());
                    Arrays.fill(target, offset, offset + length, (byte) 0);
                    unreadable.add(position);
                    return;
                }
            }
        }
    }
}
