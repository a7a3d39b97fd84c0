package dev.tutti.replication.request;

/** A {@link RequestFailure} as the failure of a future. */
public final class RequestException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RequestException(String message) {
        super(message);
    }
}
