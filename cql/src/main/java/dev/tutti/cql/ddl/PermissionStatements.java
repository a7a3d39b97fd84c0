package dev.tutti.cql.ddl;

import dev.tutti.cluster.change.RoleChange;
import dev.tutti.cluster.metadata.Role.Grant;
import dev.tutti.cluster.metadata.Role.Permission;
import dev.tutti.cql.execution.ColumnSpec;
import dev.tutti.cql.execution.Permissions;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.parser.CqlParser.GrantContext;
import dev.tutti.cql.parser.CqlParser.ListPermissionsContext;
import dev.tutti.cql.parser.CqlParser.PermissionsContext;
import dev.tutti.cql.parser.CqlParser.ResourceContext;
import dev.tutti.cql.parser.Syntax;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.types.NativeType;
import dev.tutti.cql.types.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles GRANT, REVOKE and LIST PERMISSIONS, mapping Cassandra's permissions to the three permissions on a keyspace.
 */
public final class PermissionStatements {
    private static final List<ColumnSpec> PERMISSION_COLUMNS = Stream.of("role", "username", "resource", "permission")
            .map(name -> new ColumnSpec(RoleStatements.AUTH_KEYSPACE, "permissions", name, NativeType.TEXT))
            .toList();

    private PermissionStatements() {}

    public static Plan compileGrant(GrantContext statement) {
        String roleName = Syntax.getRoleName(statement.roleName());
        RoleStatements.checkNotAdministrator(roleName);
        String keyspaceName = findKeyspaceName(statement.resource());
        Set<String> permissions = parsePermissions(statement.permissions());
        var grants = new ArrayList<Grant>();
        for (Permission permission : Permission.values()) {
            if (permissions.containsAll(Permissions.getNames(permission))) {
                grants.add(new Grant(keyspaceName, permission));
                Permissions.getNames(permission).forEach(permissions::remove);
            }
        }
        if (!permissions.isEmpty()) {
            throw CqlException.unsupported("the permissions " + permissions
                    + " by themselves: use ALL, SELECT, MODIFY, or CREATE, ALTER, DROP together");
        }
        RoleChange change = statement.GRANT() == null
                ? new RoleChange.RevokePermissions(roleName, grants)
                : new RoleChange.GrantPermissions(roleName, grants);
        return attempt -> {
            RoleStatements.checkSuperuser(attempt, "grant and revoke permissions");
            if (keyspaceName != null
                    && attempt.getShard().getCluster().getMetadata().getKeyspace(keyspaceName) == null) {
                throw CqlException.invalid("Keyspace " + keyspaceName + " does not exist");
            }
            RoleStatements.propose(attempt, change, null);
        };
    }

    public static Plan compileList(ListPermissionsContext statement) {
        String roleName = statement.roleName() == null ? null : Syntax.getRoleName(statement.roleName());
        Set<String> permissions = parsePermissions(statement.permissions());
        boolean hasResource = statement.resource() != null;
        String keyspaceName = hasResource ? findKeyspaceName(statement.resource()) : null;
        Predicate<Grant> isSelected = grant ->
                !hasResource || grant.keyspace() == null || grant.keyspace().equals(keyspaceName);
        return attempt -> attempt.completeWithRows(
                PERMISSION_COLUMNS,
                RoleStatements.selectVisibleRoles(attempt, roleName)
                        .flatMap(role -> role.grants().stream()
                                .filter(isSelected)
                                .flatMap(grant -> createRows(role.name(), grant, permissions)))
                        .toList());
    }

    private static Stream<List<byte[]>> createRows(String roleName, Grant grant, Set<String> permissions) {
        String resource = grant.keyspace() == null ? "<all keyspaces>" : "<keyspace " + grant.keyspace() + ">";
        return Permissions.getNames(grant.permission()).stream()
                .filter(permissions::contains)
                .map(permission -> Stream.of(roleName, roleName, resource, permission)
                        .map(Values::ofText)
                        .toList());
    }

    private static Set<String> parsePermissions(PermissionsContext permissions) {
        Stream<String> names = permissions.ALL() == null
                ? permissions.permission().stream().map(name -> name.getText().toUpperCase(Locale.ROOT))
                : Stream.of(Permission.values()).map(Permissions::getNames).flatMap(List::stream);
        return names.collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns null for ALL KEYSPACES. */
    private static @Nullable String findKeyspaceName(ResourceContext resource) {
        if (resource.KEYSPACES() == null && resource.KEYSPACE() == null) {
            throw CqlException.unsupported("permissions on anything but a KEYSPACE or ALL KEYSPACES");
        }
        return resource.KEYSPACE() == null ? null : Syntax.getName(resource.identifier());
    }
}
