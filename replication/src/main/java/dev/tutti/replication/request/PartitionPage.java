package dev.tutti.replication.request;

import dev.tutti.core.data.ListedPartition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Part of a range scan of partitions.
 *
 * @param partitions in ascending order. A result among them is as good as one of {@link DataService#read}.
 * @param next the command that continues the range scan, or null if its token span is exhausted
 */
public record PartitionPage(
        List<ListedPartition> partitions, @Nullable RangeScanCommand next) {}
