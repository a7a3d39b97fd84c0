package dev.tutti.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/**
 * The keyspaces and tables, each ascending by id, and the user-defined types.
 *
 * @param modificationEpoch the epoch of the last schema statement
 * @param pendingChanges those of roles too, like statementRecords
 */
public record Schema(
        List<KeyspaceMetadata> keyspaces,
        List<TableMetadata> tables,
        List<TypeMetadata> types,
        int nextKeyspaceId,
        int nextTableId,
        long modificationEpoch,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<PendingChange> pendingChanges,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Truncation> recentTruncations,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ChangeIntent> intents,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<StatementRecord> statementRecords,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<BatchRetention> batchRetentions) {
    public Schema {
        // Metadata from before user-defined types lacks this component.
        types = Objects.requireNonNullElse(types, List.of());
        pendingChanges = Objects.requireNonNullElse(pendingChanges, List.of());
        recentTruncations = Objects.requireNonNullElse(recentTruncations, List.of());
        intents = Objects.requireNonNullElse(intents, List.of());
        batchRetentions = Objects.requireNonNullElse(batchRetentions, List.of());
        statementRecords = Objects.requireNonNullElse(statementRecords, List.of());
    }
}
