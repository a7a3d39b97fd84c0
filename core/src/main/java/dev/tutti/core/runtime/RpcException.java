package dev.tutti.core.runtime;

/** A remote call timed out, could not be sent, or failed in its handler. The handler may still have run. */
public final class RpcException extends RuntimeException {
    static final String UNKNOWN_METHOD_REASON = "the method is not being served";

    private static final long serialVersionUID = 1;

    public RpcException(String message) {
        super(message, null, false, false);
    }

    /** Returns whether the target answered that it has no handler for the method. */
    public boolean isMethodUnknown() {
        return String.valueOf(getMessage()).endsWith(UNKNOWN_METHOD_REASON);
    }
}
