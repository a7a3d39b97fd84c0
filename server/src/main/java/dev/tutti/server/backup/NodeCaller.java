package dev.tutti.server.backup;

import dev.tutti.server.api.AdminEndpoint;
import java.time.Duration;

/** Sends the requests of a snapshot or restore to the nodes. Thread-safe. */
public interface NodeCaller {
    /**
     * Blocks.
     *
     * @param timeout ends the call to a node that answers probes; a call to any other node ends within seconds
     * @throws dev.tutti.server.api.AdminException if the node refuses or does not answer
     */
    <Q extends Record, R> R call(String address, AdminEndpoint<Q, R> endpoint, Q request, Duration timeout);
}
