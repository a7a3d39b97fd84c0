package dev.tutti.cql.execution;

import dev.tutti.cql.protocol.CqlException;

/** Compiles and starts a statement, once per attempt; see {@link StatementRunner#run}. */
@FunctionalInterface
public interface Planner {
    void plan(StatementAttempt attempt);

    /** Returns what the client gets in place of error, which may also precede the compilation. */
    default CqlException convertError(StatementAttempt attempt, CqlException error) {
        return error;
    }
}
