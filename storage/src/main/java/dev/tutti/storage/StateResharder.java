package dev.tutti.storage;

import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;

/** Derives a shard's values of {@link PartitionStore#putState} when the node's shard count changes. */
@FunctionalInterface
public interface StateResharder {
    /**
     * What the shards held before the change.
     *
     * @param states by old shard index
     * @param logPosition see {@link StorageHealth#getRecoveredPosition}
     */
    record OldShards(List<SortedMap<String, byte[]>> states, long logPosition) {}

    /** Returns the state of the new shard with that index, which owns ranges. */
    SortedMap<String, byte[]> createState(OldShards oldShards, int shard, BitSet ranges);
}
