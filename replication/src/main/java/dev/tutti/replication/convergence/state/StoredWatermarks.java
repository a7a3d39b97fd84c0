package dev.tutti.replication.convergence.state;

import dev.tutti.core.bytes.Cbor;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.StateStore.KeyspaceState;
import dev.tutti.storage.StorageEngine;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * The last state that a shard stored for one keyspace, read without running anti-entropy.
 *
 * @param watermarks by range; {@link #NO_WHOLE_REPLICA} unless the shard had a whole replica
 */
public record StoredWatermarks(long[] watermarks, BitSet rebuildingRanges) {
    public static final long NO_WHOLE_REPLICA = Long.MAX_VALUE;

    /** Returns the state by keyspace id. Call it on the shard's loop. */
    public static Map<Integer, StoredWatermarks> load(StorageEngine storage, int rangeCount) {
        var statesByKeyspaceId = new TreeMap<Integer, StoredWatermarks>();
        storage.listState(StateStore.KEYSPACE_PREFIX)
                .forEach((key, value) -> statesByKeyspaceId.put(
                        StateStore.parseKeyspaceId(key), decode(Cbor.decode(value, KeyspaceState.class), rangeCount)));
        return statesByKeyspaceId;
    }

    private static StoredWatermarks decode(KeyspaceState state, int rangeCount) {
        var stored = new StoredWatermarks(new long[rangeCount], new BitSet());
        Arrays.fill(stored.watermarks, NO_WHOLE_REPLICA);
        long[][] columns = ColumnCodec.decode(state.replicas(), ReplicaColumns.STORED_COLUMN_COUNT);
        for (int row = 0; row < columns[ReplicaColumns.RANGE].length; row++) {
            int range = (int) columns[ReplicaColumns.RANGE][row];
            long phaseCode = columns[ReplicaColumns.PHASE][row];
            stored.rebuildingRanges.set(range, phaseCode == Phase.REBUILDING.code);
            if (phaseCode == Phase.WHOLE.code) {
                stored.watermarks[range] = columns[ReplicaColumns.WATERMARK][row];
            }
        }
        return stored;
    }
}
