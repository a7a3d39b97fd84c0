package dev.tutti.cql.execution;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.Role.Permission;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.TypeGraph;
import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.cql.schema.Table;
import java.util.Collections;
import java.util.List;

/**
 * What a plan assumes about one table. Immutable.
 *
 * @param permission READ or WRITE
 * @param writtenColumnIds empty for a read
 * @param usesDefaultTtl whether the written cells may get the table's default time to live
 */
public record TableAccess(Table table, Permission permission, List<Integer> writtenColumnIds, boolean usesDefaultTtl) {
    public static TableAccess ofRead(Table table) {
        return new TableAccess(table, Permission.READ, List.of(), false);
    }

    /** Returns whether a plan for latest would read or write what this one does. */
    boolean isValidAt(ClusterMetadata latest) {
        TableMetadata planned = table.getMetadata();
        TableMetadata current = latest.getTable(planned.id());
        if (current == null || !areTypesValidAt(latest)) {
            return false;
        }
        if (permission == Permission.READ) {
            return current.columns().equals(planned.columns());
        }
        return Collections.disjoint(writtenColumnIds, current.droppedColumnIds())
                && (!usesDefaultTtl
                        || current.options().defaultTtlSeconds()
                                == planned.options().defaultTtlSeconds());
    }

    /** A driver omits the fields that this node did not announce, so an added field outdates a write too. */
    private boolean areTypesValidAt(ClusterMetadata latest) {
        List<TypeMetadata> currentTypes = latest.getTypes(table.getMetadata().keyspaceId());
        return currentTypes.containsAll(permission == Permission.READ ? table.getUsedTypes() : collectWrittenTypes());
    }

    private List<TypeMetadata> collectWrittenTypes() {
        return new TypeGraph(table.getUsedTypes())
                .collectTypes(table.getMetadata().columns().stream()
                        .filter(column -> column.kind().isPrimaryKey() || writtenColumnIds.contains(column.id()))
                        .map(ColumnMetadata::type)
                        .toList());
    }

    /** Returns whether the access has left nothing behind: it is a read, or its table was truncated or dropped. */
    boolean isRepeatableAt(ClusterMetadata latest) {
        return permission == Permission.READ || latest.isTableDropped(table.getId());
    }
}
