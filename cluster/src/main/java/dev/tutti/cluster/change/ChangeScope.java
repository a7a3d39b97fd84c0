package dev.tutti.cluster.change;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.Credentials;
import dev.tutti.cluster.metadata.PendingChange;
import dev.tutti.cluster.metadata.Truncation;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects whose earlier versions no node may serve any more once a change is reported, even as a no-op.
 *
 * @param keyspace the keyspace of the objects; null for roles, or if there are no paths
 * @param paths as in {@link PendingChange}, and therefore part of the stored format
 * @param mayInvalidate whether a change of this form can itself invalidate writes or remove a permission
 */
public record ChangeScope(@Nullable String keyspace, List<List<String>> paths, boolean mayInvalidate) {
    private static final ChangeScope EMPTY = new ChangeScope(null, List.of(), false);

    public static ChangeScope of(MetadataChange change) {
        return switch (change) {
            case SchemaChange.CreateKeyspace creation -> createInKeyspace(false, creation.keyspace());
            case SchemaChange.DropKeyspace drop -> createInKeyspace(true, drop.keyspace());
            case SchemaChange.CreateTable creation ->
                createInKeyspace(false, creation.keyspace(), "table", creation.table());
            case SchemaChange.DropTable drop -> createInKeyspace(true, drop.keyspace(), "table", drop.table());
            case SchemaChange.TruncateTable truncation ->
                createInKeyspace(true, truncation.keyspace(), "table", truncation.table(), "rows");
            case SchemaChange.AlterTableOptions alteration
            when alteration.defaultTtlSeconds() != null ->
                createInKeyspace(true, alteration.keyspace(), "table", alteration.table(), "ttl");
            case SchemaChange.AddColumns(var keyspace, var table, var columns, var _) ->
                createForColumns(false, keyspace, table, columns.stream().map(SchemaChange.ColumnDefinition::name));
            case SchemaChange.DropColumns(var keyspace, var table, var columns, var _, var _) ->
                createForColumns(true, keyspace, table, columns.stream());
            case TypeChange.AddField addition -> createInKeyspace(true, addition.keyspace(), "type", addition.type());
            case TypeChange.RenameFields renaming ->
                createInKeyspace(true, renaming.keyspace(), "type", renaming.type());
            case RoleChange.CreateRole creation -> createForRole(false, "role", creation.role());
            case RoleChange.CreateRoleWithPermissions creation -> of(creation.creation());
            case RoleChange.DropRole drop -> createForRole(true, "role", drop.role());
            case RoleChange.RevokePermissions revocation -> createForRole(true, "role", revocation.role(), "rights");
            case RoleChange.AlterRole alteration
            when mayRemovePermission(alteration) -> createForRole(true, "role", alteration.role(), "rights");
            // It may repeat a change of the password, whose hash it then keeps.
            case RoleChange.AlterRole alteration
            when alteration.passwordHash() != null -> createForRole(false, "role", alteration.role(), "rights");
            default -> EMPTY;
        };
    }

    private static boolean mayRemovePermission(RoleChange.AlterRole alteration) {
        if (Boolean.FALSE.equals(alteration.isSuperuser())) {
            return true;
        }
        Credentials credentials = Credentials.decode(alteration.passwordHash());
        boolean keepsPassword = Objects.equals(
                credentials.passwordHash(),
                Credentials.decode(alteration.expectedPasswordHash()).passwordHash());
        return alteration.passwordHash() != null && !(keepsPassword && credentials.canLogIn());
    }

    private static ChangeScope createInKeyspace(boolean mayInvalidate, String keyspace, String... names) {
        return new ChangeScope(keyspace, List.of(createPath(keyspace, names)), mayInvalidate);
    }

    private static ChangeScope createForColumns(
            boolean mayInvalidate, String keyspace, String table, Stream<String> names) {
        return new ChangeScope(
                keyspace,
                names.map(name -> createColumnPath(keyspace, table, name)).toList(),
                mayInvalidate);
    }

    private static ChangeScope createForRole(boolean mayInvalidate, String... path) {
        return new ChangeScope(null, List.of(List.of(path)), mayInvalidate);
    }

    public static List<String> createRowsPath(String keyspace, String table) {
        return createPath(keyspace, "table", table, "rows");
    }

    public static List<String> createColumnPath(String keyspace, String table, String column) {
        return createPath(keyspace, "table", table, "column", column);
    }

    private static List<String> createPath(String keyspace, String... names) {
        return Stream.concat(Stream.of("keyspace", keyspace), Stream.of(names)).toList();
    }

    /** Identifies the objects by their names, because a repeat of a change would affect those that were created since. */
    UUID computeUuid() {
        return UUID.nameUUIDFromBytes(paths.toString().getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the recent truncations or drops with this scope. */
    public Stream<Truncation> streamTruncations(ClusterMetadata metadata) {
        UUID uuid = computeUuid();
        return metadata.getCheckpoint().schema().recentTruncations().stream()
                .filter(truncation -> truncation.tableUuid().equals(uuid));
    }

    /** Returns the pending changes that latest records for one of the paths. */
    public List<PendingChange> findPendingChanges(ClusterMetadata latest) {
        return latest.getCheckpoint().schema().pendingChanges().stream()
                .filter(pending -> paths.stream().anyMatch(pending::coversPath))
                .toList();
    }
}
