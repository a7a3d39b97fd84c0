package dev.tutti.cql.execution;

/** Compiles and starts a statement, once per attempt; see {@link StatementRunner#run}. */
@FunctionalInterface
public interface Planner {
    void plan(StatementAttempt attempt);
}
