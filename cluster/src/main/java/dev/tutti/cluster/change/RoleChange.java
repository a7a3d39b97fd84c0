package dev.tutti.cluster.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.tutti.cluster.metadata.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change of roles or their permissions. */
public sealed interface RoleChange extends MetadataChange {
    String role();

    record CreateRole(
            String role,
            @Nullable String passwordHash,
            boolean isSuperuser,

            @JsonProperty(required = false) @JsonInclude(JsonInclude.Include.NON_NULL)
            Role.@Nullable Priority priority)
            implements RoleChange {
        public CreateRole(String role, @Nullable String passwordHash, boolean isSuperuser) {
            this(role, passwordHash, isSuperuser, null);
        }
    }

    /** Creates a role and its grants in one epoch.  */
    @JsonTypeName("CreateRoleWithRights")
    record CreateRoleWithPermissions(CreateRole creation, List<Role.Grant> grants) implements RoleChange {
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
            @Nullable String expectedPasswordHash,

            @JsonProperty(required = false) @JsonInclude(JsonInclude.Include.NON_NULL)
            Role.@Nullable Priority priority)
            implements RoleChange {
        public AlterRole(
                String role,
                @Nullable String passwordHash,
                @Nullable Boolean isSuperuser,
                @Nullable String expectedPasswordHash) {
            this(role, passwordHash, isSuperuser, expectedPasswordHash, null);
        }
    }

    record DropRole(String role) implements RoleChange {}

    @JsonTypeName("GrantRights")
    record GrantPermissions(String role, List<Role.Grant> grants) implements RoleChange {}

    @JsonTypeName("RevokeRights")
    record RevokePermissions(String role, List<Role.Grant> grants) implements RoleChange {}
}
