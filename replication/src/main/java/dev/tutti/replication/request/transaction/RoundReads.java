package dev.tutti.replication.request.transaction;

import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.request.ConditionalUpdate;
import dev.tutti.replication.request.clock.ExpiryGuard;
import dev.tutti.replication.request.routing.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The distinct reads of a round's statements, and their results. */
final class RoundReads implements Function<Route, List<VoteMessage.RowRead>> {
    private final List<VoteMessage.RowRead> reads = new ArrayList<>(1);
    /** The reads before this index serve SERIAL reads, which need no timestamp and may omit repaired tombstones. */
    private final int serialReadCount;

    final long nowSeconds;

    private final TableMetadata table;
    private final int range;
    private final boolean omitsRemovedElements;
    private final PrepareReply.Answer[] answers;

    /** Sets the statements' indexes. */
    RoundReads(
            List<QueuedStatement> statements,
            TableMetadata table,
            int range,
            long nowSeconds,
            boolean omitsRemovedElements) {
        this.omitsRemovedElements = omitsRemovedElements;
        this.nowSeconds = nowSeconds;
        this.table = table;
        this.range = range;
        for (QueuedStatement statement : statements) {
            statement.readIndex = statement.read == null || statement.update != null
                    ? QueuedStatement.NO_READ
                    : addRead(statement.read, true, 0);
        }
        serialReadCount = reads.size();
        for (QueuedStatement statement : statements) {
            ConditionalUpdate update = statement.update;
            if (update != null) {
                statement.readIndex = addRead(update.read(), true, serialReadCount);
                statement.overwrittenIndex = update.overwrittenSlices().isEmpty()
                        ? statement.readIndex
                        : addRead(
                                new ReadCommand(
                                        update.read().key(), update.overwrittenSlices(), false, Integer.MAX_VALUE, 0),
                                false,
                                serialReadCount);
            }
        }
        answers = new PrepareReply.Answer[reads.size()];
    }

    /** Returns the reads of statements for another time, without answers. */
    RoundReads copyAt(List<QueuedStatement> statements, long newNowSeconds) {
        return new RoundReads(statements, table, range, newNowSeconds, omitsRemovedElements);
    }

    private int addRead(ReadCommand command, boolean returnsRows, int minIndex) {
        ReadCommand timed = command.withNowSeconds(nowSeconds);
        var read = new VoteMessage.RowRead(
                table.droppedColumnIds().isEmpty()
                        ? timed
                        : timed.withVisibility(table.droppedColumnIds(), Long.MIN_VALUE),
                returnsRows);
        int index = reads.lastIndexOf(read);
        if (index < minIndex) {
            reads.add(read);
            return reads.size() - 1;
        }
        return index;
    }

    /** Returns the reads to send on route. A replica that is still bootstrapping may lack what the watermark covers. */
    @Override
    public List<VoteMessage.RowRead> apply(Route route) {
        var visibleReads = new ArrayList<VoteMessage.RowRead>(reads.size());
        for (int index = 0; index < reads.size(); index++) {
            ReadCommand command = getCommand(index);
            if (index < serialReadCount && !route.isJoint) {
                command = command.withVisibility(command.hiddenColumnIds(), route.watermarks[range]);
            } else if (omitsRemovedElements) {
                command = command.withoutRemovedElements();
            }
            visibleReads.add(new VoteMessage.RowRead(command, reads.get(index).returnsRows()));
        }
        return visibleReads;
    }

    ReadCommand getCommand(int index) {
        return reads.get(index).command();
    }

    PrepareReply.Answer getAnswer(int index) {
        return answers[index];
    }

    /** Takes a quorum's answers, and returns the indexes of those that differ, which {@link #setResult} must replace. */
    List<Integer> addReplies(List<PrepareReply> replies) {
        List<Integer> differingIndexes = List.of();
        for (int index = 0; index < answers.length; index++) {
            PrepareReply.Answer first = replies.getFirst().answers()[index];
            long maxTimestamp = first.maxTimestamp();
            boolean areEqual = true;
            for (int replyIndex = 1; replyIndex < replies.size(); replyIndex++) {
                PrepareReply.Answer other = replies.get(replyIndex).answers()[index];
                maxTimestamp = Math.max(maxTimestamp, other.maxTimestamp());
                areEqual &= other.hasSameRows(first);
            }
            answers[index] = maxTimestamp == first.maxTimestamp()
                    ? first
                    : new PrepareReply.Answer(first.result(), maxTimestamp, first.oversizeBytes());
            if (!areEqual) {
                differingIndexes = differingIndexes.isEmpty() ? new ArrayList<>() : differingIndexes;
                differingIndexes.add(index);
            }
        }
        return differingIndexes;
    }

    /** The highest timestamp never falls, because an ordinary read may omit the tombstone that has it. */
    void setResult(int index, ReadResult result, int oversizeBytes) {
        long maxTimestamp = Math.max(answers[index].maxTimestamp(), PrepareReply.findMaxTimestamp(result.rows()));
        answers[index] = new PrepareReply.Answer(result, maxTimestamp, oversizeBytes);
    }

    /** Returns whether an answer has an atom that is live at nowSeconds, and not at maxSeconds. */
    boolean hasExpiryUntil(long maxSeconds) {
        for (PrepareReply.Answer answer : answers) {
            if (ExpiryGuard.hasExpiryBetween(answer.result(), nowSeconds, maxSeconds)) {
                return true;
            }
        }
        return false;
    }
}
