package dev.tutti.storage.memtable;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.PartitionIterator;
import dev.tutti.storage.rows.RowChunks;
import dev.tutti.storage.rows.RowIterator;
import dev.tutti.storage.rows.SliceIterator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Iterates over a memtable in key order, sorting one table's partitions of one range at a time. */
public final class MemtableScan implements PartitionIterator {
    private record Entry(PartitionKey key, MemtablePartition partition) {}

    private volatile @Nullable Memtable retainedMemtable;
    private final KeySelection selection;
    private final @Nullable PinnedVersions pins;
    private final RowCursor row = new RowCursor();

    /** For each table, the ranges in which it has partitions that are not sorted yet. */
    private @Nullable NavigableMap<Integer, BitSet> pendingRanges;

    /** The rest of the current range, in descending order. {@link #releaseMemtable} replaces the list. */
    private volatile List<Entry> sortedEntries = List.of();

    private @Nullable MemtablePartition partition;
    private @Nullable RowChunks chunks;

    /** Never read. It keeps the compiler from removing the loads of {@link #sortNextRange}. */
    int prefetchSink;

    MemtableScan(Memtable memtable, KeySelection selection, @Nullable PinnedVersions pins) {
        this.pins = pins;
        retainedMemtable = memtable;
        this.selection = selection;
    }

    public boolean isScanOf(Memtable memtable) {
        return memtable.equals(retainedMemtable);
    }

    /** Ends the scan early, after its current partition. Call it on the loop; a move may run on another thread. */
    public void releaseMemtable() {
        Memtable memtable = retainedMemtable;
        retainedMemtable = null;
        sortedEntries = List.of();
        if (memtable != null && pins != null) {
            memtable.removePins(pins);
        }
    }

    @Override
    public @Nullable PartitionKey nextPartition() {
        List<Entry> entries = sortedEntries;
        while (entries.isEmpty()) {
            if (!sortNextRange()) {
                return null;
            }
            entries = sortedEntries;
        }
        Entry entry = entries.removeLast();
        partition = entry.partition();
        chunks = partition.openChunks();
        chunks.seekChunk(Bytes.EMPTY, 0, row);
        return entry.key();
    }

    @Override
    public RowIterator reopenHeader() {
        return new SliceIterator(Objects.requireNonNull(partition).openChunks(), SliceIterator.HEADER, false);
    }

    private boolean sortNextRange() {
        Memtable memtable = retainedMemtable;
        if (memtable == null) {
            return false;
        }
        if (pendingRanges == null) {
            pendingRanges = selection.includesAllHlcTimes()
                    ? findOccupiedRanges(memtable)
                    : findRangesWithSelectedHlcTimes(memtable);
        }
        if (pendingRanges.isEmpty()) {
            return false;
        }
        int tableId = pendingRanges.firstKey();
        BitSet ranges = pendingRanges.firstEntry().getValue();
        int range = ranges.nextSetBit(0);
        ranges.clear(range);
        if (ranges.isEmpty()) {
            pendingRanges.pollFirstEntry();
        }
        // Off the loop, a range's bit may be visible before its table, if both were written after the scan began.
        PartitionTable table = memtable.getTable(range);
        if (table == null) {
            return true;
        }
        List<MemtablePartition> candidates = table.findPartitions(tableId, selection);
        // The heads are in the order of their writes. A short loop lets the CPU overlap their cache misses.
        for (MemtablePartition candidate : candidates) {
            prefetchSink += candidate.touchHead();
        }
        var entries = new ArrayList<Entry>(candidates.size());
        for (MemtablePartition candidate : candidates) {
            PartitionKey key = candidate.copyKey(tableId);
            MemtablePartition version = pins == null ? candidate : pins.selectVersion(key, candidate);
            if (version != null && selection.includes(key)) {
                entries.add(new Entry(key, version));
            }
        }
        entries.sort((first, second) -> second.key().compareTo(first.key()));
        sortedEntries = entries;
        return true;
    }

    private NavigableMap<Integer, BitSet> findOccupiedRanges(Memtable memtable) {
        var rangesByTable = new TreeMap<Integer, BitSet>();
        memtable.forEachTable(selection, (tableId, ranges) -> {
            ranges.and(selection.getRanges());
            if (!ranges.isEmpty()) {
                rangesByTable.put(tableId, ranges);
            }
        });
        return rangesByTable;
    }

    private NavigableMap<Integer, BitSet> findRangesWithSelectedHlcTimes(Memtable memtable) {
        var rangesByTable = new TreeMap<Integer, BitSet>();
        selection.getRanges().stream().forEach(range -> {
            PartitionTable table = memtable.getTable(range);
            if (table != null) {
                table.forEachTableId(
                        selection,
                        tableId -> rangesByTable
                                .computeIfAbsent(tableId, _ -> new BitSet())
                                .set(range));
            }
        });
        rangesByTable.keySet().removeIf(tableId -> !selection.includesTable(tableId));
        return rangesByTable;
    }

    @Override
    public boolean nextRow() {
        return row.next() || (Objects.requireNonNull(chunks).nextChunk(row) && row.next());
    }

    @Override
    public RowCursor getRow() {
        return row;
    }
}
