package dev.tutti.replication.convergence;

import dev.tutti.replication.convergence.recovery.RestoredWrites;
import dev.tutti.replication.convergence.recovery.RollbackDetector;
import dev.tutti.replication.convergence.round.ClosedTimestampPublisher;
import dev.tutti.replication.convergence.state.ReshardedState;
import dev.tutti.storage.StateResharder;
import java.util.BitSet;
import java.util.SortedMap;

/**
 * Gives a new shard the convergence state of its ranges. What is not carried over, such as the audit's cursor and the
 * positions of the rack's other nodes, is recorded again within seconds.
 */
public final class ConvergenceResharder implements StateResharder {
    @Override
    public SortedMap<String, byte[]> createState(OldShards oldShards, int shard, BitSet ranges) {
        var state = new ReshardedState(oldShards.states());
        state.importReplicas(ranges);
        state.importObservedPositions();
        ClosedTimestampPublisher.importClosedTimestamps(state);
        RollbackDetector.importHistory(state, shard, oldShards.logPosition());
        RestoredWrites.importWatermarks(state, ranges);
        return state.getValues();
    }
}
