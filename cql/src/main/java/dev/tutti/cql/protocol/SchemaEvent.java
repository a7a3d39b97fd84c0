package dev.tutti.cql.protocol;

import dev.tutti.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A schema change as drivers are told of it, in a result or in an event.
 *
 * @param tableName null if the keyspace itself changed
 */
public record SchemaEvent(
        Type type, String keyspaceName, @Nullable String tableName) {
    /** The protocol's change types. */
    public enum Type {
        CREATED,
        UPDATED,
        DROPPED
    }

    public void writeTo(ByteWriter output) {
        Wire.writeString(output, type.name());
        Wire.writeString(output, tableName == null ? "KEYSPACE" : "TABLE");
        Wire.writeString(output, keyspaceName);
        if (tableName != null) {
            Wire.writeString(output, tableName);
        }
    }
}
