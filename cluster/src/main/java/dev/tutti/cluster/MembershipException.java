package dev.tutti.cluster;

/** This node may not be, or remain, a member. The message tells the operator what to do. */
public class MembershipException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isResolvedByRestart;

    public MembershipException(String message) {
        this(message, false);
    }

    MembershipException(String message, boolean isResolvedByRestart) {
        super(message, null, false, false);
        this.isResolvedByRestart = isResolvedByRestart;
    }

    /** Returns whether the node only has to start again, which records its shard count and protocol version anew, or hands over its writes. */
    public boolean isResolvedByRestart() {
        return isResolvedByRestart;
    }
}
