package dev.tutti.cluster.change;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.Replication;
import dev.tutti.cluster.metadata.TableMetadata.ColumnDrop;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.cluster.metadata.TableOptions.TuningValue;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A change of keyspaces, tables or types. For IF [NOT] EXISTS, the caller ignores the corresponding rejection. */
public sealed interface SchemaChange extends MetadataChange
        permits TypeChange,
                SchemaChange.CreateKeyspace,
                SchemaChange.AlterKeyspace,
                SchemaChange.DropKeyspace,
                SchemaChange.CreateTable,
                SchemaChange.AddColumns,
                SchemaChange.DropColumns,
                SchemaChange.AlterTableOptions,
                SchemaChange.InheritDeletions,
                SchemaChange.CorrectCreationTimes,
                SchemaChange.TruncateTable,
                SchemaChange.DropTable {
    /**
     * Returns the change as made by the request with this default timestamp, which a driver's repeat keeps. The repeat
     * of a truncation or drop is rejected as OUTCOME_UNKNOWN.
     */
    default SchemaChange withClientTimestamp(long timestamp) {
        return switch (this) {
            case TruncateTable truncation -> new TruncateTable(truncation.keyspace(), truncation.table(), timestamp);
            case DropKeyspace drop -> new DropKeyspace(drop.keyspace(), timestamp);
            case DropTable drop -> new DropTable(drop.keyspace(), drop.table(), timestamp);
            case DropColumns drop ->
                new DropColumns(drop.keyspace(), drop.table(), drop.columns(), drop.ignoresMissing(), timestamp);
            default -> this;
        };
    }

    /** Returns what {@link #withClientTimestamp} has set, or null. */
    default @Nullable Long clientTimestamp() {
        return null;
    }

    /** A column without an id. The order of the definitions of one key kind is the order of that key. */
    record ColumnDefinition(String name, ColumnKind kind, String type, boolean isDescending) {}

    record CreateKeyspace(String keyspace, Replication replication) implements SchemaChange {}

    /**
     * Changing the replication factor moves ranges; changing it back cancels the move.
     *
     * @param keepsHigherFactor whether the keyspace's factor stays if it is above that of replication
     */
    record AlterKeyspace(String keyspace, Replication replication, boolean keepsHigherFactor) implements SchemaChange {
        public AlterKeyspace(String keyspace, Replication replication) {
            this(keyspace, replication, false);
        }
    }

    record DropKeyspace(String keyspace, @Nullable Long clientTimestamp) implements SchemaChange {
        public DropKeyspace(String keyspace) {
            this(keyspace, null);
        }
    }

    record CreateTable(String keyspace, String table, List<ColumnDefinition> columns, TableOptions options)
            implements SchemaChange {}

    /** With ignoresExisting, columns that exist are skipped; without, they make the change INVALID. */
    record AddColumns(String keyspace, String table, List<ColumnDefinition> columns, boolean ignoresExisting)
            implements SchemaChange {}

    /** With ignoresMissing, unknown columns are skipped; without, they make the change INVALID. */
    record DropColumns(
            String keyspace,
            String table,
            List<String> columns,
            boolean ignoresMissing,
            @Nullable Long clientTimestamp) implements SchemaChange {
        public DropColumns(String keyspace, String table, List<String> columns, boolean ignoresMissing) {
            this(keyspace, table, columns, ignoresMissing, null);
        }
    }

    /** Null leaves an option as it is. */
    record AlterTableOptions(
            String keyspace,
            String table,
            @Nullable Integer gcGraceSeconds,
            @Nullable Integer defaultTtlSeconds,
            @Nullable String comment,
            @Nullable Boolean isInImportMode,
            Map<String, TuningValue> tuningValues)
            implements SchemaChange {
        public AlterTableOptions {
            // A stored vote of an earlier release lacks this component.
            tuningValues = Objects.requireNonNullElse(tuningValues, Map.of());
        }

        public AlterTableOptions(
                String keyspace,
                String table,
                @Nullable Integer gcGraceSeconds,
                @Nullable Integer defaultTtlSeconds,
                @Nullable String comment,
                @Nullable Boolean isInImportMode) {
            this(keyspace, table, gcGraceSeconds, defaultTtlSeconds, comment, isInImportMode, Map.of());
        }

        public AlterTableOptions(
                String keyspace,
                String table,
                @Nullable Integer gcGraceSeconds,
                @Nullable Integer defaultTtlSeconds,
                @Nullable String comment) {
            this(keyspace, table, gcGraceSeconds, defaultTtlSeconds, comment, null);
        }
    }

    /**
     * Makes a restored table refuse or hide the writes that its original did. Repeating it changes nothing.
     *
     * @param timestampFloorMicros see {@link dev.tutti.cluster.metadata.GracePolicy}
     */
    record InheritDeletions(String keyspace, String table, long timestampFloorMicros, List<ColumnDrop> columnDrops)
            implements SchemaChange {}

    /**
     * Restarts the age of each table that was created or truncated by clocks that were ahead, and lowers the statement timestamps that they recorded. NOT_FOUND if there is none.
     */
    record CorrectCreationTimes() implements SchemaChange {}

    /**
     * Gives the table a new id.
     *
     * @param clientTimestamp unless null, identifies the request: a repeat is rejected as OUTCOME_UNKNOWN
     */
    record TruncateTable(
            String keyspace, String table, @Nullable Long clientTimestamp) implements SchemaChange {
        public TruncateTable(String keyspace, String table) {
            this(keyspace, table, null);
        }
    }

    record DropTable(
            String keyspace, String table, @Nullable Long clientTimestamp) implements SchemaChange {
        public DropTable(String keyspace, String table) {
            this(keyspace, table, null);
        }
    }
}
