package dev.tutti.cql.read;

import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The reads that one response joins within one partition. Each shows its own moment, so together they show every write
 * whole only if all but one would have returned the same at that one's moment; see journal/bug-torn-large-response.md.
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

    /** Where the last read began, and where it ended. */
    private byte[] lastStart;

    private byte @Nullable [] lastEnd;
    private boolean hasSameStaticCells = true;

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
