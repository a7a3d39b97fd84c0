package dev.tutti.replication.request.forward;

import dev.tutti.replication.request.ForwardedStatement;

/** Like {@link ForwardedHandler}, for a handler that calls {@link StatementOrigin#confirmWaiting}. */
public interface ConfirmingHandler {
    void execute(ForwardedStatement statement, long deadlineMicros, StatementOrigin origin);
}
