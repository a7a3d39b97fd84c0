package dev.tutti.storage.read;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.ListedPartition;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScan;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.catalog.View;
import dev.tutti.storage.file.FilePartition;
import dev.tutti.storage.file.MergeMemory;
import dev.tutti.storage.file.ReadPlan;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.MergedPartitions;
import dev.tutti.storage.rows.MergedRows;
import dev.tutti.storage.rows.PartitionIterator;
import dev.tutti.storage.rows.RowIterator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists consecutive partitions of some ranges with their first rows, in one pass over memtables and files. Throws as
 * {@link PartitionReader} does. Reusable; not thread-safe.
 */
final class RangeReader {
    private final @Nullable ReadPlan plan;
    private final int rangeCount;
    private final int minFragmentBytes;
    private final MergedRows mergedRows;
    private final MergeMemory memory;
    private final List<FilePartition.Opener> openers = new ArrayList<>();
    private final ReadResultBuilder builder = new ReadResultBuilder();
    private final ByteWriter output = new ByteWriter();
    private int examinedRowCount;

    /** @param plan null off the loop, where reads may block */
    RangeReader(@Nullable ReadPlan plan, int rangeCount, ReadLimits limits) {
        minFragmentBytes = limits.minFragmentBytes();
        memory = new MergeMemory(minFragmentBytes, 0);
        mergedRows = new MergedRows(
                byteCount -> countExaminedRows(Math.ceilDiv(byteCount, PartitionReader.FRAGMENT_BYTES_PER_ROW)));
        this.plan = plan;
        this.rangeCount = rangeCount;
    }

    /** See {@link dev.tutti.storage.PartitionStore#listPartitions}. The result is valid only if the plan is complete. */
    ReadResult read(ReadCommand command, RangeScanScope scope, View view) {
        MergedPartitions partitions =
                openPartitions(KeySelection.selectRangesAfter(command.key(), scope.ranges(), rangeCount), view);
        output.clear();
        examinedRowCount = 0;
        long omittedValueBytes = 0;
        int remainingCount = Math.min(scope.rowLimit(), RangeScan.MAX_ROW_COUNT);
        for (PartitionKey key = partitions.nextPartition(); key != null; key = partitions.nextPartition()) {
            int partitionRowLimit = Math.min(command.liveRowLimit(), remainingCount);
            var partition = new ListedPartition(
                    key, readRows(command.selectPartition(key, partitionRowLimit), partitions.getUnfilteredRows()));
            RangeScan.appendPartition(partition, output);
            remainingCount -= partition.result() == null ? 1 : Math.max(1, builder.getLiveRowCount());
            omittedValueBytes += builder.getOmittedValueBytes();
            if (remainingCount <= 0
                    || !countExaminedRows(0)
                    || omittedValueBytes >= ReadResultBuilder.MAX_OMITTED_VALUE_BYTES
                    || examinedRowCount >= RangeScan.MAX_ROW_COUNT
                    || output.length() >= ReadResultBuilder.MAX_RESULT_BYTES) {
                return RangeScan.finish(output, true);
            }
        }
        return RangeScan.finish(output, false);
    }

    private MergedPartitions openPartitions(KeySelection selection, View view) {
        memory.reset(view.files().getLayerCount());
        var sources = new ArrayList<PartitionIterator>();
        for (int layerIndex = 0; layerIndex < view.files().getLayerCount(); layerIndex++) {
            if (openers.size() == layerIndex) {
                openers.add(new FilePartition.Opener(plan, memory));
            }
            sources.add(view.files().openShortScan(layerIndex, selection, openers.get(layerIndex)));
        }
        view.memtables().forEach(memtable -> sources.add(memtable.scan(selection)));
        return new MergedPartitions(sources, mergedRows, minFragmentBytes);
    }

    /** Returns null if it meets a large row or header, which only a read of one partition can skip within or bound. */
    private @Nullable ReadResult readRows(ReadCommand command, RowIterator rows) {
        builder.begin(command);
        long headerBytes = 0;
        while (rows.nextRow() && countExaminedRows(1)) {
            RowCursor row = rows.getRow();
            if (row.isFragment()) {
                return null;
            }
            if (!row.isRegular()) {
                headerBytes += row.rowLength();
                if (headerBytes > ReadResultBuilder.MAX_RESULT_BYTES) {
                    return null;
                }
                builder.addHeaderRow(row);
            } else if (!builder.addRegularRow(row)) {
                break;
            }
        }
        return builder.finish();
    }

    /** Returns whether the merge may go on. */
    private boolean countExaminedRows(int rowCount) {
        examinedRowCount += rowCount;
        if (examinedRowCount > 2 * RangeScan.MAX_ROW_COUNT && plan != null) {
            plan.abandon();
        }
        return plan == null || plan.isComplete();
    }
}
