package dev.tutti.replication.convergence;

/**
 * A durable log position that a peer reported. A disk that lacks it has been rolled back.
 *
 * @param bootNumber counts the starts of the peer's disk, so it repeats after a rollback
 * @param bootId random per start
 */
record Witness(long bootNumber, long bootId, long position) {}
