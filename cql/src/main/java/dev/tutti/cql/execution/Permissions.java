package dev.tutti.cql.execution;

import dev.tutti.cluster.metadata.Role.Right;
import java.util.List;

/** The names that GRANT uses for a role's rights. */
public final class Permissions {
    private Permissions() {}

    public static List<String> getNames(Right right) {
        return switch (right) {
            case READ -> List.of("SELECT");
            case WRITE -> List.of("MODIFY");
            case ADMIN -> List.of("CREATE", "ALTER", "DROP");
        };
    }
}
