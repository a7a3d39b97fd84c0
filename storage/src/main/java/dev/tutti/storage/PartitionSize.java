package dev.tutti.storage;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** @param storedBytes a lower bound of what the partition takes in files */
public record PartitionSize(int tableId, long token, long storedBytes) {
    private static final int MAX_LISTED_COUNT = 10;

    /** Sums the parts of each partition, and returns the few largest partitions, largest first. */
    public static List<PartitionSize> findLargest(Stream<PartitionSize> parts) {
        return parts
                .collect(Collectors.groupingBy(
                        part -> new PartitionSize(part.tableId, part.token, 0),
                        Collectors.summingLong(PartitionSize::storedBytes)))
                .entrySet()
                .stream()
                .map(entry -> new PartitionSize(entry.getKey().tableId, entry.getKey().token, entry.getValue()))
                .sorted(Comparator.comparingLong(PartitionSize::storedBytes).reversed())
                .limit(MAX_LISTED_COUNT)
                .toList();
    }
}
