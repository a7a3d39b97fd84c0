package dev.tutti.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A client identity.
 *
 * @param passwordHash see {@link Credentials}
 * @param creationEpoch tells the role from earlier ones of its name
 * @param priority null unless a statement has set it
 */
public record Role(
        String name,
        @Nullable String passwordHash,
        boolean isSuperuser,
        List<Grant> grants,
        long creationEpoch,

        @JsonProperty(required = false) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        Priority priority) {
    /** Which of a role's reads and writes yield to other requests. */
    public enum Priority {
        /** Long scans do. */
        DEFAULT,
        /** All do. */
        BACKGROUND,
        /** None does. */
        FOREGROUND
    }

    public enum Permission {
        READ,
        WRITE,
        /** Changes the schema. */
        ADMIN
    }

    /** A permission on one keyspace, or on all if keyspace is null. */
    public record Grant(
            @Nullable String keyspace,
            @JsonProperty("right") Permission permission) {}

    /** Returns whether the role has the right on a keyspace, or on all keyspaces if keyspace is null. */
    public boolean hasPermission(@Nullable String keyspace, Permission permission) {
        return isSuperuser
                || grants.contains(new Grant(keyspace, permission))
                || grants.contains(new Grant(null, permission));
    }

    public Priority getEffectivePriority() {
        return priority == null ? Priority.DEFAULT : priority;
    }

    public Role withGrants(List<Grant> newGrants) {
        return new Role(name, passwordHash, isSuperuser, newGrants, creationEpoch, priority);
    }

    @Override
    public String toString() {
        return "Role[" + name + "]";
    }
}
