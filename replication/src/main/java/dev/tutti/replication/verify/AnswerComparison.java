package dev.tutti.replication.verify;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.PartitionTombstones;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.RowSlice;
import java.util.List;
import java.util.Objects;

/** Judges the replicas' answers to one read, which need not stem from the same moment. */
final class AnswerComparison {
    private AnswerComparison() {}

    /**
     * Returns whether each answer has, or supersedes, every atom of the others with an HLC time up to maxHlcTime:
     * merging those into it must not change its live atoms. Rows beyond the answers' nearest boundary are ignored.
     */
    static boolean hasCompleteReplicas(ReadCommand command, List<ReadResult> answers, long maxHlcTime) {
        byte[] endKey = Objects.requireNonNullElse(command.findNearestBoundary(answers), RowSlice.ALL.end());
        var merger = new RowMerger();
        byte[] required = merger.mergeRowLists(answers.stream()
                .map(answer -> selectAtoms(answer.rows(), maxHlcTime))
                .toList());
        return answers.stream()
                .map(ReadResult::rows)
                .allMatch(rows -> hashLiveAtoms(rows, endKey, command.nowSeconds())
                        == hashLiveAtoms(merger.mergeRowLists(rows, required), endKey, command.nowSeconds()));
    }

    private static byte[] selectAtoms(byte[] rows, long maxHlcTime) {
        var selected = new RowListWriter();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            selected.copyRow(row, atom -> atom.hlcTime() <= maxHlcTime);
        }
        return selected.output().toByteArray();
    }

    private static long hashLiveAtoms(byte[] rows, byte[] endKey, long nowSeconds) {
        var tombstones = new PartitionTombstones();
        var atom = new AtomCursor();
        long hash = 0;
        for (RowCursor row = new RowCursor().reset(rows); row.next() && row.compareKey(endKey) < 0; ) {
            long deletionTimestamp = tombstones.visitRow(row);
            for (atom.reset(row); atom.next(); ) {
                if (atom.isLive(nowSeconds) && atom.timestamp() > deletionTimestamp) {
                    hash += atom.computeHash(row.computeKeyHash());
                }
            }
        }
        return hash;
    }
}
