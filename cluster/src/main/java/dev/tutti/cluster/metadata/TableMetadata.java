package dev.tutti.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A table.
 *
 * @param id positive and never reused; TRUNCATE allocates a new one
 * @param uuid the id that drivers see, which survives TRUNCATE
 * @param columns ascending by id, so key columns are in key order
 * @param droppedColumnIds ascending; the atoms of these columns are garbage
 * @param columnDrops the latest drop of each column name
 * @param modificationEpoch the epoch in which this record, or a user-defined type of a column, last changed
 */
public record TableMetadata(
        int id,
        UUID uuid,
        int keyspaceId,
        String name,
        List<ColumnMetadata> columns,
        List<Integer> droppedColumnIds,
        List<ColumnDrop> columnDrops,
        TableOptions options,
        GracePolicy gracePolicy,
        long modificationEpoch) {
    /**
     * @param confirmedMicros the time by the cluster clock if that is earlier; 0 in records of earlier releases
     * @param column the definition that was dropped; null in records of earlier releases
     */
    public record ColumnDrop(
            String name,
            long wallMicros,
            long confirmedMicros,

            @JsonProperty(required = false) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            ColumnMetadata column) {
        public ColumnDrop(String name, long wallMicros, long confirmedMicros) {
            this(name, wallMicros, confirmedMicros, null);
        }

        /** Returns the time of the drop even if all wall clocks were ahead, and still are. */
        public long getEarliestMicros() {
            return confirmedMicros != 0 ? confirmedMicros : wallMicros;
        }

        /** Returns when the drop happened. A wall time that is still in the future at nowMicros was wrong. */
        public long getMicros(long nowMicros) {
            return wallMicros > nowMicros ? getEarliestMicros() : wallMicros;
        }
    }

    public TableMetadata {
        // Format version 1 lacks this component.
        columnDrops = Objects.requireNonNullElse(columnDrops, List.of());
    }

    public TableMetadata withModificationEpoch(long epoch) {
        return new TableMetadata(
                id, uuid, keyspaceId, name, columns, droppedColumnIds, columnDrops, options, gracePolicy, epoch);
    }

    public boolean hasCounters() {
        return hasCounters(columns);
    }

    public static boolean hasCounters(List<ColumnMetadata> columns) {
        return columns.stream().anyMatch(column -> ColumnTypeNames.isCounter(column.type()));
    }

    public RestoreState getRestoreState() {
        return RestoreState.parseComment(options.comment());
    }

    /** Returns the last drop of a column of this name. */
    public Optional<ColumnDrop> findDrop(String columnName) {
        return columnDrops.stream()
                .filter(drop -> drop.name().equals(columnName))
                .findFirst();
    }

    public @Nullable ColumnMetadata getColumn(String columnName) {
        return columns.stream()
                .filter(column -> column.name().equals(columnName))
                .findFirst()
                .orElse(null);
    }

    /** Returns the id of the last of the leading columns that form the primary key, or 0 if the key does not lead. */
    public int getLastKeyColumnId() {
        int lastId = 0;
        for (int index = 0; index < columns.size() && columns.get(index).kind().isPrimaryKey(); index++) {
            lastId = columns.get(index).id();
        }
        return lastId;
    }
}
