package dev.tutti.replication.request;

import dev.tutti.core.data.PartitionKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Part of a listing of partitions.
 *
 * @param keys in ascending order; some may turn out to have no live row
 * @param next the command that continues the listing, or null if its token span is exhausted
 */
public record PartitionPage(
        List<PartitionKey> keys, @Nullable ListCommand next) {}
