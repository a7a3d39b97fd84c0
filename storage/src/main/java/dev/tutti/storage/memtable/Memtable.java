package dev.tutti.storage.memtable;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.memory.Reusable;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.RowChunks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Recent writes, merged, in one hash table per range: a resize is short, and a scan sorts only the ranges it needs.
 * Written on the loop; {@link #openSnapshot} and {@link #scan} may be called from any thread.
 */
public final class Memtable {
    private static final int INITIAL_TABLE_CAPACITY = 16;
    private static final int PARTITION_OVERHEAD_BYTES = 64;
    private static final int LEAVES_PER_BLOCK = 4;

    private final AtomicReferenceArray<@Nullable PartitionTable> tablesByRange;
    private final PartitionArena arena = new PartitionArena();
    private final PartitionFilter filter;

    /** Per table, the ranges in which it has partitions, as the words of a {@link BitSet}. */
    private final Map<Integer, long[]> rangeWordsByTable = new ConcurrentHashMap<>();

    private final Reusable<RowTreeEditor> editors;
    private final Reusable<AtomCursor> atoms = new Reusable<>(AtomCursor::new);
    private final Long2LongHashMap minTimestampsByTable = new Long2LongHashMap(Long.MAX_VALUE);

    /** One for each open scan of {@link #openBoundedScan}. */
    private final List<PinnedVersions> scanPins = new ArrayList<>();

    /** The size of each partition's key and first write. */
    private long insertedBytes;

    private long grownBytes;
    private long maxRangeBytes;
    private long excessPinnedBytes;
    private int maxTreeBytes;
    private int maxValueBytes;
    private long maxAppliedHlcTime = Long.MIN_VALUE;

    public Memtable(StorageSettings settings) {
        tablesByRange = new AtomicReferenceArray<>(settings.rangeCount());
        filter = new PartitionFilter(settings.memtableBytes());
        editors = new Reusable<>(
                () -> new RowTreeEditor(settings.blockBytes() / LEAVES_PER_BLOCK, settings.getMinFragmentBytes()));
    }

    /** Returns the greatest HLC time of the mutation's atoms. */
    public long apply(Mutation mutation) {
        PartitionKey key = mutation.key();
        byte[] rows = mutation.rows();
        if (rows.length == 0) {
            return Long.MIN_VALUE;
        }
        pinVersions(key, rows.length);
        RowTreeEditor editor = editors.get();
        long previousGrownBytes = editor.getGrownBytes();
        long maxHlcTime = recordTimes(key.tableId(), rows, atoms.get());
        long previousSizeBytes = getSizeBytes();
        PartitionTable table = addRows(key, rows, maxHlcTime, editor);
        grownBytes += editor.getGrownBytes() - previousGrownBytes;
        table.sizeBytes += getSizeBytes() - previousSizeBytes;
        maxRangeBytes = Math.max(maxRangeBytes, table.sizeBytes);
        maxTreeBytes = Math.max(maxTreeBytes, editor.getMaxTreeBytes());
        maxAppliedHlcTime = Math.max(maxAppliedHlcTime, maxHlcTime);
        return maxHlcTime;
    }

    private void pinVersions(PartitionKey key, int writeBytes) {
        for (int index = 0; index < scanPins.size(); index++) {
            PinnedVersions pins = scanPins.get(index);
            if (pins.isLimitExceededBy((long) maxTreeBytes + writeBytes)) {
                excessPinnedBytes -= pins.getExcessBytes();
                pins.pinBeforeWrite(key, findPartition(key), writeBytes);
                excessPinnedBytes += pins.getExcessBytes();
            }
        }
    }

    void removePins(PinnedVersions pins) {
        scanPins.remove(pins);
        excessPinnedBytes -= pins.getExcessBytes();
        pins.clear();
    }

    /** Returns the table of the range. */
    private PartitionTable addRows(PartitionKey key, byte[] rows, long maxHlcTime, RowTreeEditor editor) {
        int range = Tokens.getRange(key.token(), tablesByRange.length());
        PartitionTable table = getTable(range);
        int slot = table == null ? -1 : table.findSlot(key);
        if (table != null && slot >= 0) {
            table.mergeRows(slot, rows, maxHlcTime, editor);
            return table;
        }
        if (table == null || table.isFull()) {
            table = table == null ? new PartitionTable(arena, INITIAL_TABLE_CAPACITY) : table.createLargerCopy();
            tablesByRange.set(range, table);
        }
        filter.addKey(key);
        table.insertPartition(key, rows, maxHlcTime, editor);
        insertedBytes += PARTITION_OVERHEAD_BYTES + key.bytes().length + rows.length;
        recordRange(key.tableId(), range);
        return table;
    }

    private void recordRange(int tableId, int range) {
        long[] words = rangeWordsByTable.get(tableId);
        if (words == null) {
            words = new long[Math.ceilDiv(tablesByRange.length(), Long.SIZE)];
            rangeWordsByTable.put(tableId, words);
        }
        words[range / Long.SIZE] |= 1L << range;
    }

    /**
     * Passes each table with a copy of its occupied ranges, which has at least those written before the caller's task.
     */
    void forEachTable(KeySelection selection, BiConsumer<Integer, BitSet> action) {
        rangeWordsByTable.forEach((tableId, words) -> {
            if (selection.includesTable(tableId)) {
                action.accept(tableId, BitSet.valueOf(words));
            }
        });
    }

    /** Lowers the table's least timestamp, and returns the greatest HLC time of the rows. */
    private long recordTimes(int tableId, byte[] rows, AtomCursor atom) {
        long maxHlcTime = Long.MIN_VALUE;
        long minTimestamp = minTimestampsByTable.get(tableId);
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (boolean hasAtom = atom.reset(row).next(); hasAtom; hasAtom = atom.nextDistinct()) {
                maxHlcTime = Math.max(maxHlcTime, atom.hlcTime());
                maxValueBytes = Math.max(maxValueBytes, atom.valueLength());
                if (atom.timestamp() < minTimestamp) {
                    minTimestamp = atom.timestamp();
                    minTimestampsByTable.put(tableId, minTimestamp);
                }
            }
        }
        return maxHlcTime;
    }

    /** Returns the greatest HLC time written, or {@link Long#MIN_VALUE}. */
    public long getMaxHlcTime() {
        return maxAppliedHlcTime;
    }

    /** Returns the least timestamp written to the table, or {@link Long#MAX_VALUE}. */
    public long getMinTimestamp(int tableId) {
        return minTimestampsByTable.get(tableId);
    }

    /**
     * Loads what {@link #apply} will probably need into the processor's cache, and returns a value that depends on it.
     */
    public long prefetch(List<PartitionKey> keys) {
        long sum = 0;
        for (int index = 0; index < keys.size(); index++) {
            PartitionTable table = findTable(keys.get(index));
            sum += table == null ? 0 : table.touchHomeSlot(keys.get(index));
        }
        for (int index = 0; index < keys.size(); index++) {
            PartitionTable table = findTable(keys.get(index));
            sum += table == null ? 0 : table.touchHomePartition(keys.get(index));
        }
        return sum;
    }

    /** Returns the partition as it is now, unaffected by later writes; null if it has no rows here. */
    public @Nullable RowChunks openSnapshot(PartitionKey key) {
        MemtablePartition partition = findPartition(key);
        return partition == null ? null : partition.openChunks();
    }

    /** Returns a value that is equal to an earlier one only if the partition was not written in between. */
    public Object getVersion(PartitionKey key) {
        MemtablePartition partition = findPartition(key);
        return partition == null ? this : partition;
    }

    private @Nullable MemtablePartition findPartition(PartitionKey key) {
        if (!filter.mayContain(key)) {
            return null;
        }
        PartitionTable table = findTable(key);
        int slot = table == null ? -1 : table.findSlot(key);
        return table == null || slot < 0 ? null : table.getPartition(slot);
    }

    private @Nullable PartitionTable findTable(PartitionKey key) {
        return getTable(Tokens.getRange(key.token(), tablesByRange.length()));
    }

    /** Returns the estimated heap use. */
    public long getSizeBytes() {
        return insertedBytes + grownBytes + arena.getObsoleteBytes() + excessPinnedBytes;
    }

    /**
     * Returns the size of the largest selected range, or 0 if it is below minBytes. A scan retains one partition after the
     * flush. Call it on the loop.
     */
    public long findMaxRangeBytes(KeySelection selection, long minBytes) {
        return maxRangeBytes < minBytes
                ? 0
                : selection.getRanges().stream()
                        .mapToObj(this::getTable)
                        .mapToLong(table -> table == null || table.sizeBytes < minBytes ? 0 : table.sizeBytes)
                        .max()
                        .orElse(0);
    }

    /** Returns the length of the longest value that was written. */
    public int getMaxValueBytes() {
        return maxValueBytes;
    }

    public boolean isEmpty() {
        return insertedBytes == 0;
    }

    /** Lazily returns the partitions that may have a selected atom, with atoms of any HLC time. */
    public MemtableScan scan(KeySelection selection) {
        return new MemtableScan(this, selection, null);
    }

    /**
     * Like {@link #scan}, but omits the later writes that would make a partition exceed maxPartitionBytes, and those after
     * them. Call it on the loop, and end the scan with {@link MemtableScan#releaseMemtable}.
     */
    public MemtableScan openBoundedScan(KeySelection selection, long maxPartitionBytes) {
        var pins = new PinnedVersions(selection, maxPartitionBytes);
        scanPins.add(pins);
        return new MemtableScan(this, selection, pins);
    }

    @Nullable
    PartitionTable getTable(int range) {
        return tablesByRange.get(range);
    }
}
