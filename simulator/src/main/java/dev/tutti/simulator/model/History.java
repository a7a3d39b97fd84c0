package dev.tutti.simulator.model;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.ConfirmationOutcome;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestStatistics;
import dev.tutti.simulator.model.Operation.Span;
import dev.tutti.testkit.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What clients sent and received, and the operator actions and faults that limit what they may expect. */
public final class History {
    private static final long NEVER = Long.MAX_VALUE;

    public record Counts(
            long acknowledgedWrites, long refusedWrites, long unknownWrites, long checkedReads, long confirmedReads) {
        public static final Counts ZERO = new Counts(0, 0, 0, 0, 0);

        public Counts add(Counts other) {
            return new Counts(
                    acknowledgedWrites + other.acknowledgedWrites,
                    refusedWrites + other.refusedWrites,
                    unknownWrites + other.unknownWrites,
                    checkedReads + other.checkedReads,
                    confirmedReads + other.confirmedReads);
        }
    }

    private record ColumnKey(int tableId, int column) {}

    /** Tells whether a finished handover was allowed to withhold a write to key whose lowest timestamp is minTimestamp. */
    public interface WithholdingRule {
        boolean mayWithhold(PartitionKey key, long minTimestamp);
    }

    private record HandoverEnd(long index, WithholdingRule rule) {}

    private final Simulation simulation;
    private final NavigableMap<PartitionKey, List<Operation>> operationsByKey = new TreeMap<>();
    private final Map<ColumnKey, Long> dropStartIndexes = new HashMap<>();
    private final Map<Integer, Long> truncationEndIndexes = new HashMap<>();

    /** Maps the start of each period in which one copy was destroyed and not yet restored to its end. */
    private final NavigableMap<Long, Long> replicaLossPeriods = new TreeMap<>();

    /** By the start of a period in replicaLossPeriods, how the handover of the lost node has ended. */
    private final Map<Long, HandoverEnd> handoverEnds = new HashMap<>();

    private int pendingHandoverCount;
    private long nextIndex;
    private long quorumErrorCount;
    private long confirmedReadCount;
    private long sampleMismatchCount;

    public History(Simulation simulation) {
        this.simulation = simulation;
    }

    /** Records an invocation. Call the result when the response arrives. */
    public Supplier<Span> beginSpan(String coordinator, ConsistencyLevel consistency) {
        long startIndex = nextIndex++;
        long startNanos = simulation.getNowNanos();
        return () ->
                new Span(startIndex, nextIndex++, startNanos, simulation.getNowNanos(), coordinator, consistency, null);
    }

    public void add(Operation operation) {
        operationsByKey.computeIfAbsent(operation.key(), _ -> new ArrayList<>()).add(operation);
    }

    /** Records that the tables and columns that metadata has dropped or truncated may lose their data from now on. */
    public void recordDrops(ClusterMetadata metadata) {
        for (int tableId = 1; tableId < metadata.getCheckpoint().schema().nextTableId(); tableId++) {
            TableMetadata table = metadata.getTable(tableId);
            for (int column : table == null ? List.of(Atom.ALL_COLUMNS) : table.droppedColumnIds()) {
                dropStartIndexes.putIfAbsent(new ColumnKey(tableId, column), nextIndex++);
            }
        }
    }

    /** Records that the truncation that retired tableId has returned. */
    public void recordTruncationEnd(int tableId) {
        truncationEndIndexes.putIfAbsent(tableId, nextIndex++);
    }

    /** Records that one node's data was destroyed, and with it any write that only that node had. */
    public void recordReplicaLoss() {
        if (!replicaLossPeriods.containsValue(NEVER)) {
            replicaLossPeriods.put(nextIndex++, NEVER);
        }
    }

    /**
     * Records that the node of the latest loss keeps its disk, and will hand over its writes. Call the result at the end of
     * that, with the writes that it may have left behind.
     */
    public Consumer<WithholdingRule> beginHandover() {
        long lossIndex = replicaLossPeriods.lastKey();
        pendingHandoverCount++;
        return rule -> {
            pendingHandoverCount--;
            handoverEnds.put(lossIndex, new HandoverEnd(nextIndex++, rule));
        };
    }

    public boolean hasPendingHandover() {
        return pendingHandoverCount > 0;
    }

    public void recordReplicaRecovery() {
        replicaLossPeriods.replaceAll((_, endIndex) -> Math.min(endIndex, nextIndex));
    }

    /** Records that a running coordinator could not complete a valid request at QUORUM. */
    public void recordQuorumError() {
        quorumErrorCount++;
    }

    public long getQuorumErrorCount() {
        return quorumErrorCount;
    }

    /** Records the final counters of a coordinator. */
    public void recordConfirmations(RequestStatistics statistics) {
        confirmedReadCount += statistics.confirmationCounts().getOrDefault(ConfirmationOutcome.CONFIRMED, 0L);
        sampleMismatchCount += statistics.sampleMismatchCount();
    }

    public Counts countOperations() {
        return operationsByKey.values().stream()
                .flatMap(List::stream)
                .map(operation -> switch (operation) {
                    case Operation.Read _ -> new Counts(0, 0, 0, 1, 0);
                    case Operation.Write write ->
                        switch (write.outcome()) {
                            case ACKNOWLEDGED -> new Counts(1, 0, 0, 0, 0);
                            case REFUSED -> new Counts(0, 1, 0, 0, 0);
                            case UNKNOWN -> new Counts(0, 0, 1, 0, 0);
                        };
                })
                .reduce(new Counts(0, 0, 0, 0, confirmedReadCount), Counts::add);
    }

    /** Throws {@link AssertionError} for the first read that breaks a promise. All writes must have ended. */
    public void check() {
        operationsByKey.values().forEach(operations -> new PartitionChecker(this, operations).check());
        if (sampleMismatchCount > 0) {
            throw new AssertionError("a sampled read reported differing replicas: " + sampleMismatchCount + " times");
        }
    }

    boolean isDroppedBefore(int tableId, int column, long index) {
        return dropStartIndexes.getOrDefault(new ColumnKey(tableId, column), NEVER) < index;
    }

    boolean isTruncatedBefore(int tableId, long index) {
        return truncationEndIndexes.getOrDefault(tableId, NEVER) < index;
    }

    /** The result tells whether a copy was lost or incomplete at any time since this call. */
    public BooleanSupplier watchReplicaLoss() {
        long startIndex = nextIndex;
        return () -> hasReplicaLossBetween(startIndex, nextIndex);
    }

    /** Returns whether the only replica with a write may have been lost, and had not handed it over before the read. */
    public boolean mayHaveLostWrite(PartitionKey key, long minTimestamp, Span write, Span read) {
        return replicaLossPeriods.headMap(read.endIndex(), true).entrySet().stream()
                .filter(period -> period.getValue() > write.startIndex())
                .map(period -> handoverEnds.getOrDefault(period.getKey(), new HandoverEnd(NEVER, (_, _) -> true)))
                .anyMatch(end -> end.index() > read.startIndex() || end.rule().mayWithhold(key, minTimestamp));
    }

    boolean hasReplicaLossBetween(long startIndex, long endIndex) {
        Map.Entry<Long, Long> period = replicaLossPeriods.floorEntry(endIndex);
        return period != null && period.getValue() > startIndex;
    }
}
