package dev.tutti.replication.handover;

import dev.tutti.cluster.MembershipException;

/** Ends the process of a former member. The message says what has become of its writes. */
public final class HandoverException extends MembershipException {
    private static final long serialVersionUID = 1;

    /** How a {@link Handover} has ended. */
    public enum Result {
        /** The members have every write of this node, except those to dropped or truncated tables. */
        COMPLETE,
        /** Some writes cannot be handed over safely, and stay in the data directory. */
        PARTIAL,
        /** The next start repeats it. */
        INTERRUPTED
    }

    private final Result result;

    HandoverException(Result result, String message) {
        super(message);
        this.result = result;
    }

    public Result getResult() {
        return result;
    }
}
