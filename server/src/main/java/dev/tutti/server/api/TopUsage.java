package dev.tutti.server.api;

import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What uses the most of a node or of the cluster.
 *
 * @param clients by address
 */
public record TopUsage(List<Load> clients, List<Load> roles, List<LargePartition> largestPartitions) {
    public static final TopUsage NONE = new TopUsage(List.of(), List.of(), List.of());

    /** For each measure. Every status holds the lists of all nodes, so they are short. */
    static final int MAX_LISTED_COUNT = 5;

    /** The reads and writes of a client or a role, and the size of their requests and responses. */
    public record Load(String name, long requestsPerSecond, long bytesPerSecond) {
        private Load add(Load other) {
            return new Load(name, requestsPerSecond + other.requestsPerSecond, bytesPerSecond + other.bytesPerSecond);
        }
    }

    /** @param storedBytes a lower bound of the size of one copy on disk */
    public record LargePartition(String table, long token, long storedBytes) {}

    /** Sums the loads of equal name, takes the largest copy of each partition, and keeps the top of each list. */
    public static TopUsage select(Stream<Load> clients, Stream<Load> roles, Stream<LargePartition> partitions) {
        Comparator<LargePartition> bySize = Comparator.comparingLong(LargePartition::storedBytes);
        return new TopUsage(
                selectBusiest(clients),
                selectBusiest(roles),
                partitions
                        .collect(Collectors.toMap(
                                partition -> List.of(partition.table(), partition.token()),
                                Function.identity(),
                                BinaryOperator.maxBy(bySize)))
                        .values()
                        .stream()
                        .sorted(bySize.reversed())
                        .limit(MAX_LISTED_COUNT)
                        .toList());
    }

    public static TopUsage combine(List<TopUsage> usages) {
        return select(
                usages.stream().flatMap(usage -> usage.clients.stream()),
                usages.stream().flatMap(usage -> usage.roles.stream()),
                usages.stream().flatMap(usage -> usage.largestPartitions.stream()));
    }

    /** A scan has few requests and many bytes, so the top of both measures is kept. */
    private static List<Load> selectBusiest(Stream<Load> loads) {
        var sums = loads.collect(Collectors.toMap(Load::name, Function.identity(), Load::add))
                .values();
        Comparator<Load> byBytes =
                Comparator.comparingLong(Load::bytesPerSecond).reversed();
        return Stream.of(
                        byBytes,
                        Comparator.comparingLong(Load::requestsPerSecond).reversed())
                .flatMap(order -> sums.stream().sorted(order).limit(MAX_LISTED_COUNT))
                .distinct()
                .sorted(byBytes)
                .toList();
    }
}
