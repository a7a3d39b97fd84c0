package dev.tutti.core.runtime;

/** A remote call timed out, could not be sent, or failed in its handler. The handler may still have run. */
public final class RpcException extends RuntimeException {

    private static final long serialVersionUID = 1;

    public RpcException(String message) {
        super(message, null, false, false);
    }
}
