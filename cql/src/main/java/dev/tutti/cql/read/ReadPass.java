package dev.tutti.cql.read;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The reads that one response joins within one partition. Each shows its own moment, so together they show every write
 * whole only if all but one would have returned the same at that one's moment; see journal/bugs/cql/torn-large-response.md.
 * Not thread-safe.
 */
final class ReadPass {
    private final @Nullable ReadPass previous;
    private final ReadCommand firstCommand;
    private final long staticHash;

    /** A boundary within the first read of the first pass. It leaves room for that read's rows to grow. */
    private final byte[] headEnd;

    private final boolean startsWithWholeHead;

    /** All results but the last, and the same rows when they are read again. */
    private final RowDigest earlierRows = new RowDigest(null);

    private final RowDigest repeatedRows = new RowDigest(null);
    private final RowDigest rowsBeyondHead;

    /** Where the last read began, and where rowsBeyondHead ends. */
    private byte[] lastStart;

    private byte @Nullable [] lastEnd;
    private boolean hasSameStaticCells = true;

    /** Whether rowsBeyondHead includes one read beyond a last result that ended behind the previous pass. */
    private boolean hasTailMargin;

    /** Starts a pass with its first result, which ends at boundary. previous is the pass that it replaces, if any. */
    ReadPass(ReadCommand command, ReadResult result, byte[] boundary, @Nullable ReadPass previous) {
        this.previous = previous;
        firstCommand = command;
        staticHash = RowDigest.computeStaticHash(command, result.rows());
        headEnd = previous == null ? findMiddleKey(result.rows(), boundary) : previous.headEnd;
        int order = Arrays.compareUnsigned(headEnd, boundary);
        startsWithWholeHead = command.isReversed() ? order >= 0 : order <= 0;
        rowsBeyondHead = new RowDigest(headEnd);
        lastStart = boundary;
        earlierRows.addRows(command, result.rows());
        rowsBeyondHead.addRows(command, result.rows());
    }

    private static byte[] findMiddleKey(byte[] rows, byte[] defaultKey) {
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            if (row.isRegular() && row.rowOffset() >= rows.length / 2) {
                return row.copyKey();
            }
        }
        return defaultKey;
    }

    int getPassCount() {
        return previous == null ? 1 : previous.getPassCount() + 1;
    }

    /** Counts the passes, except those that differ beyond the head only by tombstones that repair has omitted. */
    int getConflictCount() {
        return previous == null
                ? 1
                : previous.getConflictCount()
                        + (rowsBeyondHead.hasOnlyLostTombstonesSince(previous.rowsBeyondHead) ? 0 : 1);
    }

    ReadCommand getFirstCommand() {
        return firstCommand;
    }

    /** Adds a further result. nextStart is where the response reads on, or null if this result is its last. */
    void addResult(ReadCommand command, ReadResult result, byte @Nullable [] nextStart) {
        hasSameStaticCells &= RowDigest.computeStaticHash(command, result.rows()) == staticHash;
        rowsBeyondHead.addRows(command, result.rows());
        lastEnd = result.boundary();
        if (nextStart != null) {
            earlierRows.addRows(command, result.rows());
            lastStart = nextStart;
        }
    }

    /**
     * Returns the next read of rows beyond the last result, or null if none is needed. Writes at the head move the end of
     * a pass, and only passes with the same end can be compared. So a pass that ends before the previous one reads up to
     * that one's end, and a pass that ends behind it reads a margin for the next one.
     */
    @Nullable
    ReadCommand createTailRead(int workLimitBytes) {
        if (previous == null || lastEnd == null || hasTailMargin || Arrays.equals(lastEnd, previous.lastEnd)) {
            return null;
        }
        ReadCommand command =
                firstCommand.resumeAt(lastEnd, Integer.MAX_VALUE).withLimits(Integer.MAX_VALUE, workLimitBytes);
        return previous.lastEnd == null || endsBehind(previous.lastEnd)
                ? command
                : command.stopAt(previous.lastEnd, Integer.MAX_VALUE);
    }

    /** Adds the result of the command from {@link #createTailRead}. */
    void addTailResult(ReadCommand command, ReadResult result) {
        byte[] previousEnd = requireNonNull(previous).lastEnd;
        rowsBeyondHead.addRows(command, result.rows());
        hasTailMargin = previousEnd != null && endsBehind(previousEnd);
        lastEnd = result.boundary() == null && !hasTailMargin ? previousEnd : result.boundary();
    }

    private boolean endsBehind(byte[] boundary) {
        int order = Arrays.compareUnsigned(requireNonNull(lastEnd), boundary);
        return firstCommand.isReversed() ? order < 0 : order > 0;
    }

    /** Returns whether the previous pass proves that this one shows the moment of its first read. */
    boolean isWholeAtFirstRead() {
        return previous != null
                && hasSameStaticCells
                && startsWithWholeHead
                && Arrays.equals(lastEnd, previous.lastEnd)
                && rowsBeyondHead.isUnchangedSince(previous.rowsBeyondHead);
    }

    /** Returns the command that reads the rows of all results but the last again. */
    ReadCommand createRepetition(int workLimitBytes) {
        return firstCommand.stopAt(lastStart, Integer.MAX_VALUE).withLimits(Integer.MAX_VALUE, workLimitBytes);
    }

    void addRepeatedResult(ReadCommand command, ReadResult result) {
        repeatedRows.addRows(command, result.rows());
    }

    /** Returns whether the complete repetition proves that this pass shows the moment of its last read. */
    boolean isWholeAtLastRead() {
        return hasSameStaticCells && repeatedRows.isUnchangedSince(earlierRows);
    }
}
