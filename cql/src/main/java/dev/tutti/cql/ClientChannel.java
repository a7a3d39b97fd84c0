package dev.tutti.cql;

import dev.tutti.core.bytes.ByteWriter;
import java.util.concurrent.CompletableFuture;

/** The socket side of a {@link CqlConnection}. Called only on the connection's loop. */
public interface ClientChannel {
    /**
     * Returns the buffer of bytes not yet sent. The connection appends whole frames and then calls {@link
     * #requestFlush}, within one task, so the channel may drain or replace the buffer in that call or later.
     */
    ByteWriter getOutput();

    /** Signals that the output holds new frames. Called once per frame; the channel batches its socket writes. */
    void requestFlush();

    /** Returns a future that is complete while the client keeps up with its responses. It never fails. */
    CompletableFuture<Void> waitUntilWritable();

    /** Stops or resumes reading requests. Those that the channel has already read still arrive. */
    void setReadingPaused(boolean isPaused);

    /** Sends the pending output, then closes the socket. */
    void closeAfterFlush();

    /** Returns the client's address, for logs and reports. */
    String getRemoteAddress();
}
