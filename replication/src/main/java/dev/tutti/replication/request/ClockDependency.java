package dev.tutti.replication.request;

/** What a mutation has taken from its coordinator's wall clock, apart from expiry times. */
public enum ClockDependency {
    NONE,

    /** Only timestamps. If they are too early, the write may be stored, but must not be acknowledged. */
    TIMESTAMP,

    /** A key or value, as from now(). If it is too early, the write must not be stored. */
    VALUE
}
