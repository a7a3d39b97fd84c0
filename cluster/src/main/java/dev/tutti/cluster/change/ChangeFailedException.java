package dev.tutti.cluster.change;

/** A metadata change was not confirmed. Unless the reason is OUTCOME_UNKNOWN, it has had no effect and never will. */
public final class ChangeFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Reason {
        ALREADY_EXISTS,
        /** The keyspace, table, role or node does not exist. */
        NOT_FOUND,
        INVALID,
        /** It would leave a range with too few copies, or lose acknowledged data. */
        UNSAFE,
        /** No majority of acceptors answered, or this node's clock is not trusted. */
        UNAVAILABLE,
        /** The change may have been decided, or may be decided later. */
        OUTCOME_UNKNOWN
    }

    private final Reason reason;

    public ChangeFailedException(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
