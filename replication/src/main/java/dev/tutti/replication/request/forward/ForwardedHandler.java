package dev.tutti.replication.request.forward;

import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.RequestCallback;

/** Executes one kind of {@link ForwardedStatement} on the shard of a replica that may vote on its partition. */
public interface ForwardedHandler {
    /**
     * Is called at most once per statement. It must not throw for a malformed body once it has used callback.
     *
     * @param deadlineMicros by the cluster clock. A statement that has had no effect by then must have none, since its
     *     coordinator soon stops waiting.
     */
    void execute(ForwardedStatement statement, long deadlineMicros, RequestCallback<byte[]> callback);
}
