package dev.tutti.cql.read;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.ListedPartition;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScan;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.cql.execution.EvaluationBudget;
import dev.tutti.cql.execution.Failures;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.restriction.Restrictions;
import dev.tutti.cql.schema.PartitionSource;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Produces one response of a SELECT from its partitions, each of which a {@link PartitionCursor} reads. The reads of several
 * partitions overlap, and their results are consumed in key order. Confined to the shard's loop.
 */
final class PageAssembler {
    private static final int MAX_CONCURRENT_READ_COUNT = 64;
    private static final int INITIAL_CONCURRENT_READ_COUNT = 8;

    /** The least row limit of a range scan that follows one which did not fill the page, as when rows are deleted. */
    private static final int MIN_CONTINUED_RANGE_SCAN_ROW_COUNT = 16;

    /** That limit grows by this factor with each further range scan, up to what a few requests return. */
    private static final int RANGE_SCAN_GROWTH_FACTOR = 4;

    private static final int MAX_CONTINUED_RANGE_SCAN_ROW_COUNT = 4 * RangeScan.MAX_ROW_COUNT;

    /** When results arrive without waiting, other work gets the loop after this many. */
    private static final int MAX_RESULTS_PER_TASK = 64;

    /** A page that is this slow to fill, usually because of tombstones, is returned short to beat client timeouts. */
    static final long MAX_PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** After this long, its wait for a turn included, a background page starts no further range scan. */
    private static final long MAX_BACKGROUND_PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A statement with a filter or expensive selectors fails after this long without a page: nothing else stops it when its client times out. */
    private static final long MAX_EVALUATION_MILLIS = 10_000;

    final StatementAttempt attempt;
    final PartitionSource store;
    final ReadTemplate template;
    final RowCollector collector;
    private final @Nullable PagingState initialState;

    /** The keys that are known; those from nextKeyIndex have no read yet. */
    private List<PartitionKey> keys = List.of();

    /** Empty, or for each of keys what its range scan returned. */
    private List<ListedPartition> listedPartitions = List.of();

    private int nextKeyIndex;
    private int minRangeScanRowCount = 1;
    private @Nullable RangeScanCommand nextRangeScan;
    private boolean isRangeScan;

    /** The started cursors, in key order. */
    private @Nullable PartitionCursor firstCursor;

    private @Nullable PartitionCursor lastCursor;
    private int cursorCount;
    private int maxCursorCount = INITIAL_CONCURRENT_READ_COUNT;
    private boolean isAdvancing;

    /** The time spent on reading rows again, which does not count toward MAX_EVALUATION_MILLIS. */
    private long repetitionNanos;

    /** While firstCursor {@link PartitionCursor#isRepeating}, the elapsed time that repetitionNanos covers; otherwise 0. */
    private long lastRepetitionNanos;

    /** Whether a task that resumes the assembly is waiting behind the loop's other work. */
    private boolean isYielding;

    PageAssembler(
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
                    template.mayReduceRows() ? Integer.MAX_VALUE : template.partitionRowLimit(),
                    attempt.getNowSeconds(),
                    collector.selection.unselectedColumnMask(),
                    ReadCommand.UNLIMITED_BYTES);
        }
        advance();
    }

    /** Makes all progress that is possible without waiting. Callbacks that run inside it leave their work to it. */
    void advance() {
        if (isAdvancing || isYielding) {
            return;
        }
        isAdvancing = true;
        try {
            EvaluationBudget budget = attempt.getBudget();
            budget.beginStep();
            for (int resultCount = 0; !attempt.isEnded() && !isYielding && startReads(); resultCount++) {
                if (budget.shouldEndStep()) {
                    queueStep();
                } else if (resultCount == MAX_RESULTS_PER_TASK) {
                    isYielding = true;
                    attempt.getShard().getLoop().execute(this::resume);
                } else {
                    consumeResult(requireNonNull(firstCursor));
                }
            }
        } catch (RuntimeException exception) {
            attempt.fail(exception);
        } finally {
            isAdvancing = false;
            if (attempt.isEnded()) {
                // The batch that delivered the last result retains this assembler while it completes many others.
                collector.releaseBuffer();
            }
        }
    }

    private void queueStep() {
        checkElapsedTime();
        isYielding = true;
        attempt.getShard().getEvaluationQueue().addStep(this::resume);
    }

    private void resume() {
        isYielding = false;
        advance();
    }

    /** Starts what the window allows, responds if nothing is left, and returns whether a result is ready. */
    private boolean startReads() {
        // The partitions of a range scan mostly come with their results.
        int windowCount = listedPartitions.isEmpty()
                ? attempt.getContext().acquireWindow(keys.size(), MAX_CONCURRENT_READ_COUNT)
                : MAX_CONCURRENT_READ_COUNT;
        while (cursorCount < Math.min(Math.min(maxCursorCount, windowCount), collector.getCapacity())
                && !attempt.isEnded()) {
            if (nextKeyIndex < keys.size()) {
                ReadResult listedResult = listedPartitions.isEmpty()
                        ? null
                        : listedPartitions.get(nextKeyIndex).result();
                if (firstCursor != null && listedResult == null && !store.tryReserveReadAhead()) {
                    break;
                }
                startCursor(keys.get(nextKeyIndex++), listedResult);
            } else if (nextRangeScan != null && !isRangeScan && firstCursor == null) {
                startRangeScan(nextRangeScan);
            } else {
                break;
            }
        }
        if (attempt.isEnded()) {
            return false;
        }
        if (firstCursor == null && !isRangeScan) {
            collector.respond(null);
        }
        return firstCursor != null && firstCursor.hasResult();
    }

    private void startRangeScan(RangeScanCommand command) {
        isRangeScan = true;
        int rowLimit = Math.max(minRangeScanRowCount, collector.getCapacity());
        minRangeScanRowCount = Math.clamp(
                (long) RANGE_SCAN_GROWTH_FACTOR * minRangeScanRowCount,
                template.filter() == null && template.grouper() == null
                        ? MIN_CONTINUED_RANGE_SCAN_ROW_COUNT
                        : ReadTemplate.MIN_FILTERED_ROW_LIMIT,
                MAX_CONTINUED_RANGE_SCAN_ROW_COUNT);
        sendRangeScan(command.withRowLimit(rowLimit));
    }

    private void sendRangeScan(RangeScanCommand command) {
        store.listPartitions(command, new RequestCallback<>() {
            @Override
            public void onSuccess(PartitionPage page) {
                isRangeScan = false;
                listedPartitions = page.partitions();
                keys = listedPartitions.stream().map(ListedPartition::key).toList();
                nextKeyIndex = 0;
                nextRangeScan = page.next();
                advance();
            }

            @Override
            public void onFailure(RequestFailure failure) {
                attempt.runUnlessEnded(() -> {
                    if (!(failure instanceof RequestFailure.ExceedsReservation(int resultBytes))) {
                        throw Failures.toReadError(attempt, failure);
                    }
                    store.raiseRangeScanLimit(resultBytes);
                    sendRangeScan(command);
                });
            }
        });
    }

    private void startCursor(PartitionKey key, @Nullable ReadResult listedResult) {
        var cursor = new PartitionCursor(this, key, firstCursor == null && listedResult == null);
        if (lastCursor == null) {
            firstCursor = cursor;
        } else {
            lastCursor.next = cursor;
        }
        lastCursor = cursor;
        cursorCount++;
        if (initialState != null && initialState.key().equals(key)) {
            cursor.resumeAt(initialState);
            cursor.sendRead();
        } else if (listedResult != null) {
            cursor.setListedResult(listedResult);
        } else {
            cursor.sendRead();
        }
    }

    private void consumeResult(PartitionCursor cursor) {
        PartitionCursor.Outcome outcome = cursor.consumeResult();
        if (attempt.getSession().isClosed()) {
            attempt.fail(Session.createClosedError());
        }
        if (attempt.isEnded()) {
            return;
        }
        if (cursor.isRepeating()) {
            long elapsedNanos = getElapsedNanos();
            repetitionNanos += lastRepetitionNanos == 0 ? 0 : elapsedNanos - lastRepetitionNanos;
            lastRepetitionNanos = elapsedNanos;
        }
        switch (outcome) {
            case INTERRUPTED -> queueStep();
            case NEEDS_READ -> {
                checkFilteringTime();
                cursor.sendRead();
            }
            case FINISHED -> finishPartition(cursor);
        }
    }

    /** Responds if the page ends with the cursor's partition. */
    private void finishPartition(PartitionCursor cursor) {
        byte[] boundary = cursor.getBoundary();
        lastRepetitionNanos = 0;
        collector.setMark();
        if (boundary == null) {
            firstCursor = cursor.next;
            lastCursor = firstCursor == null ? null : lastCursor;
            cursorCount--;
            maxCursorCount = Math.min(MAX_CONCURRENT_READ_COUNT, maxCursorCount + 1);
        }
        if (firstCursor == null && nextKeyIndex == keys.size() && nextRangeScan == null) {
            collector.respond(null);
        } else if (collector.getCapacity() == 0 || boundary != null || isOverdue() || hasUsedBackgroundTurn()) {
            int remainingCount = collector.getRowCountForLaterPages();
            var state = new PagingState(
                    cursor.getKey(), boundary == null ? Bytes.EMPTY : boundary, cursor.getRowCount(), remainingCount);
            collector.respond(
                    remainingCount == 0 ? null : state.encode(template.table(), collector.selection.metadata()));
        } else {
            checkFilteringTime();
        }
    }

    /**
     * A page without rows is never overdue: the Java driver and older Python drivers take it for the end of the result.
     */
    boolean isOverdue() {
        return collector.mayEndPage() && getElapsedNanos() > MAX_PAGE_NANOS;
    }

    private boolean hasUsedBackgroundTurn() {
        return firstCursor == null
                && nextKeyIndex == keys.size()
                && attempt.getContext().isBackground()
                && collector.mayEndPage()
                && attempt.getContext().getBackgroundWaitNanos() + getElapsedNanos() > MAX_BACKGROUND_PAGE_NANOS;
    }

    private void checkFilteringTime() {
        if (template.filter() != null) {
            checkElapsedTime();
        }
    }

    private void checkElapsedTime() {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(getElapsedNanos() - repetitionNanos);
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
}
