package dev.tutti.cql.read;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.ListedPartition;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import dev.tutti.cql.execution.EvaluationBudget;
import dev.tutti.cql.execution.Failures;
import dev.tutti.cql.execution.RowView;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.restriction.Restrictions;
import dev.tutti.cql.restriction.RowFilter;
import dev.tutti.cql.schema.PartitionSource;
import dev.tutti.cql.schema.Table;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Produces one response of a SELECT. Reads of several partitions overlap, and their results are consumed in key order.
 * A response takes its rows of a partition from one result, which shows each write whole; see journal/design/whole-pages.md.
 * What can neither fit one read nor be paged continues from a result's boundary, and is then checked as a {@link
 * ReadPass}. Confined to the shard's loop.
 */
final class SelectExecution {
    /**
     * What is read from each partition.
     *
     * @param returnsStaticOnlyRow whether a partition with static values and no rows yields one row
     * @param filter null if every row that is read is returned; limits count only the rows that pass it
     */
    record ReadTemplate(
            Table table,
            List<RowSlice> slices,
            boolean isReversed,
            int partitionRowLimit,
            boolean returnsStaticOnlyRow,
            @Nullable RowFilter filter) {
        boolean hasRowConditions() {
            return filter != null && filter.hasRowConditions();
        }
    }

    private static final int MAX_CONCURRENT_READ_COUNT = 64;
    private static final int INITIAL_CONCURRENT_READ_COUNT = 8;

    /** The least row limit of a range scan that follows one which did not fill the page, as when rows are deleted. */
    private static final int MIN_CONTINUED_RANGE_SCAN_ROW_COUNT = 16;

    /** A read that ended short of the response is repeated with this many times the limit that ended it. */
    private static final int LIMIT_GROWTH_FACTOR = 4;

    /** Covers the deletes that are in flight while a small limit is read again. */
    private static final int MIN_REPEATED_ROW_LIMIT = 64;

    /** The greatest {@link ReadCommand#workLimitBytes}. */
    private static final int MAX_READ_BYTES = 16 << 20;

    /** When results arrive without waiting, other work gets the loop after this many. */
    private static final int MAX_RESULTS_PER_TASK = 64;

    /** A page that is this slow to fill, usually because of tombstones, is returned short to beat client timeouts. */
    private static final long MAX_PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The least row limit of a read or range scan whose rows are filtered, since few of them may match. */
    private static final int MIN_FILTERED_ROW_LIMIT = 1024;

    /** A statement with a filter or expensive selectors fails after this long without a page: nothing else stops it when its client times out. */
    private static final long MAX_EVALUATION_MILLIS = 10_000;

    /** A response that joins several reads of a partition fails once writes have spoiled this many passes. */
    private static final int MAX_PASS_COUNT = 10;

    private static final int MAX_CONFLICT_COUNT = 3;

    private static final long NOT_REPEATING = -1;

    private final StatementAttempt attempt;
    private final PartitionSource store;
    private final ReadTemplate template;
    private final RowCollector collector;
    private final @Nullable PagingState initialState;

    /** The {@link ReadCommand#workLimitBytes} that may fill a page. Reads ahead of the first keep the default. */
    private final int pageReadBytes;

    /** The keys that are known; those from nextKeyIndex have no read yet. */
    private List<PartitionKey> keys = List.of();

    /** Empty, or for each of keys what its range scan returned. */
    private List<ListedPartition> listedPartitions = List.of();

    private int nextKeyIndex;
    private int minRangeScanRowCount = 1;
    private @Nullable RangeScanCommand nextRangeScan;
    private boolean isRangeScan;

    /** The started reads, in key order. */
    private @Nullable PartitionRead firstRead;

    private @Nullable PartitionRead lastRead;
    private int readCount;
    private int maxReadCount = INITIAL_CONCURRENT_READ_COUNT;
    private boolean isAdvancing;

    /** The time spent on reading rows again, which does not count toward MAX_EVALUATION_MILLIS. */
    private long repetitionNanos;

    /** The elapsed time at which firstRead completed its first pass, while it checks or repeats that. */
    private long repetitionStartNanos = NOT_REPEATING;

    /** Whether a task that resumes the execution is waiting behind the loop's other work. */
    private boolean isYielding;

    SelectExecution(
            StatementAttempt attempt,
            PartitionSource store,
            ReadTemplate template,
            RowCollector collector,
            @Nullable PagingState initialState) {
        this.attempt = attempt;
        this.store = store;
        this.template = template;
        this.collector = collector;
        this.initialState = initialState;
        pageReadBytes = Math.clamp(collector.maxPageBytes, ReadResultBuilder.MAX_RESULT_BYTES, MAX_READ_BYTES);
    }

    void readPartitions(List<PartitionKey> selectedKeys) {
        keys = selectedKeys;
        if (initialState != null) {
            int index = selectedKeys.indexOf(initialState.key());
            if (index < 0) {
                throw PagingState.createInvalidError("its partition is not one of the statement's");
            }
            nextKeyIndex = initialState.isPartitionExhausted() ? index + 1 : index;
        }
        advance();
    }

    void scan(Restrictions.TokenSpan span) {
        PartitionKey afterKey = initialState == null ? null : initialState.key();
        if (afterKey != null && (afterKey.token() < span.first() || afterKey.token() > span.last())) {
            throw PagingState.createInvalidError("its partition is outside the statement's tokens");
        }
        if (initialState != null && !initialState.isPartitionExhausted()) {
            keys = List.of(initialState.key());
        }
        if (!span.isEmpty()) {
            nextRangeScan = new RangeScanCommand(
                    template.table().getId(),
                    afterKey == null ? span.first() : afterKey.token(),
                    span.last(),
                    afterKey,
                    collector.getCapacity(),
                    template.hasRowConditions() ? Integer.MAX_VALUE : template.partitionRowLimit(),
                    attempt.getNowSeconds(),
                    collector.selection.unselectedColumnMask(),
                    ReadCommand.UNLIMITED_BYTES);
        }
        advance();
    }

    /** Makes all progress that is possible without waiting. Callbacks that run inside it leave their work to it. */
    private void advance() {
        if (isAdvancing || isYielding) {
            return;
        }
        isAdvancing = true;
        try {
            for (int resultCount = 0; !attempt.isEnded() && !isYielding && startReads(); resultCount++) {
                if (resultCount == MAX_RESULTS_PER_TASK) {
                    yieldLoop();
                    break;
                }
                consumeFirstResult();
            }
        } catch (RuntimeException exception) {
            attempt.fail(exception);
        } finally {
            isAdvancing = false;
            if (attempt.isEnded()) {
                // The batch that delivered the last result retains this execution while it completes many others.
                collector.releaseBuffer();
            }
        }
    }

    private void yieldLoop() {
        isYielding = true;
        attempt.getShard().getLoop().execute(() -> {
            isYielding = false;
            advance();
        });
    }

    /** Starts what the window allows, responds if nothing is left, and returns whether a result is ready. */
    private boolean startReads() {
        while (readCount < Math.min(maxReadCount, collector.getCapacity()) && !attempt.isEnded()) {
            if (nextKeyIndex < keys.size()) {
                ReadResult listedResult = listedPartitions.isEmpty()
                        ? null
                        : listedPartitions.get(nextKeyIndex).result();
                if (firstRead != null && listedResult == null && !store.tryReserveReadAhead()) {
                    break;
                }
                startRead(keys.get(nextKeyIndex++), listedResult);
            } else if (nextRangeScan != null && !isRangeScan && firstRead == null) {
                startRangeScan(nextRangeScan);
            } else {
                break;
            }
        }
        if (attempt.isEnded()) {
            return false;
        }
        if (firstRead == null && !isRangeScan) {
            collector.respond(null);
        }
        return firstRead != null && firstRead.result != null;
    }

    private void startRangeScan(RangeScanCommand command) {
        isRangeScan = true;
        int rowLimit = Math.max(minRangeScanRowCount, collector.getCapacity());
        minRangeScanRowCount = template.filter() == null ? MIN_CONTINUED_RANGE_SCAN_ROW_COUNT : MIN_FILTERED_ROW_LIMIT;
        store.listPartitions(command.withRowLimit(rowLimit), new Callback<>() {
            @Override
            public void onSuccess(PartitionPage page) {
                isRangeScan = false;
                listedPartitions = page.partitions();
                keys = listedPartitions.stream().map(ListedPartition::key).toList();
                nextKeyIndex = 0;
                nextRangeScan = page.next();
                advance();
            }
        });
    }

    private void startRead(PartitionKey key, @Nullable ReadResult listedResult) {
        int rowLimit = template.hasRowConditions()
                ? Math.max(collector.getCapacity(), MIN_FILTERED_ROW_LIMIT)
                : Math.min(collector.getCapacity(), template.partitionRowLimit());
        var command = new ReadCommand(
                key,
                template.slices(),
                template.isReversed(),
                rowLimit,
                attempt.getNowSeconds(),
                collector.selection.unselectedColumnMask());
        var read = new PartitionRead(
                firstRead == null && listedResult == null ? command.withLimits(rowLimit, pageReadBytes) : command);
        if (lastRead == null) {
            firstRead = read;
        } else {
            lastRead.next = read;
        }
        lastRead = read;
        readCount++;
        if (initialState != null && initialState.key().equals(key)) {
            read.rowCount = initialState.partitionRowCount();
            read.resumeAt(initialState.boundary());
        } else if (listedResult != null) {
            read.result = listedResult;
        } else {
            read.send();
        }
    }

    private void consumeFirstResult() {
        PartitionRead read = requireNonNull(firstRead);
        if (read.isVerifying) {
            consumeRepeatedResult(read);
            return;
        }
        if (!read.isInterrupted()) {
            collector.setMark();
            read.markedRowCount = read.rowCount;
        }
        byte[] boundary = read.collectRows();
        if (attempt.getSession().isClosed()) {
            attempt.fail(Session.createClosedError());
        }
        if (attempt.isEnded()) {
            return;
        }
        if (read.isInterrupted() && !isPageOverdue()) {
            checkElapsedTime();
            yieldLoop();
            return;
        }
        if (read.wasSent) {
            store.releaseResult(requireNonNull(read.result));
        }
        boolean isShort = boundary != null && collector.getCapacity() > 0 && !read.isInterrupted();
        if (isShort && read.raiseLimit()) {
            collector.resetToMark();
            read.rowCount = read.markedRowCount;
            read.send();
            return;
        }
        if (isShort && !collector.mayEndPage()) {
            if (template.filter() != null) {
                checkElapsedTime();
            }
            read.recordContinuedResult(requireNonNull(boundary));
            read.resumeAt(boundary);
        } else if (read.recordLastResult()) {
            finishRead(read, boundary);
        } else {
            repetitionStartNanos = repetitionStartNanos == NOT_REPEATING ? getElapsedNanos() : repetitionStartNanos;
            read.startVerification(boundary);
        }
    }

    private void consumeRepeatedResult(PartitionRead read) {
        ReadResult result = requireNonNull(read.result);
        ReadPass pass = requireNonNull(read.pass);
        if (read.isReadingTail) {
            pass.addTailResult(read.command, result);
        } else {
            pass.addRepeatedResult(read.command, result);
        }
        store.releaseResult(result);
        byte[] boundary = result.boundary();
        if (attempt.getSession().isClosed()) {
            attempt.fail(Session.createClosedError());
        } else if (read.isReadingTail && pass.isWholeAtFirstRead()) {
            finishRead(read, read.finalBoundary);
        } else if (read.isReadingTail) {
            read.startVerification(read.finalBoundary);
        } else if (boundary != null) {
            read.command = read.command.resumeAt(boundary, Integer.MAX_VALUE);
            read.send();
        } else if (pass.isWholeAtLastRead()) {
            finishRead(read, read.finalBoundary);
        } else if (pass.getPassCount() < MAX_PASS_COUNT && pass.getConflictCount() < MAX_CONFLICT_COUNT) {
            read.restartPass();
        } else {
            throw CqlException.invalid(
                    "A partition of " + template.table() + " is too large for one read, and changed during each of "
                            + pass.getPassCount()
                            + " attempts, so the result could show part of a write. Restrict its clustering columns, page"
                            + " through its rows, or set cql.allow_partial_writes_in_large_results");
        }
    }

    /** Ends the response's use of a partition, whose rows continue at boundary unless that is null. */
    private void finishRead(PartitionRead read, byte @Nullable [] boundary) {
        if (repetitionStartNanos != NOT_REPEATING) {
            repetitionNanos += getElapsedNanos() - repetitionStartNanos;
            repetitionStartNanos = NOT_REPEATING;
        }
        if (boundary == null) {
            firstRead = read.next;
            lastRead = firstRead == null ? null : lastRead;
            readCount--;
            maxReadCount = Math.min(MAX_CONCURRENT_READ_COUNT, maxReadCount + 1);
        }
        if (firstRead == null && nextKeyIndex == keys.size() && nextRangeScan == null) {
            collector.respond(null);
        } else if (collector.getCapacity() == 0 || boundary != null || isPageOverdue()) {
            int remainingCount = collector.getRowCountForLaterPages();
            var state = new PagingState(
                    read.command.key(), boundary == null ? Bytes.EMPTY : boundary, read.rowCount, remainingCount);
            collector.respond(
                    remainingCount == 0 ? null : state.encode(template.table(), collector.selection.metadata()));
        } else if (template.filter() != null) {
            checkElapsedTime();
        }
    }

    /**
     * A page without rows is never overdue: the Java driver and older Python drivers take it for the end of the result.
     */
    private boolean isPageOverdue() {
        return collector.mayEndPage() && getElapsedNanos() > MAX_PAGE_NANOS;
    }

    private void checkElapsedTime() {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(
                (repetitionStartNanos == NOT_REPEATING ? getElapsedNanos() : repetitionStartNanos) - repetitionNanos);
        if (elapsedMillis > MAX_EVALUATION_MILLIS) {
            throw CqlException.limitExceeded(
                    template.filter() == null
                            ? "Use paging or select less: evaluation time in ms"
                            : "Restrict the partition key or the token range: filtering time in ms",
                    elapsedMillis,
                    MAX_EVALUATION_MILLIS);
        }
    }

    private long getElapsedNanos() {
        return attempt.getShard().getLoop().getClock().getMonotonicNanos() - attempt.getStartNanos();
    }

    private abstract class Callback<T> implements RequestCallback<T> {
        @Override
        public final void onFailure(RequestFailure failure) {
            attempt.fail(Failures.toReadError(attempt, failure));
        }
    }

    /** The reading of one partition, by one command after another. */
    private final class PartitionRead extends Callback<ReadResult> {
        private ReadCommand command;
        private @Nullable ReadResult result;
        private @Nullable PartitionRead next;

        /** False while result is that of a range scan. */
        private boolean wasSent;

        /** The rows returned from this partition, earlier pages included. Saturates below the absent limit. */
        private int rowCount;

        /** The rowCount before the first row of result. */
        private int markedRowCount;

        /** The live rows of result that earlier steps have examined. */
        private int examinedRowCount;

        /** The {@link ReadCommand#workLimitBytes} beyond which the read is not repeated. */
        private int maxReadBytes = MAX_READ_BYTES;

        /** The reads so far, once the response needs more than one; and the pass that a write has spoiled. */
        private @Nullable ReadPass pass;

        private @Nullable ReadPass spoiledPass;

        /** The state of the response and the rowCount before the first result of pass. */
        private RowCollector.@Nullable Mark passMark;

        private int passRowCount;

        /** Whether command reads the rows of pass again, after the response has taken its rows up to finalBoundary. */
        private boolean isVerifying;

        /** While isVerifying, whether command is from {@link ReadPass#createTailRead}. */
        private boolean isReadingTail;

        private byte @Nullable [] finalBoundary;

        PartitionRead(ReadCommand command) {
            this.command = command;
        }

        @Override
        public void onSuccess(ReadResult newResult) {
            result = newResult;
            advance();
        }

        void send() {
            result = null;
            wasSent = true;
            store.read(command, this);
        }

        /**
         * Raises the limit that ended the result before the response was full. Returns false instead if the page may end
         * there, or the limit is at its maximum.
         */
        boolean raiseLimit() {
            int rowLimit = command.liveRowLimit();
            int resultBytes = command.workLimitBytes();
            if (!requireNonNull(result).isAtWorkLimit() && rowLimit < Integer.MAX_VALUE) {
                rowLimit = Math.clamp((long) LIMIT_GROWTH_FACTOR * rowLimit, MIN_REPEATED_ROW_LIMIT, Integer.MAX_VALUE);
                resultBytes = Math.max(resultBytes, pageReadBytes);
            } else if (resultBytes < pageReadBytes) {
                resultBytes = pageReadBytes;
            } else if (resultBytes < maxReadBytes && !collector.mayEndPage()) {
                resultBytes = Math.min(LIMIT_GROWTH_FACTOR * resultBytes, maxReadBytes);
            } else {
                return false;
            }
            command = command.withLimits(rowLimit, resultBytes);
            return true;
        }

        void recordContinuedResult(byte[] boundary) {
            if (pass != null) {
                pass.addResult(command, requireNonNull(result), boundary);
            } else if (!attempt.getShard().getSettings().allowPartialWritesInLargeResults()) {
                pass = new ReadPass(command, requireNonNull(result), boundary, spoiledPass);
                passMark = collector.getMark();
                passRowCount = markedRowCount;
            }
        }

        /** Returns whether the response's rows of this partition need no verification. */
        boolean recordLastResult() {
            if (pass == null) {
                return true;
            }
            pass.addResult(command, requireNonNull(result), null);
            return pass.isWholeAtFirstRead();
        }

        void startVerification(byte @Nullable [] boundary) {
            isVerifying = true;
            finalBoundary = boundary;
            ReadCommand tailRead = requireNonNull(pass).createTailRead(pageReadBytes);
            isReadingTail = tailRead != null;
            command = tailRead == null ? pass.createRepetition(pageReadBytes) : tailRead;
            send();
        }

        void restartPass() {
            collector.resetTo(requireNonNull(passMark));
            rowCount = passRowCount;
            examinedRowCount = 0;
            isVerifying = false;
            command = requireNonNull(pass).getFirstCommand();
            spoiledPass = pass;
            pass = null;
            send();
        }

        void resumeAt(byte[] boundary) {
            int rowLimit = template.hasRowConditions()
                    ? command.liveRowLimit()
                    : Math.clamp((long) template.partitionRowLimit() - rowCount, 1, collector.getCapacity());
            command = command.resumeAt(boundary, rowLimit);
            if (collector instanceof RowCollector.Count) {
                // The count already spans several reads, so large ones would only take memory.
                maxReadBytes = pageReadBytes;
                command = command.withLimits(rowLimit, maxReadBytes);
            }
            send();
        }

        /** Returns whether the step ended before the rows of result did. */
        boolean isInterrupted() {
            return examinedRowCount > 0;
        }

        /** Passes the result's rows to the collector, and returns where to resume, or null if the partition is done. */
        byte @Nullable [] collectRows() {
            ReadResult current = requireNonNull(result);
            EvaluationBudget budget = attempt.getBudget();
            budget.beginStep();
            RowView row = attempt.getShard().getRowView();
            row.open(template.table(), command, current.rows());
            RowFilter filter = template.filter();
            if (filter != null && !filter.matchesPartition()) {
                return null;
            }
            int firstRowIndex = examinedRowCount;
            examinedRowCount = 0;
            for (int rowIndex = 0;
                    rowCount < template.partitionRowLimit() && !attempt.isEnded() && row.next();
                    rowIndex++) {
                if (rowIndex < firstRowIndex) {
                    continue;
                }
                if (rowIndex > firstRowIndex && budget.shouldEndStep()) {
                    examinedRowCount = collector.getCapacity() == 0 ? 0 : rowIndex;
                    return getBoundaryBefore(row);
                }
                if (filter != null && !filter.matchesRow()) {
                    continue;
                }
                if (collector.getCapacity() == 0) {
                    return getBoundaryBefore(row);
                }
                collector.addRow();
                rowCount = Math.min(rowCount + 1, Integer.MAX_VALUE - 1);
            }
            if (rowCount >= template.partitionRowLimit()) {
                return null;
            }
            if (current.boundary() == null
                    && rowCount == 0
                    && template.returnsStaticOnlyRow()
                    && !template.hasRowConditions()
                    && row.hasLiveStaticRow()) {
                collector.addRow();
            }
            return current.boundary();
        }

        private byte[] getBoundaryBefore(RowView row) {
            return command.isReversed() ? RowKeys.computeSuccessor(row.copyRowKey()) : row.copyRowKey();
        }
    }
}
