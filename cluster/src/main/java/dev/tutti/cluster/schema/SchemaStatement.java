package dev.tutti.cluster.schema;

import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A client's request to change the schema or roles.
 *
 * @param ignoredReason the rejection that IF [NOT] EXISTS turns into success, or null
 * @param clientTimestampMicros the request's default timestamp, or {@link StatementClock#NO_TIMESTAMP}
 * @param arrivalNanos the monotonic time at which this node read the request
 * @param planned the metadata by which the statement was compiled and authorized
 * @param roleName the client's role, or null for the built-in account
 * @param isAtAll whether the consistency level is ALL
 */
public record SchemaStatement(
        MetadataChange change,
        @Nullable Reason ignoredReason,
        long clientTimestampMicros,
        long arrivalNanos,
        ClusterMetadata planned,
        @Nullable String roleName,
        boolean isAtAll,
        SchemaChangeSettings settings) {
    static String describeChangedRole(String roleName) {
        return "role " + roleName + " was changed or dropped, so nothing was changed; repeat the statement";
    }
}
