package dev.tutti.replication.convergence;

/**
 * A durable log position that a peer reported. A disk that lacks it has been rolled back.
 *
 * @param bootNumber ascends with the starts of the peer's disk; it repeats after a rollback until that is detected
 * @param bootId random per start
 */
record Witness(long bootNumber, long bootId, long position) {
    Witness withPosition(long newPosition) {
        return new Witness(bootNumber, bootId, newPosition);
    }
}
