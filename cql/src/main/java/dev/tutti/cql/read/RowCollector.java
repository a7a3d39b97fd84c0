package dev.tutti.cql.read;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.ElementSlice;
import dev.tutti.cql.execution.RowView;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.PageCache;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds the response to a SELECT from the rows that the shard's row view shows. A partition may be read more than once, so
 * a subclass must be able to return to its state at the last {@link #setMark}. Confined to the shard's loop.
 */
abstract sealed class RowCollector {
    /** A result that is not paged, or a single row, may be this many times as large as a page. */
    private static final long MAX_RESULT_FACTOR = 16;

    final StatementAttempt attempt;
    final Selection selection;
    final List<ElementSlice> elementSlices;
    final RowView row;
    final int maxPageBytes;
    private @Nullable ByteWriter buffer;
    private int markedByteCount;
    private long markedRowCount;

    long rowCount;

    /** Receives the response's rows, which it must not retain. */
    @Nullable
    Consumer<PageCache.Page> pageListener;

    RowCollector(StatementAttempt attempt, Selection selection) {
        this.attempt = attempt;
        this.selection = selection;
        elementSlices = selection.evaluateElementSlices(attempt);
        row = attempt.getShard().getRowView();
        maxPageBytes = attempt.getShard().getSettings().maxPageBytes();
    }

    /** Adds the current row. */
    abstract void addRow();

    /** Adds the row of a group whose results are published; sortKey is that of the group's first row. */
    void addGroup(byte[] sortKey) {
        addRow();
    }

    /** Returns the memory of the collected rows. */
    long getHeldBytes() {
        return buffer == null ? 0 : buffer.length();
    }

    /** Remembers the rows of the finished partitions, for {@link #resetToMark}. */
    void setMark() {
        markedRowCount = rowCount;
        markedByteCount = buffer == null ? 0 : buffer.length();
    }

    /** Removes the rows that were added since {@link #setMark}, at which the response must not have been full. */
    void resetToMark() {
        rowCount = markedRowCount;
        if (buffer != null) {
            buffer.truncate(markedByteCount);
        }
    }

    /** Returns how many more rows this response takes. */
    int getCapacity() {
        return Integer.MAX_VALUE;
    }

    /** Returns how many more rows later pages may return; 0 if the response has to be the last. */
    int getRowCountForLaterPages() {
        return 0;
    }

    /** Returns whether the response has a row and later pages may follow. */
    boolean mayEndPage() {
        return false;
    }

    abstract void respond(byte @Nullable [] pagingState);

    /** Takes the shard's buffer only once rows arrive, so that requests that finish in one task all share it. */
    final ByteWriter getBuffer() {
        if (buffer == null) {
            buffer = attempt.getShard().takeBuffer();
        }
        return buffer;
    }

    /** Forgets the collected rows, once the attempt has ended. */
    final void releaseBuffer() {
        buffer = null;
    }

    final void writeCurrentRow() {
        selection.writeRow(attempt, row, getBuffer(), MAX_RESULT_FACTOR * maxPageBytes);
    }

    final void respondWith(int rowCount, ByteWriter rows, byte @Nullable [] pagingState) {
        if (pageListener != null && !attempt.isEnded()) {
            pageListener.accept(new PageCache.Page(rowCount, rows, pagingState));
        }
        attempt.completeWithRows(selection.metadata(), rowCount, rows, pagingState);
        attempt.getShard().recycleBuffer(rows);
    }

    /** Returns rows in the order in which they are read, until the page or the LIMIT is reached. */
    static final class Page extends RowCollector {
        private final int rowLimit;
        private final boolean isPaged;
        private final int maxRowCount;
        private boolean hasMaxBytes;

        Page(StatementAttempt attempt, Selection selection, int rowLimit, int pageSize) {
            super(attempt, selection);
            this.rowLimit = rowLimit;
            isPaged = pageSize > 0;
            maxRowCount = isPaged ? Math.min(rowLimit, pageSize) : rowLimit;
        }

        @Override
        void addRow() {
            writeCurrentRow();
            rowCount++;
            hasMaxBytes = isPaged && getBuffer().length() >= maxPageBytes;
        }

        @Override
        void resetToMark() {
            super.resetToMark();
            hasMaxBytes = false;
        }

        @Override
        int getCapacity() {
            return hasMaxBytes ? 0 : maxRowCount - (int) rowCount;
        }

        @Override
        boolean mayEndPage() {
            return rowCount > 0 && getRowCountForLaterPages() > 0;
        }

        @Override
        int getRowCountForLaterPages() {
            if (!isPaged) {
                return 0;
            }
            return rowLimit == Integer.MAX_VALUE ? rowLimit : rowLimit - (int) rowCount;
        }

        @Override
        void respond(byte @Nullable [] pagingState) {
            respondWith((int) rowCount, getBuffer(), pagingState);
        }
    }

    /** Returns one row, which aggregates all rows. */
    static final class Total extends RowCollector {
        private Aggregation aggregation;
        private Aggregation markedAggregation;

        Total(StatementAttempt attempt, Selection selection) {
            super(attempt, selection);
            aggregation = new Aggregation(attempt, selection.accumulators());
            markedAggregation = aggregation.copy();
        }

        @Override
        void addRow() {
            aggregation.addRow(0);
        }

        @Override
        void setMark() {
            markedAggregation = aggregation.copy();
        }

        @Override
        void resetToMark() {
            aggregation = markedAggregation.copy();
        }

        @Override
        void respond(byte @Nullable [] pagingState) {
            aggregation.publishResults();
            writeCurrentRow();
            respondWith(1, getBuffer(), null);
        }
    }

    /** Sorts the rows of several partitions by clustering columns, then applies the LIMIT. */
    static final class Sorted extends RowCollector {
        private static final int MAX_ROW_COUNT = 1_000_000;

        private static final int ENTRY_OVERHEAD_BYTES = 48;

        private record Entry(byte[] sortKey, int offset, int length) {}

        private final SelectPlan.Ordering ordering;
        private final int rowLimit;
        private final List<Entry> entries = new ArrayList<>();
        private long entryBytes;

        Sorted(StatementAttempt attempt, Selection selection, SelectPlan.Ordering ordering, int rowLimit) {
            super(attempt, selection);
            this.ordering = ordering;
            this.rowLimit = rowLimit;
        }

        @Override
        void addRow() {
            addGroup(row.copyRowKeyPrefix(ordering.sortColumnCount()));
        }

        @Override
        long getHeldBytes() {
            return super.getHeldBytes() + entryBytes;
        }

        @Override
        void addGroup(byte[] sortKey) {
            if (entries.size() == MAX_ROW_COUNT) {
                throw CqlException.limitExceeded("Count of rows to sort", entries.size() + 1L, MAX_ROW_COUNT);
            }
            int offset = getBuffer().length();
            writeCurrentRow();
            entryBytes += ENTRY_OVERHEAD_BYTES + sortKey.length;
            if (attempt.getResultMemory().tryHoldResponse(getHeldBytes())) {
                entries.add(new Entry(sortKey, offset, getBuffer().length() - offset));
                rowCount++;
            }
        }

        @Override
        void resetToMark() {
            super.resetToMark();
            List<Entry> removed = entries.subList((int) rowCount, entries.size());
            entryBytes -= removed.stream()
                    .mapToLong(entry -> ENTRY_OVERHEAD_BYTES + entry.sortKey().length)
                    .sum();
            removed.clear();
        }

        @Override
        void respond(byte @Nullable [] pagingState) {
            Comparator<Entry> order = Comparator.comparing(Entry::sortKey, Arrays::compareUnsigned);
            entries.sort(ordering.isReversed() ? order.reversed() : order);
            List<Entry> selected = entries.subList(0, Math.min(rowLimit, entries.size()));
            var rows = new ByteWriter();
            selected.forEach(entry -> rows.writeBytes(getBuffer().array(), entry.offset(), entry.length()));
            respondWith(selected.size(), rows, null);
        }
    }
}
