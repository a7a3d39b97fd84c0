package dev.tutti.cluster.change;

import static dev.tutti.cluster.change.ChangeFailedException.Reason.ALREADY_EXISTS;
import static dev.tutti.cluster.change.ChangeFailedException.Reason.INVALID;
import static dev.tutti.cluster.change.ChangeFailedException.Reason.NOT_FOUND;
import static dev.tutti.cluster.change.MetadataBuilder.require;
import static java.util.Objects.requireNonNullElse;

import dev.tutti.cluster.metadata.Credentials;
import dev.tutti.cluster.metadata.Role;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies role changes to a builder. */
record RoleEditor(MetadataBuilder builder) {
    private static final int MAX_ROLE_COUNT = 1024;

    void apply(RoleChange change) {
        Role previous = builder.roles.get(change.role());
        editRole(change);
        if (previous != null && hasLostPermission(previous, builder.roles.get(change.role()))) {
            builder.addPendingChange(change);
        }
    }

    /** The use of a password counts as a permission. */
    private static boolean hasLostPermission(Role previous, @Nullable Role current) {
        Credentials credentials = Credentials.of(previous);
        return current == null
                || (previous.isSuperuser() && !current.isSuperuser())
                || !current.grants().containsAll(previous.grants())
                || (credentials.findLoginHash() != null && !credentials.equals(Credentials.of(current)));
    }

    private void editRole(RoleChange change) {
        switch (change) {
            case RoleChange.CreateRole(var name, var passwordHash, var isSuperuser, var priority) -> {
                require(!builder.roles.containsKey(name), ALREADY_EXISTS, "role " + name + " already exists");
                require(
                        builder.roles.size() < MAX_ROLE_COUNT,
                        INVALID,
                        "roleCount is at its limit of " + MAX_ROLE_COUNT);
                putRole(new Role(name, passwordHash, isSuperuser, List.of(), builder.epoch, priority));
            }
            case RoleChange.CreateRoleWithPermissions(var creation, var grants) -> {
                requireKeyspaces(grants);
                apply(creation);
                apply(new RoleChange.GrantPermissions(creation.role(), grants));
            }
            case RoleChange.AlterRole(
                    var name,
                    var passwordHash,
                    var isSuperuser,
                    var expectedPasswordHash,
                    var priority) -> {
                Role role = requireRole(name);
                require(
                        expectedPasswordHash == null || expectedPasswordHash.equals(role.passwordHash()),
                        INVALID,
                        "role " + name + " was altered concurrently, so nothing was changed; repeat the statement");
                putRole(new Role(
                        name,
                        passwordHash == null ? role.passwordHash() : passwordHash,
                        requireNonNullElse(isSuperuser, role.isSuperuser()),
                        role.grants(),
                        role.creationEpoch(),
                        priority == null ? role.priority() : priority));
            }
            case RoleChange.DropRole(var name) ->
                builder.roles.remove(requireRole(name).name());
            case RoleChange.GrantPermissions(var name, var grants) -> {
                Role role = requireRole(name);
                requireKeyspaces(grants);
                putRole(role.withGrants(Stream.concat(role.grants().stream(), grants.stream())
                        .distinct()
                        .toList()));
            }
            case RoleChange.RevokePermissions(var name, var grants) -> {
                Role role = requireRole(name);
                putRole(role.withGrants(role.grants().stream()
                        .filter(grant -> !grants.contains(grant))
                        .toList()));
            }
        }
    }

    private void requireKeyspaces(List<Role.Grant> grants) {
        grants.stream()
                .map(Role.Grant::keyspace)
                .filter(Objects::nonNull)
                .forEach(keyspace -> SchemaEditor.requireKeyspace(builder, keyspace));
    }

    private void putRole(Role role) {
        builder.roles.put(role.name(), role);
    }

    private Role requireRole(String name) {
        Role role = builder.roles.get(name);
        if (role == null) {
            throw new ChangeFailedException(NOT_FOUND, "role " + name + " does not exist");
        }
        return role;
    }
}
