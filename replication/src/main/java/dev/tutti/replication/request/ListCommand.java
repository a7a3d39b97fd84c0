package dev.tutti.replication.request;

import dev.tutti.core.data.PartitionKey;
import org.jspecify.annotations.Nullable;

/**
 * Lists the partitions of a table whose tokens lie between firstToken and lastToken, both inclusive.
 *
 * @param afterKey if not null, only keys above it are listed
 * @param limit the most keys that one page holds
 */
public record ListCommand(
        int tableId,
        long firstToken,
        long lastToken,
        @Nullable PartitionKey afterKey,
        int limit) {}
