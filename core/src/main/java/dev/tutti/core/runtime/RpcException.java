package dev.tutti.core.runtime;

/** A remote call timed out, could not be sent, or failed in its handler. The handler may still have run. */
public final class RpcException extends RuntimeException {

    private static final long serialVersionUID = 1;

    private final boolean isResponse;

    public RpcException(String message) {
        this(message, false);
    }

    RpcException(String message, boolean isResponse) {
        super(message, null, false, false);
        this.isResponse = isResponse;
    }

    /** Returns whether the target has answered with this failure, and so is running. */
    public boolean isResponse() {
        return isResponse;
    }
}
