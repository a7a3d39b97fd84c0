package dev.tutti.replication.request;

import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowMerger;
import java.util.List;

/** Merges replicas' differing answers to one read. Reusable; not thread-safe. */
final class Reconciler {
    /** @param coveredCommand reads exactly the rows that result covers, without a limit */
    record Merge(ReadResult result, ReadCommand coveredCommand) {}

    private final RowMerger merger = new RowMerger();
    private final ReadResultBuilder builder = new ReadResultBuilder();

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

    /** Returns whether a replica's answer proves that it has every atom of the merge, or one that supersedes it. */
    boolean contains(ReadResult answer, Merge merge) {
        ReadResult own = builder.build(merge.coveredCommand(), answer.rows());
        return own.boundary() == null
                && own.hasSameContent(builder.build(
                        merge.coveredCommand(),
                        merger.mergeRowLists(answer.rows(), merge.result().rows())));
    }
}
