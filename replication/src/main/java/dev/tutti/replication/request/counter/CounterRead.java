package dev.tutti.replication.request.counter;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import dev.tutti.replication.request.RequestCallback;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the stored rows on which a {@link CounterUpdate} depends, in as many pages as they need. */
abstract class CounterRead implements RequestCallback<ReadResult> {
    /** No counter expires. At this time the coordinator also lets no replica hash a tombstone in place of returning it. */
    private static final long NOW_SECONDS = 0;

    private ReadCommand command;

    /** @param reservedBytes a larger page fails with {@link dev.tutti.replication.request.RequestFailure.ExceedsReservation} */
    CounterRead(ReadCommand command, int reservedBytes) {
        this.command = command.withReservedBytes(reservedBytes);
    }

    /** Returns the command for the header, the regular rows and the range tombstones of updateRows. */
    static ReadCommand selectRows(PartitionKey key, byte[] updateRows) {
        var slices = new ArrayList<RowSlice>(1);
        boolean hasRangeTombstone = false;
        for (RowCursor row = new RowCursor().reset(updateRows); row.next(); ) {
            if (row.isRegular()) {
                slices.add(RowSlice.ofRow(row.copyKey()));
            } else if (row.keyKind() == RowKeys.RANGE_TOMBSTONE) {
                // A result has only the range tombstones that overlap a slice.
                slices.add(RowSlice.ofRow(RowKeys.decodeRangeTombstone(row).start()));
                hasRangeTombstone = true;
            }
        }
        return createCommand(key, hasRangeTombstone ? RowSlice.mergeOverlapping(slices) : slices);
    }

    /** Returns the command for the rows that the partition and range tombstones of updateRows cover, or null without any. */
    static @Nullable ReadCommand selectCoveredRows(PartitionKey key, byte[] updateRows) {
        var slices = new ArrayList<RowSlice>();
        for (RowCursor row = new RowCursor().reset(updateRows); row.next(); ) {
            if (row.keyKind() == RowKeys.PARTITION_TOMBSTONE) {
                return createCommand(key, List.of(RowSlice.ALL));
            }
            if (row.keyKind() == RowKeys.RANGE_TOMBSTONE) {
                slices.add(RowKeys.decodeRangeTombstone(row));
            }
        }
        return slices.isEmpty() ? null : createCommand(key, RowSlice.mergeOverlapping(slices));
    }

    private static ReadCommand createCommand(PartitionKey key, List<RowSlice> slices) {
        return new ReadCommand(key, slices, false, Integer.MAX_VALUE, NOW_SECONDS);
    }

    /** Sends a read whose outcome this object receives. */
    abstract void sendRead(ReadCommand pageCommand);

    abstract void addPage(byte[] rows);

    abstract void finish();

    final void start() {
        sendRead(command);
    }

    @Override
    public final void onSuccess(ReadResult result) {
        addPage(result.rows());
        byte[] boundary = result.boundary();
        if (boundary == null) {
            finish();
        } else {
            command = command.resumeAt(boundary, Integer.MAX_VALUE);
            sendRead(command);
        }
    }
}
