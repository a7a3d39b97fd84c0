package dev.tutti.replication.request.forward;

import dev.tutti.replication.request.RequestCallback;
import java.util.function.Consumer;

/** The coordinator of a forwarded statement, as the replica that executes the statement sees it. */
public interface StatementOrigin extends RequestCallback<byte[]> {
    /**
     * Asks whether the coordinator still waits for the statement. If it does, everything that preceded this call also
     * precedes the coordinator's answer to its client, whatever the clocks show. A conditional update must have no effect
     * without that confirmation, because the coordinator may send an unconfirmed one to another replica.
     *
     * @param listener runs at most once, possibly inline, and not after a further call or after the statement's outcome
     */
    void confirmWaiting(Consumer<Boolean> listener);
}
