package dev.tutti.replication.request;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowMerger;
import java.util.List;

/** Merges replicas' differing answers to one read. Reusable; not thread-safe. */
final class Reconciler {
    /** @param coveredCommand reads exactly the rows that result covers, without a limit */
    record Merge(ReadResult result, ReadCommand coveredCommand) {}

    private final RowMerger merger = new RowMerger();
    private final ReadResultBuilder builder = new ReadResultBuilder();
    private final RowCursor answerRow = new RowCursor();
    private final RowCursor mergedRow = new RowCursor();
    private final AtomCursor answerAtom = new AtomCursor();
    private final AtomCursor mergedAtom = new AtomCursor();

    /**
     * Merges answers up to the nearest of their boundaries. Beyond it one replica said nothing, so a row from another
     * might be deleted; the result is then short, and the caller reads on.
     */
    Merge merge(ReadCommand command, List<ReadResult> answers) {
        byte[] boundary = command.findNearestBoundary(answers);
        byte[] rows =
                merger.mergeRowLists(answers.stream().map(ReadResult::rows).toList());
        ReadResult merged =
                builder.build(boundary == null ? command : command.stopAt(boundary, command.liveRowLimit()), rows);
        if (merged.boundary() != null) {
            boundary = merged.boundary();
        }
        ReadCommand coveredCommand = boundary == null ? command : command.stopAt(boundary, Integer.MAX_VALUE);
        return new Merge(new ReadResult(merged.rows(), boundary), coveredCommand);
    }

    /**
     * Returns whether a replica's answer has every atom of the merge, and so the whole of each write that the merge
     * shows. An atom that supersedes one proves too little: the replica may lack that write's other rows.
     */
    boolean contains(ReadResult answer, Merge merge) {
        answerRow.reset(answer.rows());
        mergedRow.reset(
                builder.build(merge.coveredCommand(), merge.result().rows()).rows());
        while (mergedRow.next()) {
            do {
                if (!answerRow.next()) {
                    return false;
                }
            } while (answerRow.compareKey(mergedRow) < 0);
            if (answerRow.compareKey(mergedRow) != 0 || !containsAtomsOfRow()) {
                return false;
            }
        }
        return true;
    }

    private boolean containsAtomsOfRow() {
        answerAtom.reset(answerRow);
        for (mergedAtom.reset(mergedRow); mergedAtom.next(); ) {
            do {
                if (!answerAtom.next()) {
                    return false;
                }
            } while (answerAtom.compareCell(mergedAtom) < 0);
            if (answerAtom.compareCell(mergedAtom) != 0 || answerAtom.comparePrecedence(mergedAtom) != 0) {
                return false;
            }
        }
        return true;
    }
}
