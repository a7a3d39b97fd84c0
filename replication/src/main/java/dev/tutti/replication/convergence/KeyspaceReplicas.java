package dev.tutti.replication.convergence;

import dev.tutti.core.data.RangeValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The ranges of one keyspace that a shard replicates. Confined to the shard's event loop. */
final class KeyspaceReplicas {
    final int keyspaceId;
    final WriteSums sums;
    /** Ranges that have moved away and whose data has yet to be discarded. Persisted. */
    final BitSet obsoleteRanges = new BitSet();

    /** The obsolete ranges whose data the running discard covers. */
    final BitSet discardingRanges = new BitSet();

    private final int shardCount;
    private final @Nullable RangeReplica[] replicasByRange;
    private final Map<Integer, RunningImports> importsByRange = new HashMap<>();

    // Requests read these two instead of the replicas, which are too large to stay in the processor's cache.
    /** A subset of the ranges whose replicas are settled. */
    private final BitSet settledRanges = new BitSet();
    /** A copy of each replica's durableWatermark, by range. */
    private final long[] durableWatermarks;

    private List<RangeReplica> replicas = List.of();

    KeyspaceReplicas(int keyspaceId, int rangeCount, int shardCount, long bucketMicros, long seal) {
        this.keyspaceId = keyspaceId;
        this.shardCount = shardCount;
        replicasByRange = new RangeReplica[rangeCount];
        durableWatermarks = new long[rangeCount];
        sums = new WriteSums(Math.ceilDiv(rangeCount, shardCount), bucketMicros, seal);
    }

    /** Returns the range's index among those that belong to this shard. */
    int getSlot(int range) {
        return range / shardCount;
    }

    @Nullable
    RangeReplica getReplica(int range) {
        return range >= 0 && range < replicasByRange.length ? replicasByRange[range] : null;
    }

    RunningImports getImports(int range) {
        return importsByRange.computeIfAbsent(range, _ -> new RunningImports());
    }

    /** Returns the replicas in ascending order. The list is never modified. */
    List<RangeReplica> getReplicas() {
        return replicas;
    }

    void setReplicas(List<RangeReplica> newReplicas) {
        replicas.forEach(replica -> replicasByRange[replica.range] = null);
        Arrays.fill(durableWatermarks, Convergence.NO_WATERMARK);
        settledRanges.clear();
        replicas = new ArrayList<>(newReplicas);
        for (RangeReplica replica : replicas) {
            replicasByRange[replica.range] = replica;
            cacheDurableWatermark(replica);
        }
    }

    /** Call this whenever a replica stops being settled, and at any time after it has become so. */
    void cacheSettled(RangeReplica replica) {
        settledRanges.set(replica.range, replica.isSettled() && replica.equals(replicasByRange[replica.range]));
    }

    boolean isKnownSettled(int range) {
        return settledRanges.get(range);
    }

    BitSet excludeKnownSettled(BitSet ranges) {
        var others = (BitSet) ranges.clone();
        others.andNot(settledRanges);
        return others;
    }

    boolean isKnownAllSettled() {
        return settledRanges.cardinality() == replicas.size();
    }

    /** Call this whenever a replica's durableWatermark changes. */
    void cacheDurableWatermark(RangeReplica replica) {
        if (replica.equals(replicasByRange[replica.range])) {
            durableWatermarks[replica.range] = replica.durableWatermark;
        }
    }

    long getMinDurableWatermark(BitSet ranges) {
        return RangeValues.findMinimum(durableWatermarks, ranges);
    }

    long getDurableWatermark(int range) {
        return durableWatermarks[range];
    }
}
