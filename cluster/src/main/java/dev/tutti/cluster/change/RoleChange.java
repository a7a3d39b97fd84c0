package dev.tutti.cluster.change;

import dev.tutti.cluster.metadata.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change of roles or their rights. */
public sealed interface RoleChange extends MetadataChange {
    String role();

    record CreateRole(String role, @Nullable String passwordHash, boolean isSuperuser) implements RoleChange {}

    /** Creates a role and its grants in one epoch.  */
    record CreateRoleWithRights(CreateRole creation, List<Role.Grant> grants) implements RoleChange {
        @Override
        public String role() {
            return creation.role();
        }
    }

    /**
     * Null leaves a field as it is.
     *
     * @param expectedPasswordHash unless null, the stored value from which passwordHash was derived; the change is
     *     rejected if another has replaced it
     */
    record AlterRole(
            String role,
            @Nullable String passwordHash,
            @Nullable Boolean isSuperuser,
            @Nullable String expectedPasswordHash)
            implements RoleChange {}

    record DropRole(String role) implements RoleChange {}

    record GrantRights(String role, List<Role.Grant> grants) implements RoleChange {}

    record RevokeRights(String role, List<Role.Grant> grants) implements RoleChange {}
}
