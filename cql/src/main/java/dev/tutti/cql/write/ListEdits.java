package dev.tutti.cql.write;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.RowSlice;
import dev.tutti.cql.execution.Failures;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.execution.RowView;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.read.ReservingStore;
import dev.tutti.cql.schema.PartitionSource;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The operations of one request that need the stored list: those by index, and removals by value. Each row is read once,
 * at the request's consistency level. As in Cassandra, an edit sees that row with the earlier operations of its own
 * statement, and without those of other statements. Confined to the
 * shard's loop.
 */
final class ListEdits {
    private static final int EDIT_OVERHEAD_BYTES = 200;

    /** An edit examines each element, which costs this many times as much as skipping it. */
    private static final int SCAN_COST_FACTOR = 8;

    /** Takes the atoms of an edit, with the timestamp and expiry of its statement, and returns their row. */
    @FunctionalInterface
    interface RowSink {
        byte[] addRow(Consumer<CellOperation.CellWriter> atomWriter);
    }

    private record RowId(PartitionKey key, ByteBuffer rowKey) {}

    /** @param statementRows what the statement's operations write to the row, in their order; the edit's own is at rowIndex */
    private record BoundEdit(ListEdit edit, RowSink sink, List<byte[]> statementRows, int rowIndex) {}

    private record RowEdits(ModificationPlan plan, List<BoundEdit> edits) {}

    private final StatementAttempt attempt;
    private final List<ListEdit> unboundEdits = new ArrayList<>();
    private final Map<RowId, RowEdits> editsByRow = new LinkedHashMap<>();

    ListEdits(StatementAttempt attempt) {
        this.attempt = attempt;
    }

    /** Adds an edit, which holds valueBytes, to the row that is being encoded. */
    void add(int valueBytes, ListEdit edit) {
        attempt.reserveBytes((long) EDIT_OVERHEAD_BYTES + valueBytes);
        unboundEdits.add(edit);
    }

    /** Removes the edits that were added since the last call, for a caller that applies them itself. */
    List<ListEdit> takeUnboundEdits() {
        List<ListEdit> edits = List.copyOf(unboundEdits);
        unboundEdits.clear();
        return edits;
    }

    /**
     * Assigns the edits that were added since the last call to a row.
     *
     * @param statementRows what the statement has written to the row so far; gets an entry for each edit
     */
    void bindToRow(ModificationPlan plan, PartitionKey key, byte[] rowKey, List<byte[]> statementRows, RowSink sink) {
        for (ListEdit edit : unboundEdits) {
            editsByRow
                    .computeIfAbsent(
                            new RowId(key, ByteBuffer.wrap(rowKey)), _ -> new RowEdits(plan, new ArrayList<>()))
                    .edits()
                    .add(new BoundEdit(edit, sink, statementRows, statementRows.size()));
            statementRows.add(Bytes.EMPTY);
        }
        unboundEdits.clear();
    }

    /** Reads the rows, passes each edit's atoms to its sink, and then runs continuation. A failure ends the attempt. */
    void readAndApply(Runnable continuation) {
        Plan firstPlan = editsByRow.values().iterator().next().plan();
        attempt.reserveResult(firstPlan, true, _ -> new Reader(continuation).sendReads());
    }

    /** Reads as many rows at a time as the attempt's result memory allows. */
    private final class Reader {
        private final PartitionSource store = new ReservingStore(attempt, 0);
        private final Iterator<Map.Entry<RowId, RowEdits>> unreadRows =
                editsByRow.entrySet().iterator();
        private final Runnable continuation;
        private int inFlightCount;
        private boolean isSending;

        Reader(Runnable continuation) {
            this.continuation = continuation;
        }

        void sendReads() {
            if (isSending) {
                return;
            }
            // Callbacks may run inside read(); this loop then continues in their place, in constant stack.
            isSending = true;
            while (!attempt.isEnded() && unreadRows.hasNext() && (inFlightCount == 0 || store.tryReserveReadAhead())) {
                Map.Entry<RowId, RowEdits> row = unreadRows.next();
                inFlightCount++;
                read(createCommand(row.getKey(), row.getValue()), row.getValue());
            }
            isSending = false;
            if (inFlightCount == 0 && !attempt.isEnded()) {
                continuation.run();
            }
        }

        private ReadCommand createCommand(RowId row, RowEdits edits) {
            long selectedMask = 0;
            for (BoundEdit edit : edits.edits()) {
                selectedMask |= 1L << edit.edit().column().id();
            }
            byte[] rowKey = row.rowKey().array();
            List<RowSlice> slices = rowKey[0] == RowKeys.STATIC ? List.of() : List.of(RowSlice.ofRow(rowKey));
            return new ReadCommand(row.key(), slices, false, Integer.MAX_VALUE, attempt.getNowSeconds(), ~selectedMask);
        }

        private void read(ReadCommand command, RowEdits edits) {
            store.read(command, null, new RequestCallback<>() {
                @Override
                public void onSuccess(ReadResult result) {
                    attempt.runUnlessEnded(() -> {
                        applyEdits(edits, command, result);
                        store.releaseResult(result);
                        inFlightCount--;
                        sendReads();
                    });
                }

                @Override
                public void onFailure(RequestFailure failure) {
                    attempt.runUnlessEnded(() -> {
                        if (!(failure instanceof RequestFailure.ExceedsReservation(int resultBytes))) {
                            throw Failures.toReadError(attempt, failure);
                        }
                        store.raiseReadLimit(resultBytes);
                        read(command, edits);
                    });
                }
            });
        }

        private void applyEdits(RowEdits edits, ReadCommand command, ReadResult result) {
            RowView row = attempt.getShard().getRowView();
            RowMerger merger = attempt.getShard().getRowMerger();
            for (BoundEdit edit : edits.edits()) {
                byte[] earlierRows = merger.mergeRowLists(edit.statementRows().subList(0, edit.rowIndex()));
                attempt.getBudget().addWork((long) SCAN_COST_FACTOR * (edit.rowIndex() + earlierRows.length));
                row.open(edits.plan().getTable(), command, merger.mergeRowLists(result.rows(), earlierRows));
                row.next();
                attempt.getBudget()
                        .addWork((long) SCAN_COST_FACTOR
                                * row.estimateSearchCost(edit.edit().column()));
                edit.statementRows()
                        .set(
                                edit.rowIndex(),
                                edit.sink().addRow(cells -> edit.edit().write(row, cells::writeCell)));
            }
        }
    }
}
