package dev.tutti.replication.handover;

import dev.tutti.core.data.Tokens;
import dev.tutti.replication.handover.HandoverProtocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The result of a {@link Handover}, which is also its stored record.
 *
 * @param partitionCounts by outcome and table name
 * @param damagedRanges those that were left out, because what remains of them may be a part of a write
 * @param retainedPartitions the first of those that are BACKDATED or TOO_LARGE
 */
record HandoverReport(
        Map<Outcome, Map<String, Long>> partitionCounts,
        NavigableSet<Integer> damagedRanges,
        List<RetainedPartition> retainedPartitions) {
    private static final int MAX_LISTED_PARTITION_COUNT = 10_000;

    /** The key is left out, because this is logged. */
    record RetainedPartition(String tableName, long token) {}

    static HandoverReport createEmpty() {
        return new HandoverReport(new TreeMap<>(), new TreeSet<>(), new ArrayList<>());
    }

    void addPartition(Outcome outcome, String tableName, long token) {
        addPartitions(outcome, tableName, 1);
        if (outcome == Outcome.BACKDATED || outcome == Outcome.TOO_LARGE) {
            addRetainedPartition(new RetainedPartition(tableName, token));
        }
    }

    private void addRetainedPartition(RetainedPartition partition) {
        if (retainedPartitions.size() < MAX_LISTED_PARTITION_COUNT) {
            retainedPartitions.add(partition);
        }
    }

    /** Returns false if the members have every write to the partitions with this token. */
    boolean mayRetain(long token, int rangeCount) {
        return retainedPartitions.size() == MAX_LISTED_PARTITION_COUNT
                || damagedRanges.contains(Tokens.getRange(token, rangeCount))
                || retainedPartitions.stream().anyMatch(partition -> partition.token() == token);
    }

    private void addPartitions(Outcome outcome, String tableName, long count) {
        partitionCounts.computeIfAbsent(outcome, _ -> new TreeMap<>()).merge(tableName, count, Long::sum);
    }

    void addReport(HandoverReport other) {
        other.partitionCounts.forEach(
                (outcome, counts) -> counts.forEach((tableName, count) -> addPartitions(outcome, tableName, count)));
        damagedRanges.addAll(other.damagedRanges);
        other.retainedPartitions.forEach(this::addRetainedPartition);
    }

    long countPartitions(Outcome outcome) {
        return partitionCounts.getOrDefault(outcome, Map.of()).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Returns what only the data directory may still hold, each with its reason. */
    List<String> listRetainedData() {
        var retained = new ArrayList<String>();
        if (countPartitions(Outcome.BACKDATED) > 0) {
            retained.add(describePartitions(Outcome.BACKDATED)
                    + " in whole or in part, which have a write from before the table's grace"
                    + " period that could undo a purged delete, increments that are too old to be counted,"
                    + " or a delete of counters from after the removal or replacement");
        }
        if (countPartitions(Outcome.TOO_LARGE) > 0) {
            retained.add(describePartitions(Outcome.TOO_LARGE)
                    + " in whole or in part, which have over "
                    + (UnrepairedScan.MAX_PARTITION_BYTES >> 20) + " MiB of unrepaired writes with one timestamp,"
                    + " below a batch with several, or from before the upgrade to protocol version 6");
        }
        if (!damagedRanges.isEmpty()) {
            retained.add(damagedRanges.size() + " ranges that are damaged or were being rebuilt");
        }
        return retained;
    }

    private String describePartitions(Outcome outcome) {
        return partitionCounts.getOrDefault(outcome, Map.of()).entrySet().stream()
                .map(entry -> entry.getValue() + " partitions of " + entry.getKey())
                .collect(Collectors.joining(" and "));
    }
}
