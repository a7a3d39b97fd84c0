package dev.tutti.storage;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.PartitionTombstones;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The specification of an engine's content: each partition is one merged row list, and nothing is purged. */
final class ReferenceStore {
    private final SortedMap<PartitionKey, byte[]> partitions;

    ReferenceStore(SortedMap<PartitionKey, byte[]> partitions) {
        this.partitions = new TreeMap<>(partitions);
    }

    ReferenceStore copy() {
        return new ReferenceStore(partitions);
    }

    void replaceContent(ReferenceStore other) {
        partitions.clear();
        partitions.putAll(other.partitions);
    }

    void apply(Mutation mutation) {
        partitions.merge(mutation.key(), mutation.rows(), new RowMerger()::mergeRowLists);
    }

    void discard(Predicate<PartitionKey> isCovered, long maxHlcTime) {
        partitions.replaceAll(
                (key, rows) -> isCovered.test(key) ? filterRows(rows, atom -> atom.hlcTime() > maxHlcTime) : rows);
    }

    ReadResult read(ReadCommand command) {
        return new ReadResultBuilder().build(command, partitions.getOrDefault(command.key(), new byte[0]));
    }

    /** Returns the accepted, unshadowed atoms of the accepted partitions. */
    Map<PartitionKey, byte[]> select(Predicate<PartitionKey> isKeyAccepted, Predicate<AtomCursor> isAtomAccepted) {
        var selected = new TreeMap<PartitionKey, byte[]>();
        partitions.forEach((key, rows) -> {
            byte[] accepted = isKeyAccepted.test(key) ? filterRows(rows, isAtomAccepted) : new byte[0];
            if (accepted.length > 0) {
                selected.put(key, accepted);
            }
        });
        return selected;
    }

    private static byte[] filterRows(byte[] rows, Predicate<AtomCursor> isAccepted) {
        var writer = new RowListWriter();
        var tombstones = new PartitionTombstones();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            long deletionTimestamp = tombstones.visitRow(row);
            writer.copyRow(row, atom -> atom.timestamp() > deletionTimestamp && isAccepted.test(atom));
        }
        return writer.output().toByteArray();
    }
}
