package dev.tutti.replication.convergence.state;

import static dev.tutti.replication.convergence.Convergence.NO_WATERMARK;
import static dev.tutti.replication.convergence.state.ReplicaColumns.ADMISSION_EPOCH;
import static dev.tutti.replication.convergence.state.ReplicaColumns.COMPLETE_HLC_TIME;
import static dev.tutti.replication.convergence.state.ReplicaColumns.DURABLE_COMPLETE_HLC_TIME;
import static dev.tutti.replication.convergence.state.ReplicaColumns.DURABLE_WATERMARK;
import static dev.tutti.replication.convergence.state.ReplicaColumns.IS_WAITING;
import static dev.tutti.replication.convergence.state.ReplicaColumns.PHASE;
import static dev.tutti.replication.convergence.state.ReplicaColumns.PINNED_WATERMARK;
import static dev.tutti.replication.convergence.state.ReplicaColumns.PURGE_FENCE_HLC_TIME;
import static dev.tutti.replication.convergence.state.ReplicaColumns.RANGE;
import static dev.tutti.replication.convergence.state.ReplicaColumns.STEP;
import static dev.tutti.replication.convergence.state.ReplicaColumns.WATERMARK;

import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.RangeValues;
import dev.tutti.core.data.Shards;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of one keyspace that a shard replicates. No method but {@link #setReplicas} visits every replica object.
 * Confined to the shard's event loop.
 */
public final class KeyspaceReplicas {
    /** Receives a whole copy's watermarks. */
    public interface WatermarkVisitor {
        /**
         * @param pinnedWatermark the durable watermark, or the lower one at which a running transfer began
         * @param purgeFenceHlcTime see {@link RangeReplica#raisePurgeFence}
         */
        void visitRange(int range, long durableWatermark, long pinnedWatermark, long purgeFenceHlcTime);
    }

    public final int keyspaceId;
    public final WriteSums sums;
    public final SummaryIndex summaries;

    /** Ranges that have moved away and whose data has yet to be discarded. Persisted. */
    public final BitSet obsoleteRanges = new BitSet();

    /** The watermarks of the whole replicas that were retired since the last save, although no move has pulled them. */
    final Map<Integer, Long> unpulledWatermarksByRange = new TreeMap<>();

    /** The obsolete ranges whose data the running discard covers. */
    public final BitSet discardingRanges = new BitSet();

    private final int shardCount;
    private final @Nullable RangeReplica[] replicasByRange;
    private final @Nullable RunningImports[] importsBySlot;
    private final int[] countsByState = new int[ReplicaState.ALL.size()];

    // Requests read these two instead of the replicas, which are too large to stay in the processor's cache.
    private final BitSet readyRanges = new BitSet();
    private final long[] durableWatermarksByRange;

    private long lastImportToken = ReplicaLink.NO_TOKEN;
    private List<RangeReplica> replicas = List.of();
    private ReplicaColumns columns = new ReplicaColumns(0);

    /** Those of the epoch that the replicas reflect. */
    @Nullable
    RangeTable<ReplicaSet> replicaSets;

    KeyspaceReplicas(int keyspaceId, int rangeCount, int shardCount, long bucketMicros, long closedTimestamp) {
        this.keyspaceId = keyspaceId;
        this.shardCount = shardCount;
        replicasByRange = new RangeReplica[rangeCount];
        importsBySlot = new RunningImports[Math.ceilDiv(rangeCount, shardCount)];
        durableWatermarksByRange = new long[rangeCount];
        summaries = new SummaryIndex(rangeCount, shardCount);
        sums = new WriteSums(Math.ceilDiv(rangeCount, shardCount), bucketMicros, closedTimestamp);
    }

    /** Returns the range's index among those that belong to this shard. */
    public int getSlot(int range) {
        return Shards.getSlot(range, shardCount);
    }

    public @Nullable RangeReplica getReplica(int range) {
        return range >= 0 && range < replicasByRange.length ? replicasByRange[range] : null;
    }

    /** Returns a token that no link has had. Tokens count up from a random number, so a column of them is stored compactly. */
    long createImportToken(RandomGenerator random) {
        lastImportToken = lastImportToken == ReplicaLink.NO_TOKEN ? random.nextLong() : lastImportToken + 1;
        return lastImportToken;
    }

    public RunningImports getImports(int range) {
        RunningImports imports = importsBySlot[getSlot(range)];
        if (imports == null) {
            imports = new RunningImports();
            importsBySlot[getSlot(range)] = imports;
        }
        return imports;
    }

    /** Returns the replicas in ascending order. The list is never modified. */
    public List<RangeReplica> getReplicas() {
        return replicas;
    }

    /** Returns the ranges of {@link #getReplicas}. */
    public IntStream streamRanges() {
        return Arrays.stream(columns.getColumn(RANGE)).mapToInt(range -> (int) range);
    }

    /** Keeps the replicas that are not retired, and adds the admitted ones, which ascend by range. */
    void setReplicas(List<RangeReplica.Admission> admissions) {
        int count = Arrays.stream(countsByState).sum() + admissions.size();
        var newColumns = new ReplicaColumns(count);
        var newReplicas = new ArrayList<RangeReplica>(count);
        var ranges = new BitSet(replicasByRange.length);
        replicas.stream().filter(replica -> !replica.isRetired()).forEach(replica -> ranges.set(replica.range));
        admissions.forEach(admission -> ranges.set(admission.range()));
        Iterator<RangeReplica.Admission> remainingAdmissions = admissions.iterator();
        // A loop in this method, which runs rarely, would be interpreted.
        ranges.stream().forEach(range -> {
            RangeReplica replica = replicasByRange[range];
            if (replica == null) {
                replica = new RangeReplica(this, remainingAdmissions.next(), newColumns, newReplicas.size());
                replicasByRange[range] = replica;
            } else {
                replica.moveToRow(newColumns, newReplicas.size());
            }
            newReplicas.add(replica);
        });
        replicas = newReplicas;
        columns = newColumns;
        indexDurableWatermarks();
    }

    /** Records a transition; null stands for the time before an admission and after a retirement. */
    void recordState(int range, @Nullable ReplicaState previous, @Nullable ReplicaState next) {
        if (previous != null) {
            countsByState[previous.ordinal()]--;
        }
        if (next == null) {
            replicasByRange[range] = null;
            durableWatermarksByRange[range] = NO_WATERMARK;
        } else {
            countsByState[next.ordinal()]++;
        }
        summaries.remove(range);
        readyRanges.set(range, next == ReplicaState.READY);
    }

    public int countReplicas(Predicate<ReplicaState> filter) {
        int count = 0;
        for (int ordinal = 0; ordinal < countsByState.length; ordinal++) {
            if (countsByState[ordinal] != 0 && filter.test(ReplicaState.ALL.get(ordinal))) {
                count += countsByState[ordinal];
            }
        }
        return count;
    }

    /** Returns the replicas with the state's phase and step, lazily, unless they are {@link ReplicaState#READY}. */
    public Stream<RangeReplica> streamUnreadyReplicas(ReplicaState state) {
        return IntStream.range(0, replicas.size())
                .filter(row ->
                        columns.get(STEP, row) == state.getStep().code && !isReady((int) columns.get(RANGE, row)))
                .mapToObj(replicas::get)
                .filter(replica -> replica.getPhase() == state.getPhase());
    }

    /** Returns the replicas that are {@link RangeReplica#setWaiting waiting} or whose watermark is below lagHlcTime. */
    public List<RangeReplica> listWaitingOrLagging(long lagHlcTime) {
        var selected = new ArrayList<RangeReplica>();
        for (int row = 0; row < replicas.size(); row++) {
            if (columns.get(IS_WAITING, row) != 0 || columns.get(DURABLE_WATERMARK, row) < lagHlcTime) {
                selected.add(replicas.get(row));
            }
        }
        return selected;
    }

    /** Returns the replicas that have mark, lazily. */
    public Stream<RangeReplica> streamMarkedReplicas(RebuildMark mark) {
        return IntStream.range(0, replicas.size())
                .filter(row -> (columns.get(ReplicaColumns.REBUILD_MARKS, row) & mark.bit) != 0)
                .mapToObj(replicas::get);
    }

    /**
     * Counts the replicas that are not excluded although a peer is, and that would not be {@link RangeReplica#isCovered covered}
     * after a power loss.
     */
    public int countUncovered(int localNodeId) {
        RangeTable<ReplicaSet> sets = replicaSets;
        if (sets == null || sets.streamValues().noneMatch(ReplicaSet::hasExclusion)) {
            return 0;
        }
        // A loop in this method, which runs rarely, would be interpreted.
        return (int) IntStream.range(0, replicas.size())
                .filter(row -> {
                    ReplicaSet set = sets.get((int) columns.get(RANGE, row));
                    return columns.get(ReplicaColumns.DURABLE_COVERED_EPOCH, row) < set.exclusionEpoch()
                            && !set.isExcluded(localNodeId);
                })
                .count();
    }

    public boolean isReady(int range) {
        return readyRanges.get(range);
    }

    public boolean areAllReady() {
        return countsByState[ReplicaState.READY.ordinal()] == replicas.size();
    }

    public BitSet excludeReady(BitSet ranges) {
        var others = (BitSet) ranges.clone();
        others.andNot(readyRanges);
        return others;
    }

    public long getDurableWatermark(int range) {
        return durableWatermarksByRange[range];
    }

    public long getMinDurableWatermark(BitSet ranges) {
        return RangeValues.findMinimum(durableWatermarksByRange, ranges);
    }

    /** Returns {@link Long#MAX_VALUE} if there is no replica. */
    public long getMinDurableWatermark() {
        long minimum = Long.MAX_VALUE;
        for (long watermark : columns.getColumn(DURABLE_WATERMARK)) {
            minimum = Math.min(minimum, watermark);
        }
        return minimum;
    }

    public void visitWholeRanges(WatermarkVisitor visitor) {
        for (int row = 0; row < replicas.size(); row++) {
            long watermark = columns.get(DURABLE_WATERMARK, row);
            if (columns.get(PHASE, row) == Phase.WHOLE.code && watermark != NO_WATERMARK) {
                visitor.visitRange(
                        (int) columns.get(RANGE, row),
                        watermark,
                        Math.min(watermark, columns.get(PINNED_WATERMARK, row)),
                        columns.get(PURGE_FENCE_HLC_TIME, row));
            }
        }
    }

    byte[] encodeReplicas() {
        return ColumnCodec.encode(columns.listStoredColumns());
    }

    /** Returns one value per row of {@link #encodeReplicas}. */
    byte[] encodeCoveredEpochs() {
        return ColumnCodec.encode(new long[][] {columns.getColumn(ReplicaColumns.COVERED_EPOCH)});
    }

    /** Returns one value per row of {@link #encodeReplicas}. */
    byte[] encodeRebuildMarks() {
        return ColumnCodec.encode(new long[][] {columns.getColumn(ReplicaColumns.REBUILD_MARKS)});
    }

    /** Applies stored state to the replicas that it describes, and marks its other ranges obsolete. */
    void restoreReplicas(StateStore.KeyspaceState state) {
        long[][] stored = ColumnCodec.decode(state.replicas(), ReplicaColumns.STORED_COLUMN_COUNT);
        long[] coveredEpochs = ColumnCodec.decodeOptionalColumn(state.coveredEpochs(), stored[RANGE].length);
        long[] rebuildMarks = ColumnCodec.decodeOptionalColumn(state.rebuildMarks(), stored[RANGE].length);
        BitSet storedObsoleteRanges = BitSet.valueOf(state.obsoleteRanges());
        for (int row = 0; row < stored[RANGE].length; row++) {
            int range = (int) stored[RANGE][row];
            RangeReplica replica = getReplica(range);
            if (replica != null && replica.getAdmissionEpoch() == stored[ADMISSION_EPOCH][row]) {
                replica.restore(stored, row, rebuildMarks[row], coveredEpochs[row]);
            } else {
                storedObsoleteRanges.set(range);
                if (stored[ReplicaColumns.PHASE][row] == ReplicaState.Phase.WHOLE.code) {
                    unpulledWatermarksByRange.put(range, stored[WATERMARK][row]);
                }
            }
        }
        obsoleteRanges.or(storedObsoleteRanges);
        reclaimObsoleteRanges();
        indexDurableWatermarks();
    }

    /** Leaves the data of an obsolete range that has a replica again to the discard of that replica. */
    void reclaimObsoleteRanges() {
        for (int range : obsoleteRanges.stream().toArray()) {
            RangeReplica replica = getReplica(range);
            if (replica != null) {
                obsoleteRanges.clear(range);
                replica.markHoldingAtoms();
            }
        }
    }

    /** Returns the action that makes the present HLC times and covered epochs the durable ones, for when they have been logged. */
    Runnable captureHlcTimes() {
        ReplicaColumns captured = columns;
        long[] completeHlcTimes = captured.getColumn(COMPLETE_HLC_TIME).clone();
        long[] watermarks = captured.getColumn(WATERMARK).clone();
        long[] coveredEpochs = captured.getColumn(ReplicaColumns.COVERED_EPOCH).clone();
        // A change of replicas replaces the columns, and is followed by a save of its own.
        return () -> {
            for (int row = 0; row < watermarks.length; row++) {
                long completeHlcTime = Math.max(captured.get(DURABLE_COMPLETE_HLC_TIME, row), completeHlcTimes[row]);
                // A rebuild may have reset completeHlcTime and the covered epoch in the meantime.
                captured.set(
                        DURABLE_COMPLETE_HLC_TIME,
                        row,
                        Math.min(completeHlcTime, captured.get(COMPLETE_HLC_TIME, row)));
                captured.raise(DURABLE_WATERMARK, row, watermarks[row]);
                captured.raise(
                        ReplicaColumns.DURABLE_COVERED_EPOCH,
                        row,
                        Math.min(coveredEpochs[row], captured.get(ReplicaColumns.COVERED_EPOCH, row)));
            }
            indexDurableWatermarks();
        };
    }

    private void indexDurableWatermarks() {
        for (int row = 0; row < replicas.size(); row++) {
            durableWatermarksByRange[(int) columns.get(RANGE, row)] = columns.get(DURABLE_WATERMARK, row);
        }
    }
}
