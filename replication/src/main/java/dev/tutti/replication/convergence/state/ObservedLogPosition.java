package dev.tutti.replication.convergence.state;

/**
 * A durable log position that a peer reported. A disk that lacks it has been rolled back.
 *
 * @param bootNumber ascends with the starts of the peer's disk; it repeats after a rollback until that is detected
 * @param bootId random per start
 * @param uptimeMillis for how long that start had run
 */
public record ObservedLogPosition(long bootNumber, long bootId, long position, long uptimeMillis) {
    public ObservedLogPosition withPosition(long newPosition) {
        return new ObservedLogPosition(bootNumber, bootId, newPosition, uptimeMillis);
    }

    /** Returns the later of this and another observed log position of the same start. */
    ObservedLogPosition merge(ObservedLogPosition other) {
        return new ObservedLogPosition(
                Math.max(bootNumber, other.bootNumber),
                bootId,
                Math.max(position, other.position),
                Math.max(uptimeMillis, other.uptimeMillis));
    }
}
