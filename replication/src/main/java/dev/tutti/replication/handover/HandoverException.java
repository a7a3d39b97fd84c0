package dev.tutti.replication.handover;

import dev.tutti.cluster.MembershipException;
import java.util.function.LongPredicate;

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
    private final transient LongPredicate mayRetain;

    HandoverException(Result result, LongPredicate mayRetain, String message) {
        super(message);
        this.result = result;
        this.mayRetain = mayRetain;
    }

    public Result getResult() {
        return result;
    }

    /** Returns false if the members have every write of this node to the partitions with this token. */
    public boolean mayRetain(long token) {
        return mayRetain.test(token);
    }
}
