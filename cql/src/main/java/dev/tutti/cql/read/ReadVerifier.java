package dev.tutti.cql.read;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.request.ReplicaBinding;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans the reads of a partition that is too large for one, and proves that together they show every write whole. It does
 * no I/O. Not thread-safe.
 *
 * <p>A <i>pass</i> reads consecutive <i>segments</i>, one read each, and the response takes its rows from them. The
 * <i>pivot</i> is the last segment that is new or has changed since its previous read. The segments before the pivot are
 * then read again. If they are unchanged, every other segment was the same before and after the pivot's read, so the
 * response shows that moment. This holds because a {@link ReplicaBinding} lets no change disappear between two reads. See
 * journal/design/large-responses.md.
 */
final class ReadVerifier {
    enum Verdict {
        /** Send {@link #createRead}. */
        CONTINUE,
        /** Discard the rows of this pass, and send {@link #createRead}. */
        START_OVER,
        /** The rows of this pass show every write whole. */
        WHOLE,
        /** Writes or failures have invalidated {@link #MAX_PASS_COUNT} passes. */
        EXHAUSTED
    }

    /** @param end the {@link ReadResult#boundary} behind the segment, or null for the partition's last */
    private record Segment(byte @Nullable [] end, long rowHash, long omittedHash) {}

    static final int MAX_PASS_COUNT = 5;

    /** Later reads of a segment may be as large as any, so its rows can grow fourfold and still fit one. */
    private static final int NEW_SEGMENT_BYTES = PartitionCursor.MAX_READ_BYTES / 4;

    private final ReadCommand command;
    private final List<Segment> segments = new ArrayList<>();

    /** Null if partial writes are allowed, in which case the first pass is final. */
    private @Nullable ReplicaBinding binding;

    private int passCount = 1;
    private int segmentIndex;
    private int pivotIndex;
    private long staticHash;
    private boolean isRereading;
    private boolean hasConflict;

    /** @param command selects all rows that the response may need */
    ReadVerifier(ReadCommand command, boolean allowsPartialWrites) {
        this.command = command.withLimits(Integer.MAX_VALUE, PartitionCursor.MAX_READ_BYTES);
        binding = allowsPartialWrites ? null : new ReplicaBinding();
    }

    @Nullable
    ReplicaBinding getBinding() {
        return binding;
    }

    /** Returns whether the current read only checks rows that the response has taken. */
    boolean isRereading() {
        return isRereading;
    }

    /** Returns whether the current read follows the first pass. */
    boolean isRepeating() {
        return isRereading || passCount > 1;
    }

    ReadCommand createRead() {
        ReadCommand read = segmentIndex == 0
                ? command
                : command.resumeAt(requireNonNull(segments.get(segmentIndex - 1).end()), Integer.MAX_VALUE);
        return segmentIndex == segments.size()
                ? read.withLimits(Integer.MAX_VALUE, NEW_SEGMENT_BYTES)
                : stopAt(read, segments.get(segmentIndex).end());
    }

    private static ReadCommand stopAt(ReadCommand read, byte @Nullable [] end) {
        return end == null ? read : read.stopAt(end, Integer.MAX_VALUE);
    }

    /** Records the result of the read from {@link #createRead}, and returns it with the segment's end as its boundary. */
    ReadResult addResult(ReadCommand read, ReadResult result) {
        if (result.boundary() != null) {
            // A known segment that has outgrown one read is divided anew, and so are the later ones.
            segments.subList(segmentIndex, segments.size()).clear();
        }
        Segment previous = segmentIndex < segments.size() ? segments.get(segmentIndex) : null;
        byte[] end = previous == null ? result.boundary() : previous.end();
        RowDigest digest = RowDigest.compute(stopAt(read, end), result);
        var segment = new Segment(end, digest.rowHash(), result.omittedHash());
        if (previous == null) {
            segments.add(segment);
        } else {
            segments.set(segmentIndex, segment);
            if (binding != null && previous.omittedHash() != segment.omittedHash()) {
                // That sum also changes with unselected columns, which only the atoms themselves tell apart.
                binding.stopHashing();
            }
        }
        boolean hasChanged = previous == null || previous.rowHash() != segment.rowHash();
        if (isRereading) {
            hasConflict = hasChanged;
        } else {
            pivotIndex = hasChanged ? segmentIndex : pivotIndex;
            // Each segment supplies the static cells of its own rows, so all must have those of the pivot.
            hasConflict = binding != null && segmentIndex > 0 && digest.staticHash() != staticHash;
            staticHash = digest.staticHash();
        }
        return new ReadResult(result.rows(), end);
    }

    /**
     * Decides what follows the last added result.
     *
     * @param needsMoreRows whether the response continues in the next segment
     */
    Verdict decide(boolean needsMoreRows) {
        if (hasConflict) {
            return tryStartPass() ? Verdict.START_OVER : Verdict.EXHAUSTED;
        }
        if (isRereading || needsMoreRows) {
            segmentIndex++;
        } else {
            isRereading = true;
            segmentIndex = 0;
        }
        return isRereading && (segmentIndex == pivotIndex || binding == null) ? Verdict.WHOLE : Verdict.CONTINUE;
    }

    /** Starts a pass with a new binding after a failed read. Returns false if that read could already use any replica. */
    boolean tryRebind() {
        if (binding == null || segments.isEmpty()) {
            return false;
        }
        binding = new ReplicaBinding();
        segments.clear();
        return tryStartPass();
    }

    private boolean tryStartPass() {
        segmentIndex = 0;
        pivotIndex = 0;
        isRereading = false;
        return ++passCount <= MAX_PASS_COUNT;
    }
}
