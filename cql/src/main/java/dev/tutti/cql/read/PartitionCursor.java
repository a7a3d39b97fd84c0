package dev.tutti.cql.read;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowKeys;
import dev.tutti.cql.execution.EvaluationBudget;
import dev.tutti.cql.execution.Failures;
import dev.tutti.cql.execution.RowView;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.restriction.RowFilter;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import org.jspecify.annotations.Nullable;

/**
 * Passes the rows of one partition to a response, so that it shows every write whole. The rows come from one result, which
 * is read again with higher limits while it is too short; see journal/design/whole-pages.md. If the highest limits do not
 * suffice, they come from the reads of a {@link ReadVerifier}. Confined to the shard's loop.
 */
final class PartitionCursor implements RequestCallback<ReadResult> {
    /** What {@link #consumeResult} leaves to its caller. */
    enum Outcome {
        /** The evaluation budget ended within the result. Consume it again in a later task. */
        INTERRUPTED,
        /** Call {@link #sendRead}. */
        NEEDS_READ,
        /** The response has its rows of the partition, which continue at {@link #getBoundary}. */
        FINISHED
    }

    /** The greatest {@link ReadCommand#workLimitBytes}. */
    static final int MAX_READ_BYTES = 16 << 20;

    /** A read that ended short of the response is repeated with this many times the limit that ended it. */
    private static final int LIMIT_GROWTH_FACTOR = 4;

    /** Covers the deletes that are in flight while a small limit is read again. */
    private static final int MIN_REPEATED_ROW_LIMIT = 64;

    /** The cursor of the response's next partition. */
    @Nullable
    PartitionCursor next;

    private final PageAssembler page;
    private ReadCommand command;
    private @Nullable ReadResult result;
    private @Nullable ReadVerifier verifier;
    private byte @Nullable [] boundary;

    /** False while result is that of a range scan. */
    private boolean wasSent;

    /** The rows that earlier pages returned from the partition. */
    private int initialRowCount;

    /** The rows returned from the partition, earlier pages included. Saturates below the absent limit. */
    private int rowCount;

    /** The live rows of result that earlier steps have examined. */
    private int examinedRowCount;

    /** @param isSentFirst whether its read may fill the page. Reads ahead of the first keep the default work limit. */
    PartitionCursor(PageAssembler page, PartitionKey key, boolean isSentFirst) {
        this.page = page;
        ReadTemplate template = page.template;
        int rowLimit = template.mayReduceRows()
                ? Math.max(page.collector.getCapacity(), ReadTemplate.MIN_FILTERED_ROW_LIMIT)
                : Math.min(page.collector.getCapacity(), template.partitionRowLimit());
        command = new ReadCommand(
                        key,
                        template.slices(),
                        template.isReversed(),
                        rowLimit,
                        page.attempt.getNowSeconds(),
                        page.collector.selection.unselectedColumnMask(),
                        page.store.getReadLimitBytes(),
                        isSentFirst ? getPageReadBytes() : ReadResultBuilder.MAX_RESULT_BYTES)
                .withElementSlices(page.collector.elementSlices);
    }

    /** Returns the {@link ReadCommand#workLimitBytes} that may fill a page. */
    private int getPageReadBytes() {
        return Math.clamp(page.collector.maxPageBytes, ReadResultBuilder.MAX_RESULT_BYTES, MAX_READ_BYTES);
    }

    /** Skips the rows that earlier pages have returned. Call it before the first read. */
    void resumeAt(PagingState state) {
        initialRowCount = state.partitionRowCount();
        rowCount = initialRowCount;
        int rowLimit = page.template.mayReduceRows()
                ? command.liveRowLimit()
                : Math.clamp((long) page.template.partitionRowLimit() - rowCount, 1, command.liveRowLimit());
        command = command.resumeAt(state.boundary(), rowLimit);
    }

    /** Takes the result that a range scan has returned, in place of the first read. */
    void setListedResult(ReadResult listedResult) {
        result = listedResult;
    }

    void sendRead() {
        result = null;
        wasSent = true;
        page.store.read(command, verifier == null ? null : verifier.getBinding(), this);
    }

    @Override
    public void onSuccess(ReadResult newResult) {
        result = newResult;
        page.advance();
    }

    @Override
    public void onFailure(RequestFailure failure) {
        page.attempt.runUnlessEnded(() -> {
            if (failure instanceof RequestFailure.ExceedsReservation(int resultBytes)) {
                page.store.raiseReadLimit(resultBytes);
            } else if (verifier != null && verifier.tryRebind()) {
                startOver(verifier.createRead());
            } else {
                throw Failures.toReadError(page.attempt, failure);
            }
            sendRead();
        });
    }

    boolean hasResult() {
        return result != null;
    }

    /** Returns whether the cursor is reading rows that it has read before, to verify or replace them. */
    boolean isRepeating() {
        return verifier != null && verifier.isRepeating();
    }

    /** Returns where the partition continues behind the collected rows, or null if it has no more. */
    byte @Nullable [] getBoundary() {
        RowGrouper grouper = page.template.grouper();
        // The next page reads an incomplete group again from its first row, so a paging state holds no aggregate.
        return grouper != null && grouper.hasOpenGroup() ? getBoundaryBefore(grouper.getFirstRowKey()) : boundary;
    }

    PartitionKey getKey() {
        return command.key();
    }

    int getRowCount() {
        return rowCount;
    }

    /** Requires {@link #hasResult}, and that the cursors of all earlier partitions have finished. */
    Outcome consumeResult() {
        if (verifier != null && examinedRowCount == 0) {
            result = verifier.addResult(command, requireNonNull(result));
        }
        ReadResult current = requireNonNull(result);
        boolean isShort = false;
        if (verifier == null || !verifier.isRereading()) {
            boundary = collectRows(current);
            if (examinedRowCount > 0 && !page.isOverdue()) {
                return Outcome.INTERRUPTED;
            }
            isShort = boundary != null && page.collector.getCapacity() > 0 && examinedRowCount == 0;
            examinedRowCount = 0;
        }
        if (wasSent) {
            page.store.releaseResult(current);
        }
        if (verifier != null) {
            return applyVerdict(verifier, verifier.decide(isShort && !page.collector.mayEndPage()));
        }
        return isShort ? enlargeRead(current) : Outcome.FINISHED;
    }

    /** Raises the limit that ended shortResult before the response was full, unless the page may end there. */
    private Outcome enlargeRead(ReadResult shortResult) {
        int rowLimit = command.liveRowLimit();
        int readBytes = command.workLimitBytes();
        int pageReadBytes = getPageReadBytes();
        if (!shortResult.isAtWorkLimit() && rowLimit < Integer.MAX_VALUE) {
            rowLimit = Math.clamp((long) LIMIT_GROWTH_FACTOR * rowLimit, MIN_REPEATED_ROW_LIMIT, Integer.MAX_VALUE);
            return startOver(command.withLimits(rowLimit, Math.max(readBytes, pageReadBytes)));
        }
        if (readBytes < pageReadBytes) {
            return startOver(command.withLimits(rowLimit, pageReadBytes));
        }
        if (page.collector.mayEndPage()) {
            return Outcome.FINISHED;
        }
        if (readBytes < MAX_READ_BYTES) {
            return startOver(command.withLimits(rowLimit, Math.min(LIMIT_GROWTH_FACTOR * readBytes, MAX_READ_BYTES)));
        }
        verifier = new ReadVerifier(
                command.withColumns(
                        command.unselectedColumnMask(),
                        page.template.table().getMetadata().getLastKeyColumnId()),
                page.attempt.getShard().getSettings().allowPartialWritesInLargeResults());
        return startOver(verifier.createRead());
    }

    private Outcome applyVerdict(ReadVerifier activeVerifier, ReadVerifier.Verdict verdict) {
        return switch (verdict) {
            case CONTINUE -> {
                command = activeVerifier.createRead();
                yield Outcome.NEEDS_READ;
            }
            case START_OVER -> startOver(activeVerifier.createRead());
            case WHOLE -> Outcome.FINISHED;
            case EXHAUSTED ->
                throw CqlException.invalid("A partition of " + page.template.table()
                        + " is too large for one read, and changed during each of " + ReadVerifier.MAX_PASS_COUNT
                        + " attempts, so the result could show part of a write. Restrict its clustering columns, page"
                        + " through its rows, or set cql.allow_partial_writes_in_large_results");
        };
    }

    /** Removes the partition's rows from the response, and makes firstRead the next read. */
    private Outcome startOver(ReadCommand firstRead) {
        page.collector.resetToMark();
        RowGrouper grouper = page.template.grouper();
        if (grouper != null) {
            grouper.discardGroup();
        }
        rowCount = initialRowCount;
        command = firstRead;
        return Outcome.NEEDS_READ;
    }

    /** Passes the rows of current to the collector, and returns where to resume, or null if the partition is done. */
    private byte @Nullable [] collectRows(ReadResult current) {
        ReadTemplate template = page.template;
        RowCollector collector = page.collector;
        EvaluationBudget budget = page.attempt.getBudget();
        budget.addResult(current.rows().length);
        RowView row = collector.row;
        row.open(template.table(), command, current.rows());
        budget.beginRow(row.getRowBytes());
        RowFilter filter = template.filter();
        RowGrouper grouper = template.grouper();
        if (filter != null && !filter.matchesPartition()) {
            if (grouper != null) {
                grouper.closeGroup();
            }
            return null;
        }
        int firstRowIndex = examinedRowCount;
        examinedRowCount = 0;
        for (int rowIndex = 0;
                rowCount < template.partitionRowLimit() && !page.attempt.isEnded() && row.next();
                rowIndex++) {
            if (rowIndex < firstRowIndex) {
                continue;
            }
            if (rowIndex > firstRowIndex && budget.shouldEndStep()) {
                examinedRowCount = collector.getCapacity() == 0 ? 0 : rowIndex;
                return getBoundaryBefore(row.copyRowKey());
            }
            budget.beginRow(row.getRowBytes());
            page.attempt.getContext().recordExaminedRow();
            if (filter != null && !filter.matchesRow()) {
                continue;
            }
            if (grouper != null && grouper.isPastGroup()) {
                grouper.closeGroup();
                countRow();
                if (rowCount >= template.partitionRowLimit()) {
                    break;
                }
            }
            if (collector.getCapacity() == 0) {
                return getBoundaryBefore(row.copyRowKey());
            }
            if (grouper == null) {
                collector.addRow();
                countRow();
            } else {
                grouper.addRow();
            }
        }
        if (rowCount >= template.partitionRowLimit()) {
            return null;
        }
        if (current.boundary() != null) {
            return current.boundary();
        }
        if (rowCount == 0
                && template.returnsStaticOnlyRow()
                && !template.hasRowConditions()
                && row.hasLiveStaticRow()) {
            if (grouper == null) {
                collector.addRow();
            } else if (!grouper.hasOpenGroup()) {
                grouper.addRow();
            }
        }
        if (grouper != null) {
            grouper.closeGroup();
        }
        return null;
    }

    private void countRow() {
        rowCount = Math.min(rowCount + 1, Integer.MAX_VALUE - 1);
    }

    private byte[] getBoundaryBefore(byte[] rowKey) {
        return command.isReversed() ? RowKeys.computeSuccessor(rowKey) : rowKey;
    }
}
