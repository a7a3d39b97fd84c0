package dev.tutti.cql.read;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScan;
import dev.tutti.core.data.RowSlice;
import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.execution.BackgroundQueue;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.execution.ResultMetadata;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.execution.TableAccess;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.restriction.Restrictions;
import dev.tutti.cql.schema.PageCache;
import dev.tutti.cql.schema.PartitionSource;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.term.Term;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A SELECT. */
final class SelectPlan implements Plan {
    /**
     * An ORDER BY clause.
     *
     * @param sortColumnCount the number of clustering columns by which rows of several partitions are sorted, or 0
     */
    record Ordering(boolean isReversed, int sortColumnCount) {}

    static final int NO_GROUPING = -1;

    private static final int NO_LIMIT = Integer.MAX_VALUE;

    /** That of most drivers. */
    private static final int DEFAULT_PAGE_SIZE = 5_000;

    private static final int KEY_OVERHEAD_BYTES = 64;
    private static final int BYTES_PER_SELECTOR = 128;

    private final Table table;
    private final Selection selection;
    private final Restrictions restrictions;
    private final Ordering ordering;

    /** The number of clustering columns in which the rows of a group are equal, or NO_GROUPING. */
    private final int groupColumnCount;

    private final @Nullable Term limit;
    private final @Nullable Term perPartitionLimit;
    private final @Nullable Function<StatementAttempt, CompletableFuture<PartitionSource>> systemStore;

    /** Whether the statement selects all columns and has no WHERE clause, and so calls no function. */
    private final boolean isUnrestricted;

    private final Object planId = new Object();
    private final TableAccess access;
    private final String description;
    private final Consumer<StatementAttempt> starter = this::start;

    SelectPlan(
            Table table,
            Selection selection,
            Restrictions restrictions,
            Ordering ordering,
            int groupColumnCount,
            @Nullable Term limit,
            @Nullable Term perPartitionLimit,
            @Nullable Function<StatementAttempt, CompletableFuture<PartitionSource>> systemStore,
            boolean isUnrestricted) {
        this.isUnrestricted = isUnrestricted;
        this.table = table;
        this.selection = selection;
        this.restrictions = restrictions;
        this.ordering = ordering;
        this.limit = limit;
        this.perPartitionLimit = perPartitionLimit;
        this.systemStore = systemStore;
        this.groupColumnCount = groupColumnCount;
        access = TableAccess.ofRead(table);
        description = "SELECT " + table;
    }

    @Override
    public ResultMetadata getResultMetadata() {
        return selection.metadata();
    }

    @Override
    public long estimateSchemaBytes() {
        return (long) BYTES_PER_SELECTOR
                * (Math.max(
                                selection.terms().length,
                                selection.referencedColumns().size())
                        + selection.accumulators().size());
    }

    @Override
    public RequestKind getKind() {
        return systemStore == null ? RequestKind.READ : RequestKind.OTHER;
    }

    @Override
    public String getDescription() {
        return description;
    }

    @Override
    public void execute(StatementAttempt attempt) {
        attempt.getBudget().limitRowWork();
        if (systemStore == null) {
            if ((!isBackgroundScan(attempt) || attempt.tryBeginBackground(BackgroundQueue.SCAN_WEIGHT))
                    && attempt.tryBeginAccess(access)) {
                attempt.reserveResult(this, true, starter);
            }
            return;
        }
        CompletableFuture<PartitionSource> content = systemStore.apply(attempt);
        Consumer<PartitionSource> reader = store -> attempt.reserveResult(this, false, _ -> start(attempt, store));
        if (content.isDone()) {
            reader.accept(content.join());
        } else {
            attempt.continueAfter(content, reader);
        }
    }

    /** By default a scan is live only for a first page whose cost is small and known. */
    private boolean isBackgroundScan(StatementAttempt attempt) {
        if (restrictions.hasPartitionKey()) {
            return false;
        }
        return switch (attempt.getSession().getPriority()) {
            case FOREGROUND -> false;
            case BACKGROUND -> true;
            case DEFAULT -> {
                int pageSize = attempt.getOptions().pageSize();
                int rowCount = Math.min(evaluateLimit(limit, attempt), pageSize > 0 ? pageSize : NO_LIMIT);
                // A batch job has a first page for each of its token spans, and a small table has only one.
                int maxRowCount = restrictions.hasTokenRelation() ? RangeScan.MAX_ROW_COUNT : DEFAULT_PAGE_SIZE;
                yield attempt.getOptions().pagingState() != null
                        || rowCount > maxRowCount
                        || restrictions.hasFilter()
                        || selection.hasAggregateFunction();
            }
        };
    }

    private void start(StatementAttempt attempt) {
        start(attempt, null);
    }

    private void start(StatementAttempt attempt, @Nullable PartitionSource systemContent) {
        selection.checkVariables(attempt);
        int rowLimit = evaluateLimit(limit, attempt);
        int partitionRowLimit = evaluateLimit(perPartitionLimit, attempt);
        List<RowSlice> slices = restrictions.evaluateSlices(attempt);
        long sliceBytes = reserveKeys(attempt, slices, slice -> slice.start().length + slice.end().length);
        PartitionSource store = systemContent == null ? new ReservingStore(attempt, sliceBytes) : systemContent;

        byte[] encodedState = attempt.getOptions().pagingState();
        ResultMetadata requiredResult = attempt.getSession().readsColumnsOfEachPage() ? null : selection.metadata();
        PagingState state = encodedState == null ? null : PagingState.decode(encodedState, table, requiredResult);
        int pageSize = attempt.getOptions().pageSize();
        if (ordering.sortColumnCount() > 0 && pageSize > 0 && pageSize < NO_LIMIT) {
            throw CqlException.invalid(
                    "Cannot page a query with both ORDER BY and IN on the partition key; disable paging");
        }
        PageCache cache = isUnrestricted ? store.getPageCache() : null;
        PageCache.Key key = cache == null
                ? null
                : new PageCache.Key(
                        planId,
                        rowLimit,
                        partitionRowLimit,
                        pageSize,
                        ByteBuffer.wrap(Objects.requireNonNullElse(encodedState, Bytes.EMPTY)));
        if (cache != null && key != null && tryRespond(attempt, cache.getPage(key))) {
            return;
        }

        RowCollector collector;
        boolean isGrouped = groupColumnCount != NO_GROUPING;
        if (selection.hasAggregateFunction() && !isGrouped) {
            collector = new RowCollector.Total(attempt, selection);
        } else if (ordering.sortColumnCount() > 0) {

            partitionRowLimit = Math.min(partitionRowLimit, rowLimit);
            collector = new RowCollector.Sorted(attempt, selection, ordering, rowLimit);
        } else {
            int remainingCount = state == null ? rowLimit : Math.min(rowLimit, state.remainingRowCount());
            collector = new RowCollector.Page(attempt, selection, remainingCount, pageSize);
        }
        if (cache != null && key != null) {
            collector.pageListener = page -> cache.addPage(key, page);
        }
        var template = new ReadTemplate(
                table,
                slices,
                ordering.isReversed(),
                partitionRowLimit,
                !restrictions.hasClusteringRelation(),
                restrictions.evaluateFilter(attempt),
                isGrouped ? new RowGrouper(collector, groupColumnCount, ordering.sortColumnCount()) : null);
        var page = new PageAssembler(attempt, store, template, collector, state);
        if (restrictions.hasPartitionKey()) {
            List<PartitionKey> keys = restrictions.evaluatePartitionKeys(attempt);
            reserveKeys(attempt, keys, partition -> partition.bytes().length);
            page.readPartitions(slices.isEmpty() ? List.of() : keys);
        } else {
            page.scan(restrictions.evaluateTokenSpan(attempt));
        }
    }

    /** Returns false if page is null. Otherwise the attempt has ended, with page or to wait for memory. */
    private boolean tryRespond(StatementAttempt attempt, PageCache.@Nullable Page page) {
        if (page != null
                && attempt.getResultMemory().tryHoldResponse(page.rows().length())) {
            attempt.completeWithRows(selection.metadata(), page.rowCount(), page.rows(), page.pagingState());
        }
        return page != null;
    }

    /** A short statement can select many keys, so a list of them is reserved beside the request. */
    private static <T> long reserveKeys(StatementAttempt attempt, List<T> keys, ToIntFunction<T> countBytes) {
        if (keys.size() <= 1) {
            return 0;
        }
        long byteCount = keys.stream()
                .mapToLong(key -> KEY_OVERHEAD_BYTES + countBytes.applyAsInt(key))
                .sum();
        attempt.reserveBytes(byteCount);
        return byteCount;
    }

    private static int evaluateLimit(@Nullable Term term, StatementAttempt attempt) {
        if (term == null) {
            return NO_LIMIT;
        }
        byte[] value = term.evaluate(attempt);
        if (Wire.isUnset(value)) {
            return NO_LIMIT;
        }
        if (value == null || value.length == 0 || Bytes.getInt(value, 0) <= 0) {
            throw CqlException.invalid("LIMIT must be strictly positive");
        }
        return Bytes.getInt(value, 0);
    }
}
