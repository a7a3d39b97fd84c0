package dev.tutti.replication.snapshot;

import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.RoleChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.change.TypeChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.RestoreState;
import dev.tutti.cluster.metadata.Role.Grant;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Keyspace;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreTarget;
import dev.tutti.replication.snapshot.SnapshotProtocol.Role;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Decides what a restore has to create at one epoch, and how far it has come. Methods throw {@link SnapshotException}. */
final class RestorePlan {
    private static final int RESTORE_GRACE_SECONDS = 365 * 86_400;

    /** The keyspaces that CQL serves itself, and that would hide a stored one. */
    private static final Set<String> SYSTEM_KEYSPACE_NAMES =
            Set.of("system", "system_auth", "system_schema", "system_virtual_schema");

    private final Catalog catalog;
    private final String snapshotId;
    private final ClusterMetadata metadata;

    /** Whether the completion was interrupted after it may have removed some markers. */
    private final boolean wasCompleting;

    RestorePlan(RestoreRequest request, ClusterMetadata metadata) {
        catalog = request.catalog();
        snapshotId = request.snapshotId();
        this.metadata = metadata;
        int minRangeCount = catalog.tables().stream()
                .flatMap(table -> findProgress(table).stream())
                .min(Integer::compare)
                .orElse(0);
        wasCompleting = minRangeCount == RestoreProgress.ALL_RANGES
                && catalog.tables().stream().allMatch(this::exists)
                && catalog.tables().stream().anyMatch(this::hasFinalMarker);
    }

    /** Returns the changes that create what is missing of the catalog, each of which leaves a state that can be continued. */
    List<MetadataChange> listChanges() {
        var changes = new ArrayList<MetadataChange>();
        for (Keyspace keyspace : catalog.keyspaces()) {
            if (SYSTEM_KEYSPACE_NAMES.contains(keyspace.name())) {
                throw new SnapshotException(
                        "keyspace " + keyspace.name() + " is a system keyspace; choose another name with --rename");
            }
            if (metadata.getKeyspace(keyspace.name()) == null) {
                changes.add(new SchemaChange.CreateKeyspace(keyspace.name(), keyspace.replication()));
            }
            changes.addAll(defineMissingTypes(keyspace));
        }
        if (!wasCompleting) {
            catalog.tables().forEach(table -> changes.addAll(defineTable(table)));
        }
        catalog.roles().forEach(role -> changes.addAll(defineRole(role)));
        return changes;
    }

    /** Call it at an epoch that has the changes of {@link #listChanges}. */
    RestoreProgress describeProgress() {
        var targets = new ArrayList<RestoreTarget>();
        var restoredRangeCounts = new TreeMap<String, Integer>();
        for (Table table : catalog.tables()) {
            targets.add(new RestoreTarget(snapshotId, table, requireTable(table).id()));
            restoredRangeCounts.put(
                    table.getQualifiedName(), wasCompleting ? RestoreProgress.ALL_RANGES : requireProgress(table));
        }
        return new RestoreProgress(targets, restoredRangeCounts, listWarnings());
    }

    static boolean wasTruncated(TableMetadata table, ClusterMetadata metadata) {
        return !table.uuid().equals(metadata.getIdentity().computeTableUuid(table.id()));
    }

    /**
     * Values are stored by position, so an existing type must have exactly the snapshot's fields. Once the restore has
     * created all tables of the keyspace, ALTER TYPE is as safe for them as for any other.
     */
    private List<TypeChange> defineMissingTypes(Keyspace keyspace) {
        KeyspaceMetadata target = metadata.getKeyspace(keyspace.name());
        List<TypeMetadata> existingTypes = target == null ? List.of() : metadata.getTypes(target.id());
        List<Table> tables = catalog.tables().stream()
                .filter(table -> table.keyspace().equals(keyspace.name()))
                .toList();
        if (!tables.isEmpty() && tables.stream().allMatch(this::exists)) {
            return List.of();
        }
        var changes = new ArrayList<TypeChange>();
        for (SnapshotProtocol.UserType type : keyspace.types()) {
            TypeMetadata existing = existingTypes.stream()
                    .filter(candidate -> candidate.name().equals(type.name()))
                    .findFirst()
                    .orElse(null);
            if (existing == null) {
                changes.add(new TypeChange.CreateType(keyspace.name(), type.name(), type.fields()));
            } else if (!existing.fields().equals(type.fields())) {
                throw new SnapshotException("type " + keyspace.name() + "." + type.name()
                        + " already exists with other fields than in the snapshot."
                        + " Restore under another keyspace name with --rename, or drop the type first");
            }
        }
        return changes;
    }

    private List<SchemaChange> defineTable(Table table) {
        if (exists(table)) {
            var _ = requireProgress(table);
            return List.of();
        }
        return List.of(new SchemaChange.CreateTable(
                table.keyspace(),
                table.name(),
                table.columns().stream()
                        .map(column -> new SchemaChange.ColumnDefinition(
                                column.name(), column.kind(), column.type(), column.isDescending()))
                        .toList(),
                new TableOptions(
                        RESTORE_GRACE_SECONDS,
                        table.options().defaultTtlSeconds(),
                        new TableRestore(snapshotId, table).formatComment(0),
                        false,
                        table.options().tuningValues())));
    }

    private List<RoleChange> defineRole(Role role) {
        if (metadata.getRole(role.name()) != null) {
            return List.of();
        }
        List<Grant> grants = role.grants().stream().filter(this::canGrant).toList();
        var creation = new RoleChange.CreateRole(role.name(), role.passwordHash(), role.isSuperuser(), role.priority());
        return List.of(grants.isEmpty() ? creation : new RoleChange.CreateRoleWithPermissions(creation, grants));
    }

    private boolean canGrant(Grant grant) {
        String name = grant.keyspace();
        return name == null
                || metadata.getKeyspace(name) != null
                || catalog.keyspaces().stream().map(Keyspace::name).anyMatch(name::equals);
    }

    private List<String> listWarnings() {
        var warnings = new ArrayList<String>();
        int nodeCount = metadata.getNodes().size();
        for (Keyspace keyspace : catalog.keyspaces()) {
            KeyspaceMetadata target = metadata.getKeyspace(keyspace.name());
            int factor = target == null ? 1 : target.replication().factor();
            if (nodeCount < ConsistencyLevel.QUORUM.getRequiredCount(factor)) {
                warnings.add("Keyspace " + keyspace.name() + " has replication factor " + factor + " and nodeCount="
                        + nodeCount + ", so QUORUM fails until you add nodes or lower the factor");
            }
        }
        for (Table table : catalog.tables()) {
            if (RestoreState.parseComment(table.options().comment()).isIncomplete()) {
                warnings.add(
                        "Table " + table.getQualifiedName() + " was saved during an incomplete restore, so it may lack"
                                + " rows and has that restore's gc_grace_seconds");
            }
        }
        for (Role role : catalog.roles()) {
            var target = metadata.getRole(role.name());
            for (Grant grant : role.grants()) {
                if (target == null || !target.grants().contains(grant)) {
                    warnings.add("Role " + role.name() + " lacks its right " + grant.permission() + " on "
                            + (grant.keyspace() == null ? "all keyspaces" : "keyspace " + grant.keyspace())
                            + (canGrant(grant)
                                    ? ", because an existing role is not changed"
                                    : ", which neither the snapshot nor the cluster has"));
                }
            }
        }
        return warnings;
    }

    private boolean exists(Table table) {
        return metadata.getTable(table.keyspace(), table.name()) != null;
    }

    private Optional<Integer> findProgress(Table table) {
        return Optional.ofNullable(metadata.getTable(table.keyspace(), table.name()))
                .flatMap(new TableRestore(snapshotId, table)::findProgress)
                .map(RestoreState.Progress::restoredRangeCount);
    }

    private boolean hasFinalMarker(Table table) {
        return requireTable(table)
                .options()
                .comment()
                .equals(new TableRestore(snapshotId, table).formatFinalComment(catalog.tables()));
    }

    private int requireProgress(Table table) {
        int restoredRangeCount = findProgress(table)
                .orElseThrow(() -> new SnapshotException("table " + table.getQualifiedName()
                        + (requireTable(table).getRestoreState().isIncomplete()
                                ? " has an incomplete restore of another snapshot, keyspace or release."
                                : " already exists, and restoring into it could undo its deletes. If an interrupted"
                                        + " restore created it, that restore has completed the table.")
                        + " Restore under another keyspace name with --rename, choose other tables with --table,"
                        + " or drop the table first"));
        if (wasTruncated(requireTable(table), metadata)) {
            throw new SnapshotException("table " + table.getQualifiedName()
                    + " was truncated during its restore, and continuing would bring back some of its rows."
                    + " Drop the table to restore it again");
        }
        return restoredRangeCount;
    }

    private TableMetadata requireTable(Table table) {
        TableMetadata target = metadata.getTable(table.keyspace(), table.name());
        if (target == null) {
            throw new SnapshotException("table " + table.getQualifiedName() + " was dropped during its restore");
        }
        return target;
    }
}
