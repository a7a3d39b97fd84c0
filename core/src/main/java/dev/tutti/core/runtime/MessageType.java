package dev.tutti.core.runtime;

/** The kinds of internode message. The ordinal is the wire code, so constants are only appended. */
public enum MessageType {
    RPC_REQUEST,
    RPC_RESPONSE,
    WRITE_REQUEST,
    WRITE_RESPONSE,
    READ_REQUEST,
    READ_RESPONSE,
    FORWARD_REQUEST,
    FORWARD_RESPONSE,
    /** Is answered with a {@link #WRITE_RESPONSE}. */
    VOTE_REQUEST,
    CLOCK_REQUEST,
    CLOCK_RESPONSE,
    /** Asks the coordinator of a forwarded statement whether it still waits. */
    ORIGIN_REQUEST,
    ORIGIN_RESPONSE,
    /** Records an attempt of a statement that is not idempotent, and asks for equal ones. */
    REGISTRATION_REQUEST,
    REGISTRATION_RESPONSE,
    /** A message between two shards, on its way through a third node. */
    RELAYED
}
