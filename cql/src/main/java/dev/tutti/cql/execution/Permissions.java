package dev.tutti.cql.execution;

import dev.tutti.cluster.metadata.Role.Permission;
import java.util.List;

/** The names that GRANT uses for a role's permissions. */
public final class Permissions {
    private Permissions() {}

    public static List<String> getNames(Permission permission) {
        return switch (permission) {
            case READ -> List.of("SELECT");
            case WRITE -> List.of("MODIFY");
            case ADMIN -> List.of("CREATE", "ALTER", "DROP");
        };
    }
}
