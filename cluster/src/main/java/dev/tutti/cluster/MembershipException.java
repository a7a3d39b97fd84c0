package dev.tutti.cluster;

/** This node may not be, or remain, a member. The message tells the operator what to do. */
public final class MembershipException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MembershipException(String message) {
        super(message, null, false, false);
    }
}
