package dev.tutti.cluster.metadata;

import java.util.List;

/**
 * The keyspaces and tables, each ascending by id.
 *
 * @param modificationEpoch the epoch of the last schema statement
 */
public record Schema(
        List<KeyspaceMetadata> keyspaces,
        List<TableMetadata> tables,
        int nextKeyspaceId,
        int nextTableId,
        long modificationEpoch) {}
