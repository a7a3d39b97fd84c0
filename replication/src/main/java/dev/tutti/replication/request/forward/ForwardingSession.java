package dev.tutti.replication.request.forward;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.ShardContext;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A forwarder's session with one start of one remote shard. Opening it again is also how the forwarder learns that the
 * shard still answers, so that it sends no further statements into a pause. Confined to the shard's event loop.
 *
 * <pre>
 * closed ── open ──► opening ── an answer ──► open ── close ──► closed
 *                       └── no answer ──► unresponsive, which is opened again in the background
 * </pre>
 */
final class ForwardingSession {
    /** Exceeds the count of messages that an earlier start of this node can have in flight. */
    private static final long SEQUENCE_GAP = 1L << 32;

    final Endpoint endpoint;
    private final ShardContext shard;
    private final long openTimeoutNanos;
    private long id;
    private long nextSequence;
    private boolean isOpen;
    private boolean isUnresponsive;
    private @Nullable CompletableFuture<Void> opening;

    ForwardingSession(ShardContext shard, Endpoint endpoint, long openTimeoutNanos) {
        this.shard = shard;
        this.endpoint = endpoint;
        this.openTimeoutNanos = openTimeoutNanos;
    }

    boolean isOpen() {
        return isOpen;
    }

    boolean isUnresponsive() {
        return isUnresponsive;
    }

    void close() {
        isOpen = false;
    }

    /** Completes once the session is open or unresponsive, and never fails. */
    CompletableFuture<Void> open() {
        if (opening == null) {
            // A caller that has no other replica left waits for an unresponsive one as long as for any request.
            long timeoutNanos =
                    isUnresponsive ? StatementForwarder.OVERDUE_DIVISOR * openTimeoutNanos : openTimeoutNanos;
            opening = shard.rpc()
                    .call(endpoint, ForwardingProtocol.OPEN, true, timeoutNanos)
                    .handle((state, failure) -> {
                        opening = null;
                        isOpen = failure == null;
                        isUnresponsive = !isOpen;
                        if (isOpen && state.id() != id) {
                            id = state.id();
                            nextSequence = state.highestSequence() + SEQUENCE_GAP;
                        }
                        return null;
                    });
        }
        return opening;
    }

    void writeHeader(ByteWriter message) {
        message.writeLong(id).writeLong(nextSequence++);
    }
}
