package dev.tutti.cql.execution;

/** The kinds of RESULT frame, in the order of their codes, which start at 1. */
public enum ResultKind {
    VOID,
    ROWS,
    SET_KEYSPACE,
    PREPARED,
    SCHEMA_CHANGE
}
