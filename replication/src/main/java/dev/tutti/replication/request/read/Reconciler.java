package dev.tutti.replication.request.read;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.RowSubtractor;
import java.util.Arrays;
import java.util.List;

/** Merges replicas' differing answers to one read. Reusable; not thread-safe. */
final class Reconciler {
    /**
     * @param coveredCommand reads exactly the rows that result covers, without a limit
     * @param coveredRows what a replica that has all of result answers to coveredCommand
     * @param isDecided if false, result is unusable and the replicas must be repaired and read again; see {@link
     *     PartialRows}
     */
    record Merge(ReadResult result, ReadCommand coveredCommand, byte[] coveredRows, boolean isDecided) {}

    private final RowMerger merger = new RowMerger();
    private final ReadResultBuilder builder = new ReadResultBuilder();
    private final RowSubtractor subtractor = new RowSubtractor();

    /**
     * Merges answers, which have the same omitted hash, up to the nearest of their boundaries. Beyond it one replica said nothing, so a row from another
     * might be deleted; the result is then short, and the caller reads again with a higher limit.
     */
    Merge merge(ReadCommand command, List<ReadResult> answers) {
        byte[] boundary = command.findNearestBoundary(answers);
        byte[] rows = Bytes.EMPTY;
        boolean isAtWorkLimit = false;
        for (ReadResult answer : answers) {
            rows = deduplicateRows(deduplicateRows(merger.mergeRowLists(rows, answer.rows()), rows), answer.rows());
            isAtWorkLimit |= answer.isAtWorkLimit();
        }
        ReadResult merged =
                builder.build(boundary == null ? command : command.stopAt(boundary, command.liveRowLimit()), rows);
        boundary = merged.boundary() == null ? boundary : merged.boundary();
        var result = new ReadResult(
                deduplicateRows(merged.rows(), rows),
                boundary,
                boundary != null && (isAtWorkLimit || merged.isAtWorkLimit()),
                answers.getFirst().omittedHash(),
                0);
        if (boundary == null) {
            return createMerge(result, command, result.rows(), answers);
        }
        ReadCommand coveredCommand = command.stopAt(boundary, Integer.MAX_VALUE);
        return createMerge(
                result,
                coveredCommand,
                builder.build(coveredCommand, result.rows()).rows(),
                answers);
    }

    /** Returns input if output equals it, as it usually does, so that large rows are not held twice. */
    private static byte[] deduplicateRows(byte[] output, byte[] input) {
        return Arrays.equals(output, input) ? input : output;
    }

    private static Merge createMerge(
            ReadResult result, ReadCommand coveredCommand, byte[] coveredRows, List<ReadResult> answers) {
        boolean isDecided = true;
        for (ReadResult answer : answers) {
            isDecided &= PartialRows.areDecided(coveredCommand, answer.rows(), result.rows());
        }
        return new Merge(result, coveredCommand, coveredRows, isDecided);
    }

    /**
     * Returns the atoms of the merge that a replica's answer lacks. If there is none, it has each write that the merge
     * shows.
     */
    byte[] findMissingRows(ReadResult answer, Merge merge) {
        return subtractor.subtract(merge.coveredRows(), answer.rows());
    }
}
