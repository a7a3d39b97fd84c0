package dev.tutti.server;

/** A node could not start, or stopped because it can no longer serve correctly. The node has logged any stack trace. */
public final class NodeFailureException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NodeFailureException(String message, Throwable cause) {
        super(message, cause);
    }
}
