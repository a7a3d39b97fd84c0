package dev.tutti.cql;

import dev.tutti.cql.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Receives one call per answered statement, on the connection's loop. Implementations must be cheap. */
public interface RequestObserver {
    /** The token of a statement that addresses no partition or several. No partition has it. */
    long NO_TOKEN = Long.MIN_VALUE;

    /** What a statement does. OTHER covers schema, roles, system tables and statements that failed to compile. */
    enum RequestKind {
        READ,
        WRITE,
        OTHER
    }

    /**
     * Records a request.
     *
     * @param error null on success
     * @param description the statement's verb and table, such as {@code SELECT zolt.likes}; never holds client values
     * @param token that of the statement's only partition, or {@link #NO_TOKEN}
     */
    void recordRequest(
            int shardIndex,
            RequestKind kind,
            @Nullable ErrorCode error,
            long latencyNanos,
            String description,
            long token);

    /** Records that counter has had its first request since its usage was last taken. */
    default void recordActiveClient(int shardIndex, ClientCounter counter) {}

    /** Records a request that writes with a timestamp older than the table's grace period, accepted or not. */
    default void recordBackdatedWrite(int shardIndex) {}
}
