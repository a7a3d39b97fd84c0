package dev.tutti.storage.log;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.SalvagingReader;
import dev.tutti.core.runtime.UnreadableSectorException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replays the log. Only one frame is ever in flight, so an invalid frame is a torn tail if no valid header follows it
 * and the {@link SyncedPositionFile} does not cover it, and damage otherwise. Frames after damage are still replayed. Methods block.
 */
public final class LogRecovery {
    private final FileSystem fileSystem;
    private final LogLayout layout;
    private final SyncedPositionFile syncedPositionFile;
    private final NavigableSet<Long> segments;
    private final NavigableSet<Long> truncatedSegments = new TreeSet<>();
    private final NavigableSet<Long> unreadablePositions = new TreeSet<>();
    private final byte[] segmentContent;
    private long loadedSegment = -1;
    private long lastFramePosition = Long.MAX_VALUE;
    private long endPosition;
    private long syncedPosition;
    private boolean endsWithRecords;
    private @Nullable String damage;

    public LogRecovery(FileSystem fileSystem, LogLayout layout) throws IOException {
        this.fileSystem = fileSystem;
        this.layout = layout;
        syncedPositionFile = new SyncedPositionFile(fileSystem, layout);
        segmentContent = new byte[layout.segmentBytes()];
        segments = LogLayout.listSegments(fileSystem, layout.directory());
    }

    /**
     * Passes the payload of every intact frame at or after startPosition to consumer.
     *
     * @param isCreated whether the first segment is known to have existed
     * @throws UnreadableSectorException if an unreadable sector may hold part of a frame
     */
    public void replay(long startPosition, boolean isCreated, Consumer<ByteReader> consumer) throws IOException {
        endPosition = startPosition;
        // The end of the last frame that has a valid header, whatever its payload.
        long writtenEndPosition = startPosition;
        long limit = segments.isEmpty() ? 0 : (segments.last() + 1) * layout.segmentBytes();
        var header = new ByteWriter();
        var payload = new ByteWriter();
        for (long position = startPosition; position < limit; position += layout.sectorBytes()) {
            read(position, LogLayout.HEADER_BYTES, header);
            if (!layout.isValidHeader(header.array(), position)) {
                continue;
            }
            if (position != endPosition) {
                checkReadable(endPosition, position);
                damage = "log is corrupt from position " + endPosition + " to " + position;
            }
            endPosition = position;
            int payloadLength = LogLayout.getPayloadLength(header.array());
            writtenEndPosition = position + layout.getFrameLength(payloadLength);
            if (payloadLength >= 0 && payloadLength < limit - position) {
                read(position + LogLayout.HEADER_BYTES, payloadLength, payload);
                if (LogLayout.isValidPayload(header.array(), payload)) {
                    endsWithRecords = payloadLength > 0;
                    consumer.accept(new ByteReader(payload.array(), 0, payloadLength));
                    lastFramePosition = position;
                    endPosition += layout.getFrameLength(payloadLength);
                    position = endPosition - layout.sectorBytes();
                }
            }
        }
        syncedPosition = syncedPositionFile.readPosition();
        if (damage == null && endPosition < syncedPosition) {
            damage = "log ends at position " + endPosition + ", but was synced up to " + syncedPosition;
        }
        // A frame is written only once the segment that its successor starts in exists.
        for (long position : List.of(endPosition, writtenEndPosition)) {
            if ((isCreated || position > layout.startPosition()) && !segments.contains(layout.getSegment(position))) {
                damage = layout.getPath(layout.getSegment(position)) + " is missing";
            }
        }
        // An acknowledged last frame that cannot be read would pass for a torn or unwritten one.
        checkReadable(endPosition, Math.max(writtenEndPosition, endPosition + 1));
    }

    /** A started engine overwrites the log, which would destroy frames that a later start may be able to read. */
    private void checkReadable(long start, long end) throws UnreadableSectorException {
        Long position = unreadablePositions.ceiling(start);
        if (position != null && position < end) {
            throw new UnreadableSectorException(
                    layout.getPath(layout.getSegment(position)), layout.getOffset(position));
        }
    }

    private void read(long position, int length, ByteWriter target) throws IOException {
        target.clear();
        while (target.length() < length) {
            long next = position + target.length();
            loadSegment(layout.getSegment(next));
            int offset = layout.getOffset(next);
            target.writeBytes(
                    segmentContent, offset, Math.min(length - target.length(), segmentContent.length - offset));
        }
    }

    /** What is missing of a segment reads as zeros. */
    private void loadSegment(long segment) throws IOException {
        if (segment == loadedSegment) {
            return;
        }
        loadedSegment = segment;
        int length = 0;
        if (segments.contains(segment)) {
            try (FileHandle handle = fileSystem.open(layout.getPath(segment), FileSystem.Mode.WRITE)) {
                // The last process may have been killed during a write, which must be durable before it is exposed.
                handle.sync();
                length = (int) Math.min(handle.getSize(), segmentContent.length);
                SalvagingReader.read(handle, 0, segmentContent, 0, length)
                        .forEach(offset -> unreadablePositions.add(segment * layout.segmentBytes() + offset));
            }
            if (length < segmentContent.length) {
                truncatedSegments.add(segment);
                damage = layout.getPath(segment) + " is truncated to " + length + " bytes";
            }
        }
        Arrays.fill(segmentContent, length, segmentContent.length, (byte) 0);
    }

    /**
     * Restores the size of truncated segments, and drops a synced position beyond the end. That hides the damage: record
     * it durably first.
     */
    public void repairSegments() throws IOException {
        if (endPosition < syncedPosition) {
            syncedPositionFile.deleteFile();
        }
        for (long segment : truncatedSegments) {
            loadSegment(segment);
            try (FileHandle handle = fileSystem.open(layout.getPath(segment), FileSystem.Mode.WRITE)) {
                int size = (int) handle.getSize();
                handle.write(size, segmentContent, size, segmentContent.length - size);
                handle.sync();
            }
        }
    }

    /**
     * Makes the last frame durable. If its sync failed, the page cache may hold it marked clean, so that only writing
     * it again brings it to the medium. Otherwise a later power loss would leave a hole before acknowledged frames.
     */
    public void rewriteLastFrame() throws IOException {
        for (long position = lastFramePosition; position < endPosition; ) {
            long segment = layout.getSegment(position);
            int offset = layout.getOffset(position);
            int length = (int) Math.min(endPosition - position, segmentContent.length - offset);
            loadSegment(segment);
            // A sector may have been readable during replay, and its zeros would destroy the frame.
            if (unreadablePositions.subSet(position, position + length).isEmpty()) {
                try (FileHandle handle = fileSystem.open(layout.getPath(segment), FileSystem.Mode.WRITE)) {
                    handle.write(offset, segmentContent, offset, length);
                    handle.sync();
                }
            }
            position += length;
        }
    }

    /** Returns a description of the damage that {@link #replay} found. */
    public @Nullable String getDamage() {
        return damage;
    }

    public long getEndPosition() {
        return endPosition;
    }

    /** Returns whether the last frame that was replayed has a payload. */
    public boolean endsWithRecords() {
        return endsWithRecords;
    }
}
